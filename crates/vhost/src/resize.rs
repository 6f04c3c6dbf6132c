//! Telling QEMU, and so its guest, that the disk has grown.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use kelpie_turns::Guarded;
use rustix::net::{SendFlags, send};
use vhost::vhost_user::message::BackendReq;

const PROTOCOL_VERSION: u32 = 1;

#[derive(Default)]
pub struct DiskSize {
    /// Unset until the disk has been attached or looked up.
    bytes: Option<u64>,
    /// Unset after a reconnection, when QEMU's idea of the size may be old.
    told: Option<u64>,
    /// The socket on which QEMU hears of changes to the config space.
    notices: Option<Guarded<OwnedFd>>,
}

impl DiskSize {
    pub fn known(&self) -> Option<u64> {
        self.bytes
    }

    pub fn notify_on(&mut self, socket: Guarded<OwnedFd>) {
        self.notices = Some(socket);
    }

    pub fn notices(&self) -> Option<BorrowedFd<'_>> {
        self.notices.as_ref().map(|socket| socket.as_fd())
    }

    /// The size, for QEMU's reading of the config space: `found`, unless the attached disk has said since.
    pub fn tell(&mut self, found: u64) -> u64 {
        *self.told.insert(*self.bytes.get_or_insert(found))
    }

    /// To be called regularly: the notice is repeated until QEMU has been told, so losing one is harmless.
    pub fn update(&mut self, bytes: u64) {
        self.bytes = Some(bytes);
        if let Some(notices) = self.notices.as_ref().filter(|_| self.told != Some(bytes)) {
            let notice = [BackendReq::CONFIG_CHANGE_MSG.into(), PROTOCOL_VERSION, 0].map(u32::to_ne_bytes);
            let _ = send(&**notices, notice.as_flattened(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }
}
