//! Reading blocks at the same time as the inode page that says where they are.
//!
//! A large page that has left the cache leaves its outline behind. That is enough to guess a block's object and
//! version, so a cold read waits once and not twice. The page decides whether the guess was right.

use std::ops::Range;
use std::pin::pin;

use futures::future::{Either, select};
use kelpie_inode::{Inode, Layer, Layers, Unreadable};
use kelpie_types::{BlockMask, Slot};

use crate::Gateway;
use crate::io::gathered::Gathered;
use crate::io::image::fill_from_reply;

impl Gateway {
    /// The layers of a slot whose page isn't cached. It may also fill in the wanted `indices`.
    pub(crate) async fn load_layers(
        &self,
        inode: &Inode,
        slot: Slot,
        indices: Range<u16>,
        gathered: &mut Gathered,
    ) -> Result<Layers, Unreadable> {
        let wanted = BlockMask::of_range(indices);
        // The page may be lost, and these have been saved since through a gateway that still had it in its cache.
        if let Some(layers) = inode.patched_layers(slot, &wanted) {
            return Ok(layers);
        }
        let loading = pin!(inode.layers_of(self, slot));
        let has_all = |layer: &Layer| layer.blocks.includes(&wanted);
        let guesses = inode.layers_of(&self.cache.inodes.outlines(), slot).await.unwrap_or_default();
        let Some(guess) = guesses.into_iter().find(has_all) else { return loading.await };

        let reading = pin!(self.objects.read_runs(guess.object, guess.version, &wanted));
        let (layers, reading) = match select(loading, reading).await {
            Either::Left((layers, reading)) => (layers?, Either::Left(reading)),
            Either::Right((read, loading)) => (loading.await?, Either::Right(std::future::ready(read))),
        };
        // A holder may still have a block that has been trimmed, or that a clone has overwritten in its own object.
        let is_guess = |layer: &Layer| (layer.object, layer.version) == (guess.object, guess.version);
        if layers.iter().any(|layer| is_guess(layer) && has_all(layer))
            && let Ok(reply) = reading.await
        {
            fill_from_reply(gathered, slot, &wanted, reply);
        }
        Ok(layers)
    }
}
