//! Opening a folder whose format this release can't write: "Older formats" in `docs/upgrades.md`.
//!
//! Such a record is read as if its cluster had been upgraded to the oldest that it can, and the first save stores it so.
//! Nothing else in the folder needs rewriting. But the cluster may still run on the old format, and this node could then
//! neither join it nor safely go back. So that is ruled out first, and until then nothing is written.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::{Address, Env, Lane, NetError};
use kelpie_epoch::Release;
use kelpie_types::codec;

use crate::folder::Record;
use crate::start::RETRY;
use crate::wire::{Ask, Envelope, Sender};
use crate::{Config, SERVICE, StartError};

const GREETING_TIMEOUT: Duration = Duration::from_secs(3);
/// For peers that are starting too.
const PEER_WAIT: Duration = Duration::from_secs(5);
/// Besides the join addresses. Every host of a large cluster may be asking at once.
const MEMBERS_ASKED_MAX: usize = 32;

impl Record {
    pub fn converted_for(mut self, release: &Release) -> Self {
        if self.ledger.number > 0 && self.ledger.format < release.oldest_format {
            self.ledger = Rc::new(self.ledger.in_format(release.oldest_format));
        }
        self
    }
}

/// Fails unless a peer shows that the cluster has left the folder's format, or the operator says that it has stopped.
pub async fn check_may_convert(
    env: &Env,
    config: &Config,
    found: u32,
    record: &Record,
) -> Result<(), StartError> {
    let deadline = env.rt.now() + PEER_WAIT;
    while !is_cluster_upgraded(env, config, record).await? && !config.convert {
        if env.rt.now() >= deadline {
            return Err(StartError::NotConverted { found });
        }
        env.rt.sleep(env.rt.jitter(RETRY)).await;
    }
    Ok(())
}

/// Fails if a peer runs on an old format, whatever the others say.
/// In an upgraded cluster it would catch up or stop within seconds.
async fn is_cluster_upgraded(env: &Env, config: &Config, record: &Record) -> Result<bool, StartError> {
    let (mut is_upgraded, mut old_protocol) = (false, None);
    for (address, answer) in greet_peers(env, config, record).await {
        match answer {
            Ok(peer) if !peer.cluster.is_some_and(|it| it.matches(record.ledger.cluster)) => {}
            Ok(peer) if peer.format >= config.release.oldest_format => is_upgraded = true,
            // A cluster that has never had three hosts tells strangers no format.
            Ok(peer) if peer.format == 0 => {}
            Ok(peer) => return Err(StartError::ClusterNotUpgraded { format: peer.format, address }),
            Err(NetError::WrongProtocol) => old_protocol = Some(address),
            Err(_) => {}
        }
    }
    // The release of format 9 shares no cluster with a later one, so it holds up no upgrade that has begun.
    match old_protocol.filter(|_| !is_upgraded) {
        Some(address) => Err(StartError::WrongProtocol { address }),
        None => Ok(is_upgraded),
    }
}

/// It calls as a stranger, so that no peer takes this node for running.
async fn greet_peers(
    env: &Env,
    config: &Config,
    record: &Record,
) -> Vec<(Address, Result<Sender, NetError>)> {
    let ledger = &record.ledger;
    let mut members = Vec::from_iter(ledger.members.iter().filter(|it| it.id != record.node));
    members.sort_by_key(|it| !ledger.voters.contains(&it.id));
    let members = members.into_iter().take(MEMBERS_ASKED_MAX).map(|it| &it.address);
    let mut addresses = Vec::from_iter(members.chain(&config.join).filter(|&it| *it != config.address));
    addresses.sort();
    addresses.dedup();

    let from = Sender::stranger(env, config, &Record::blank(&env.rt));
    let request = codec::encode(&(SERVICE, Envelope { from, body: Ask::Hello }));
    let greet = async |address: &Address| {
        let call = env.network.call(address, Lane::Control, request.clone().into());
        let reply = env.rt.timeout(GREETING_TIMEOUT, call).await.unwrap_or(Err(NetError::Unreachable))?;
        codec::decode_prefix(&reply).map(|(peer, _)| peer).map_err(|_| NetError::Unreachable)
    };
    join_all(addresses.into_iter().map(async |it| (it.clone(), greet(it).await))).await
}
