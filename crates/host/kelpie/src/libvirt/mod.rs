//! libvirt's hook, which reserves a domain's disks while it runs here. `docs/libvirt.md` is the guide.

mod arrival;
mod domain;
mod folder;
mod grow;
mod notes;
mod own_node;
mod release;
mod restore;
mod run;
mod virsh;

use std::io::Read;
use std::path::Path;
use std::time::Duration;

use kelpie_client::{AttachError, Client};
use kelpie_node_api::{GuestSocket, Machine, Protocol};
use tokio::time::{Instant, sleep};

use self::domain::{Disk, Domain, SUFFIX, name_at};
use self::notes::Note;
use self::run::{Origin, Running};
use self::virsh::Status;
pub use self::virsh::leaving;
use crate::error::{Context, Error, Result};
use crate::node::{declare, noted};
use crate::output;
use crate::target::Target;

/// This outlasts a restart of the node, and its noticing that QEMU has gone.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The first two read a domain's XML from stdin.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Reserve or release a domain's disks; libvirt calls this
    Hook {
        /// The second of the arguments that libvirt gives a hook
        operation: String,
    },
    /// Wait until the cluster answers for each of a domain's disks; exits 1 if it has none of Kelpie's
    Wait,
    /// Grow a disk under a running guest, which then sees the new size, over NBD too
    Grow(grow::Grow),
}

impl Command {
    pub async fn run(self, target: &Target, output: output::Output) -> Result {
        match self {
            Self::Grow(grow) => grow.run(&own_node::client(target).await?, output).await,
            Self::Hook { operation } => hook(target, &operation, &read_xml()?).await,
            Self::Wait => match Domain::parse(&read_xml()?)? {
                domain if domain.disks.is_empty() => Err(Error::failed("the domain has no Kelpie disk")),
                domain => wait(&own_node::client(target).await?, &domain).await,
            },
        }
    }
}

/// For `disk attach`, which has succeeded whatever becomes of this. libvirt tells no hook of a disk that is plugged in, so
/// this does what the hook would. Says whether the socket was for a domain that is running here.
pub async fn prepare_to_plug(owner: &str, socket: &GuestSocket) -> bool {
    let prepare = async || -> Result<bool> {
        let path = Path::new(&socket.path);
        let Some(xml) = virsh::live_xml(owner)? else { return Ok(false) };
        // It may have been attached at another host.
        if noted(path).on("look at", path)?.export.is_none() {
            return Ok(false);
        }
        let domain = Domain::parse(&xml)?;
        declare_machine(&domain, socket)?;
        run::add_mark(&domain, &socket.path).await?;
        folder::prepare_to_plug(path, &domain).map(|()| true)
    };
    name_at(&socket.path).is_some()
        && rustix::process::geteuid().is_root()
        && prepare().await.unwrap_or_else(|error| {
            output::note(format!(
                "If domain {owner} is running here, repeat this command, or it may not be saved and restored: {error}"
            ));
            false
        })
}

