//! All of a host's devices, and the orders that make and remove them. Each order may be cut short and repeated.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use kelpie_node_api::{DEVICES_MAX, DeviceOrder, HostDevice, ReservedExport, check_name};
use tracing::{info, warn};

use crate::device::{self, Device};
use crate::kernel::KernelDevice;
use crate::netlink::{DeadLinks, Driver};
use crate::record::{self, Record, Records};
use crate::{Error, Result, host, lock};

/// How long an order waits for an earlier one on the same disk or name.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Name(String),
    Disk(u64),
}

/// The right to change the devices of a name and of a disk.
struct Turn<'a> {
    service: &'a Service,
    subjects: BTreeSet<Subject>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        lock(&self.service.busy).retain(|subject| !self.subjects.contains(subject));
        self.service.turn_ended.notify_all();
    }
}

pub struct Service {
    driver: Driver,
    records: Records,
    devices: Mutex<Vec<Arc<Device>>>,
    busy: Mutex<BTreeSet<Subject>>,
    turn_ended: Condvar,
}

impl Service {
    /// Takes up the devices of the service's last process.
    pub fn start(driver: Driver, records: Records) -> Result<Self> {
        let mut devices = Vec::new();
        for record in records.load()? {
            let Some(kernel) = KernelDevice::find(driver, &record::identifier(&record.export))? else {
                record::unlink(&record.name)?;
                records.remove(&record)?;
                continue;
            };
            if !record.is_ended
                && let Err(cause) = kernel.reset()
            {
                warn!(disk = record.name, %cause, "a device has been disconnected by other means");
            }
            devices.push(Device::start(kernel, record, records.clone(), false)?);
        }
        info!(devices = devices.len(), "started");
        Ok(Self {
            driver,
            records,
            devices: devices.into(),
            busy: Mutex::default(),
            turn_ended: Condvar::new(),
        })
    }

    pub fn watch(&self, dead_links: &DeadLinks) -> ! {
        loop {
            match dead_links.next() {
                Ok(numbers) => (lock(&self.devices).iter())
                    .filter(|device| numbers.contains(&device.kernel.number))
                    .for_each(|device| device.note_cut_off()),
                // Each device also tries by itself, now and then.
                Err(cause) => warn!(%cause, "some of the driver's notices were lost"),
            }
        }
    }

    pub fn carry_out(&self, order: DeviceOrder, socket: PathBuf) -> Result<Option<HostDevice>> {
        match order {
            DeviceOrder::Check { name, disk } => {
                let _turn = self.turn(&name, Some(disk))?;
                self.own_device(&name, disk).map(|_| None)
            }
            DeviceOrder::Map { name, export } => {
                let disk =
                    ReservedExport::parse(&export).ok_or(Error::Refused("that is no export".into()))?.disk.0;
                let _turn = self.turn(&name, Some(disk))?;
                self.map(Record { name, disk, export, socket, is_ended: false }).map(Some)
            }
            DeviceOrder::Unmap { name, disk, export } => {
                let _turn = self.turn(&name, disk)?;
                self.unmap(&name, disk, export.as_deref())
            }
        }
    }

