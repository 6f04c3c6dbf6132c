//! Tools' URLs, as in `docs/api.md`: three of them at two nodes, a reservation, and a log that changes hands at any moment.
//!
//! A client may also give up on a connection that stays open, as behind a proxy that still holds its writes.
//!
//! The log is taken to be sound. It has one writer, and a takeover keeps what is committed and any prefix of the rest.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};

/// The node of each URL.
const NODES: [u8; 3] = [0, 0, 1];
const TAIL_LENGTH_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A URL that has been used gets in only while the log names it.
    CheckLastUrl,
    ReservationEndsUrls,
    /// A URL is refused while another has a connection on its node's attachment.
    OneUrlAtATime,
    /// It is refused while it has one there itself, too.
    OneConnectionAtATime,
    AdmitOnceCommitted,
    /// The attachment's record comes before the URL's.
    AttachFirst,
    /// The log still names a URL after its attachment has ended.
    OutlastAttachment,
}

/// How many attachments may be made.
pub type Scenario = u8;

pub const QUICK: &[Scenario] = &[4];
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::CheckLastUrl, 3),
    (Rule::ReservationEndsUrls, 3),
    (Rule::OneUrlAtATime, 3),
    (Rule::OneConnectionAtATime, 3),
    (Rule::AdmitOnceCommitted, 3),
    (Rule::AttachFirst, 3),
    (Rule::OutlastAttachment, 3),
];

pub fn explore(attachments_max: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Urls { attachments_max, without }, search)
}

struct Urls {
    attachments_max: u8,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Attach(u8),
    UseUrl(usize),
    Detach,
    Reserve,
    Release,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    attached: Option<u8>,
    last_url: Option<usize>,
    is_reserved: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Url {
    is_used: bool,
    /// The attachment that its connection is on, and whether its client has been let in.
    connection: Option<(u8, bool)>,
    /// Only the checks know these: since its first use, somebody else has had the disk, or has begun to.
    is_replaced: bool,
    is_contested: bool,
}

/// A connection whose client has gone on without it. To its node it looks like any other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Abandoned {
    attachment: u8,
    /// Only the checks know that a later connection has had the disk.
    is_passed: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    committed: Disk,
    writer: u8,
    tail: Vec<Record>,
    attachments_made: u8,
    /// The last that each node has made.
    attachments: [Option<u8>; 2],
    urls: [Url; 3],
    abandoned: Option<Abandoned>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Connect(usize),
    Admit(usize),
    Leave(usize),
    Abandon(usize),
    CloseAbandoned,
    Append(Record),
    Commit,
    TakeOver { node: u8, records_kept: usize },
}

impl Urls {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn apply(&self, mut disk: Disk, record: Record) -> Disk {
        match record {
            Record::Attach(id) => disk.attached = Some(id),
            Record::UseUrl(url) => disk.last_url = Some(url),
            Record::Detach => {
                disk.attached = None;
                disk.last_url.take_if(|_| !self.has(Rule::OutlastAttachment));
            }
            Record::Reserve => {
                (disk.attached, disk.is_reserved) = (None, true);
                disk.last_url.take_if(|_| self.has(Rule::ReservationEndsUrls));
            }
            Record::Release => disk.is_reserved = false,
        }
        disk
    }

    fn head(&self, state: &State) -> Disk {
        state.tail.iter().fold(state.committed, |disk, &record| self.apply(disk, record))
    }

    /// The writer's attachment, unless that has ended.
    fn attachment(&self, state: &State) -> Option<u8> {
        state.attachments[usize::from(state.writer)].filter(|&id| self.head(state).attached == Some(id))
    }

    fn has_client(&self, state: &State) -> bool {
        let attachment = self.attachment(state);
        let used = state.urls.iter().filter_map(|url| Some(url.connection?.0));
        used.chain(state.abandoned.map(|it| it.attachment)).any(|id| Some(id) == attachment)
    }

    fn connect(&self, state: &mut State, url: usize) -> Option<()> {
        let head = self.head(state);
        let changes_url = head.last_url != Some(url);
        let has_ended = changes_url && state.urls[url].is_used && self.has(Rule::CheckLastUrl);
        let exclusion = if changes_url { Rule::OneUrlAtATime } else { Rule::OneConnectionAtATime };
        let is_in_use = self.has_client(state) && self.has(exclusion);
        if has_ended || is_in_use || head.is_reserved {
            return None;
        }
        let (attachment, mut records) = match self.attachment(state) {
            Some(id) => (id, Vec::new()),
            None if state.attachments_made == self.attachments_max => return None,
            None => (state.attachments_made, vec![Record::Attach(state.attachments_made)]),
        };
        state.attachments_made += records.len() as u8;
        state.attachments[usize::from(state.writer)] = Some(attachment);
        records.extend(changes_url.then_some(Record::UseUrl(url)));
        if !self.has(Rule::AttachFirst) {
            records.reverse();
        }
        state.tail.extend(records);
        state.urls[url].connection = Some((attachment, false));
        mark_others(state, Some(url), |other| other.is_contested = true);
        Some(())
    }

