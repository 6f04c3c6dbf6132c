# A plan for the data path

This is the plan as it was made; [earlier-figures.md](earlier-figures.md#020-on-six-hosts) has what came of it. The gains are estimates, from an earlier profile, a prototype, and the slow requests that were logged on [six hosts](six-hosts.md). The six jobs touch different files.

These interfaces come first, with the present behaviour behind them:

- I1 (job 2) env/threads.rs: `Threads::spawn(Role, main)`, Role = Holder | Keeper | Gateway(n); `Lane::role()` for `is_for_holder`; `Peers::meet` takes many siblings.
- I2 (job 1) env/network.rs: `Lane::class()` = Urgent | Guest | Background; `Network::delivered() -> (bytes, is_backlogged)`; sim-env gets both.
- I3 (job 4) new peers/egress.rs: `Egress::admit(FlowId, Class, bytes).await -> Permit`, one for the node, reached from other threads by `Remote` in grants of 256 KiB.

| Job | Files | Work | Rows; estimated gain |
|---|---|---|---|
| 1 inside of os | host/os, event-loop, env/network.rs, build profile | Each alone: global_queue_interval; IP_TOS 0x90 on Control/Guest/Read and 0x28 on Bulk/Repair, at both ends (small appends already have their own connection); NOTSENT_LOWAT (now only on Shared); CUBIC (default here is BBR); LTO. Then TLS in place, no io-wq hop for small writes. thread_count() is cores/4, so a five-core host has one worker of each kind | six-hosts CPU -30%; calm p99 (marking took a round trip beside a flood from 4-11 ms to under 0.5); write-1m 1.5x |
| 2 keeper's thread | env/threads.rs, peers/sibling.rs, log/keeper, wal, new node/keeper_thread.rs; node/{adoption,report,cluster,nameless,stakes} | The log's writer never touches Keeper directly; about 25 synchronous uses in node become Remote::ask. Reuse WAL segments | median 7 -> 2-3 ms; cost -0.45 bytes |
| 3 gateways by disk | gateway/{lib,handle,remote,cache,budget}.rs, node/{lib,control,urls,sockets}.rs, nbd, kelpie/node | A Gateway, Logs and Peers a shard; hand over after NBD's handshake; read a hot disk's socket elsewhere. Makes job 2's edit of node/lib.rs | twenty 3x (2 -> 8 cores now gives 1.03); host-4x keeps up; write-4k 2x |
| 4 turns by bytes, and pacing | gateway/window.rs, disk/{staging,checkpoint}.rs, holder/client, holder/recovery/pace.rs, log/{appender,batcher}.rs, egress.rs | One job, since it is one queue. Today: a window of >= 4 MiB (x2.5 copies: 8 ms at 10 Gbit, 28 at 3), turns by request, and beside it write-back's own 24 MiB (20 and 67 ms). Make it deficit round robin of 64 KiB, 1-2 ms of link in flight, background last with a floor. Then data and pointer together (model first) | The main number: p99 110 -> 15-25 with job 1; 3 Gbit 364 -> ~100 (ideal 53); fairness |
| 5 store's CPU | storage/store, drives, holder/serve.rs | Fewer copies and syncs for a staged write. On a drive, io-wq threads were often waiting in ext4's inode write at fsync, and reads in ext4_file_read_iter (probably the inode lock, behind fallocate): preallocate, and batch hole punching | CPU -10%; cost to 4; aged; drive rows |
| 6 overlapping and misaligned writes | gateway/{order,dirty}.rs, disk/{write,read,coalescing}.rs, vhost/device | First the relay: pipeline overlapping writes and resend them in order (model it). Then merge a chain before complete_edges, which now reads each edge inside its turn; no format change | vhost 10 s -> as NBD; misaligned 0.18 and 0.41 -> 0.8 |
