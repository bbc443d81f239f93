# A node's components

## The problem

`Node` had 16 fields, and methods in some twenty files, each of which could reach every field. Only the object store could
be tested without a whole simulated cluster.

## The choice

Commit 50f9776 cut it into the nine components that `worker/src/lib.rs` lists. Each uses only those before it. Three
things had tied the modules into circles, and were moved:

| What | Where it is now | Why |
|---|---|---|
| etcd's keys and `Fence` | `etcd.rs` | Both the election and the recovery write under a fence. |
| The slice and the epoch that a node worked on last | `SliceExecutor` | The follower only reads them, when it joins a leader. |
| The check of a writer's term | `Follower`, called by `Node` | The store need not know that there are leaders. |

The cached example blocks stay in the memory budget, and not in `SliceExecutor`. Any task that needs memory may evict
them, so the budget would otherwise have to call back into the executor.

Two jobs had each been done in several ways. Every step of ingest now takes its memory through one `GrowingPermit`, where
there had been three kinds of permit. And a component refuses a call by returning an error, which only `Node` sends.

## How it was checked

The simulator prints totals of some 65 kinds of event. They were compared on 2,000 seeds each of the default, `--text`
and `--tight-disks` scenarios, between commit a2085fb and the same commit with the components. No promise was broken, but
some seeds took another course, for two reasons:

- When a simulated process is killed, its idle connections now close at another point among the things that are dropped.
- A transfer's permit is now given back just before a refusal is sent, and not just after.

With those two differences removed for the experiment, every total was equal in all three scenarios.

The unit tests share the fakes in `worker/src/testing/`. Seventeen deliberate bugs, at least one in each component, were
put in together, and the test aimed at each of them failed.
