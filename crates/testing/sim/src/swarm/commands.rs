//! Carrying a command through to a definite outcome, as a careful operator would.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, Grant, Refusal, ReservationCommand, Ticket};

use super::stage::Stage;

const RETRY: Duration = Duration::from_millis(300);
/// No episode lasts this long, so whatever hasn't worked by then never will.
pub const STUCK: Duration = Duration::from_secs(600);

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// Nothing was changed, and nothing may be later.
    Refused(Refusal),
    Unavailable,
    /// The same, after an attempt whose outcome was unknown.
    RefusedOnRepeat(Refusal),
}

#[derive(Clone, Debug)]
enum Command {
    Disk(DiskCommand),
    Reservation(ReservationCommand),
}

impl Command {
    /// Whether it would give a part to a node that this one hasn't heard of.
    fn names_stranger_to(&self, asked: &Node) -> bool {
        matches!(
            self,
            Self::Reservation(ReservationCommand::Attach { node, .. } | ReservationCommand::Migrate { to: node, .. })
                if asked.view().named(node).is_none()
        )
    }
}

/// The commands on one disk name.
pub struct Commands {
    stage: Rc<Stage>,
    name: String,
    /// Commands that are over, and must do nothing if they turn up again.
    spent: RefCell<Vec<(Command, Ticket)>>,
    /// The last ticket whose command [named a stranger](Command::names_stranger_to) to a node that it was sent to.
    misdirected: Rc<Cell<Option<u64>>>,
}

impl Commands {
    pub fn new(stage: &Rc<Stage>, name: &str) -> Self {
        Self {
            stage: stage.clone(),
            name: name.into(),
            spent: RefCell::default(),
            misdirected: Rc::default(),
        }
    }

    /// Asks one node after another until one has an answer.
    pub async fn query<T: 'static, F: Future<Output = Result<T, Error>> + 'static>(
        &self,
        query: impl Fn(Rc<Node>, String) -> F,
    ) -> Result<T, Refusal> {
        let cluster = &self.stage.cluster;
        loop {
            let server = cluster.any_server().await;
            let answer = server.call(|node| query(node, self.name.clone()));
            match cluster.rt().timeout(self.patience(), answer).await {
                Ok(Some(Ok(answer))) => return Ok(answer),
                Ok(Some(Err(Error::Refused(refusal)))) => return Err(refusal),
                _ => cluster.sleep(RETRY).await,
            }
        }
    }

    /// How long to wait for a node before turning to another.
    pub fn patience(&self) -> Duration {
        Duration::from_secs(*self.stage.random().pick(&[2, 2, 6, 6, 30]))
    }

    pub async fn ticket(&self) -> Ticket {
        self.query(async |node, name| node.ticket(&name).await).await.expect("the name is valid")
    }

    /// Starts an attempt, which goes on even if nobody waits for it.
    async fn attempt(&self, command: &Command, ticket: Ticket) -> Option<Result<Option<Grant>, Error>> {
        let (stage, server) = (&self.stage, self.stage.cluster.any_server().await);
        let (name, command, index) = (self.name.clone(), command.clone(), server.index);
        tracing::info!("{name}: {command:?} through n{index}");
        let misdirected = self.misdirected.clone();
        let attempt = server.process.clone().spawn(async move {
            let work = async move |node: Rc<Node>| {
                if command.names_stranger_to(&node) {
                    misdirected.set(Some(ticket.id));
                }
                match command {
                    Command::Disk(command) => node.execute(&name, command, ticket).await.map(|()| None),
                    Command::Reservation(command) => node.reserve(&name, command, ticket).await,
                }
            };
            server.call(work).await
        });
        stage.announce_command(index);
        let outcome = stage.cluster.rt().timeout(self.patience(), attempt).await.ok().flatten().flatten();
        tracing::info!("{}: {:?}", self.name, outcome.as_ref().map(|outcome| outcome.as_ref().map(drop)));
        outcome
    }

    pub async fn run(&self, command: DiskCommand) -> Outcome {
        self.carry_out(Command::Disk(command)).await.0
    }

    /// Goes on until the disk has the new name, with a new ticket whenever the last is used up.
    pub async fn rename(&self, to: &str) {
        loop {
            match self.run(DiskCommand::Rename { to: to.into() }).await {
                Outcome::Done => return,
                Outcome::Unavailable
                | Outcome::Refused(Refusal::Superseded)
                | Outcome::RefusedOnRepeat(Refusal::Superseded) => {}
                refused => panic!("wrong answer: {}: renaming it gave {refused:?}", self.name),
            }
        }
    }

    pub async fn reserve(&self, command: ReservationCommand) -> (Outcome, Option<Grant>) {
        self.carry_out(Command::Reservation(command)).await
    }

    /// Whether the last command's own refusal may have used up its ticket.
    ///
    /// A node that hasn't heard of the command's node puts that refusal on record. If its answer is lost,
    /// a copy through a node that has heard finds nothing else against it, and is superseded.
    pub fn may_have_superseded_itself(&self, outcome: &Outcome) -> bool {
        *outcome == Outcome::RefusedOnRepeat(Refusal::Superseded)
            && self.spent.borrow().last().is_some_and(|(_, ticket)| self.misdirected.get() == Some(ticket.id))
    }

    async fn carry_out(&self, command: Command) -> (Outcome, Option<Grant>) {
        // Some commands have a first attempt that is held up until after the second.
        let held_up = if self.stage.random().chance(0.3) { Some(self.ticket().await) } else { None };
        let (ticket, mut in_doubt) = (self.ticket().await, false);
        if self.stage.random().chance(0.4) {
            self.stage.stir_up().await;
        }
        let (outcome, grant) = loop {
            match self.attempt(&command, ticket).await {
                Some(Ok(grant)) => break (Outcome::Done, grant),
                Some(Err(Error::Refused(refusal))) if in_doubt => {
                    break (Outcome::RefusedOnRepeat(refusal), None);
                }
                Some(Err(Error::Refused(refusal))) => break (Outcome::Refused(refusal), None),
                Some(Err(Error::Unavailable)) if !in_doubt => return (Outcome::Unavailable, None),
                _ => in_doubt = true,
            }
            self.stage.cluster.sleep(RETRY).await;
        };
        self.stage.work.borrow_mut().commands += u64::from(outcome == Outcome::Done);
        let tickets = held_up.into_iter().chain([ticket]);
        self.spent.borrow_mut().extend(tickets.map(|ticket| (command.clone(), ticket)));
        (outcome, grant)
    }

    /// Sends an old command again. That it does nothing shows in later reads and listings.
    pub async fn repeat_spent(&self) {
        if !self.spent.borrow().is_empty() {
            let (command, ticket) = self.stage.random().pick(&self.spent.borrow()).clone();
            self.attempt(&command, ticket).await;
        }
    }
}
