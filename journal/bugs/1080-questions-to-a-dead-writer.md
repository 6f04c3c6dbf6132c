# Bug 1080: questions to a dead writer can fill the control lanes

Status: open.

Known issue: seen only in the simulator, with limits scaled down to 8 requests for each peer. When a host falls silent while it writes many logs, the questions that are relayed to it can keep the others from hearing each other for over a minute. Nothing is lost.

## How it showed

One of 100 seeds of `kelpie-sim --resumes` had four nodes and 20 logs. A minute after `cluster resume`, the three that ran still took each other for silent, and most logs had no writer.

## Cause

Only inferred from the logs and the code. Each takeover asks the old writer by way of another node too (`call_unless_dead`), and a relayed call holds a place in that node's control lane for 3 s or more.

## Tests

None forces the schedule. It was seed 7007 when it was found, which `scripts/test` doesn't run. That seed has since passed, but its schedule had changed. Liveness is now asked once for each node, which may have ended this.
