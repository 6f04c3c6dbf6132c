//! What each action does. `None` means that it can't happen in this state.

use kelpie_membership::quorum::{self, Vote};

use super::scenarios::Scenario;
use super::{Action, Answer, Ballot, Directory, Epochs, Host, Round, Rule, State, Tally};

/// One more than the losses that are borne, and a majority of the most voters that there are.
const QUORUM: u8 = 3;

impl Host {
    fn end_incarnation(&mut self) {
        (self.is_seated, self.is_attested, self.was_met) = Default::default();
    }

    fn learn(&mut self, epoch: u8) {
        if epoch > self.epoch {
            (self.epoch, self.promised, self.accepted) = (epoch, None, None);
        }
    }

    /// The first epoch in which it has said nothing.
    fn next_epoch(&self) -> u8 {
        self.epoch + u8::from(self.promised.is_some())
    }

    fn lose(&mut self, how: Directory, repaired_in: u8) {
        self.directory = self.directory.max(how);
        self.repaired_in = self.repaired_in.max(repaired_in);
    }
}

impl Epochs {
    pub(super) fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        let newest = state.newest_epoch();
        match action {
            Action::Probe { round } => {
                state.rounds[round] = Round::Preparing { highest_accepted: None };
                let is_retired_voter = |host: &Host| host.is_retired && host.is_voter[self.epoch_of(round)];
                state.is_confirmed[round] = !state.hosts.iter().any(is_retired_voter);
                for voter in state.hosts.iter_mut().filter(|host| host.is_voter[self.epoch_of(round)]) {
                    (voter.was_met[round], voter.was_gone[round]) =
                        (true, voter.directory == Directory::Gone);
                }
            }
            Action::Vote { host, round } => self.vote(state, host, round)?,
            Action::Excuse { host, round } => {
                (state.hosts[host].directory == Directory::Gone).then_some(())?;
                // An epoch in which it is excused doesn't list the empty data directory. Only a later one can.
                state.hosts[host].lose(Directory::Gone, self.scenario.rounds[round] + 1);
                self.count(state, host, round, Answer::Gone);
            }
            Action::Reboot { host } => {
                let host = &mut state.hosts[host];
                host.end_incarnation();
                // As with `--trust-drives`. A word that came later would only allow less.
                host.is_attested =
                    self.scenario.attestations && (self.scenario.margin || !host.is_rolled_back);
            }
            Action::RollBack { host, epoch, accepted } => {
                let host = &mut state.hosts[host];
                host.lose(Directory::RolledBack, host.next_epoch());
                host.is_rolled_back = self.scenario.retirements > 0 || self.scenario.attestations;
                let keeps_word = host.is_attested && !self.keeps(Rule::WordEndsWithTheIncarnation);
                (host.epoch, host.promised, host.accepted) = (epoch, accepted, accepted);
                if self.keeps(Rule::RollbackEndsIncarnation) {
                    host.end_incarnation();
                }
                host.is_attested = keeps_word || !self.keeps(Rule::WordCoversNoCopy);
            }
            Action::Depart { host } => state.hosts[host].lose(Directory::Gone, newest + 1),
            Action::Confirm { host } => {
                let host = &mut state.hosts[host];
                (host.directory == Directory::Intact).then_some(())?;
                *host.is_seated.get_mut(usize::from(host.epoch))? = true;
            }
            Action::Repair { host } => Self::repair(&mut state.hosts[host], newest)?,
            Action::Retire { host } => {
                let host = &mut state.hosts[host];
                (host.directory == Directory::Gone && !host.is_rolled_back && newest >= host.repaired_in)
                    .then_some(())?;
                (host.directory, host.repaired_in, host.is_retired) = (Directory::Intact, 0, true);
            }
        }
        let Scenario { copies, new_drives, .. } = self.scenario;
        (!new_drives || state.hosts.iter().filter(|host| host.is_rolled_back).count() <= 1).then_some(())?;
        let is_borne = |host: &&Host| !(host.is_retired && (copies || new_drives));
        let lost =
            state.hosts.iter().filter(is_borne).filter(|host| host.directory != Directory::Intact).count();
        (lost <= self.scenario.losses).then_some(())
    }

    /// A host that has caught up with all that it may have forgotten is no longer a loss.
    fn repair(host: &mut Host, newest: u8) -> Option<()> {
        (host.directory != Directory::Intact && newest >= host.repaired_in).then_some(())?;
        host.learn(newest);
        if host.directory == Directory::Gone {
            // The empty data directory takes over, so the old one mustn't have voted in this epoch.
            host.promised.is_none().then_some(())?;
            host.end_incarnation();
            host.was_gone = Default::default();
        }
        (host.directory, host.repaired_in, host.is_rolled_back) = (Directory::Intact, 0, false);
        Some(())
    }

    /// The acceptor of Paxos.
    fn vote(&self, state: &mut State, host: usize, round: usize) -> Option<()> {
        let (voter, epoch, ballot) =
            (&mut state.hosts[host], self.scenario.rounds[round], Some(round as Ballot));
        voter.learn(epoch);
        let is_in_epoch = voter.epoch == epoch || !self.keeps(Rule::VoteOnlyInOwnEpoch);
        (is_in_epoch && ballot >= voter.promised).then_some(())?;
        voter.promised = ballot;
        if let Round::Preparing { highest_accepted } = &mut state.rounds[round] {
            *highest_accepted = voter.accepted.max(*highest_accepted);
        } else {
            voter.accepted = ballot;
        }
        let is_seated = voter.is_seated[usize::from(epoch)] || !self.keeps(Rule::OnlySeatedIncarnations);
        let answer = match (is_seated, voter.is_rolled_back && self.scenario.copies) {
            (true, _) => Answer::Seated,
            _ if voter.is_attested => Answer::Attested,
            (false, true) => Answer::Copied,
            (false, false) => Answer::Unproven,
        };
        self.count(state, host, round, answer);
        Some(())
    }

    /// The proposer takes one answer from each voter in each phase, and goes on at the first quorum.
    fn count(&self, state: &mut State, host: usize, round: usize, answer: Answer) {
        let voter = &mut state.hosts[host];
        let was_probed = match answer {
            Answer::Seated => true,
            Answer::Unproven | Answer::Attested | Answer::Copied => voter.was_met[round],
            Answer::Gone => voter.was_gone[round],
        };
        let is_over = matches!(state.rounds[round], Round::Decided { .. });
        if is_over || (!was_probed && self.keeps(Rule::OnlyProbedIncarnations)) {
            return;
        }
        voter.is_counted[round] = true;
        state.tallies[round].seated += u8::from(answer == Answer::Seated);
        state.tallies[round].attested += u8::from(answer == Answer::Attested);
        state.tallies[round].copied += u8::from(answer == Answer::Copied);
        state.tallies[round].gone += u8::from(answer == Answer::Gone);
        if self.is_quorum(state, round) {
            self.end_phase(state, round);
        }
    }

    pub(super) fn silent(&self, state: &State, round: usize) -> usize {
        let epoch = self.epoch_of(round);
        state.hosts.iter().filter(|host| host.is_voter[epoch] && !host.is_counted[round]).count()
    }

    /// The one rule for both phases: three seated incarnations, or everybody who isn't gone.
    fn is_quorum(&self, state: &State, round: usize) -> bool {
        let Tally { seated, attested, copied, gone } = state.tallies[round];
        let voters = self.voter_count(self.epoch_of(round));
        if self.scenario.attestations {
            let is_majority = attested > 0 && seated + attested > voters / 2;
            return self.is_shipping_quorum(state, round)
                || (is_majority && !self.keeps(Rule::WordNeedsThree));
        }
        if voters == 1 && self.keeps(Rule::SoleVoterMustBeSeated) {
            return seated == 1;
        }
        let majority = voters / 2 + 1;
        let needed = if self.keeps(Rule::ThreeEvenOfThree) { QUORUM } else { majority };
        let everybody_answered =
            self.silent(state, round) <= usize::from(!self.keeps(Rule::SilenceExcusesNobody));
        let few_are_gone = gone < QUORUM.min(voters) || !self.keeps(Rule::AtMostTwoGone);
        // All but two of the voters can have been the only ones to store a decision.
        let stored_by = if voters == 3 && self.keeps(Rule::OneOfThreeNeedsConfirmation) { 1 } else { 2 };
        let may_be_superseded = (3..5).contains(&voters) && voters - seated >= stored_by;
        let is_beyond_two_losses = copied > 0 && copied + gone >= QUORUM;
        if is_beyond_two_losses && !state.is_confirmed[round] && self.keeps(Rule::ThreeCopiesNeedConfirmation)
        {
            return seated >= needed;
        }
        if voters == 5 && gone == 2 && !state.is_confirmed[round] && self.keeps(Rule::TwoGoneNeedConfirmation)
        {
            return seated >= needed;
        }
        let is_confirmed = state.is_confirmed[round] || !self.keeps(Rule::FewVotersNeedConfirmation);
        seated >= needed || (everybody_answered && few_are_gone && (is_confirmed || !may_be_superseded))
    }

    fn is_shipping_quorum(&self, state: &State, round: usize) -> bool {
        let Tally { seated, attested, copied, gone } = state.tallies[round];
        let mut votes = vec![Vote::Silent; self.silent(state, round)];
        let has_margin = self.scenario.margin && self.keeps(Rule::WordNeedsAMargin);
        let on_word = if has_margin { Vote::Attested } else { Vote::Waived };
        for (vote, count) in
            [(Vote::Seated, seated), (on_word, attested), (Vote::Copied, copied), (Vote::Gone, gone)]
        {
            votes.extend(std::iter::repeat_n(vote, count.into()));
        }
        votes.resize(self.voter_count(self.epoch_of(round)).into(), Vote::Unproven);
        quorum::is_quorum(&votes, state.is_confirmed[round])
    }

    fn end_phase(&self, state: &mut State, round: usize) {
        state.hosts.iter_mut().for_each(|host| host.is_counted[round] = false);
        state.tallies[round] = Tally::default();
        state.rounds[round] = match state.rounds[round] {
            Round::Preparing { highest_accepted } => {
                let inherited = highest_accepted.filter(|_| self.keeps(Rule::ProposeHighestAccepted));
                let inherited = inherited.and_then(|ballot| state.rounds[usize::from(ballot)].value());
                Round::Accepting { value: inherited.unwrap_or(round as Ballot) }
            }
            Round::Accepting { value } => {
                self.decide(state, round, value);
                Round::Decided { value }
            }
            Round::Unstarted | Round::Decided { .. } => unreachable!("it counts no answers"),
        };
    }

    fn decide(&self, state: &mut State, round: usize, value: Ballot) {
        let epoch = self.epoch_of(round);
        let is_news = state.decided[epoch].is_none();
        state.decided[epoch].get_or_insert(value);
        state.is_confirmed[round] = false;
        for host in &mut state.hosts {
            (host.was_met[round], host.was_gone[round]) = (false, false);
            // A real epoch names incarnations that are no newer than these, which can only trust fewer.
            if is_news && epoch == 0 {
                host.is_seated[1] = host.is_voter[1];
            }
        }
    }
}
