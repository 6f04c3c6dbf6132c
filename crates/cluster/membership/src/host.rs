//! Which host a node counts as, when nobody has said.
//!
//! That is its hostname, which may change without anybody's meaning to move it: machines that all boot as `localhost`
//! would count as one, and could save no write. So a member keeps its host while it keeps its IP address. If both have
//! changed, it is on another machine, which it may share. Nodes can also take their addresses to one machine, so health
//! isn't `ok` while those of different hosts have one hostname.

use kelpie_env::Address;
use kelpie_epoch::Member;
use kelpie_node_api::Advice;

use crate::Config;
use crate::ledger::Ledger;
use crate::node::Node;

fn without_port(address: &Address) -> &str {
    address.0.rsplit_once(':').map_or(&address.0, |(machine, _port)| machine)
}

/// A report's layout is that of format 10, so the hostname travels only in its warning.
fn around_hostname(name: &str, host: &str) -> [String; 2] {
    [
        format!("{name} still counts as the host {host}, though its hostname is now "),
        format!(". {}", Advice::SetHost { host }),
    ]
}

/// The member's hostname, if its warnings say that it counts as another host.
pub fn changed_hostname<'a>(member: &Member, warnings: &'a [String]) -> Option<&'a str> {
    warnings.iter().find_map(|warning| {
        let [before, after] = around_hostname(&member.name, &member.host);
        warning.strip_prefix(&before)?.strip_suffix(&after)
    })
}

impl Config {
    /// It goes by the name, so that an emptied folder stays on the host of its machine's other nodes.
    pub(crate) fn host_in<'a>(&'a self, ledger: &'a Ledger) -> &'a str {
        let listed = ledger.named(&self.name).filter(|_| self.host_is_default);
        let unmoved = listed.filter(|it| without_port(&it.address) == without_port(&self.address));
        unmoved.map_or(&self.host, |it| &it.host)
    }
}

impl Node {
    pub fn host_warning(&self) -> Option<String> {
        let (ledger, Config { name, host: hostname, .. }) = (self.ledger(), &self.config);
        let host = self.config.host_in(&ledger);
        (host != hostname).then(|| around_hostname(name, host).join(hostname))
    }

    /// A node that is added to a renamed machine takes the new hostname, and nothing tells that from another machine.
    pub fn host_problem(&self, ledger: &Ledger) -> Option<String> {
        let (host, Config { name, host: hostname, .. }) = (self.config.host_in(ledger), &self.config);
        ledger.storage_member(self.identity.node)?;
        let other = &ledger.members.iter().find(|it| host != hostname && it.host == *hostname)?.name;
        Some(format!(
            "one machine may count as two hosts, since the hostname of {name} is now {hostname}, which is the host of \
             {other}. {}",
            Advice::ChooseHost { node: name, shared: hostname, own: host }
        ))
    }
}
