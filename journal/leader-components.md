# The leader's components

Until commit a2085fb, `Leader` had methods in ten files, and passed a `Cluster` with 17 public fields to nearly everything.
Any code could change any member, and almost no part could be tested without the whole leader. Commits 2676600, 2e88958 and 1333438 cut it
into `Membership`, `Replicas`, `Tasks`, `WriteLog` and `Accounts`. The comment at the top of `crates/leader/src/lib.rs` says what each owns.

## Choices

| Question | Choice | Why |
|---|---|---|
| Should a job be passed each component that it needs? | No. It still gets one `Cluster`, which now bundles four components | Starting a task that reads and writes objects needs three of them, and the queue of actions |
| Should `Member` hide its fields? | No. They can be read, but only `Membership` can change them, because it never lends one mutably | A getter for each field would protect nothing more |
| Where does the time come from? | `Membership` and `Replicas` are told it once for each event, as `StageQueue` is | Otherwise every question about quarantine or loss would need it as an argument |
| Where is the memory that tasks hold? | In `Tasks`, by session. It was in `Member` | It ends with its session, so a late release cannot touch the node's next session |
| Is repair a component? | No. It is a set of functions, and `Replicas` keeps its state | It reads all four components, and has no other state |

## Behaviour and cost

For each of the three commits, the simulator printed the same totals before and after, on 1,500 seeds each of the usual kind, of text and of tight disks.

The timing model's `listings_on_a_thousand_nodes` ran one epoch with 590,145 messages on all four commits below.
These are single runs on a busy machine, so they show only that the cost has not risen.

| Commit | The leader's time before | After |
|---|---|---|
| 2676600 (`Membership` and `Replicas`) | 8.8 s | 8.3 s |
| 2e88958 (`Tasks`) | 9.4 s | 8.4 s |

Keeping the memory in `Tasks` added lookups to the choice of a node for a step of ingest. With 1,000 nodes that choice took 77 µs, of which 35 µs
went on finding each member by its name, as it always had. It now walks the members directly, and takes 35 µs in all (the best of 2,000 calls).
