//! What giving nodes up would cost, in words.

use std::fmt::Display;

use kelpie_node_api::Stakes;

/// Every disk is listed, however many there are: an operator is about to say yes to this.
pub fn describe(stakes: &Stakes) -> Vec<String> {
    let shards: Vec<_> = stakes.catalog_shards.iter().map(|shard| format!("catalog shard {shard}")).collect();
    let mut lines = [
        list("These disks have data that no other node which answers has a copy of:", &stakes.last_copies),
        list(
            "These disks lose three of their keepers. They stop until `kelpie cluster accept-loss`, which may \
             lose their latest saved writes:",
            &stakes.latest_writes,
        ),
        list(
            "These lose three of their keepers too. A disk whose name goes with them is listed as \
             recovered-ID-N afterwards:",
            &shards,
        ),
        list(
            "These voters run on copies of their data folders, or their anchors may have gone back with them. If those are old, every disk may go back to their \
             time. Check that `kelpie status` lists no node that was removed or replaced, and every one that has joined:",
            &stakes.restored,
        ),
        list(
            "This is the only voter. If the cluster has grown without this node's knowledge, every disk may go back to \
             what this node has. Check that `kelpie status` lists every node that has joined:",
            stakes.sole_voter.as_slice(),
        ),
        list(
            "Only this voter would be left, and it has been rebooted. If its volume was rolled back, every disk may go \
             back to that time. Check that it wasn't, and that `kelpie status` lists every node that has joined:",
            stakes.last_voter.as_slice(),
        ),
        list("These disks could not be looked over in time, and may lose data too:", &stakes.unexamined),
        list("These disks are attached or reserved there, and their VMs lose them:", &stakes.in_use),
    ]
    .concat();
    if !stakes.unexamined.is_empty() {
        lines.push(
            "A store that is being read for damage may lack copies that it lists. If `kelpie status` names any, \
             ask again after that."
                .into(),
        );
    }
    if stakes.risks_data() && !stakes.silent.is_empty() {
        lines.push(format!("Less may be at stake once these nodes answer: {}.", stakes.silent.join(", ")));
    }
    if stakes.risks_data() {
        lines.push("Keep the nodes' data folders: their objects can be brought back.".into());
    }
    lines
}

fn list(heading: &str, items: &[impl Display]) -> Vec<String> {
    let heading = (!items.is_empty()).then(|| heading.to_owned());
    heading.into_iter().chain(items.iter().map(|item| format!("  - {item}"))).collect()
}

/// The stakes as JSON, with the fields of `more` beside them.
pub fn report(stakes: &Stakes, more: serde_json::Value) -> serde_json::Value {
    #[derive(serde::Serialize)]
    struct Both<'a> {
        #[serde(flatten)]
        stakes: &'a Stakes,
        #[serde(flatten)]
        more: serde_json::Value,
    }
    serde_json::to_value(Both { stakes, more }).expect("reports have only string keys")
}