fn read_xml() -> Result<String> {
    let mut bytes = Vec::new();
    std::io::stdin().read_to_end(&mut bytes).doing("read the domain's XML")?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

/// libvirt kills a domain, or doesn't start it, if this fails. So for one with no Kelpie disk, only `release` can.
async fn hook(target: &Target, operation: &str, xml: &str) -> Result {
    if operation == "release" {
        let domain = Domain::parse(xml)?;
        let mut sockets = Running::take(&domain)?.map(|running| running.sockets).unwrap_or_default();
        sockets.extend(domain.disks.iter().map(|disk| disk.socket.path.clone()));
        if sockets.is_empty() {
            return Ok(());
        }
        // Each is done although the other fails.
        let parked = folder::park(&sockets, &domain);
        return release::release(&own_node::client(target).await?, &domain, sockets).await.and(parked);
    }
    if operation == "reconnect" && xml.contains(SUFFIX) {
        // For a run that began with no Kelpie disk, or whose naming was lost.
        if let Some(domain) =
            Domain::parse(xml).ok().filter(|it| !it.disks.is_empty() && it.marks().is_none())
        {
            let _ = run::name_soon(&domain);
        }
        return Ok(());
    }
    if !(["migrate", "restore", "start", "started"].contains(&operation) && xml.contains(SUFFIX)) {
        return Ok(());
    }
    let domain = Domain::parse(xml)?;
    match operation {
        _ if domain.disks.is_empty() => Ok(()),
        "migrate" => output::write(run::announce(&domain, Origin::Migration)?),
        "restore" => output::write(run::announce(&domain, Origin::Save)?),
        // At `prepare`, the XML doesn't yet say which user QEMU will be.
        "start" => {
            start(&own_node::client(target).await?, &domain).await.inspect_err(|_| target.changes.forget())
        }
        "started" => started(target, &domain).await,
        _ => Ok(()),
    }
}

/// libvirt follows a failure with a `release`, which undoes whatever this had done.
async fn start(client: &Client, domain: &Domain<'_>) -> Result {
    let (origin, earlier_run, word) = run::take_announcement(domain)?
        .map_or((Origin::Boot, None, None), |it| (it.origin, it.earlier_run, it.word));
    Running { origin, sockets: domain.disks.iter().map(|disk| disk.socket.path.clone()).collect() }
        .store(domain)?;
    let node = client.about().await?.name;
    folder::prepare_all(domain)?;
    let declare_machines = || domain.disks.iter().try_for_each(|disk| declare_machine(domain, &disk.socket));
    if origin == Origin::Migration {
        arrival::receive(client, domain, earlier_run, &node).await?;
        return declare_machines();
    }
    for disk in &domain.disks {
        let outcome = reserve(client, domain, disk, &node).await;
        let outcome =
            outcome.map_err(|it| if origin == Origin::Save { restore::advise(disk, it) } else { it });
        outcome.doing(format_args!("reserve {} at {node}", disk.name))?;
    }
    declare_machines()?;
    if origin == Origin::Save { restore::check(client, domain, &domain.disks, word).await } else { Ok(()) }
}

fn declare_machine(domain: &Domain, socket: &GuestSocket) -> Result {
    let (path, machine) = (Path::new(&socket.path), if domain.is_pc { Machine::Pc } else { Machine::Other });
    match socket.protocol {
        Protocol::Vhost => declare(path, machine).on("declare the machine at", path),
        Protocol::Nbd => Ok(()),
    }
}

/// QEMU is there by now. If it is to be given a guest's memory, that guest has yet to run.
async fn started(target: &Target, domain: &Domain<'_>) -> Result {
    let status = || Status::of(domain)?.ok_or_else(|| Error::failed("libvirt keeps no status of the domain"));
    match Running::load(domain)?.map(|running| running.origin) {
        Some(Origin::Migration) => arrival::check_no_copy(domain, &status()?),
        Some(Origin::Boot) => {
            let disks = restore::unannounced(domain, &status()?.pid)?;
            if !disks.is_empty() {
                restore::check(&own_node::client(target).await?, domain, disks, domain.word()).await?;
            }
            run::name_soon(domain)
        }
        // An operator's word takes the place of the marks.
        Some(Origin::Save) if domain.marks().is_none() => run::name_soon(domain),
        Some(Origin::Save) | None => Ok(()),
    }
}

async fn reserve(client: &Client, domain: &Domain<'_>, disk: &Disk, node: &str) -> Result {
    client.attach_alone(&disk.name, node, &domain.uuid, &disk.socket).await.map_err(|error| match &error {
        AttachError::Client(cause) => cause.clone().into(),
        AttachError::Reserved { node: rival } => Error::failed(format!(
            "{error}. If none is, or that host has failed, run `kelpie disk detach {} --node {rival}`, with --if-down \
             for a failed host",
            disk.name
        )),
    })
}

/// For what libvirt asks only once.
async fn insist<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

async fn wait(client: &Client, domain: &Domain<'_>) -> Result {
    for Disk { name, .. } in &domain.disks {
        let disk = name.split_once('@').map_or(name.as_str(), |(disk, _snapshot)| disk);
        let answered = client.wait_for(disk, |error| output::note(format!("Waiting for {disk}: {error}")));
        answered.await.doing(format_args!("find {disk}"))?;
    }
    Ok(())
}
