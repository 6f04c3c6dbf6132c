//! Passing a vhost-user client on to a relay, and serving that for as long as this process runs.

use kelpie_event_loop::GuardedStream;
use kelpie_nbd::Departure;
use kelpie_node::Handle;
use kelpie_node_api::{SocketExport, Volume, is_snapshot};
use kelpie_types::{ClusterId, codec};
use kelpie_vhost::{RelaySocket, Serial, Served, attend, declaration, serial_number};
use tracing::error;
use xxhash_rust::xxh3::xxh3_64;

use super::note::{NotedRelay, Service};
use super::process::Process;
use super::socket::{CLIENT, Servers, Socket};

impl Socket {
    /// Starts the relay for a new `client`. Without one, it is running already.
    pub async fn serve_relay(
        &self,
        NotedRelay { id, service }: &NotedRelay,
        client: Option<GuardedStream>,
        connection: u64,
        servers: &Servers,
    ) {
        let Service { disk, export, .. } = service;
        let relay = RelaySocket::new(&self.path, *id);
        let mut stopping = servers.stopping.subscribe();
        let qemu = match client {
            None => None,
            Some(client) => match servers
                .launcher
                .start(&relay, client, is_snapshot(disk), declaration::load(&self.path, export))
                .await
            {
                Ok(qemu) => Some(qemu),
                Err(cause) => {
                    error!(disk, %cause, "cannot start a relay for a vhost-user client");
                    return self.note_departure(connection, Departure::Unopened, disk);
                }
            },
        };
        let process = self.client_of(*id);
        let present = || self.service().filter(|present| present.export == *export);
        let served = Served {
            exports: &*servers.exports,
            nbd: &servers.nbd,
            disk,
            export,
            serial: &|volume, disk_id| self.serial(*id, disk, disk_id, volume, servers),
            identity: &|| identity(servers.exports.node().expect("it has opened a disk").cluster(), export),
            outage: &|| present().map_or(service.outage, |present| present.outage),
            is_qemu_running: &|| process.is_some_and(Process::is_running),
        };
        let attending =
            attend(served, &relay, qemu, |departure| self.note_departure(connection, departure, disk));
        tokio::select! {
            () = CLIENT.scope(process, attending) => {}
            // It sends again whatever goes unanswered, so there is nothing to wait for.
            _ = stopping.wait_for(|&is_stopping| is_stopping) => {}
        }
        servers.old_serials.borrow_mut().remove(id);
    }

    /// A disk keeps the serial number that an earlier release gave it, unless its VM has another disk with the same.
    fn serial(&self, relay: u64, disk: &str, id: u64, volume: &Handle, servers: &Servers) -> Serial {
        let old = (self.client_of(relay), serial_number(disk, id, true));
        let mut given = servers.old_serials.borrow_mut();
        let is_taken = old.0.is_some() && given.iter().any(|(&other, its)| other != relay && *its == old);
        let keeps_old = volume.keeps_old_serial() && !is_taken;
        if keeps_old {
            given.insert(relay, old);
        }
        serial_number(disk, id, keeps_old)
    }
}

/// Saved VMs hold these, so it must be the same in every release.
fn identity(cluster: ClusterId, export: &str) -> u64 {
    let ids = SocketExport::parse(export).map(|it| (it.reserved.disk.0, it.snapshot));
    xxh3_64(&codec::encode(&(cluster, ids)))
}
