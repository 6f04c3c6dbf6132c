# Bug 4372: two customers who choose the same `vm` label or owner stop each other's runs

Status: open.

Harm: stop.

Known issue: **Schedules.** Disks with the same `vm` label or owner count as one VM, even if different customers chose it. If one of them can't be snapshotted, none gets a run, and if one is deleted, the others' runs stay. Have each customer's labels and owners begin with its prefix.

## How it showed

Two outside tests, of backups and of upgrades and access, by models. Two tokens with prefixes each labelled a disk `vm=web`. Once one disk could take no more snapshots, the other got no run (X1, E4).

## Cause

Labels and owners count across the whole cluster, and nothing records under which prefix one was set. A runner's token can't list the other tokens' prefixes.

## What was thought about

None of these was built.

| Option | Against it |
|---|---|
| Taking the other disks if one refuses | It takes a real VM apart, and hides that |
| Guessing the customer from a disk's name | One VM's disks may have any names |
| Refusing a `vm` label or an owner that doesn't begin with the token's prefix | Programs that follow 0.4.0's manual would break, libvirt's hook among them, and labels that are set already stay |
| The node adds a reserved label with the token's prefix | The likeliest fix. A disk that an administrator labels for the same VM must still join it |

## Tests

`two_customers_who_choose_one_label_are_two_vms` is expected to fail.
