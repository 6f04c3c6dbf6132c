//! Everything that a status can tell an operator to do.
//!
//! A status's sentences take their advice from here, and from nowhere else. The simulator's `advice` tests match on
//! the variants, so a new one doesn't compile until a test has followed it to `ok` and read the disks back.

use std::fmt;

/// What an operator vouches for, to voters that can't be sure of it.
pub(crate) const LIST_IS_CURRENT: &str =
    "no node that is listed here has been removed or replaced, and none that has joined is missing";
const STRAY_FOLDER: &str = "runs on the folder of a drill, or on one from after a backup that was restored";

/// It displays as the end of a sentence that has said what is wrong. Its fields are names or paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice<'a> {
    // Hosts that are missing.
    Resume,
    ResumeWithoutMargin,
    ResumeWithoutHosts,
    Remove {
        nodes: &'a str,
    },
    RemoveOldFolders {
        nodes: &'a str,
    },
    MountOldFolder {
        nodes: &'a str,
    },
    AcceptLostKeepers,
    AcceptLostVoters,
    AcceptEmptiedVoters,

    // Histories.
    ConfirmVoters,
    ConfirmDisputedHistory {
        behind: &'a str,
    },
    ConfirmNewestEpoch {
        ahead: &'a str,
        is_here: bool,
    },
    EmptyContender {
        node: &'a str,
    },
    EndHeldRemoval {
        leaving: &'a str,
        voters: &'a str,
    },
    KeepHistory,
    /// `may_rejoin` is unknown while the other side is silent.
    YieldOrConfirm {
        node: &'a str,
        may_rejoin: Option<bool>,
    },
    StopWrongSide,

    // Data.
    BringBackLastCopies {
        nodes: &'a str,
    },
    SeeToLostData,
    CheckUnsurveyed,
    CheckDamage,
    RepairDamage,
    RunWritersRelease {
        is_disk: bool,
    },
    DeleteRuinedDisk,
    ResumeRecovery,
    ResumeScrubbing,

    // Drives and room.
    GiveUpDrive {
        node: &'a str,
        path: &'a str,
    },
    ReplaceDrive {
        node: &'a str,
        path: &'a str,
    },
    ReplaceDataDrive,
    ReplaceLogDevice,
    RestartAlone,
    MakeRoom,
    MakeRoomForLogs,

    // How hosts are set up.
    AddRacks,
    SetName {
        node: &'a str,
    },
    SetHost {
        host: &'a str,
    },
    ChooseHost {
        node: &'a str,
        shared: &'a str,
        own: &'a str,
    },
    SetAnchor,
    MendAnchor,
    InstallRelease,
    CheckCpu,
    CheckLinks,
    CheckUdp,
    CheckFirewall,
}

impl Advice<'_> {
    /// For a log that can't be replayed. Nodes send the `cause` as text.
    pub fn for_stopped_log(cause: &str, is_disk: bool) -> Self {
        match is_disk && cause.ends_with("has no copy left") {
            true => Self::DeleteRuinedDisk,
            false => Self::RunWritersRelease { is_disk },
        }
    }
}

impl fmt::Display for Advice<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words: &str = match *self {
            Self::Resume => {
                "If no running host's files have been restored from a backup or a snapshot, run `kelpie cluster resume`, \
                 which goes on without them wherever that leaves a margin, and removes nobody"
            }
            Self::ResumeWithoutMargin => {
                "All that has a margin is resuming. For what stays stopped, start one of them. Failing that, \
                 `kelpie cluster resume --yes` goes on with no margin: if even one running host is on older files than it \
                 last had, or its drive has lost its last write, saved writes are undone"
            }
            Self::ResumeWithoutHosts => {
                "Start more of them. Failing that, check that no running host was given up, removed or restored, and run \
                 `kelpie cluster resume`"
            }
            Self::Remove { nodes } => {
                &format!("bring back the nodes that are waited for {}", or_remove(nodes))
            }
            Self::RemoveOldFolders { nodes } => &format!(
                "bring back the old folders of the nodes that are waited for (the empty ones join afterwards) {}",
                or_remove(nodes)
            ),
            Self::MountOldFolder { nodes } => &format!(
                "If a data file system isn't mounted, mount it and restart the node; if the node last ran unmounted, its \
                 old folder is under the mount point. If the old folder is gone for good, `kelpie member remove {nodes}` \
                 lets the empty one join"
            ),
            Self::AcceptLostKeepers => {
                "giving those up can lose saved writes, and takes `kelpie cluster accept-loss`"
            }
            Self::AcceptLostVoters => {
                "bring back the nodes that are waited for or, if they are gone for good, see `kelpie cluster accept-loss`"
            }
            Self::AcceptEmptiedVoters => {
                "Bring back their old folders or, if those are gone for good, see `kelpie cluster accept-loss`"
            }

