//! Random outages, lifts, queues and clients, judged by the promises alone:
//!
//! - A request fails only when it has waited 25 s for faults to end, or its disk has been out of service that long.
//! - None waits more than 30 s, but for the time that its client spends not taking replies.
//!
//! Memory and requests are a sixteenth of their real sizes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kelpie_nbd::Options;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::*;
use crate::outages::spooling;
use crate::{MIB, Rig, SIZE, run};

const ERROR_AFTER: Duration = Duration::from_secs(25);
const WAIT_MAX: Duration = Duration::from_secs(30);
/// A node finds that a long outage has ended by the next request that it tries.
const NOTICE_MAX: Duration = Duration::from_millis(400);
/// The deepest queue is served in less than this.
const SERVICE_MAX: Duration = Duration::from_secs(3);
/// The stretch of the disk that each of a guest's jobs has to itself.
const SLOT: u64 = MIB;
const QEMU_WINDOW: usize = 16;
const GUEST_QUEUE: usize = 256;
/// A client that has had a free place for this long was holding nothing back. The node allows 0.3 s.
const THINNED: Duration = Duration::from_millis(400);
const MEMORY: usize = 4 << 20;
/// What a connection can see of its queue without a spool.
const SIGHT: u64 = 3 * MEMORY as u64 / 16;

#[derive(Clone, Debug)]
struct Schedule {
    /// Milliseconds of service, and of the outage that follows.
    phases: Vec<(u64, u64)>,
    latency_ms: u64,
    has_spool: bool,
    /// Each job makes one request after another: when it begins, and how long it thinks between them.
    jobs: Vec<(u64, u64)>,
    /// How many requests the client sends at once. It keeps the rest to itself.
    window: usize,
    /// The jobs take turns at these, so that some may read while others write.
    commands: Vec<u16>,
    length: u64,
    /// How long the client takes over each reply.
    reply_ms: u64,
}

fn schedules() -> impl Strategy<Value = Schedule> {
    let lift = prop_oneof![100..1000u64, 1000..5000u64];
    let outage = prop_oneof![500..5000u64, 10_000..24_000u64, 24_000..31_000u64, 31_000..90_000u64];
    let jobs = (select(vec![1, 2, 15, 17, 64, 128]), select(vec![1u64, 30_000]), select(vec![21u64, 2000]))
        .prop_flat_map(|(count, start, thought)| prop::collection::vec((0..start, 20..thought), count));
    let client = (
        select(vec![16, 128]),
        select(vec![vec![READ], vec![WRITE], vec![READ, WRITE], [[READ; 40], [WRITE; 40]].concat()]),
        select(vec![4096, 64 << 10, 256 << 10]),
        select(vec![0, 0, 0, 400]),
    );
    (prop::collection::vec((lift, outage), 1..5), 5..20u64, any::<bool>(), jobs, client).prop_map(
        |(phases, latency_ms, has_spool, jobs, (window, commands, length, reply_ms))| Schedule {
            phases,
            latency_ms,
            has_spool,
            jobs,
            window,
            commands,
            length,
            reply_ms,
        },
    )
}

#[derive(Debug)]
struct Answer {
    errno: u32,
    /// When the guest made the request, when its client began to send it, and when it had the answer.
    made: Duration,
    sent: Duration,
    answered: Duration,
}

/// Times are from the start.
#[derive(Default)]
struct History {
    outages: Vec<Range<Duration>>,
    /// When the client wasn't taking replies.
    dawdles: Vec<Range<Duration>>,
    answers: Vec<Answer>,
}

