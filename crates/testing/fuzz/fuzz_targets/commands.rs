//! Any guest requests and disk commands, with any numbers, on whole nodes: what lies behind NBD, vhost
//! and the API. Each must end, and no disk may show a byte that neither it nor an ancestor was given.

#![no_main]

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arbitrary::Arbitrary;
use kelpie_fuzz::cluster::{Cluster, execute};
use kelpie_node::{Handle, Node};
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error, Exports, Limits, Volume};

/// Mostly small, and otherwise near where something might overflow.
#[derive(Arbitrary, Clone, Copy, Debug)]
enum Number {
    Small(u8),
    Sectors(u8),
    Near { bit: u8, sectors: i8 },
    Any(u64),
}

impl Number {
    fn get(self) -> u64 {
        match self {
            Self::Small(number) => number.into(),
            Self::Sectors(count) => 512 * u64::from(count),
            Self::Near { bit, sectors } => (1u64 << (bit % 64)).wrapping_add_signed(512 * i64::from(sectors)),
            Self::Any(number) => number,
        }
    }
}

#[derive(Arbitrary, Debug)]
enum Step {
    Read(Number, Number),
    Write(Number, u16),
    Zero(Number, Number),
    Extents(Number, Number),
    Flush,
    Leave,
    Open(String),
    Create(Number),
    Clone,
    Resize(Number),
    Limit(Option<Number>, Option<Number>, Number),
    Delete,
    Flatten,
    Snapshot,
    DeleteSnapshot,
    Rollback,
    Locate(Number),
    Rates(Number),
    Wait,
}

const NAMES: [&str; 2] = ["a", "b"];

#[derive(Default)]
struct Guest {
    volumes: BTreeMap<usize, Handle>,
    /// The values that each disk may show, besides zero. Every write has its own.
    given: [BTreeSet<u8>; 2],
    writes: u8,
}

impl Guest {
    async fn volume(&mut self, node: &Node, disk: usize) -> Result<&Handle, Error> {
        if let Entry::Vacant(vacant) = self.volumes.entry(disk) {
            vacant.insert(node.open_by_name(NAMES[disk]).await?);
        }
        Ok(&self.volumes[&disk])
    }

    async fn take(&mut self, node: &Node, disk: usize, step: Step) -> Result<(), Error> {
        let snapshot = "s".to_owned();
        let command = match step {
            Step::Create(size) => {
                execute(node, NAMES[disk], DiskCommand::Create { size: size.get() }).await?;
                self.given[disk].clear();
                return Ok(());
            }
            Step::Clone => {
                let inherited = self.given[1 - disk].clone();
                self.given[disk].extend(inherited);
                DiskCommand::Clone { parent: NAMES[1 - disk].into(), snapshot }
            }
            Step::Resize(size) => DiskCommand::Resize { size: size.get() },
            Step::Limit(iops, bytes, burst) => {
                let (iops, bytes_per_second) = (iops.map(Number::get), bytes.map(Number::get));
                let limits = Limits { iops, bytes_per_second, burst_seconds: burst.get() as u32 };
                DiskCommand::SetLimits { limits }
            }
            Step::Delete => {
                self.volumes.remove(&disk);
                DiskCommand::Delete { with_snapshots: true }
            }
            Step::Flatten => DiskCommand::Flatten,
            Step::Snapshot => DiskCommand::CreateSnapshot { snapshot },
            Step::DeleteSnapshot => DiskCommand::DeleteSnapshot { snapshot },
            Step::Rollback => DiskCommand::Rollback { snapshot },
            step => return self.ask(node, disk, step).await,
        };
        execute(node, NAMES[disk], command).await
    }

    async fn ask(&mut self, node: &Node, disk: usize, step: Step) -> Result<(), Error> {
        match step {
            Step::Read(offset, length) => {
                // Reads that are long, but not too long, would only slow the fuzzer.
                let length = match length.get() as usize {
                    length @ ..=kelpie_node_api::REQUEST_SIZE_MAX => length.min(1 << 17),
                    length => length,
                };
                if let Ok(parts) = self.volume(node, disk).await?.read(offset.get(), length).await {
                    let mut bytes = parts.concat();
                    assert_eq!(bytes.len(), length);
                    bytes.dedup();
                    assert!(bytes.iter().all(|byte| *byte == 0 || self.given[disk].contains(byte)));
                }
            }
            Step::Write(offset, length) => {
                self.writes += 1;
                self.given[disk].insert(self.writes);
                let data = vec![self.writes; length.into()].into();
                let _ = self.volume(node, disk).await?.write(offset.get(), data).await;
            }
            Step::Zero(at, length) => {
                let _ = self.volume(node, disk).await?.zero(at.get(), length.get()).await;
            }
            Step::Extents(at, length) => {
                if let Ok(extents) = self.volume(node, disk).await?.extents(at.get(), length.get()).await {
                    assert!(extents.iter().map(|extent| extent.length).sum::<u64>() <= length.get());
                }
            }
            Step::Flush => drop(self.volume(node, disk).await?.flush().await),
            Step::Leave => drop(self.volumes.remove(&disk)),
            Step::Open(name) => {
                let export = node.url(&name, None).await.map_or(name, |given| given.export);
                let _ = node.describe(&export).await;
            }
            Step::Locate(offset) => drop(node.locate(NAMES[disk], offset.get()).await),
            Step::Rates(rate) => {
                let rate = Some(rate.get());
                for command in [ClusterCommand::RecoveryRate { rate }, ClusterCommand::ScrubRate { rate }] {
                    node.administer(command, node.metrics().await.epoch).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, Step)>| {
    let (cluster, mut guest) = (Cluster::start(), Guest::default());
    let create = DiskCommand::Create { size: 64 << 40 };
    cluster.run(execute(&cluster.nodes[0], NAMES[0], create)).unwrap();
    for (place, step) in steps.into_iter().take(40) {
        if matches!(step, Step::Wait) {
            cluster.world.run_for(Duration::from_secs(2));
        }
        let (node, disk) = (&cluster.nodes[usize::from(place / 2 % 3)], usize::from(place % 2));
        // Being refused is no failure.
        let _ = cluster.run(guest.take(node, disk, step));
    }
});
