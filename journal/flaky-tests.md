# Tests that failed now and then

One test that fails once in fifty runs makes CI useless, and running the suite again finds few of them. Load alone, even at 200 on 32 cores, found none of these. Four things did:

- Stopping the test or its QEMU at random, for up to 1.5 s.
- A preloaded library that made each thread of every process sleep after some system calls, for 1 to 500 ms.
- A delay put into a window that reading had made suspect.
- Running the property tests, whose cases are random, with 20,000 to 300,000 cases.

| Tests | Race | Found by | Now |
|---|---|---|---|
| `the_shortlist_changes_no_answer` | [Bug 346](bugs/346-shortlist-of-one.md), in one run of 45 | more cases | fixed |
| those of `bench` with an open loop | [Bug 345](bugs/345-bench-drops-early-requests.md) | sleeps | fixed |
| `a_log_that_cannot_be_replayed_stops_its_disk_and_no_node` | [Bug 347](bugs/347-stopped-delete-unknown.md) | sleeps | fixed |
| `trims_that_each_spare_a_block_...` | The node's peak of memory fell, and a subtraction overflowed | sleeps | that counts as no growth |
| the same | The node grew by huge pages: up to 5 MB in ten runs, and once by 9 | CI | its gateway has none, and grew by under 1 MB in 16 runs; the limit is still 8 MiB |
| the guests that use `lose_writes` | Frozen keepers read `Flushed` once they were thawed, so nothing was lost | a delay | the node is frozen too, and killed only if that was in time |
| those that use `cache_a_write` | A new log lacked its slowest keeper, which the test then chose as its gateway | sleeps | they wait for five keepers |
| `a_paused_node_serves_its_vm_no_more_once_a_namesake_has` | The replaced node stopped, as it should, and was taken to have crashed | sleeps | it waits for that, and checks the status |
| `a_guest_that_left_while_its_node_was_away_...`, and `bench` over vhost-user | A folder's socket refuses a client until it has seen the last one leave | sleeps | they wait for it to be free |
| `bytes_that_the_drive_has_damaged_are_not_given_back`, under `cargo test` | Other tests in its process took all the spools' threads, so its paused clock ran on to the timeout | running them together: 139 of 150 runs failed | they take turns, and none of 150 did |
| `a_hole_that_is_slow_to_be_punched_...` | The punch was over too soon to show bug 178 | stops | eight threads starve it, not two |
| `a_guest_that_is_left_paused_after_its_migration_...` | A forced detach could come before the hand-over | reading | it waits for the hand-over |
| all that freeze a node | Its other threads run on for a moment after SIGSTOP | reading | `freeze` waits |
| the guests in `vhost` | QEMU's monitor has a file before it listens | reading | `launch` waits |
| `writing_ten_times_the_cache_...`, and `floods_on_every_port_...` | The same subtraction of peaks as in the test of trims | reading | a fall counts as no growth |
| `a_device_that_returns_rubbish_gives_no_wrong_answer` | The scrambled ext4 began to fail writes only after the repair, and the last `check` reported that | sleeps | see below |
| the expected failure of bug 360, and three more whose device is stopped as it arrives | `silent_at` could be left from an earlier connection, or be [false](bugs/481-slow-qemu-reported-silent.md), so the guest was resumed too soon | reading | they wait for the node to log it of the new connection |
| the expected failure of bug 52 | Once in eight runs at a load of 140, the killed node let go of its folder. By its log, slowness had stalled the drive, which was removed before any thread was stuck on it | load | it also waits for a thread that stays in one call on the device |
| all that use a failing device | Its socket's path was made by replacing `n0`, which one in 770 random folder names has too. And the socket has its file before it listens | reading | only the last name is replaced, and they wait for the server's pid file |
| `two_racks_are_warned_of_...` | It wanted no warning at all at one moment, and two nodes were rightly called short of CPU | sleeps | the racks' warnings must be gone at that moment, and it waits for all to go |
| `a_log_that_followed_its_gateway_...` | Filling the disk took over 3 s, so the log followed that gateway, and the test took those keepers for its homes | sleeps | it asks before the filling |
| those of `up` and `down` that kill a node | The node was taken to be gone once one of its ports was closed | reading | they wait for its last thread |