    fn commit(&self, state: &mut State) {
        let record = state.tail.remove(0);
        state.committed = self.apply(state.committed, record);
        if record == Record::Reserve {
            mark_others(state, None, |url| (url.is_replaced, url.is_contested) = (true, true));
        }
    }

    /// Whether a request on the URL's connection would be served, once its node had the log.
    fn is_served(state: &State, url: &Url) -> bool {
        url.connection.is_some_and(|(id, is_admitted)| is_admitted && state.committed.attached == Some(id))
    }
}

fn mark_others(state: &mut State, own: Option<usize>, mark: impl Fn(&mut Url)) {
    for (_, url) in state.urls.iter_mut().enumerate().filter(|(nth, url)| Some(*nth) != own && url.is_used) {
        mark(url);
    }
}

impl Model for Urls {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (head, has_room) = (self.head(state), state.tail.len() < TAIL_LENGTH_MAX);
        for (nth, url) in state.urls.iter().enumerate() {
            let may_admit = state.tail.is_empty() || !self.has(Rule::AdmitOnceCommitted);
            match url.connection {
                None if NODES[nth] == state.writer && has_room => actions.push(Action::Connect(nth)),
                None => {}
                Some((_, false)) if may_admit => actions.extend([Action::Admit(nth), Action::Leave(nth)]),
                // The URLs are alike in this, so one is enough.
                Some((_, true)) if nth == 0 && state.abandoned.is_none() => {
                    actions.extend([Action::Abandon(nth), Action::Leave(nth)])
                }
                Some(_) => actions.push(Action::Leave(nth)),
            }
        }
        actions.extend(state.abandoned.map(|_| Action::CloseAbandoned));
        if has_room {
            actions.push(Action::Append(if head.is_reserved { Record::Release } else { Record::Reserve }));
            if self.attachment(state).is_some() && !self.has_client(state) {
                actions.push(Action::Append(Record::Detach));
            }
        }
        actions.extend((!state.tail.is_empty()).then_some(Action::Commit));
        for node in 0..2 {
            actions
                .extend((0..=state.tail.len()).map(|records_kept| Action::TakeOver { node, records_kept }));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Connect(url) => self.connect(&mut state, url)?,
            Action::Admit(url) => {
                let (attachment, _) = state.urls[url].connection?;
                // One whose attachment has ended meanwhile is let in, and gets only errors.
                if self.head(&state).attached == Some(attachment) {
                    mark_others(&mut state, Some(url), |other| {
                        (other.is_replaced, other.is_contested) = (true, true)
                    });
                    state.abandoned.iter_mut().for_each(|it| it.is_passed = true);
                } else {
                    state.urls[url].is_contested = true;
                }
                (state.urls[url].is_used, state.urls[url].connection) = (true, Some((attachment, true)));
            }
            Action::Leave(url) => state.urls[url].connection = None,
            Action::Abandon(url) => {
                let (attachment, _) = state.urls[url].connection.take()?;
                state.abandoned = Some(Abandoned { attachment, is_passed: false });
            }
            Action::CloseAbandoned => state.abandoned = None,
            Action::Append(record) => state.tail.push(record),
            Action::Commit => self.commit(&mut state),
            Action::TakeOver { node, records_kept } => {
                (0..records_kept).for_each(|_| self.commit(&mut state));
                (state.writer, state.tail) = (node, Vec::new());
                for url in &mut state.urls {
                    url.connection.take_if(|(_, is_admitted)| !*is_admitted);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a replaced URL is never served", |_, state: &State| {
                state.urls.iter().all(|url| !(url.is_replaced && Self::is_served(state, url)))
            }),
            Property::always(
                "an abandoned connection is never served after a later one",
                |_, state: &State| {
                    state
                        .abandoned
                        .is_none_or(|it| !it.is_passed || state.committed.attached != Some(it.attachment))
                },
            ),
            Property::always("a URL that is served or unopposed can be opened again", |_, state: &State| {
                let is_owed = |url: &Url| url.is_used && (!url.is_contested || Self::is_served(state, url));
                let is_named = |nth| state.committed.last_url == Some(nth);
                let mut urls = state.urls.iter().enumerate();
                !state.tail.is_empty() || urls.all(|(nth, url)| !is_owed(url) || is_named(nth))
            }),
            Property::sometimes(
                "two URLs have been replaced, and the third is served",
                |_, state: &State| {
                    state.urls.iter().filter(|url| url.is_replaced).count() == 2
                        && state.urls.iter().any(|url| Self::is_served(state, url))
                },
            ),
        ]
    }
}

impl Narrate for Urls {
    fn setting(&self, _: &State) -> String {
        "URLs 0 and 1 are node 0's, and URL 2 is node 1's".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