    fn turn(&self, name: &str, disk: Option<u64>) -> Result<Turn<'_>> {
        check_name(name).map_err(|refusal| Error::Refused(refusal.to_string()))?;
        let subjects =
            BTreeSet::from_iter(disk.map(Subject::Disk).into_iter().chain([Subject::Name(name.into())]));
        let is_taken = |busy: &mut BTreeSet<Subject>| !busy.is_disjoint(&subjects);
        let waited = self.turn_ended.wait_timeout_while(lock(&self.busy), TURN_TIMEOUT, is_taken);
        let (mut busy, wait) = waited.expect("a panic aborts");
        if wait.timed_out() {
            return Err(std::io::Error::other("an earlier command on that device has yet to end").into());
        }
        busy.extend(subjects.iter().cloned());
        Ok(Turn { service: self, subjects })
    }

    /// Those that have the name or serve the disk.
    fn devices_of(&self, name: &str, disk: Option<u64>) -> Result<Vec<Arc<Device>>> {
        let is_meant = |record: Record| record.name == name || Some(record.disk) == disk;
        let meant = Vec::from_iter(lock(&self.devices).iter().filter(|it| is_meant(it.record())).cloned());
        let mut present = Vec::new();
        for device in meant {
            if device.kernel.exists()? { present.push(device) } else { self.forget(&device)? }
        }
        Ok(present)
    }

    fn forget(&self, device: &Arc<Device>) -> Result {
        device.forget()?;
        lock(&self.devices).retain(|other| !Arc::ptr_eq(other, device));
        Ok(())
    }

    /// The disk's working device, or `None` if one may be made.
    fn own_device(&self, name: &str, disk: u64) -> Result<Option<Arc<Device>>> {
        let mut devices = self.devices_of(name, Some(disk))?;
        for device in &devices {
            let record = device.record();
            let path = record::link_path(&record.name);
            // The node may have been given another socket, which only a new order tells of.
            let has_ended = device.has_ended().unwrap_or(false);
            let why = if has_ended || device.kernel.check_is_configured().is_err() {
                "has ended, and only fails; stop using it, and run `kelpie disk unmap` first"
            } else if record.disk != disk {
                "is another disk, which has been renamed; map or unmap that by its new name first"
            } else {
                continue;
            };
            return Err(Error::Refused(format!("{} {why}", path.display())));
        }
        if devices.is_empty() {
            host::check_ignores_contents()?;
            if lock(&self.devices).len() >= DEVICES_MAX {
                return Err(Error::Refused(format!(
                    "the host has {DEVICES_MAX} devices, which is the limit; unmap some"
                )));
            }
        }
        Ok(devices.pop())
    }

    fn map(&self, record: Record) -> Result<HostDevice> {
        let device = match self.own_device(&record.name, record.disk)? {
            Some(device) if device.record().export == record.export => device,
            Some(_) => return Err(Error::Refused("the disk has a device of another reservation".into())),
            None => self.create(&record)?,
        };
        device.update(&record)?;
        Ok(HostDevice {
            path: record::link_path(&record.name).display().to_string(),
            size: device.follow_growth()?,
        })
    }

    fn create(&self, record: &Record) -> Result<Arc<Device>> {
        let identifier = record::identifier(&record.export);
        // An earlier attempt may have got as far as making it.
        let found = KernelDevice::find(self.driver, &identifier)?;
        let opened = found.is_none().then(|| device::open(record)).transpose()?;
        // First, so that no device is ever without one.
        self.records.store(record)?;
        // The driver's notices wait until the device is listed.
        let mut devices = lock(&self.devices);
        let is_new = found.is_none();
        let kernel = match opened {
            Some((connection, described)) => (self.records.take_number())
                .and_then(|number| {
                    KernelDevice::create(self.driver, number, &identifier, &connection, described)
                })
                .inspect_err(|_| _ = self.records.remove(record))?,
            None => found.expect("otherwise a connection was opened"),
        };
        info!(disk = record.name, device = %kernel.path().display(), "mapped");
        let device = Device::start(kernel, record.clone(), self.records.clone(), is_new)?;
        devices.push(device.clone());
        Ok(device)
    }

    /// Removes the export's device, and any of the name or the disk that has ended. Gives one that it has removed.
    fn unmap(&self, name: &str, disk: Option<u64>, export: Option<&str>) -> Result<Option<HostDevice>> {
        let mut removed = None;
        for device in self.devices_of(name, disk)? {
            let record = device.record();
            if Some(&*record.export) != export && !device.has_ended()? {
                continue;
            }
            let path = record::link_path(&record.name).display().to_string();
            if !device.kernel.remove_if_unused()? {
                let why = format!("{path} is in use; unmount it, or end whatever has it open");
                return Err(if removed.is_none() {
                    Error::Refused(why)
                } else {
                    std::io::Error::other(why).into()
                });
            }
            self.forget(&device)?;
            info!(disk = record.name, "unmapped");
            removed = Some(HostDevice { path, size: 0 });
        }
        Ok(removed)
    }
}
