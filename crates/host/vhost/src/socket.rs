//! Unix sockets that carry descriptors. These calls wait, whatever mode another holder has put the socket in.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

/// As many as a vhost-user memory table may bring.
const FILES_MAX: usize = 32;

pub fn send(socket: impl AsFd, mut bytes: &[u8], mut files: &[BorrowedFd]) -> io::Result<()> {
    while !bytes.is_empty() {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
        let mut attached = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            attached.push(SendAncillaryMessage::ScmRights(files));
        }
        let attempt = || sendmsg(&socket, &[IoSlice::new(bytes)], &mut attached, SendFlags::NOSIGNAL);
        (bytes, files) = (&bytes[persist(&socket, PollFlags::OUT, attempt)?..], &[]);
    }
    Ok(())
}

/// Fills `room`, and adds the descriptors that come with it to `files`.
pub fn receive(socket: impl AsFd, mut room: &mut [u8], files: &mut Vec<OwnedFd>) -> io::Result<()> {
    while !room.is_empty() {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
        let mut attached = RecvAncillaryBuffer::new(&mut space);
        let attempt =
            || recvmsg(&socket, &mut [IoSliceMut::new(room)], &mut attached, RecvFlags::CMSG_CLOEXEC);
        let count = persist(&socket, PollFlags::IN, attempt)?.bytes;
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for message in attached.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                files.extend(received);
            }
        }
        room = &mut room[count..];
    }
    Ok(())
}

/// The path at which the connection was accepted, as its node saw that.
pub fn own_path(socket: BorrowedFd) -> io::Result<PathBuf> {
    let address = UnixStream::from(socket.try_clone_to_owned()?).local_addr()?;
    Ok(address.as_pathname().map(PathBuf::from).unwrap_or_default())
}

fn persist<T>(
    socket: impl AsFd,
    ready: PollFlags,
    mut attempt: impl FnMut() -> rustix::io::Result<T>,
) -> io::Result<T> {
    loop {
        match attempt() {
            Err(Errno::AGAIN | Errno::INTR) => wait(&mut [PollFd::new(&socket, ready)], None)?,
            outcome => return Ok(outcome?),
        }
    }
}

pub fn wait(events: &mut [PollFd], timeout: Option<&Timespec>) -> io::Result<()> {
    Ok(rustix::io::retry_on_intr(|| poll(events, timeout)).map(drop)?)
}

pub fn has_hung_up(socket: impl AsFd) -> bool {
    let mut events = [PollFd::new(&socket, PollFlags::empty())];
    wait(&mut events, Some(&Timespec::default())).is_ok() && events[0].revents().contains(PollFlags::HUP)
}
