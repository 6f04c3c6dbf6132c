//! Carrying a command through to a definite outcome, as a careful operator would.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_front::{Control, DiskCommand, Error, Refusal, Ticket};
use kelpie_node::Node;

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

/// The commands on one disk name.
pub struct Commands {
    stage: Rc<Stage>,
    name: String,
    /// Commands that are over, and must do nothing if they turn up again.
    spent: RefCell<Vec<(DiskCommand, Ticket)>>,
}

impl Commands {
    pub fn new(stage: &Rc<Stage>, name: &str) -> Self {
        Self { stage: stage.clone(), name: name.into(), spent: RefCell::default() }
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

    async fn ticket(&self) -> Ticket {
        self.query(async |node, name| node.ticket(&name).await).await.expect("the name is valid")
    }

    /// Starts an attempt, which goes on even if nobody waits for it.
    async fn attempt(&self, command: &DiskCommand, ticket: Ticket) -> Option<Result<(), Error>> {
        let (stage, server) = (&self.stage, self.stage.cluster.any_server().await);
        let (name, command, index) = (self.name.clone(), command.clone(), server.index);
        tracing::info!("{name}: {command:?} through n{index}");
        let attempt = server.process.clone().spawn(async move {
            server.call(async move |node| node.execute(&name, command, ticket).await).await
        });
        stage.announce_command(index);
        let outcome = stage.cluster.rt().timeout(self.patience(), attempt).await.ok().flatten().flatten();
        tracing::info!("{}: {outcome:?}", self.name);
        outcome
    }

    pub async fn run(&self, command: DiskCommand) -> Outcome {
        // Some commands have a first attempt that is held up until after the second.
        let held_up = if self.stage.random().chance(0.3) { Some(self.ticket().await) } else { None };
        let (ticket, mut in_doubt) = (self.ticket().await, false);
        if self.stage.random().chance(0.4) {
            self.stage.stir_up().await;
        }
        let outcome = loop {
            match self.attempt(&command, ticket).await {
                Some(Ok(())) => break Outcome::Done,
                Some(Err(Error::Refused(refusal))) if in_doubt => break Outcome::RefusedOnRepeat(refusal),
                Some(Err(Error::Refused(refusal))) => return Outcome::Refused(refusal),
                Some(Err(Error::Unavailable)) if !in_doubt => return Outcome::Unavailable,
                _ => in_doubt = true,
            }
            self.stage.cluster.sleep(RETRY).await;
        };
        if outcome == Outcome::Done {
            self.stage.work.borrow_mut().commands += 1;
            let tickets = held_up.into_iter().chain([ticket]);
            self.spent.borrow_mut().extend(tickets.map(|ticket| (command.clone(), ticket)));
        }
        outcome
    }

    /// Sends an old command again. That it does nothing shows in later reads and listings.
    pub async fn repeat_spent(&self) {
        if !self.spent.borrow().is_empty() {
            let (command, ticket) = self.stage.random().pick(&self.spent.borrow()).clone();
            self.attempt(&command, ticket).await;
        }
    }
}
