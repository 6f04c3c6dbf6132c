//! One edited reply, into a whole node that is at work. The work may fail, but no node may crash.

#![no_main]

use std::time::Duration;

use kelpie_fuzz::Splice;
use kelpie_fuzz::cluster::{Cluster, work};

libfuzzer_sys::fuzz_target!(|input: (u8, Splice, Vec<Splice>)| {
    let ((chosen, first, more), mut count) = (input, 0);
    let cluster = Cluster::start();
    cluster.edit_reply.replace(Some(Box::new(move |reply| {
        if count == usize::from(chosen) {
            std::iter::once(&first).chain(&more).for_each(|splice| splice.apply(reply));
        }
        count += 1;
    })));
    let _ = cluster.run(cluster.world.rt().timeout(Duration::from_secs(40), work(&cluster)));
});
