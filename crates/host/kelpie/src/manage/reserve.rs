//! `kelpie disk attach`, `migrate` and `detach`.

use kelpie_client::Client;
use kelpie_node_api::{
    Elsewhere, Grant, GuestSocket, Machine, OutagePolicy, Protocol, RelayFault, ReservationCommand,
    ReservationInfo, ReservedNode, check_name,
};

use crate::error::{Error, Result};
use crate::output::{Output, note};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Outage {
    /// A request that can't be served fails after 25 seconds
    Fail,
    /// It waits for as long as it takes
    Wait,
}

impl From<Outage> for OutagePolicy {
    fn from(outage: Outage) -> Self {
        match outage {
            Outage::Fail => Self::Fail,
            Outage::Wait => Self::Wait,
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum MachineKind {
    /// QEMU's pc or q35, whose relay keeps a stamp in memory that a PC doesn't use. Never say this of another machine
    Pc,
    /// Anything else. As over NBD, it is for you to see that it is never restored over newer data
    Other,
}

#[derive(clap::Args)]
struct Socket {
    /// Serve this reservation only at this Unix socket on the node, over NBD
    #[arg(long, value_name = "PATH", conflicts_with = "vhost")]
    socket: Option<String>,
    /// Serve this reservation only at this Unix socket on the node, over vhost-user
    #[arg(long, value_name = "PATH")]
    vhost: Option<String>,
    /// What the vhost-user guest is; without it, QEMU can't save or migrate the guest [default: as last given for this
    /// socket, or for a migration's source]
    #[arg(long, requires = "vhost", conflicts_with = "socket")]
    machine: Option<MachineKind>,
}

impl Socket {
    fn machine(&self) -> Option<Machine> {
        self.machine.map(|kind| match kind {
            MachineKind::Pc => Machine::Pc,
            MachineKind::Other => Machine::Other,
        })
    }

    fn chosen(self) -> Option<GuestSocket> {
        let nbd = self.socket.map(|path| GuestSocket { protocol: Protocol::Nbd, path });
        nbd.or(self.vhost.map(|path| GuestSocket { protocol: Protocol::Vhost, path }))
    }
}

#[derive(clap::Args)]
pub struct Attach {
    name: String,
    /// The node that the VM will connect to
    #[arg(long)]
    node: String,
    /// Who the VM is, such as its UUID; repeating the command with it gives the same export
    #[arg(long, value_name = "ID")]
    owner: Option<String>,
    #[command(flatten)]
    socket: Socket,
    /// End any earlier reservation or client; with --follow, only the owner's parts at other nodes
    #[arg(long)]
    force: bool,
    /// Bring the owner's disk here from wherever it has been; it is refused if the VM may be running at another node
    #[arg(long, requires = "owner")]
    follow: bool,
    /// With --follow, migrate from that node, on the word that `disk migrate --managed` takes
    #[arg(long, requires = "follow", conflicts_with_all = ["force", "take_over"])]
    managed: bool,
    /// With --follow, end the part at that node if it has no client, or if the node is marked down
    #[arg(long, requires = "follow", conflicts_with = "force")]
    take_over: bool,
    /// What becomes of a request that can't be served [default: as last given for this disk, or fail]
    #[arg(long)]
    outage: Option<Outage>,
}

#[derive(clap::Args)]
pub struct Migrate {
    name: String,
    /// The node that the VM is moving to
    #[arg(long, value_name = "NODE")]
    to: String,
    #[command(flatten)]
    socket: Socket,
    /// Your word that you end the source before it can run again, and copy no storage; needed over NBD, and unless the
    /// guest is a PC
    #[arg(long)]
    managed: bool,
}

#[derive(clap::Args)]
pub struct Detach {
    name: String,
    /// The node whose part ends
    #[arg(long)]
    node: String,
    /// Even if the node has a client on the disk, or doesn't answer
    #[arg(long)]
    force: bool,
    /// Like --force, but refused unless the cluster has marked the node down; for HA managers
    #[arg(long, conflicts_with = "force")]
    if_down: bool,
    /// Only if the reservation is this owner's; it is no error if it isn't, or if there is no such disk
    #[arg(long, value_name = "ID")]
    owner: Option<String>,
}

impl Attach {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { name, node, owner, socket, force, follow, managed, take_over, outage } = self;
        let outage = outage.map(Into::into);
        let (is_undeclared, machine) = (socket.vhost.is_some() && socket.machine.is_none(), socket.machine());
        let socket = socket.chosen();
        let elsewhere = match (force, managed, take_over) {
            (true, ..) => Elsewhere::Force,
            (_, true, _) => Elsewhere::Managed,
            (.., true) => Elsewhere::TakeOver,
            _ => Elsewhere::Refuse,
        };
        let command = match (owner.clone(), socket.clone()) {
            (Some(owner), socket) if follow => {
                ReservationCommand::Follow { node, owner, socket, machine, outage, elsewhere }
            }
            (owner, socket) => ReservationCommand::Attach { node, owner, socket, machine, outage, force },
        };
        show_grant(&name, client.reserve(&name, command).await?, output)?;
        let is_prepared = match owner.zip(socket) {
            Some((owner, socket)) => crate::libvirt::prepare_to_plug(&owner, &socket).await,
            None => false,
        };
        if is_undeclared && !is_prepared && !output.json {
            note(
                "QEMU will refuse to save or migrate this guest, unless this socket is given --machine before QEMU connects.",
            );
        }
        Ok(())
    }
}

impl Migrate {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let command = ReservationCommand::Migrate {
            to: self.to,
            managed: self.managed,
            machine: self.socket.machine(),
            socket: self.socket.chosen(),
        };
        show_grant(&self.name, client.reserve(&self.name, command).await?, output)
    }
}

impl Detach {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { name, node, force, if_down, owner } = self;
        let command = if if_down {
            ReservationCommand::DetachIfDown { node: node.clone() }
        } else {
            ReservationCommand::Detach { node: node.clone(), force }
        };
        let Some(owner) = owner else {
            client.reserve(&name, command).await?;
            return output.done(format!("{name} is not reserved at {node}."));
        };
        check_name(&name)?;
        client.release_by(&name, command, &owner).await?;
        output.done(format!("{name} is not reserved at {node} for {owner}."))
    }
}

