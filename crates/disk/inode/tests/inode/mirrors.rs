//! Every interleaving of two senders, an operator and a lost record, on the shipping rules of a mirror.
//!
//! The disk has two blocks, and a transfer writes its number to both. A party that dies is one that takes no more steps, so
//! the checks are made in every state.

use kelpie_inode::{Action, Meta, Op, Verdict};
use kelpie_node_api::MirrorCommand;
use kelpie_types::{Branch, DiskId, Life, NodeId, Position};

type Image = [u64; 2];

#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// Notes the newest snapshot, and takes the ticket for a rollback to that if the disk is a mirror.
    Look,
    Rollback,
    Receive,
    Open,
    Write(usize),
    Publish,
    Promote,
    /// A VM writes the promoted disk.
    Use,
    /// A salvage loses the last write.
    LoseWrite,
}
use Step::*;

const SENDER: &[Step] = &[Look, Rollback, Receive, Open, Write(0), Write(1), Publish];

#[derive(Clone)]
struct Party {
    steps: &'static [Step],
    base: String,
    seen: u64,
}

#[derive(Clone)]
struct World {
    meta: Meta,
    position: u64,
    live: Image,
    /// What `live` was before the last record, if that is a write.
    before_write: Option<Image>,
    snapshots: Vec<(String, Image)>,
    parties: Vec<Party>,
    /// What the disk was promoted as, or its VM has made of it.
    promoted: Option<Image>,
}

impl World {
    fn append(&mut self, op: Op) {
        self.position += 1;
        self.before_write = matches!(op, Op::Write { .. }).then_some(self.live);
        self.meta.apply(Position(self.position), &op);
    }

    fn act_with_ticket(&mut self, seen: u64, action: Action) -> Option<()> {
        let ticket = self.position + 1;
        (self.meta.vet(ticket, seen, &action) == Ok(Verdict::Append))
            .then(|| self.append(Op::act(ticket, action)))
    }

    fn act(&mut self, action: Action) -> Option<()> {
        self.act_with_ticket(self.meta.recent.count(), action)
    }

    fn write(&mut self, block: usize, number: u64) {
        self.append(Op::Write { serial: self.position, block: block as u64 });
        self.live[block] = number;
    }

    fn snapshot(&mut self, seen: u64, name: String) -> Option<()> {
        self.act_with_ticket(seen, Action::Snapshot { name: name.clone(), created: 0 })?;
        self.snapshots.push((name, self.live));
        Some(())
    }

    /// `None` if it is refused, which ends the party.
    fn take(&mut self, nth: usize, step: Step) -> Option<()> {
        let (Party { base, seen, .. }, id) = (self.parties[nth].clone(), nth as u64 + 1);
        match step {
            Look => {
                self.meta.mirror.as_ref()?;
                self.parties[nth].base = self.meta.newest_snapshot()?.name.to_string();
                self.parties[nth].seen = self.meta.recent.count();
            }
            Rollback => {
                self.act_with_ticket(seen, Action::Rollback { name: base.clone() })?;
                self.live = self.snapshots.iter().find(|(name, _)| *name == base).unwrap().1;
            }
            Receive => {
                let (snapshot, size) = (id.to_string(), self.meta.size);
                self.act(Action::Mirror(
                    MirrorCommand::Receive { snapshot, base: Some(base), size, created: 0 }.into(),
                ))?;
            }
            Open => {
                self.meta.is_receiving(&id.to_string()).then_some(())?;
                self.append(Op::Attach {
                    id,
                    gateway: NodeId(1),
                    life: Life::default(),
                    epoch: 1,
                    part: None,
                });
            }
            Write(block) => self.meta.attached.filter(|it| it.id == id).map(|_| self.write(block, id))?,
            Publish => self.snapshot(seen, id.to_string())?,
            Promote => {
                self.act(Action::Mirror(MirrorCommand::Promote.into()))?;
                self.promoted = self.snapshots.last().map(|(_, image)| *image);
            }
            Use => {
                (0..2).for_each(|block| self.write(block, id));
                self.promoted = Some(self.live);
            }
            LoseWrite => {
                self.live = self.before_write?;
                self.append(Op::act(0, Action::Branch { branch: Branch(1), is_salvage: true }));
            }
        }
        Some(())
    }

    /// Gives how many states it has seen, and the most snapshots that any had.
    fn explore(&self) -> (usize, usize) {
        for (name, image) in &self.snapshots {
            assert_eq!(*image, [name.parse::<u64>().unwrap(); 2], "a snapshot is not what was sent");
        }
        assert!(
            self.promoted.is_none_or(|image| image == self.live),
            "a promoted disk is not whole, or has lost writes"
        );
        let (mut states, mut snapshots) = (1, self.snapshots.len());
        for (nth, party) in self.parties.iter().enumerate() {
            let Some((&step, rest)) = party.steps.split_first() else { continue };
            let mut next = self.clone();
            next.parties[nth].steps = rest;
            if next.take(nth, step).is_some() {
                let (more, most) = next.explore();
                (states, snapshots) = (states + more, snapshots.max(most));
            }
        }
        (states, snapshots)
    }
}

#[test]
fn a_mirror_has_only_whole_snapshots_and_is_promoted_to_the_newest() {
    for third in [&[Look, Rollback, Promote, Use][..], &[Promote, Use], &[LoseWrite]] {
        let mut world = World {
            meta: Meta::new(DiskId(16), 8192),
            position: 0,
            live: [0; 2],
            before_write: None,
            snapshots: Vec::new(),
            parties: [SENDER, SENDER, third]
                .map(|steps| Party { steps, base: String::new(), seen: 0 })
                .into(),
            promoted: None,
        };
        world.snapshot(0, "0".into()).unwrap();
        world.act(Action::Mirror(MirrorCommand::Demote.into())).unwrap();
        let (states, snapshots) = world.explore();
        println!("{states} states");
        assert_eq!(snapshots, 3, "both senders can succeed");
    }
}
