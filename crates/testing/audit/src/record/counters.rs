//! Adds up the counters in the nodes' `/metrics`, as evidence of which paths a run has exercised.
//!
//! A counter dies with its process, so the sums miss the last second of each life. They are never too high.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use super::Recorder;
use crate::history::Event;

/// A paused node shouldn't keep the others from being read.
const TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Sums {
    /// By node and counter.
    latest: HashMap<(String, String), u64>,
    totals: BTreeMap<String, u64>,
}

impl Sums {
    fn add(&mut self, node: &str, page: &str) {
        for (name, value) in page.lines().filter_map(|line| line.rsplit_once(' ')) {
            let (true, Ok(value)) = (name.starts_with("kelpie_") && name.contains("_total"), value.parse())
            else {
                continue;
            };
            let before = self.latest.insert((node.into(), name.into()), value).unwrap_or(0);
            *self.totals.entry(name.into()).or_default() += value.checked_sub(before).unwrap_or(value);
        }
    }
}

/// Runs until the load ends.
pub fn follow(recorder: &Recorder) {
    let mut sums = Sums::default();
    while !recorder.stopping() {
        recorder.doze(1000);
        for node in recorder.kelpie.members() {
            sums.add(&node.name, &scrape(&node.api).unwrap_or_default());
        }
    }
    sums.totals.into_iter().for_each(|(name, count)| recorder.journal.log(Event::Tally(name, count)));
}

fn scrape(api: &str) -> io::Result<String> {
    let address = api.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    let mut page = String::new();
    stream.read_to_string(&mut page)?;
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_add_up_over_nodes_and_restarts() {
        let mut sums = Sums::default();
        for (node, value) in [("a", 5), ("b", 1), ("a", 7), ("a", 2)] {
            sums.add(node, &format!("# HELP kelpie_x_total 9\nkelpie_x_total {value}\nkelpie_gauge 4\n"));
        }
        assert_eq!(sums.totals, [("kelpie_x_total".to_owned(), 10)].into());
    }
}