/// For people, only the export goes to stdout, so that a shell can capture it. The command isn't done without that.
fn show_grant(name: &str, grant: Option<Grant>, output: Output) -> Result {
    let grant =
        grant.ok_or_else(|| Error::Unfinished("the node named no export; repeat the command".into()))?;
    if !output.json {
        note(format!("{name} is reserved at {}.", describe(&grant.reservation)));
    }
    output.deliver(&grant, |grant| grant.export.clone())
}

pub fn describe(reservation: &ReservationInfo) -> String {
    let mut text = reservation.nodes.iter().map(describe_part).collect::<Vec<_>>().join(", migrating to ");
    if let Some(owner) = &reservation.owner {
        text += &format!(", for {owner}");
    }
    if reservation.outage == OutagePolicy::Wait {
        text += "; requests wait out an outage";
    }
    text
}

fn describe_part(part: &ReservedNode) -> String {
    let fault = part.relay_fault.map(|fault| match fault {
        RelayFault::Died => "its relay has died, so the VM hangs: destroy it and boot it",
        RelayFault::Stale => "the VM was restored over newer data, and gets only errors: boot it again",
    });
    // Release 0.2.0 stored paths with control characters.
    let quote = |path: &str| if path.contains(char::is_control) { format!("{path:?}") } else { path.into() };
    let path = part.socket.as_ref().map(|socket| quote(&socket.path));
    let path = path.as_deref();
    let notes: Vec<_> =
        [path, part.is_ended.then_some("its export has ended"), fault].into_iter().flatten().collect();
    if notes.is_empty() { part.node.clone() } else { format!("{} ({})", part.node, notes.join("; ")) }
}
