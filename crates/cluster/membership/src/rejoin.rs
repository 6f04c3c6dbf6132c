//! Letting a data directory that can't be its old self join as a new node.
//!
//! The cluster has gone on without a removed or replaced node's promises, so its votes must never count again. A replaced
//! one's logs count as a keeper's that can't prove its memory. A removed one's count towards no quorum, but a takeover or
//! a salvage reads their records. Its objects may count: they hold only committed writes, and each is asked for by version.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, Env, FileError, Lane, NetError};
use kelpie_types::{ClusterId, Lineage, NodeId, codec};

use crate::folder::{Record, Saver};
use crate::ledger::Ledger;
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::spread::FETCH_LIMIT;
use crate::start::{COMPLAIN_EVERY, RETRY};
use crate::wire::{Answer, Ask, Envelope, Sender};
use crate::{Config, Contents, SERVICE, StartError, WrongRelease};

const STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// What becomes of a folder's logs as it takes a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldLogs {
    /// They are of a cluster that never held data.
    Erase,
    /// They may have the last copies of saved writes. Each is dropped once its log is seen to have gone on without it.
    Keep,
}

/// Whether the folder was put back in the very place of the one that replaced it, as when a backup is restored
/// that is older than the drive. Its successor can't be running there too, so it rejoins unasked.
pub fn has_successors_place(ledger: &Ledger, node: NodeId, config: &Config) -> bool {
    let successor = ledger.named(&config.name).filter(|_| ledger.is_replaced(node));
    successor.is_some_and(|it| it.address == config.address && it.host == config.host_in(ledger))
}

/// Gives a folder that was removed or replaced a new id. The epoch stays, so that the objects can't be taken into
/// another cluster.
pub async fn take_new_id(
    env: &Env,
    saver: Saver,
    Record { node, ledger, given_up_in, .. }: Record,
    give_up_logs: impl AsyncFnOnce(OldLogs) -> Result<(), FileError>,
) -> Result<(), FileError> {
    give_up_logs(OldLogs::Keep).await?;
    crate::anchor::keep_name(&*env.folder, node).await?;
    saver.write(Record { ledger, given_up_in, ..Record::blank(&env.rt) }).await?;
    tracing::warn!(old = %node, "this node was removed or replaced; it rejoins as a new one, with its objects and logs");
    Ok(())
}

impl Node {
    /// Returns once the epoch says that this node was removed or replaced.
    pub async fn until_former(&self) -> StartError {
        let me = self.identity.node;
        let ledger = self.changed.until(|| Some(self.ledger()).filter(|it| it.is_former(me))).await;
        if ledger.is_removed(me) {
            StartError::Removed
        } else if has_successors_place(&ledger, me, &self.config) {
            // The next start goes by the stored epoch, but a hung drive mustn't keep this process running.
            let _ = self.env.rt.timeout(STORE_TIMEOUT, self.saver.settled()).await;
            StartError::IdentityGivenUp
        } else {
            StartError::Replaced
        }
    }
}

/// Gives the directory a new identity if it was removed or replaced, or if its old one is damaged or gone.
/// Otherwise it changes nothing.
///
/// `give_up_logs` runs first, so a crash can't leave the folder half ready for the new identity.
pub async fn renew_identity(
    env: &Env,
    config: &Config,
    contents: &Contents,
    give_up_logs: impl AsyncFnOnce(OldLogs) -> Result<(), FileError>,
) -> Result<(), StartError> {
    match contents.check(env, config).await {
        Err(StartError::Damaged | StartError::IdentityGone) => {
            return replace_lost_identity(env, config, contents, give_up_logs).await;
        }
        outcome => outcome?,
    };
    let (saver, record) = Saver::open(env, &config.release).await?;
    if record.ledger.is_former(record.node) {
        // The start would refuse these addresses too, but only once the logs were gone. It needs none of its own.
        match ask_join_addresses(env, config, &Record::blank(&env.rt), record.ledger.cluster, |_| true).await
        {
            Ok(_) | Err(StartError::NowhereToRejoin(_)) => {}
            Err(refusal) => return Err(refusal),
        }
        take_new_id(env, saver, record, give_up_logs).await?;
    } else if let Some(ledger) = epoch_that_gave_up(env, config, &record).await {
        if record.ledger.bars_a_voter_of(&ledger) {
            return Err(StartError::GaveUpTheCluster);
        }
        let given_up_in = [record.given_up_in, record.ledger.epochs_left_out_of(&ledger)].concat();
        let record = Record { ledger, given_up_in, ..record };
        contents.epochs().into_iter().try_for_each(|label| label.check(&record.history()))?;
        take_new_id(env, saver, record, give_up_logs).await?;
    }
    Ok(())
}