Nothing decides when ext4 finds out that its own structures are rubbish. So after the repair it is remounted to turn read-only when it does, which fails the drive. The next `check` must be clean unless the drive fails,
and every byte is read through every node. Then the test makes ext4 find out, and after that failure there is no excuse for a bad copy.

That test and the expected failures of bugs 25 and 360 each passed 12 runs in which the test or its QEMU was stopped at random for up to 4 s. Reading bug 25's found no race.

A tester read these last three changes. The waits for a silent QEMU are stricter, and the limits on memory are the same. The test of rubbish has gained a stage, but is looser at one step: if the drive fails,
any failure of the `check` before that is excused, even a bad copy on another drive, which the next repair could hide. Every byte must still be right. So that `check` may now find bad copies only on that drive's node.

A tester read the last five changes in the table and the one below, without running them. The test of bug 52 is stricter, since it fails if no thread gets stuck. Those of the device's socket, the log's homes, `up` and the packaged host assert what they did.
The test of two racks is looser only as intended: a warning that isn't about racks may now outlast `ok`, but must still go.
The tester also read what the fixes of bugs 623, 660, 661, 663, 666, 690 and 691 did to existing tests. One expected failure must now pass, and one test lost the half that required what bug 690 forbids. No other assertion changed.

## A test that depended on its machine

`a_vms_user_reaches_its_own_disk_and_nothing_else` failed in CI, and had always passed before. It was no race. The README's quick start had been run on that machine in between, and a command that is given no secret
prefers that of `kelpie up`'s folder to the package's. So the test failed every time while that folder was there. The harness now gives every command an empty `XDG_STATE_HOME`, and hides the user's `KELPIE_API` and `KELPIE_SECRET_FILE`.

## A race in QEMU

