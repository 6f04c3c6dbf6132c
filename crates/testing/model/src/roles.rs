//! Gateway-only nodes, and the sums that they are left out of: "Gateway-only nodes" in `docs/internals/epochs.md`. This model calls
//! the shipping rules.
//!
//! Nodes are only counted. A gateway stores nothing that it must keep, so any number may be emptied, copied into a drill
//! or given up, and none of that is one of the two losses. An empty one takes its first epoch on one node's word.

use kelpie_epoch::{Evidence, QUORUM_WITH_MARGIN, Verdict, may_restart_without, survivors_needed};
use kelpie_types::COPIES;
use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway's answer doesn't make its host heard, although a storage node may have the same label.
    NotHeard,
    /// A restart doesn't count the gateways that it lacks.
    NotAwaited,
    /// The hosts that a loss must leave are storage hosts.
    NoSurvivor,
    /// A gateway that has an epoch doesn't vouch for it.
    NoVoucher,
    /// Nor does one that lacks it count against it, not even for itself.
    NoDenier,
}

pub const SUITE: Suite<(), Rule> = Suite {
    quick: &[()],
    deep: &[],
    needed: &[
        (Rule::NotHeard, ()),
        (Rule::NotAwaited, ()),
        (Rule::NoSurvivor, ()),
        (Rule::NoVoucher, ()),
        (Rule::NoDenier, ()),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |()| "roles",
    explore,
};

const HOSTS_MAX: usize = 22;
const GATEWAYS_MAX: usize = 8;
const LOSSES_MAX: usize = COPIES - 1;

fn explore((): (), without: Option<Rule>, search: Search) -> Report {
    check(Roles { without }, search)
}

struct Roles {
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    PowerCut,
    /// So many storage hosts and gateways are given up, and boot out of the survivors' reach.
    Loss(usize, usize),
    /// Two folders of a drill turn up, and gateways follow them.
    Drill,
    /// Two hosts go back to before the era that the other two running ones have. The rest of the hosts are gone.
    Rollback,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    hosts: usize,
    gateways: usize,
    event: Option<Event>,
    /// On the side that the event is about.
    booted: usize,
    booted_gateways: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Befall(Event),
    Boot,
    BootGateway,
}

impl Roles {
    /// So many gateways if the rule is left out, and otherwise none.
    fn unless(&self, rule: Rule, gateways: usize) -> usize {
        if self.without == Some(rule) { gateways } else { 0 }
    }

    /// After a loss, up to two emptied survivors answer too.
    fn restarts(&self, it: &State, emptied: usize) -> bool {
        let heard = it.booted + emptied + self.unless(Rule::NotHeard, it.booted_gateways);
        let unheard =
            it.hosts.saturating_sub(heard) + self.unless(Rule::NotAwaited, it.gateways - it.booted_gateways);
        it.booted >= QUORUM_WITH_MARGIN
            && may_restart_without(unheard, it.hosts + self.unless(Rule::NotAwaited, it.gateways))
    }

    /// Of a real member, about the drill's era.
    fn verdict_on_drill(&self, it: &State) -> Verdict {
        let vouchers = it.booted + self.unless(Rule::NoVoucher, it.booted_gateways);
        Evidence { vouchers, other_voters: 4, deniers: it.hosts - it.booted, ..Evidence::default() }.verdict()
    }

    /// Of a node on an old folder, about the real era. Gateways on old folders know nothing of it either.
    fn verdict_on_real_era(&self, it: &State) -> Verdict {
        let deniers = it.booted + self.unless(Rule::NoDenier, it.booted_gateways);
        Evidence { vouchers: LOSSES_MAX, other_voters: 3, deniers, ..Evidence::default() }.verdict()
    }
}

impl Model for Roles {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let with =
            |hosts| (0..=GATEWAYS_MAX).map(move |gateways| State { hosts, gateways, ..State::default() });
        (QUORUM_WITH_MARGIN..=HOSTS_MAX).flat_map(with).collect()
    }

    fn actions(&self, it: &State, actions: &mut Vec<Action>) {
        let (hosts, gateways) = match it.event {
            Some(Event::PowerCut) => (it.hosts, it.gateways),
            Some(Event::Loss(hosts, gateways)) => (hosts, gateways),
            Some(Event::Drill | Event::Rollback) => (LOSSES_MAX, it.gateways),
            None => {
                let is_allowed = |&(lost, gateways): &(usize, usize)| {
                    it.hosts - lost + self.unless(Rule::NoSurvivor, it.gateways - gateways)
                        >= survivors_needed(it.hosts, false)
                };
                let losses = (1..it.hosts).flat_map(|lost| (0..=it.gateways).map(move |more| (lost, more)));
                let losses = losses.filter(is_allowed).map(|(lost, gateways)| Event::Loss(lost, gateways));
                return actions.extend(
                    losses.chain([Event::PowerCut, Event::Drill, Event::Rollback]).map(Action::Befall),
                );
            }
        };
        actions.extend((it.booted < hosts).then_some(Action::Boot));
        actions.extend((it.booted_gateways < gateways).then_some(Action::BootGateway));
    }

    fn next_state(&self, &it: &State, action: Action) -> Option<State> {
        Some(match action {
            Action::Befall(event) => State { event: Some(event), ..it },
            Action::Boot => State { booted: it.booted + 1, ..it },
            Action::BootGateway => State { booted_gateways: it.booted_gateways + 1, ..it },
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("hosts that were given up never restart unasked", |model: &Self, it: &State| {
                !matches!(it.event, Some(Event::Loss(..))) || !model.restarts(it, LOSSES_MAX)
            }),
            Property::always("no power cut waits for a gateway", |model: &Self, it: &State| {
                it.event != Some(Event::PowerCut) || it.booted < it.hosts || model.restarts(it, 0)
            }),
            Property::always("a drill's era is never taken on", |model: &Self, it: &State| {
                it.event != Some(Event::Drill) || model.verdict_on_drill(it) != Verdict::Adopt
            }),
            Property::always("old folders never outnumber the real era", |model: &Self, it: &State| {
                it.event != Some(Event::Rollback) || model.verdict_on_real_era(it) != Verdict::Outnumbered
            }),
            Property::sometimes("a cluster restarts with every gateway away", |model: &Self, it: &State| {
                it.gateways == GATEWAYS_MAX && it.booted_gateways == 0 && model.restarts(it, 0)
            }),
        ]
    }
}

impl Narrate for Roles {
    fn setting(&self, start: &State) -> String {
        format!("{} storage hosts and {} gateways", start.hosts, start.gateways)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