/// The epoch of survivors that gave this node up, and either never heard of its era or are too few to vouch for their
/// own, if a join address has one.
///
/// A running node never takes that on, since a drill that has given up the real hosts looks just the same.
/// Here an operator has said which side is to yield.
async fn epoch_that_gave_up(env: &Env, config: &Config, record: &Record) -> Option<Rc<Ledger>> {
    let mine = &record.ledger;
    if !mine.is_established {
        return None;
    }
    let gave_up = |theirs: &Ledger| gave_up_unheard(theirs, mine, record.node);
    ask_join_addresses(env, config, &Record::blank(&env.rt), mine.cluster, gave_up).await.ok()?
}

pub fn gave_up_unheard(theirs: &Ledger, mine: &Ledger, node: NodeId) -> bool {
    let are_too_few = theirs.voters.len() < QUORUM && theirs.lineage(mine.id()) != Lineage::Unknown;
    let have_parted = theirs.eras.were_forced_apart_from(&mine.eras) || mine.bars_a_voter_of(theirs);
    (theirs.is_removed(node) && are_too_few) || (theirs.barred.contains(&node) && have_parted)
}

/// Nothing is changed until the cluster that the label names has answered. Its epoch is stored with the new identity,
/// so that no later start can take the objects elsewhere.
async fn replace_lost_identity(
    env: &Env,
    config: &Config,
    contents: &Contents,
    give_up_logs: impl AsyncFnOnce(OldLogs) -> Result<(), FileError>,
) -> Result<(), StartError> {
    let mut record = Record::blank(&env.rt);
    match contents.cluster()? {
        Some(cluster) => {
            record.ledger = fetch_epoch(env, config, &record, cluster).await?;
            contents.epochs().into_iter().try_for_each(|label| label.check(&record.history()))?;
        }
        None if contents.has_store => return Err(StartError::Unlabelled),
        None => {}
    }
    give_up_logs(OldLogs::Keep).await?;
    Saver::erase(&*env.folder).await?;
    Saver::open(env, &config.release).await?.0.write(record).await?;
    tracing::warn!("this node's identity is lost; it rejoins as a new one, with its objects and logs");
    Ok(())
}

/// Asks the join addresses until one answers for `cluster`, or all of them show that they won't.
async fn fetch_epoch(
    env: &Env,
    config: &Config,
    blank: &Record,
    cluster: ClusterId,
) -> Result<Rc<Ledger>, StartError> {
    let mut complained = env.rt.now();
    loop {
        if let Some(ledger) = ask_join_addresses(env, config, blank, cluster, |_| true).await? {
            return Ok(ledger);
        }
        if env.rt.now() - complained >= COMPLAIN_EVERY {
            complained = env.rt.now();
            tracing::warn!(%cluster, "no join address answers for the data folder's cluster");
        }
        env.rt.sleep(env.rt.jitter(RETRY)).await;
    }
}

/// Asks each once, for an epoch that `is_wanted`. Gives nothing if none answers for `cluster`, but one may yet.
async fn ask_join_addresses(
    env: &Env,
    config: &Config,
    blank: &Record,
    cluster: ClusterId,
    is_wanted: impl Fn(&Ledger) -> bool,
) -> Result<Option<Rc<Ledger>>, StartError> {
    let from = Sender::stranger(env, config, blank);
    let request = codec::encode(&(SERVICE, Envelope { from: from.clone(), body: Ask::Fetch }));
    let ask = async |address: &Address| {
        let call = env.network.call(address, Lane::Control, request.clone().into());
        let reply = env.rt.timeout(FETCH_LIMIT, call).await.unwrap_or(Err(NetError::Unreachable));
        (address.clone(), reply.map(|reply| codec::decode::<Envelope<Answer>>(&reply)))
    };
    let others = config.join.iter().filter(|&address| *address != config.address);
    let mut answers: FuturesUnordered<_> = others.map(ask).collect();
    let (mut refusal, mut may_yet_answer) = (StartError::NowhereToRejoin(cluster), false);
    while let Some((address, answer)) = answers.next().await {
        if let Some(wrong) = answer.iter().flatten().find_map(|reply| WrongRelease::of(&from, &reply.from)) {
            refusal = StartError::WrongRelease(wrong);
            continue;
        }
        match answer.map(|reply| reply.map(|reply| reply.body)) {
            Ok(Ok(Answer::Whole(ledger))) if ledger.is_established && is_wanted(&ledger) => {
                if ledger.cluster.matches(cluster) {
                    return Ok(Some(ledger));
                }
                refusal = StartError::OtherCluster { ours: cluster, theirs: ledger.cluster, address };
            }
            Err(NetError::Rejected) => refusal = StartError::WrongSecret { address },
            Err(NetError::WrongProtocol) => refusal = StartError::WrongProtocol { address },
            _ => may_yet_answer = true,
        }
    }
    if may_yet_answer { Ok(None) } else { Err(refusal) }
}
