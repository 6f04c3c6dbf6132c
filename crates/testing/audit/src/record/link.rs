//! A session's way to its node, over either front end.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::path::Path;

use fastrand::Rng;

use super::Recorder;
use crate::front::{nbd, vhost};
use crate::history::{Admission, Id, Op};
use crate::kelpie::Endpoint;
use crate::sector::Pattern;

/// What a guest may add to a full depth of requests, by probing a session that has lost its disk.
pub const PROBES: usize = 100;

pub enum Link {
    Nbd(Vec<TcpStream>),
    Vhost(vhost::Device),
}

impl Link {
    /// Up to three connections, which only a snapshot takes.
    pub fn open(node: &Endpoint, export: &str, rng: &mut Rng) -> Result<Link, Admission> {
        let mut connections = vec![connect(node, export, rng)?];
        for _ in 0..rng.usize(0..3) {
            let dialect = nbd::Dialect { structured: rng.bool(), export_name: rng.bool() };
            connections.push(nbd::connect(&node.nbd, export, dialect).map_err(|_| Admission::Unknown)?);
        }
        Ok(Link::Nbd(connections))
    }

    pub fn open_single(node: &Endpoint, export: &str, rng: &mut Rng) -> Result<Link, Admission> {
        Ok(Link::Nbd(vec![connect(node, export, rng)?]))
    }

    pub fn plug(recorder: &Recorder, socket: &Path, rng: &mut Rng) -> Result<Link, Admission> {
        let depth = recorder.load.greatest_depth() + PROBES + 1;
        vhost::Device::attach(socket, depth, recorder.pattern, rng).map(Link::Vhost)
    }

    /// `WouldBlock` means that the node has stopped taking requests, but is still there.
    pub fn send(&self, id: Id, op: Op, pattern: Pattern) -> io::Result<()> {
        match self {
            Link::Nbd(connections) => {
                (&connections[id as usize % connections.len()]).write_all(&nbd::request(id, op, pattern))
            }
            Link::Vhost(device) => device.submit(id, op),
        }
    }

    pub fn hang_up(&self, say_goodbye: bool) {
        match self {
            Link::Nbd(connections) => {
                for mut connection in connections {
                    // Errors mean that the other end has gone already.
                    if say_goodbye {
                        let _ = connection.write_all(&nbd::disconnect());
                    }
                    let _ = connection.shutdown(Shutdown::Both);
                }
            }
            Link::Vhost(device) => device.unplug(),
        }
    }
}

/// With NBD_OPT_GO, so that a refusal can be told from a crash.
pub fn connect(node: &Endpoint, export: &str, rng: &mut Rng) -> Result<TcpStream, Admission> {
    nbd::connect(&node.nbd, export, nbd::Dialect { structured: rng.bool(), export_name: false })
}
