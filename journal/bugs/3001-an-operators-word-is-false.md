# Bug 3001: an operator's false word can lose data

Status: open.

Harm: data.

Known issue: Some commands and settings assert what Kelpie can't check, and saved writes can be lost if the assertion is false. `cluster resume`, `cluster confirm-voter` and `trust-drives` assert that no host has been rolled back unseen. `anchor` asserts that its directory is never restored with the data. `cluster accept-loss` asserts that the hosts it names are gone. `disk migrate --managed` asserts that the source VM will be ended and no storage is copied. Check that it is true before you use one.

## The words

| Word | What it says | If that is false |
|---|---|---|
| `cluster resume`, or `trust-drives` | No running host has gone back. | Writes that only the missing hosts still have are undone, if two running hosts have gone back [whole](3000-hosts-that-go-back-whole.md), or one with `--yes`. A host that its anchor accuses is never covered. This was bug [2490](2490-resume-after-two-rollbacks.md). |
| `cluster confirm-voter`, or `member remove --yes` in its place | The epoch that `status` lists is the newest. | Voters that went back with their anchors bring that time's cluster back. |
| `anchor` | That folder is never restored together with the data. | The voters ask for no word after such a restore, and [bug 3000](3000-hosts-that-go-back-whole.md) follows. `kelpie up` sets it, on the data's own drive. |
| `cluster accept-loss` | The hosts that it names are gone. | If they still run a cluster of their own, because they were only cut off or had marked the survivors out before they stopped, they serve old data until they meet three survivors. So do hosts that boot again after `--destroyed`, or beside more than two survivors on empty folders. This is what bug [1725](1725-given-up-hosts-go-on.md) leaves. Writes on a folder that was [only unmounted](../../docs/fault-model.md#a-loss-that-is-accepted-too-soon) are given up. |
| `disk migrate --managed` | The source is ended before it can run again, and no storage is copied. | An NBD guest's answered writes can be undone. Bugs [1727](1727-stale-guest-is-served.md) and [1801](1801-storage-copied-onto-itself.md) have the proofs. |

## Why it stays

Each word chooses between two pasts that leave the same bits, and need opposite answers. Without the word Kelpie waits or refuses, which loses nothing.

- **`resume`.** A write is on n0, n1 and n2. n1 stays away, and n0 and n2 go back whole. The four that run have the same bits as if the write had never been made, and then a resume must serve the disk.
- **`confirm-voter` and `anchor`.** Hosts that went back whole have the bits of hosts after a power cut, which the word exists to bring back. No host can see which snapshots its hypervisor or its operator takes.
- **`accept-loss`.** To the survivors, a majority that is cut off is as silent as one that is destroyed. The majority must go on serving, since to it the survivors are a minority that has failed.

## Tests

These are expected to fail: `resuming::a_resume_bears_two_rollbacks_that_left_no_sign` and `anchors::hosts_whose_anchors_are_falsely_said_to_be_separate_serve_nothing_old`, in the simulator, and each other test that is marked with this bug.
