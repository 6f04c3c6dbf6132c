# `Node` as parts with private state

## The problem

Whatever needed two of a node's layers became a method of `Node`. Its fields were declared in the crate's root, so every file could read and write all of them, and one list in `Node::open` registered every call.
Nothing said who owned a field. The status's report read the survey's cells, the folder's scrubber waited on the drive watch's `Notify`, and the grants deleted from the table of URLs.

## What was done

Each job is a struct with private fields and a constructor, which takes the parts that it uses and registers its own calls. `wiring/parts.rs` makes them in order, so the compiler rules out a cycle. A `Context` has the handles that all of them need.

| | Before | After |
|---|--:|--:|
| `Node`'s own methods | 246 | 19 |
| Its methods for traits | 39 | 41, mostly of one line; two came with a fix meanwhile |
| Files with an `impl` for `Node` | 42 | 3 |
| Its fields | 34 | 2: the `Context`, with 9 handles, and the list of parts |
| Parts | | 32, of which 19 have state |
| The most methods of one part | | 29, in `Sockets` |
| Time limits called `PATIENCE` | 12 | 0 |
| Lines in the crate | 9,915 | 10,829 |

Counts are by text search. The added lines are mostly structs, constructors and imports, and lines that `self.cx.` has made wrap.

Three knots had to be cut. The rest was mechanical, and done by a script that was run again on top of each fix that landed meanwhile, so that none had to be merged by hand.

| Knot | Now |
|---|---|
| The survey needs a status, a status needs reports, and a report has the survey's findings | Asking for reports (`Reports`) is apart from making one (`Reporter`). Only the network closes the circle |
| URLs check grants, and grants deleted URLs | `Urls` gives `Grants` a function to call when the tokens change |
| Starting the sockets loaded their owners, and the owners' checks use the sockets | `Node::serve_sockets` takes the three steps in the old order |

"Takes data" was written six times, once negated, and is now `Member::takes_data`. A seventh, in `node-api/space.rs`, is about the API's `NodeStatus`, which can't see a `Member`.

## Options

| Option | Verdict |
|---|---|
| Folders alone | Landed first, so that other changes could follow the renames. It hides nothing |
| One struct for each folder: `Access`, `Health`, `Durability` | Not built. They would need each other: the survey takes a status, and the report takes the survey's findings. And each would be a smaller `Node`, whose fields all of its files can reach |
| Parts that `Deref` to the `Context` | Not built. `self.peers` would have stayed as it was, but a reader couldn't tell a part's own state from what is shared |
| **A struct for each job** | Chosen. Its cost is a list of 32 constructors |

## Checking that nothing changed

The traces of 28 seeds are the same before the move and after the split: 16 plain, and four each of `--chores`, `--restores` and `--fill`. They were at the first try, and again when the split was redone on a later commit.
The record of stored and sent layouts has no changed line. No seed serves sockets or watches the event loop, so those rest on the scripted tests.

Nothing was timed. A request's path has no part in it once its disk is open.

## What is left

- `Context` gives every part all nine handles, so any part can still call any layer.
- The holder's thread and the gateway's other shards call back through a `Remote<Node>`.
- `node-api`'s own `PATIENCE` keeps its name, which many crates use. Here it is `COMMAND_TIMEOUT`.
- `stakes` keeps its name, since the API's type has it.
