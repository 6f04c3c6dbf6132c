//! Host names, resolved so that a DNS outage doesn't look like dead hosts.
//!
//! A name's last answer is used until there is a new one, and is refreshed in the background, so a resolver that hangs
//! delays nothing. Answers outlast the process too, since the name server may be a VM that is waiting for its disk.
//! An address that is out of date does no harm: a peer is known by its id, and not by where it answers.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long an answer is used before asking again.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);
const FAILURE_LIFETIME: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// For all of the process's threads.
pub static RESOLVER: Resolver = Resolver::new(|name| Ok(name.to_socket_addrs()?.collect()));

type Lookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub struct Resolver {
    lookup: Lookup,
    cache: Mutex<Cache>,
}

struct Cache {
    /// By `HOST:PORT`.
    entries: BTreeMap<String, Entry>,
    last_warning: Option<Instant>,
}

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    fresh_until: Option<Instant>,
    is_refreshing: bool,
}

impl Resolver {
    const fn new(lookup: Lookup) -> Self {
        Self { lookup, cache: Mutex::new(Cache { entries: BTreeMap::new(), last_warning: None }) }
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("nothing panics under this lock")
    }

    /// The last answer, if any. It never waits, but begins a look-up if one is due.
    pub fn cached(&'static self, name: &str) -> Vec<SocketAddr> {
        if let Ok(literal) = name.parse() {
            return vec![literal];
        }
        let mut cache = self.cache();
        let entry = cache.entries.entry(name.into()).or_default();
        if entry.fresh_until <= Some(Instant::now()) && !std::mem::replace(&mut entry.is_refreshing, true) {
            let name = name.to_owned();
            tokio::task::spawn_blocking(move || self.refresh(&name));
        }
        entry.addresses.clone()
    }

    /// Waits for a look-up only if the name has never had an answer.
    pub async fn resolve(&'static self, name: &str) -> Vec<SocketAddr> {
        let (known, name) = (self.cached(name), name.to_owned());
        if !known.is_empty() {
            return known;
        }
        tokio::task::spawn_blocking(move || self.refresh(&name)).await.unwrap_or_default()
    }

    /// Blocks for a look-up, and gives its answer or else the last one.
    pub fn refresh(&self, name: &str) -> Vec<SocketAddr> {
        if let Ok(literal) = name.parse() {
            return vec![literal];
        }
        let answer = (self.lookup)(name);
        let (Cache { entries, last_warning }, now) = (&mut *self.cache(), Instant::now());
        let entry = entries.entry(name.into()).or_default();
        match answer {
            Ok(addresses) => entry.addresses = addresses,
            Err(error) if last_warning.is_none_or(|last| now - last >= WARNING_INTERVAL) => {
                // The first look-ups come before logging has begun.
                *last_warning = tracing::enabled!(tracing::Level::WARN).then_some(now);
                tracing::warn!(name, %error, last_known = ?entry.addresses, "can't resolve a name; check DNS");
            }
            Err(_) => {}
        }
        let lifetime = if entry.addresses.is_empty() { FAILURE_LIFETIME } else { ANSWER_LIFETIME };
        (entry.fresh_until, entry.is_refreshing) = (Some(now + lifetime), false);
        entry.addresses.clone()
    }

    /// Forgets every other name, and looks up those that have no answer, since the first call to one may come in an outage.
    pub fn track(&'static self, names: &[String]) {
        self.cache().entries.retain(|name, _| names.contains(name));
        for name in names {
            let is_known = self.cache().entries.get(name).is_some_and(|entry| !entry.addresses.is_empty());
            if !is_known {
                self.cached(name);
            }
        }
    }

    /// Takes up what [`save`](Self::save) wrote, skipping whatever is damaged.
    pub fn load(&self, path: &Path) {
        let (text, mut cache) = (std::fs::read_to_string(path).unwrap_or_default(), self.cache());
        for (name, address) in text.lines().filter_map(|line| line.split_once(' ')) {
            cache.entries.entry(name.into()).or_default().addresses.extend(address.parse::<SocketAddr>());
        }
    }

    /// A line for each name and address.
    pub fn to_text(&self) -> String {
        let cache = self.cache();
        let pairs = cache.entries.iter().flat_map(|(name, it)| it.addresses.iter().map(move |at| (name, at)));
        let mut lines: Vec<_> = pairs.map(|(name, address)| format!("{name} {address}\n")).collect();
        // A name server may rotate its answers, which is no change.
        lines.sort();
        lines.concat()
    }

    /// Replaces the file by this [text](Self::to_text). It blocks.
    pub fn save(path: &Path, text: &str) -> io::Result<()> {
        let temporary = path.with_extension("new");
        let mut file = std::fs::File::create(&temporary)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(temporary, path)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use super::*;

    const NAME: &str = "store1:340";

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[test]
    fn an_answer_lasts_until_there_is_another() {
        static PORT: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|_| match PORT.load(SeqCst) {
            0 => Err(io::ErrorKind::TimedOut.into()),
            port => Ok(at(port)),
        });
        for (port, expected) in [(0, Vec::new()), (1, at(1)), (0, at(1)), (2, at(2))] {
            PORT.store(port, SeqCst);
            assert_eq!(resolver.refresh(NAME), expected);
        }
    }

    #[test]
    fn the_next_process_has_the_answers_and_does_not_wait_for_a_resolver_that_hangs() {
        static NEXT: Resolver = Resolver::new(|_| {
            loop {
                std::thread::park();
            }
        });
        let (first, folder) = (Resolver::new(|_| Ok(at(1))), tempfile::tempdir().unwrap());
        let path = folder.path().join("names");
        first.refresh(NAME);
        Resolver::save(&path, &format!("damaged line\n{}", first.to_text())).unwrap();
        NEXT.load(&path);
        assert_eq!(crate::run(|_| NEXT.resolve(NAME)), at(1));
    }
}
