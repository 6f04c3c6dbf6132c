# Bug 3140: a gateway that is short of CPU starves its busiest disks until their requests fail

Status: fixed.

## How it showed

One gateway with one core and 67 sparse disks of 100 GiB was offered 60,000 small requests a second, and carried 14,500. The mean wait was 150 ms.
But the busiest disk did 1,087 requests in a minute, where others did over 10,000, and 128 requests failed after 25 s. They had waited for memory for dirty data.

## Cause

A disk gets memory back when its checkpoint ends, and a checkpoint of 583 records took 18.8 s. All but 0.2 s of that was its fold, which is a few milliseconds of work, in about ten steps.
Each step waited 2 s for the thread, because the queue of `env/steps.rs` had 550 places, for 77 disks, and served 300 a second.

- **Most places were dead.** A yield ended whenever its task was next polled, for whatever reason, and left its place in the queue. So a task that was woken often passed the queue, and made it longer for those that weren't.
- **Write-back had too little of the thread.** It got a step of 150 µs for each look at the sockets, and guests' requests made those 3 ms apart. So memory was always full.
- **Nothing bounded what the thread had started,** so a quiet disk's requests waited behind all of that.

## Fix

A place belongs to its future, which goes on only in its turn. While a thread is overloaded, disks with deep queues start 16 requests at a time, in turn, and long work has four steps for each such turn.
[Taking turns](../taking-turns.md) has the trials and the price: an overloaded gateway carries 5 to 20% less.

## Tests

`steps::tests::a_task_that_is_woken_for_other_things_gets_no_more_steps_than_the_rest`, `yields_that_were_given_up_hold_nobody_back` and `long_work_and_new_requests_share_the_thread_however_many_wait_of_each` fail on the old queue.
`fairness::tests` has the disks' turns. `scripts/starve busy-gateway` has the whole on real processes, and fails with 0.3.0. The simulator can't show it, since work takes no time there.
