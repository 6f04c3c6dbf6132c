//! Keeps the addresses of the members' host names in the data folder, for a start during a DNS outage.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Rt;
use kelpie_node::Node;
use kelpie_os::{RESOLVER, Resolver};

const FILE_NAME: &str = "resolved-names";
const INTERVAL: Duration = Duration::from_secs(3);

pub fn load(data: &Path) {
    RESOLVER.load(&data.join(FILE_NAME));
}

/// A cluster that uses only IP addresses never gets the file.
pub async fn maintain(rt: Rt, node: Rc<Node>, join: Vec<String>, data: PathBuf) {
    let mut saved = String::new();
    loop {
        let members = node.member_addresses().into_iter().map(|address| address.to_string());
        RESOLVER.track(&Vec::from_iter(members.chain(join.iter().cloned())));
        let (path, text) = (data.join(FILE_NAME), RESOLVER.to_text());
        if text != saved {
            match tokio::task::spawn_blocking(move || Resolver::save(&path, &text).map(|()| text)).await {
                Ok(Ok(text)) => saved = text,
                outcome => tracing::debug!(?outcome, "can't save the resolved names"),
            }
        }
        rt.sleep(INTERVAL).await;
    }
}
