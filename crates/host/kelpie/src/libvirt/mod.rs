//! libvirt's hook, which reserves a domain's disks while it runs here. `docs/libvirt.md` is the guide.

mod arrival;
mod domain;
mod folder;
mod grow;
mod image;
mod notes;
mod own_node;
mod release;
mod run;
mod save;
mod virsh;

use std::io::Read;
use std::path::Path;
use std::time::Duration;

use kelpie_http_api::{Client, ClientError, Fault};
use kelpie_node_api::{
    DiskDetails, GuestSocket, Machine, Protocol, Refusal, ReservationCommand, ReservedNode,
};
use tokio::time::{Instant, sleep};

use self::domain::{Disk, Domain, SUFFIX, name_at};
use self::notes::Note;
use self::run::{Origin, Running};
use self::virsh::Status;
pub use self::virsh::leaving;
use crate::error::{Context, Error, Result};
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

/// For `disk attach`, which has succeeded whatever becomes of this.
pub async fn prepare_to_plug(owner: &str, socket: &GuestSocket) {
    if name_at(&socket.path).is_some()
        && rustix::process::geteuid().is_root()
        && let Err(error) = run::name_if_running_here(owner).await
    {
        output::note(format!(
            "If domain {owner} is running here, a save of it may not be restored until you repeat this command: {error}"
        ));
    }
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
        let sockets = Running::take(&domain)?.map(|running| running.sockets).unwrap_or_default();
        let forgotten = run::forget_ids(&domain);
        if !sockets.is_empty() || !domain.disks.is_empty() {
            release::release(&own_node::client(target).await?, &domain, sockets).await?;
        }
        return forgotten;
    }
    if operation == "reconnect" && xml.contains(SUFFIX) {
        // For a run that began under 0.2.0, or with no Kelpie disk. Without an id it only can't be restored.
        let is_named = |it: &Domain| it.marks().is_some() && matches!(run::own_id(it), Ok(Some(_)));
        if let Some(domain) = Domain::parse(xml).ok().filter(|it| !it.disks.is_empty() && !is_named(it)) {
            let _ = run::name_soon(&domain);
        }
        return Ok(());
    }
    if !(["migrate", "restore", "start", "started", "stopped"].contains(&operation) && xml.contains(SUFFIX)) {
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
        "started" => started(&domain),
        "stopped" => match Status::of(&domain)?.filter(Status::is_saving) {
            Some(status) => save::record(&own_node::client(target).await?, &domain, status.written_at).await,
            None => Ok(()),
        },
        _ => Ok(()),
    }
}

/// libvirt follows a failure with a `release`, which undoes whatever this had done.
async fn start(client: &Client, domain: &Domain<'_>) -> Result {
    run::forget_ids(domain)?;
    let (origin, earlier_run) =
        run::take_announcement(domain)?.map_or((Origin::Boot, None), |it| (it.origin, it.earlier_run));
    Running { origin, sockets: domain.disks.iter().map(|disk| disk.socket.path.clone()).collect() }
        .store(domain)?;
    let node = client.about().await?.name;
    domain.disks.iter().try_for_each(|disk| folder::prepare_for(Path::new(&disk.socket.path), domain))?;
    if origin == Origin::Migration {
        arrival::receive(client, domain, earlier_run, &node).await?;
        return declare_machine(domain);
    }
    for disk in &domain.disks {
        let outcome = reserve(client, domain, disk, &node).await;
        let outcome = if origin == Origin::Save {
            outcome.map_err(|it| save::advise(domain, earlier_run.as_deref(), disk, it))
        } else {
            outcome
        };
        outcome.doing(format_args!("reserve {} at {node}", disk.name))?;
    }
    declare_machine(domain)?;
    if origin == Origin::Save { save::check(client, domain, earlier_run.as_deref()).await } else { Ok(()) }
}

fn declare_machine(domain: &Domain) -> Result {
    let machine = if domain.is_pc { Machine::Pc } else { Machine::Other };
    let sockets = domain.disks.iter().filter(|disk| disk.socket.protocol == Protocol::Vhost);
    let mut paths = sockets.map(|disk| Path::new(&disk.socket.path));
    paths.try_for_each(|path| crate::node::declare(path, machine).on("declare the machine at", path))
}

/// QEMU is there by now. If it is to be given a guest's memory, that guest has yet to run.
fn started(domain: &Domain) -> Result {
    let status = || Status::of(domain)?.ok_or_else(|| Error::failed("libvirt keeps no status of the domain"));
    match Running::load(domain)?.map(|running| running.origin) {
        Some(Origin::Migration) => arrival::check_no_copy(domain, &status()?),
        Some(Origin::Boot) => {
            save::check_unannounced(domain, &status()?.pid)?;
            run::name_soon(domain)
        }
        Some(Origin::Save) | None => Ok(()),
    }
}

async fn reserve(client: &Client, domain: &Domain<'_>, disk: &Disk, node: &str) -> Result {
    let (owner, socket) = (Some(domain.uuid.clone()), Some(disk.socket.clone()));
    let attach = ReservationCommand::Attach {
        node: node.into(),
        owner,
        socket,
        outage: None,
        force: false,
        machine: None,
    };
    let rival = match client.reserve(&disk.name, attach).await {
        // This node's part may be left from a migration that failed, while the domain runs on at the other.
        Ok(grant) => (grant.into_iter().flat_map(|grant| grant.reservation.nodes))
            .find_map(|part| (part.node != node && !part.is_ended).then_some(part.node)),
        Err(ClientError::Fault(Fault::Refused(Refusal::Reserved { node }))) => Some(node),
        Err(error) => return Err(error.into()),
    };
    let Some(rival) = rival else { return Ok(()) };
    Err(Error::failed(format!(
        "it is reserved at {rival}, where a VM may be using it. If none is, or that host has failed, run \
         `kelpie disk detach {} --node {rival}`, with --if-down for a failed host",
        disk.name
    )))
}

fn parts_owned_by<'a>(domain: &Domain, disk: &'a DiskDetails) -> std::slice::Iter<'a, ReservedNode> {
    let own = disk.reservation.as_ref().filter(|held| held.owner.as_ref() == Some(&domain.uuid));
    own.map(|held| held.nodes.iter()).unwrap_or_default()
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
        let mut last_error = None;
        while let Err(error) = client.disk(disk).await {
            if error.refusal().is_some() {
                return Err(error).doing(format_args!("find {disk}"));
            }
            if last_error.replace(error.clone()).is_none_or(|last| last != error) {
                output::note(format!("Waiting for {disk}: {error}"));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
    Ok(())
}