[A suspended guest's migration](bugs/112-suspended-guest-moves.md#attack) hung by it. The test now has QEMU pause before the switchover.

## Limits that a starved machine could still break

None of these failed in CI. Each is a time that the system promises or chooses, so the tests keep it.

- `outages::` wants every error between 25 and 30 s, and any test fails if a request waits for 25 s.
- A node that is told to stop waits only 10 s for a guest's migration or reboot, which three tests in `guests::` must finish in.
- A plain `disk detach` waits only 500 ms for the node to see its QEMU leave.
- `a_full_catalog_shard_...` has 180 s for 8,192 disks to be looked over after three restarts. The whole test takes about 25 s in CI. At a load of 85 on 24 cores the looking took 70 s, and once it overran.
- `sickness::` wants no healthy node to be marked down.
- Two tests of `bench` need a load of 300 ms to be offered within a stall of 1.5 s.

The fuzzers' inputs are random too, and so is where the audit's faults fall.

## The flood's bound was close

`floods_on_every_port_...` failed once, with a rise of 257 MiB against its limit of 256. In 22 more runs on a busy 32-core machine the rise was 162 to 249 MiB. The binary of fa0616ac rose by 175 to 226 MiB in six, so this isn't new.
Each flood alone, in one run: the unread reads took 153 MiB, the unfinished writes 105, the handshakes 14, the API's headers 11, and the scrapes nothing.

The first two are 400 connections to one disk. Shares were by connection, so that one disk took all 64 MiB, with the copies and replies in flight that go with them, and left every other disk its floor of 64 KiB.
That is a fault in itself. Now one URL's connections have a quarter between them. In ten runs the rise was 125 to 148 MiB. The test is unchanged.

## The audit's hogs can starve its VMs

`drain` in the mode `hogs` failed once for too little work: its VMs made 907 requests, and must make 1,000. No answer was wrong. Several builds were running beside it.
Those VMs have one request out at a time, on gateways that two other disks saturate, so the count follows the machine's load. Three earlier runs among the other trials gave 1,689 to 5,320.
By itself, on a busy machine, it gave 3,126 and 3,730 with `cluster resume` and the rules against overload, against 4,374 and 5,679 at 3beaac37. So a real slowing isn't ruled out.

The trial is unchanged. The linters no longer build beside the audit. The cure is for disks to take turns at their gateway, which is [still to be built](data-path-plan.md).

## A flush isn't counted as in flight

The three tests of a replaced QEMU waited for the guest's `inflight` to show its stuck request, and one hung there. Linux leaves flushes out of that count: with a flush forced to be the stuck request, it read 0 over each front end.
They now wait for the guest's `dd` to block. All of 160 runs passed, and in three of them the count was 0, so the old wait would have hung. A reader who didn't write the change found it as strict.

## Six more runs under load

At 6fad4a4a, the 755 tests of the host's crates and tools, without those of guests and libvirt, ran six times, 20 at once, at loads of up to 300 on 32 cores. One failed. (Two more were cut off when the last run was stopped.)
The audit's 43 trials passed once, and the 11 property tests with random seeds passed with `PROPTEST_CASES=40000`. The fuzzers and the tests of devices were not run.

| Tests | Race | Found by | Now |
|---|---|---|---|
| `the_voter_of_a_cluster_that_has_shrunk_...`, and two more in `voters::` | A command is answered when the voters agree, and the test noted the node's epoch before it had the new one | load, then reading | they wait for the node to have it |
| `a_token_works_at_every_node_...`, `the_secret_changes_under_load_...` | `grep -r` exits with 2 if a running node renames a file under it. That may be why the first once failed, but its message was lost | reading | a search that lost a file is repeated, and any match still fails |
| `writes_that_wait_for_a_frozen_keeper_...` | The keeper was frozen for 600 ms and a slow write takes 500, so the node had 100 ms to read the writes | reading | the 600 ms begin once it has |

Each of the six then passed 20 runs.

`throughput_grows_with_drives` can fail only when the code changes. Four runs gave the same figures: 19 and 100 MB/s written, and 39 and 210 read, where it needs four times.

`damage::status_warns_of_a_file_system_that_other_files_have_nearly_filled` once ended with "a node crashed". It cleaned up by unmounting a running node's folder, and the node rightly halted in time. It now kills the node first.

## Reads that were offered to a device that had stopped

`halted::every_page_that_a_relay_writes_…` failed once in CI, after 183 s, and its message wasn't kept. 150 runs at a load of 60 passed. With its processes stopped at random for up to 1.2 s, 4 of 128 gave up waiting for one whole batch of reads.

The test waited for each batch while QEMU was free to end the migration. A relay that is slow dirties no page, so QEMU finds nothing left to send, and stops the device with the batch still in its ring. Those reads are then the destination's, whose guest never runs. That is by reading: the old test didn't show the migration's state.

A relay that missed a kick would look the same, and would hang a guest. So the test doesn't simply stop waiting once the migration has ended, which would hide that. The stream now goes through the test, which keeps 4 MiB dirty and passes on 2 at a time, so the device can't stop while it waits.
Every batch must still be answered, and QEMU must now read the log eight times, where it used to be allowed to finish sooner. With the same stops, all of 240 runs passed.

## A node that couldn't start a thread

`returning::a_copy_from_before_the_folder_was_emptied_starts_with_the_same_command_line` failed once, with eight timed tests at once, and outside tests on the same machine at a load of about 60. Its node exited as it started, with `can't start a thread: Resource temporarily unavailable (os error 11)`. The cause wasn't found. The machine allowed 32,768 process ids, and nobody counted them at that moment.
