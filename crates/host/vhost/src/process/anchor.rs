//! The worker's parent. It touches nothing of the guest's, so whatever kills the worker spares it.
//!
//! On a hang-up QEMU drops the log of pages unread, and finishes a migration without them. So the anchor keeps the
//! connection open for a worker that has died, and QEMU blocks at its next question. It also tells the node how things ended.

use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::{Shutdown, SocketFlags, accept_with, shutdown};
use rustix::process::{Pid, PidfdFlags, Signal, WaitOptions, kill_process, pidfd_open, waitpid};

use super::Assignment;
use crate::socket::{self, has_hung_up, wait};
use crate::wire::{Hello, State};

/// For a worker to notice that QEMU has left, unless it is stuck in a page fault, and for a running node to connect.
const EXIT_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub fn hold(
    Assignment { qemu, listener, .. }: &Assignment<OwnedFd>,
    worker: Pid,
    last_words: PipeReader,
    qemu_process: Option<Pid>,
) -> io::Result<()> {
    let qemu_process = qemu_process.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    let (state, cause) = outlive(worker, last_words, qemu)?;
    let mut hello = Hello { state, is_new: false, writer: 0, cause };
    if state == State::Died {
        // The node waits on its connection for the next news.
        let mut _node = None;
        while !has_hung_up(qemu) {
            _node = tell(qemu, listener, &hello).or(_node);
            wait(&mut [PollFd::new(listener, PollFlags::IN), PollFd::new(qemu, PollFlags::empty())], None)?;
        }
        hello.state = State::Left;
    }
    take_leave(qemu, listener, &hello, qemu_process)
}

/// Closes QEMU's connection, and tells the node.
///
/// A node that found neither a relay nor word of its end would report it as dead if QEMU's process was still there.
/// So this waits for a node that is away for as long as that process lives.
pub fn take_leave(
    qemu: &OwnedFd,
    listener: &OwnedFd,
    hello: &Hello,
    process: Option<OwnedFd>,
) -> io::Result<()> {
    shutdown(qemu, Shutdown::Both)?;
    while tell(qemu, listener, hello).is_none() {
        let mut events = vec![PollFd::new(listener, PollFlags::IN)];
        events.extend(process.as_ref().map(|process| PollFd::new(process, PollFlags::IN)));
        wait(&mut events, process.is_none().then_some(&EXIT_TIMEOUT))?;
        if events[0].revents().is_empty() {
            break;
        }
    }
    Ok(())
}

/// Returns the node's connection, if it had made one.
fn tell(qemu: &OwnedFd, listener: &OwnedFd, hello: &Hello) -> Option<OwnedFd> {
    let node = accept_with(listener, SocketFlags::CLOEXEC).ok()?;
    socket::send(&node, &hello.encode(), &[qemu.as_fd()]).ok().map(|()| node)
}

/// Returns once the worker has stopped serving, with how and why. It may still be freeing the guest's memory.
fn outlive(worker: Pid, mut last_words: PipeReader, qemu: &OwnedFd) -> io::Result<(State, String)> {
    wait(&mut [PollFd::new(&last_words, PollFlags::IN), PollFd::new(qemu, PollFlags::empty())], None)?;
    wait(&mut [PollFd::new(&last_words, PollFlags::IN)], Some(&EXIT_TIMEOUT))?;
    kill_process(worker, Signal::KILL)?;
    let mut words = Vec::new();
    last_words.read_to_end(&mut words)?;
    let Some((&code, cause)) = words.split_first() else {
        let status = waitpid(Some(worker), WaitOptions::empty())?;
        let cause = match status.and_then(|(_, status)| status.terminating_signal()) {
            Some(libc::SIGBUS) => crate::Fault::MemoryLost.to_string(),
            Some(signal) => format!("it got signal {signal}"),
            None => "it crashed".into(),
        };
        return Ok((State::Died, cause));
    };
    Ok((State::from_code(code).unwrap_or(State::Died), String::from_utf8_lossy(cause).into()))
}
