//! `kelpie libvirt grow`: growing a disk under a running guest.
//!
//! A vhost-user guest is told by its relay. Over NBD, QEMU learns a size only as it connects, and notices a hang-up only
//! at its next request, which it fails unless it has a `reconnect-delay`. libvirt before 9.2 can't set one. So the guest
//! is paused for a moment, and that request is one of our own, through the monitor.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use kelpie_client::{Client, parts_owned_by};
use kelpie_node_api::{DiskCommand, DiskDetails, Protocol};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use super::domain::{Domain, Format};
use super::virsh::Virsh;
use crate::error::{Context, Error, Result};
use crate::node::noted;
use crate::output::Output;
use crate::signals::{stop_request, unless_stopped};
use crate::units::Size;

const LOCKS: &str = "/run/kelpie-libvirt/growing";
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Grow {
    /// A domain that runs on this host
    domain: String,
    /// Such as vda
    device: String,
    #[arg(long)]
    size: Size,
}

impl Grow {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { domain: name, device, size } = &self;
        let xml = self.virsh("dumpxml", &[]).await?;
        let domain = Domain::parse(&xml)?;
        let Some(disk) = domain.disks.iter().find(|disk| disk.place == *device) else {
            return Err(Error::failed(format!(
                "{name} has no Kelpie disk at {device}; `virsh domblklist {name}` shows its disks"
            )));
        };
        if disk.format == Format::Other {
            return Err(Error::failed(format!(
                "{device} of {name} isn't a whole raw disk, so its guest's size isn't the disk's; use `kelpie disk \
                 resize`, which QEMU sees at the domain's next start"
            )));
        }
        let _turn = take_turn(&domain)?;
        let not_running =
            || Error::failed(format!("{name} isn't running on {}; use `kelpie disk resize`", disk.name));
        let path = Path::new(&disk.socket.path);
        let export =
            noted(path).on("look at", path)?.export.filter(|it| domain.is_running && it.snapshot.is_none());
        let id = export.ok_or_else(not_running)?.reserved.disk.0;
        let present = client.present_name(id, &client.about().await?.name).await?.ok_or_else(not_running)?;
        let is_meant =
            |details: &DiskDetails| details.id == id && parts_owned_by(&domain.uuid, details).len() > 0;
        let change = async |command: DiskCommand| {
            let sent = client
                .if_meant(&present, is_meant, |ticket| client.execute(&present, command.clone(), ticket));
            sent.await?.ok_or_else(not_running)
        };
        change(DiskCommand::Resize { size: size.0 }).await?;
        if let Some(index) = disk.index.as_ref().filter(|_| disk.socket.protocol == Protocol::Nbd) {
            self.tell_qemu(change(DiskCommand::Reconnect), index, disk.format).await.map_err(|error| {
                Error::Unfinished(format!(
                    "{present} has grown, but {name} may not know; it is safe to repeat: {error}"
                ))
            })?;
        }
        output.done(format!("{present} is now {size}, as {device} of {name}."))
    }

    async fn tell_qemu(&self, hang_up: impl Future<Output = Result>, index: &str, format: Format) -> Result {
        let size = self.size.0 - if format == Format::Luks { self.header_size(index).await? } else { 0 };
        let (stop, is_running) = (stop_request()?, self.virsh("domstate", &[]).await?.trim() == "running");
        // Or a login that is dropped would leave the guest paused.
        let _hangups = signal(SignalKind::hangup()).doing("catch SIGHUP")?;
        if is_running {
            self.virsh("suspend", &[]).await?;
        }
        let outcome = unless_stopped(stop, self.reconnect(hang_up, index, size)).await;
        if is_running {
            self.virsh("resume", &[]).await?;
        }
        outcome
    }

    async fn reconnect(&self, hang_up: impl Future<Output = Result>, index: &str, size: u64) -> Result {
        hang_up.await?;
        let (read, size) = (format!("qemu-io libvirt-{index}-storage \"read 0 512\""), format!("{size}B"));
        let deadline = Instant::now() + RECONNECT_TIMEOUT;
        loop {
            self.virsh("qemu-monitor-command", &["--hmp", &read]).await?;
            match self.virsh("blockresize", &["--path", &self.device, "--size", &size]).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn header_size(&self, index: &str) -> Result<u64> {
        let reply =
            self.virsh("qemu-monitor-command", &[r#"{"execute": "query-named-block-nodes"}"#]).await?;
        let reply: serde_json::Value = serde_json::from_str(&reply).doing("parse QEMU's list of disks")?;
        let mut nodes = reply["return"].as_array().into_iter().flatten();
        let node = nodes.find(|node| node["node-name"] == format!("libvirt-{index}-format"));
        let size = node.and_then(|node| node["image"]["format-specific"]["data"]["payload-offset"].as_u64());
        size.ok_or_else(|| Error::failed("QEMU doesn't say how long its LUKS header is"))
    }

    async fn virsh(&self, verb: &str, rest: &[&str]) -> Result<String> {
        Virsh::Change.run(verb, &self.domain, rest).await
    }
}

/// Or a second command would rely on the first's pause, which may end before its own hang-up.
fn take_turn(domain: &Domain) -> Result<File> {
    let path = Path::new(LOCKS).join(&domain.uuid);
    let lock = || {
        DirBuilder::new().recursive(true).mode(0o700).create(LOCKS)?;
        let file = File::create(&path)?;
        file.lock().map(|()| file)
    };
    lock().on("lock", &path)
}
