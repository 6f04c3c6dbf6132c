//! A tenant's clients coming and going, and what is owed to each attempt to attach.

use std::rc::Rc;

use kelpie_env::Task;
use kelpie_node_api::{Control, Error, Exports, Refusal, Volume};

use super::Tenant;
use crate::Connection;
use crate::Server;
use crate::judge::{Era, Tick};
use crate::swarm::client::{Client, Request};
use crate::swarm::stage::Stage;

const OLD_CLIENTS_MAX: usize = 2;

/// A client, and the task that keeps it busy.
pub struct Busy {
    pub client: Rc<Client>,
    _task: Task,
}

impl Busy {
    pub fn start(stage: &Stage, client: Rc<Client>) -> Self {
        Self { client: client.clone(), _task: stage.cluster.rt().task(client.keep_busy()) }
    }

    pub fn is_well(&self) -> bool {
        self.client.server.process.is_alive() && !self.client.troubled.get()
    }

    pub fn into_idle(self) -> Rc<Client> {
        self.client
    }
}

/// What a client left behind when it hung up.
pub struct Departure {
    pub server: Server,
    era: Era,
}

impl Tenant {
    /// Hangs up, with whatever requests are under way.
    pub(super) fn leave(&mut self) {
        if let Some(Busy { client, _task }) = self.client.take() {
            tracing::info!("{}: leaving n{}", self.name, client.server.index);
            self.departed = Some(Departure { server: client.server.clone(), era: client.era });
        }
    }

    /// Whether there has been no fault since its last client came. With none, only an attach that failed can have left a
    /// gateway in the log, and then it is whether that `node` runs and there has been no fault since `began`.
    pub(super) fn has_sound_gateway(&self, node: &str, began: Tick) -> bool {
        let era =
            self.client.as_ref().map(|busy| busy.client.era).or(self.departed.as_ref().map(|it| it.era));
        let cluster = &self.stage.cluster;
        let runs = |index| cluster.member(index).name == node && cluster.try_server(index).is_some();
        self.stage.is_calm_since(era.unwrap_or(began)) && (era.is_some() || cluster.nodes().any(runs))
    }

    /// The disk has been taken from its client, if it has one. That must not happen to a healthy one.
    pub(super) fn supersede(&mut self) {
        if let Some(busy) = self.client.take() {
            assert!(!busy.client.is_healthy(), "wrong answer: {} was taken from a healthy client", self.name);
            busy.client.superseded.set(true);
            self.old_clients.push_front(busy);
            self.old_clients.truncate(OLD_CLIENTS_MAX);
        }
    }

    pub(super) async fn attach_anywhere(&mut self) {
        let server = self.stage.cluster.any_server().await;
        self.attach(server).await;
    }

    pub(super) async fn attach(&mut self, server: Server) {
        let stage = self.stage.clone();
        if self.client.as_ref().is_some_and(|busy| busy.client.server.is(&server)) {
            self.leave();
        }
        tracing::info!("{}: attaching through n{}", self.name, server.index);
        stage.announce_command(server.index);
        let rival = self.client.as_ref().map(|busy| &busy.client);
        let was_healthy = rival.is_some_and(|rival| rival.is_healthy());
        let at_rest = u64::from(rival.is_some_and(|rival| rival.is_resting()));
        stage.work.borrow_mut().at_rest.attaches += at_rest;
        let (began, began_at) = (stage.tick(), stage.cluster.rt().now());
        let weather = &stage.plan.weather;
        let may_be_held_up =
            || weather.straggle > 0.0 && stage.cluster.rt().now() - began_at < weather.straggle_max;
        match self.connect(&server).await {
            Ok(handle) => {
                stage.work.borrow_mut().at_rest.takeovers += at_rest;
                self.begin_era(server, handle).await;
            }
            // A message may be held up for longer than an impatient client waits.
            Err(None) if may_be_held_up() => {}
            Err(failure) => {
                if was_healthy && stage.is_calm_since(began) {
                    let is_refused = matches!(failure, Some(Error::Refused(_)));
                    assert!(is_refused, "needless error: {}: a second attach gave {failure:?}", self.name);
                    stage.work.borrow_mut().refusals += 1;
                    stage.work.borrow_mut().at_rest.refusals += at_rest;
                }
                let is_free =
                    self.departed.as_ref().is_some_and(|departure| stage.is_calm_since(departure.era));
                assert!(!is_free, "needless error: {}: attaching gave {failure:?}", self.name);
                tracing::info!("{}: {failure:?}", self.name);
            }
        }
    }

    /// Opens a new URL, and half of the time reconnects at once. There is no error if the node died or took too long.
    async fn connect(&self, server: &Server) -> Result<Rc<Connection>, Option<Error>> {
        let (name, reconnects) = (self.name.clone(), self.stage.random().below(2) == 1);
        let rt = server.process.rt();
        let opening = server.call(async move |node| {
            let export = node.url(&name, None).await?.export;
            let open = async || Connection::new(&rt, node.open(&export).await).await;
            if reconnects {
                open().await?;
            }
            open().await.map(Rc::new)
        });
        match self.stage.cluster.rt().timeout(self.commands.patience(), opening).await {
            Ok(Some(Err(Error::Refused(refusal)))) if !matches!(refusal, Refusal::InUse { .. }) => {
                panic!("wrong answer: {}: attaching gave {refusal:?}", self.name)
            }
            Ok(Some(opened)) => opened.map_err(Some),
            Ok(None) | Err(_) => Err(None),
        }
    }

    async fn begin_era(&mut self, server: Server, handle: Rc<Connection>) {
        let (stage, size) = (self.stage.clone(), self.disk().size);
        assert_eq!(handle.info().size, size, "wrong answer: the size of {}", self.name);
        self.supersede();
        let history = self.disk().history.clone();
        let client = Client::new(&stage, &self.name, server, handle, history, None);
        tracing::info!("{}: era {} begins", self.name, client.era);
        // On the same node this may be the same attachment, so the old era must be brought to an end.
        let is_same_node = self.departed.as_ref().is_some_and(|last| last.server.is(&client.server));
        if is_same_node && !client.send(Request::Flush).await {
            return;
        }
        self.departed = None;
        stage.work.borrow_mut().attachments += 1;
        self.client = Some(Busy::start(&stage, client));
    }
}
