//! `kelpie df`.

use kelpie_client::Client;
use kelpie_node_api::{Space, UsageMode};

use crate::error::Result;
use crate::output::{Output, note, table};
use crate::units::{Size, count};

pub async fn run(client: &Client, usage: UsageMode, output: Output) -> Result {
    let (space, status) = futures::try_join!(client.space(usage), client.status())?;
    output.show(&space, |space| describe(space, usage))?;
    let drives = status.nodes.iter().filter(|node| node.has_figures()).flat_map(|node| &node.drives);
    if let unseen @ 1.. = drives.filter(|it| it.state.hides_copies() && !it.given_up).count() {
        let drives = count(unseen as u64, "drive");
        note(format_args!(
            "This may leave out {drives} that can't be used just now; see `kelpie drive list`."
        ));
    }
    Ok(())
}

fn describe(space: &Space, usage: UsageMode) -> String {
    let share =
        |bytes: u64| format!("{:.0}% of usable", bytes as f64 * 100.0 / space.usable_bytes.max(1) as f64);
    let other = space.used_bytes.saturating_sub(space.disk_bytes + space.snapshot_bytes);
    let raw = Size(space.raw_used_bytes + space.raw_free_bytes);
    let rows = [
        (
            "Usable",
            space.usable_bytes,
            format!("in three copies, on {raw} in {}", count(space.hosts, "host")),
        ),
        ("Used", space.used_bytes, share(space.used_bytes)),
        ("  by disks", space.disk_bytes, String::new()),
        ("  by snapshots", space.snapshot_bytes, String::new()),
        ("  other", other, "what clones read of deleted snapshots, maps, and what is yet to be freed".into()),
        ("Free", space.free_bytes, String::new()),
        (
            "Promised",
            space.provisioned_bytes,
            format!("{}, to {}", share(space.provisioned_bytes), count(space.disks, "disk")),
        ),
    ];
    let mut text = table(rows.map(|(label, bytes, remark)| [label.into(), Size(bytes).to_string(), remark]));
    text += &format!(
        "\n\n{} can be lost at once with no data lost, and there is room to repair after losing {} in turn.",
        count(space.hosts_losable_at_once, "host"),
        space.hosts_losable_in_turn
    );
    if space.trash_bytes > 0 {
        text += &format!(
            "\nDisks in the trash take {}; see `kelpie disk list --trash`.",
            Size(space.trash_bytes)
        );
    }
    if space.silent_nodes > 0 {
        text += &format!(
            "\nThis leaves out {} that gave no figures; see `kelpie status`.",
            count(space.silent_nodes, "node")
        );
    }
    if usage == UsageMode::Skip {
        text += "\nNo disk was measured, so all count as other.";
    } else if space.unmeasured_disks > 0 {
        let disks = count(space.unmeasured_disks, "disk");
        text += &format!("\nStill measuring {disks}, counted as other. Ask this node again in a moment.");
    }
    text
}
