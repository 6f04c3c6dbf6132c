//! One of the kernel's NBD devices. It is known by its back end's identifier, which the driver checks at each change.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kelpie_node_api::{PATIENCE, SECTOR_SIZE};
use rustix::io::Errno;

use crate::netlink::{Command, Driver, Setting};
use crate::queue::Queue;
use crate::{Error, Result, if_present};

/// Six digits, so that rules for udev and LVM can tell these from other NBD devices before anything has read them.
pub const NUMBERS: RangeInclusive<u32> = 100_000..=999_999;
/// Ten years, in seconds. A request fails by its node's clock, and never because the node is restarting.
const FOR_EVER: u64 = 10 * 365 * 86_400;
const WAIT_FOR_EVER: [Setting; 2] = [Setting::RequestTimeout(0), Setting::ReconnectTimeout(FOR_EVER)];
/// The driver sends a request again on a new connection only when this timer ends. It logs each request that is
/// still waiting then, so a shorter time would flood the kernel's log in an outage.
const RESEND_AFTER: Duration = Duration::from_secs(2);
/// udev has a device open for a moment after each change to it.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const CLOSE_POLL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct KernelDevice {
    driver: Driver,
    pub number: u32,
    identifier: String,
}

fn sysfs(number: u32, file: &str) -> PathBuf {
    format!("/sys/block/nbd{number}/{file}").into()
}

pub fn is_taken(number: u32) -> io::Result<bool> {
    fs::exists(sysfs(number, ""))
}

impl KernelDevice {
    pub fn find(driver: Driver, identifier: &str) -> Result<Option<Self>> {
        for entry in fs::read_dir("/sys/block")? {
            let name = entry?.file_name();
            let Some(number) = name.to_str().and_then(|it| it.strip_prefix("nbd")?.parse().ok()) else {
                continue;
            };
            let candidate = Self { driver, number, identifier: identifier.into() };
            if candidate.exists()? {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    /// `connection` has had its handshake, which gave the size and the flags.
    pub fn create(
        driver: Driver,
        number: u32,
        identifier: &str,
        connection: &UnixStream,
        (size, flags): (u64, u16),
    ) -> Result<Self> {
        let own = [
            Setting::Size(size),
            Setting::BlockSize(SECTOR_SIZE),
            Setting::ServerFlags(flags),
            Setting::RemoveOnClose(false),
            Setting::Socket(connection.as_fd()),
        ];
        let (settings, began) = ([&own[..], &WAIT_FOR_EVER].concat(), Instant::now());
        loop {
            match driver.send(Command::Connect, number, identifier, &settings) {
                Err(Error::Io(error))
                    if error.kind() == io::ErrorKind::ResourceBusy && began.elapsed() < CLOSE_TIMEOUT =>
                {
                    sleep(CLOSE_POLL);
                }
                outcome => return outcome.map(|()| Self { driver, number, identifier: identifier.into() }),
            }
        }
    }

    pub fn path(&self) -> PathBuf {
        format!("/dev/nbd{}", self.number).into()
    }

    pub fn exists(&self) -> io::Result<bool> {
        match if_present(fs::read_to_string(sysfs(self.number, "backend"))) {
            // The file was removed between its opening and the read.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NODEV) => Ok(false),
            found => Ok(found?.is_some_and(|it| it.trim_end() == self.identifier)),
        }
    }

    pub fn size(&self) -> io::Result<u64> {
        let sectors: u64 =
            fs::read_to_string(sysfs(self.number, "size"))?.trim().parse().map_err(io::Error::other)?;
        Ok(sectors * SECTOR_SIZE)
    }

    fn change(&self, settings: &[Setting]) -> Result {
        self.driver.send(Command::Reconfigure, self.number, &self.identifier, settings)
    }

    /// Fails if somebody has disconnected it by other means.
    pub fn check_is_configured(&self) -> Result {
        self.change(&[])
    }

    /// Undoes whatever a process that was killed may have left half done. [`Self::hasten_resending`] must follow.
    pub fn reset(&self) -> Result {
        self.change(&[&WAIT_FOR_EVER[..], &[Setting::RemoveOnClose(false)]].concat())
    }

    /// This can wait for the requests that are under way, so it must not hold up a reconnection.
    pub fn hasten_resending(&self) -> Result {
        Ok(self.queue().set_request_timer(RESEND_AFTER)?)
    }

    pub fn queue(&self) -> Queue {
        Queue(sysfs(self.number, "queue"))
    }

    pub fn reconnect(&self, connection: &UnixStream) -> Result {
        self.change(&[Setting::Socket(connection.as_fd())])
    }

    /// Linux 6.12 changes a size only once no request is under way, and meanwhile keeps the lock that every generic
    /// netlink command needs. If the node died just then, no reconnection could get in, and the host would have lost
    /// netlink for good. So for that moment requests can time out.
    pub fn grow(&self, size: u64) -> Result {
        let limit = PATIENCE.as_secs();
        self.queue().set_request_timer(PATIENCE)?;
        // From the next step on, a request that still had the short timer would end the connection.
        self.queue().drain()?;
        self.change(&[Setting::RequestTimeout(limit), Setting::ReconnectTimeout(limit)])?;
        let grown = self.change(&[Setting::Size(size)]);
        self.change(&WAIT_FOR_EVER).and(grown).and_then(|()| self.hasten_resending())
    }

    /// Has every request fail from now on, while the device keeps its number. Requests that wait for a connection wake
    /// only if there is one, so it gets one that never answers. The caller keeps the other end.
    pub fn fail(&self) -> Result<UnixStream> {
        let (given, kept) = UnixStream::pair()?;
        self.change(&[
            Setting::RequestTimeout(1),
            Setting::ReconnectTimeout(0),
            Setting::Socket(given.as_fd()),
        ])?;
        Ok(kept)
    }

    /// Removes it unless anything has it open, and says whether it has gone.
    ///
    /// An exclusive open would see only mounts and the like, and not a QEMU or a pod. But the driver counts every
    /// opener, and can remove a device as the last one leaves, with no moment between in which another could come.
    pub fn remove_if_unused(&self) -> Result<bool> {
        let closed = self
            .change(&[Setting::RemoveOnClose(true)])
            .and_then(|()| Ok(File::open(self.path()).map(drop)?));
        let began = Instant::now();
        while self.exists()? && began.elapsed() < CLOSE_TIMEOUT {
            sleep(CLOSE_POLL);
        }
        let kept = if self.exists()? { self.change(&[Setting::RemoveOnClose(false)]) } else { Ok(()) };
        if !self.exists()? {
            return Ok(true);
        }
        match (closed, kept) {
            (Ok(()), Ok(())) => Ok(false),
            // It has been disconnected by other means, and lasts only because something has it open.
            (Err(Error::Io(error)), Err(_)) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
            (Err(error), _) | (_, Err(error)) => Err(error),
        }
    }
}