            Self::ConfirmVoters => &format!(
                "If {LIST_IS_CURRENT}, run `kelpie cluster confirm-voter`. If not, stop the nodes that had left, and \
                 start those that are missing"
            ),
            Self::ConfirmDisputedHistory { behind } => &format!(
                "Start any that are off. If this node {STRAY_FOLDER}, stop it and empty it. If instead {behind} missed it \
                 while away, or by a rollback, and {LIST_IS_CURRENT}, say so here with `kelpie cluster confirm-history`, \
                 which gives up what only they have"
            ),
            Self::ConfirmNewestEpoch { ahead, is_here } => &format!(
                "Start any that are off. Failing that, if the folders of {ahead} are not from a drill, or from after a \
                 backup that was restored, {}",
                match is_here {
                    true => "say so here with `kelpie cluster confirm-history`",
                    false => "run `kelpie cluster confirm-history` there",
                }
            ),
            Self::EmptyContender { node } => &format!(
                "If {node} {STRAY_FOLDER}, stop it and empty it. If it has the real cluster's history, start the other \
                 hosts or, failing that, see `kelpie cluster confirm-history` there"
            ),
            Self::EndHeldRemoval { leaving, voters } => &format!(
                "If {voters} runs on a folder from after a backup that was restored, stop it and empty it. Otherwise stop \
                 {leaving}, and the removal ends"
            ),
            Self::KeepHistory => {
                "Empty any host that started on a folder of a drill, or was left out when the whole cluster was meant to \
                 go back to a backup. Otherwise erase nothing. In the following, name the side that has no restored host, \
                 or both sides if no host was restored: `kelpie cluster accept-loss --keep NODES` goes on from the newest \
                 history that those nodes have, and gives up the writes of any other"
            }
            Self::YieldOrConfirm { node, may_rejoin } => &format!(
                "If they are the real cluster, {}. If they are a drill, or were given up, or are from after a backup that \
                 was restored, stop them and run `kelpie cluster confirm-history` at {node}",
                match may_rejoin {
                    Some(true) => "stop it, and start it once with --rejoin",
                    Some(false) => "stop it, set its files aside, and start it empty",
                    None => "stop it, and keep its files",
                }
            ),
            Self::StopWrongSide => {
                "Stop the side that isn't the real cluster, and erase nothing until `kelpie check` passes"
            }

            Self::BringBackLastCopies { nodes } => &format!(
                "overwrite nothing, and bring back the nodes that are out and may have it {}",
                or_remove(nodes)
            ),
            Self::SeeToLostData => {
                "`kelpie check` shows where. Overwrite or delete it, or see `kelpie cluster dismiss-loss`"
            }
            Self::CheckUnsurveyed => "`kelpie check` says more",
            Self::CheckDamage => "`kelpie check` names them",
            Self::RepairDamage => "run `kelpie check --repair`",
            Self::RunWritersRelease { is_disk: false } => "it needs the release that wrote it",
            Self::RunWritersRelease { is_disk: true } => {
                "it needs the release that wrote it, or `kelpie disk delete --with-snapshots`"
            }
            Self::DeleteRuinedDisk => "it can only be deleted, with `kelpie disk delete --with-snapshots`",
            Self::ResumeRecovery => "run `kelpie recovery resume`",
            Self::ResumeScrubbing => "`kelpie scrub resume` lifts the limit on its pace",

            Self::GiveUpDrive { node, path } => &format!(
                "bring it back or, if it is gone for good, run `kelpie drive remove {node} {path} --force`"
            ),
            Self::ReplaceDrive { node, path } => &format!(
                "replace it and run `kelpie drive add {node} {path}`, or do without it: `kelpie drive remove {node} {path}`"
            ),
            Self::ReplaceDataDrive => "if this lasts, replace its drive before you restart another node",
            Self::ReplaceLogDevice => {
                "Leave the node running until you have a new drive, since it can't start on this one. Then stop it, mount \
                 that empty, and start it; see \"A dead log device\" in operating.md of the manual"
            }
            Self::RestartAlone => "if this lasts, see that it has room, and then restart it alone",
            Self::MakeRoom => "delete data or add nodes",
            Self::MakeRoomForLogs => "make room there",

            Self::AddRacks => "three racks of two or more hosts can lose any one",
            Self::SetName { node } => {
                &format!("Set --name {node}, or an empty folder there would join beside it")
            }
            Self::SetHost { host } => {
                &format!("Start it with --host {host}, or with the host of any other node on its machine")
            }
            Self::ChooseHost { node, shared, own } => &format!(
                "Start {node} with --host {shared} if they share a machine, and with --host {own} if not"
            ),
            Self::SetAnchor => {
                "To end that, set `anchor` on each to a folder that is never restored together with its data, and restart it"
            }
            Self::MendAnchor => "Make room on that drive, or restart the node with another `anchor`",
            Self::InstallRelease => {
                "Install there the release that `kelpie member list` shows for the others"
            }
            Self::CheckCpu => "look at the hosts' CPU",
            Self::CheckLinks => "check the network",
            Self::CheckUdp => "check that UDP gets through",
            Self::CheckFirewall => "check its firewall and MTU",
        };
        out.write_str(words)
    }
}

/// However many voters there are, those that run may have gone back to an epoch with a node that left. And the command
/// is never advised with `--yes`, which would skip the list of what is at stake.
fn or_remove(nodes: &str) -> String {
    format!(
        "or, if they are gone for good, check that {LIST_IS_CURRENT}, and run `kelpie member remove {nodes}`. If \
         anything may be at stake, that says what to check before you add `--yes`"
    )
}