async fn play(rig: &Rig, schedule: &Schedule, structured: bool) -> History {
    let length = schedule.length;
    let command = |offset| schedule.commands[(offset / SLOT) as usize % schedule.commands.len()];
    let (mut input, mut output) = tokio::io::split(rig.open("disk", structured).await.stream);
    let (began, millis) = (Instant::now(), Duration::from_millis);
    let (history, is_over) = (RefCell::new(History::default()), Cell::new(false));
    let (window, has_queued) = (Semaphore::new(schedule.window), Notify::new());
    let queue = RefCell::new(VecDeque::new());
    let mailboxes: Vec<_> = schedule.jobs.iter().map(|_| (Cell::new(0), Notify::new())).collect();
    rig.disk.behave_like_a_gateway(millis(schedule.latency_ms));

    let faults = async {
        for &(lift, outage) in &schedule.phases {
            sleep(millis(lift)).await;
            let start = began.elapsed();
            rig.disk.hold(0..SIZE);
            sleep(millis(outage)).await;
            rig.disk.hold(0..0);
            // A disk is out of service until it can have answered something.
            history.borrow_mut().outages.push(start..began.elapsed() + millis(schedule.latency_ms));
        }
        is_over.set(true);
    };
    let job = async |(slot, &(start, thought)): (usize, &(u64, u64))| {
        sleep_until(began + millis(start)).await;
        for version in (1..=u8::MAX).cycle().take_while(|_| !is_over.get()) {
            let made = began.elapsed();
            let place = window.acquire().await.unwrap();
            let (sent, offset) = (began.elapsed(), slot as u64 * SLOT);
            queue.borrow_mut().push_back((offset, version));
            has_queued.notify_one();
            mailboxes[slot].1.notified().await;
            drop(place);
            let errno = mailboxes[slot].0.get();
            if command(offset) == WRITE && errno == 0 {
                assert_eq!(rig.disk.contents(offset + length - 1, 1), [version]);
            }
            history.borrow_mut().answers.push(Answer { errno, made, sent, answered: began.elapsed() });
            // Errors cost the node nothing, so there could be millions.
            sleep(millis(if errno == 0 { thought } else { 10 * thought })).await;
        }
    };
    let sending = async {
        loop {
            let Some((offset, version)) = queue.borrow_mut().pop_front() else {
                has_queued.notified().await;
                continue;
            };
            let payload = vec![version; if command(offset) == WRITE { length as usize } else { 0 }];
            output.write_all(&[request(command(offset), 0, offset, length), payload].concat()).await.unwrap();
        }
    };
    let receiving = async {
        let data_length = |offset| if command(offset) == READ { length } else { 0 };
        loop {
            let Some((offset, errno)) = skim_reply(&mut input, data_length).await else { continue };
            let has_data = command(offset) == READ && errno == 0;
            let mailbox = &mailboxes[(offset / SLOT) as usize];
            mailbox.0.set(errno);
            mailbox.1.notify_one();
            if has_data && schedule.reply_ms > 0 {
                let start = began.elapsed();
                history.borrow_mut().dawdles.push(start..start + millis(schedule.reply_ms));
                sleep(millis(schedule.reply_ms)).await;
            }
        }
    };
    let jobs = futures::future::join_all(schedule.jobs.iter().enumerate().map(job));
    tokio::select! {
        biased;
        _ = futures::future::join(faults, jobs) => {}
        () = sending => {}
        () = receiving => {}
    }
    history.into_inner()
}

/// How much of `span` these cover.
fn covered(span: Range<Duration>, by: &[Range<Duration>]) -> Duration {
    by.iter().map(|other| other.end.min(span.end).saturating_sub(other.start.max(span.start))).sum()
}

/// When QEMU's window had a free place.
fn thinnings(answers: &[Answer]) -> Vec<Range<Duration>> {
    let mut changes = Vec::from_iter(answers.iter().flat_map(|it| [(it.sent, 1), (it.answered, -1)]));
    changes.sort();
    let (mut depth, mut since, mut thinnings) = (0, Some(Duration::ZERO), Vec::new());
    for (at, change) in changes {
        depth += change;
        if depth < QEMU_WINDOW as isize {
            since.get_or_insert(at);
        } else {
            thinnings.extend(since.take().map(|start| start..at));
        }
    }
    thinnings.extend(since.map(|start| start..Duration::MAX));
    thinnings
}

fn judge(
    History { outages, dawdles, answers }: &History,
    is_all_in_sight: bool,
    is_like_qemu: bool,
    has_long_writes: bool,
) {
    let wait =
        |span: Range<Duration>| span.end.saturating_sub(span.start).saturating_sub(covered(span, dawdles));
    // A lift that is too brief to be noticed, and serves nothing, doesn't end an outage.
    let is_unnoticed = |earlier: &Range<Duration>, later: &Range<Duration>| {
        let is_served = |it: &Answer| it.errno == 0 && (earlier.end..later.start).contains(&it.answered);
        later.start - earlier.end < NOTICE_MAX && !answers.iter().any(is_served)
    };
    let spells: Vec<_> =
        outages.chunk_by(is_unnoticed).map(|run| run[0].start..run[run.len() - 1].end).collect();
    let unanswered = |at: Duration| answers.iter().filter(|it| it.sent <= at && at < it.answered).count();
    let filled_window = |outage: &Range<Duration>| {
        let sent = answers.iter().map(|it| it.sent).filter(|sent| outage.contains(sent));
        sent.chain([outage.start]).any(|at| unanswered(at) >= QEMU_WINDOW)
    };
    let filled: Vec<_> = outages.iter().filter(|it| is_like_qemu && filled_window(it)).collect();
    // While a write's data is still coming, the node can't see that no request is behind it.
    let thinnings = if has_long_writes { Vec::new() } else { thinnings(answers) };
    for answer @ &Answer { errno, made, sent, answered } in answers {
        let has_waited =
            answered - made >= ERROR_AFTER && covered(made..answered, outages) >= ERROR_AFTER - SERVICE_MAX;
        let was_out = spells
            .iter()
            .any(|outage| (outage.start + ERROR_AFTER).max(made) <= (outage.end + NOTICE_MAX).min(answered));
        let met_outage = outages.iter().any(|it| it.start <= answered && made <= it.end + NOTICE_MAX);
        // Beyond the node's sight, the limit of 30 s comes first (bug 77).
        let outages_add_up = !is_all_in_sight
            && met_outage
            && covered(Duration::ZERO..answered, outages) >= ERROR_AFTER - SERVICE_MAX;
        // So it does for what QEMU may have held back since an earlier outage (bug 306).
        let may_be_held_back = || {
            let mut earlier = outages.iter().rev().skip_while(|it| it.start > answered);
            let latest = earlier.next();
            let is_remembered = |outage: &&Range<Duration>| {
                let lifted = outage.end..latest.map_or(answered, |it| it.start);
                filled.contains(outage)
                    && !thinnings.chunks(1).any(|thin| covered(lifted.clone(), thin) >= THINNED)
                    && answers.iter().filter(|it| lifted.contains(&it.answered)).count() < GUEST_QUEUE
            };
            let first = earlier.take(3).take_while(is_remembered).last().or(latest);
            first.is_some_and(|it| covered(it.start..answered, outages) >= ERROR_AFTER - SERVICE_MAX)
        };
        assert!(
            errno == 0
                || has_waited
                || was_out
                || outages_add_up
                || (is_like_qemu && met_outage && may_be_held_back()),
            "an early error: {answer:?} in {outages:?}"
        );

        // Beyond the node's sight, a queue isn't timed while it flows, but for the first 2 s (bug 78).
        let flowing = (answered - sent - covered(sent..answered, outages)).min(SERVICE_MAX);
        let untimed =
            if is_all_in_sight { Duration::ZERO } else { flowing.saturating_sub(Duration::from_secs(2)) };
        assert!(wait(sent..answered) <= WAIT_MAX + untimed, "a late answer: {answer:?} in {outages:?}");
        if is_like_qemu && dawdles.is_empty() {
            assert!(answered - made <= WAIT_MAX, "QEMU's queue is late: {answer:?} in {outages:?}");
        }
        // Other clients' requests begin when they are sent, but even those aren't to wait twice in one outage.
        let in_one_outage =
            outages.iter().map(|outage| wait(made.max(outage.start)..answered.min(outage.end)));
        assert!(
            in_one_outage.max() <= Some(WAIT_MAX),
            "a late answer to one held back: {answer:?} in {outages:?}"
        );
    }
}

fn check(schedule: &Schedule, structured: bool) {
    let options = if schedule.has_spool { spooling() } else { Options::default() };
    let written = if schedule.commands.contains(&WRITE) { schedule.length } else { 0 };
    let is_all_in_sight =
        schedule.has_spool || written * schedule.jobs.len().min(schedule.window) as u64 <= SIGHT;
    run(Options { memory: MEMORY, ..options }, async |rig| {
        judge(
            &play(&rig, schedule, structured).await,
            is_all_in_sight,
            structured && schedule.window == QEMU_WINDOW,
            written > 4096,
        )
    });
}

/// The schedules are always the same. With `proptest!`, the seed that `scripts/test` sets would replace this one.
fn check_schedules(is_structured: bool) {
    let config = Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 0,
        ..Config::default()
    };
    let passes = |schedule| {
        check(&schedule, is_structured);
        Ok(())
    };
    TestRunner::new(config).run(&schedules(), passes).unwrap();
}

#[test]
fn a_request_fails_only_when_it_may_and_is_answered_in_time() {
    check_schedules(false);
}

#[test]
fn the_same_holds_with_structured_replies() {
    check_schedules(true);
}
