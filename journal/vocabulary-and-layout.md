# Standard terms, and crates that show the design

## The problem

The worker and the leader had some fifty invented terms, which a newcomer could neither guess nor look up. Several had two or three
meanings. The crate `protocol` was three things, `host`, `net`, `node` and `launch` could not be told apart by name, and most modules of
`data` imported each other in a circle.

## The decision

The method keeps its own eight words, and everything else takes the word that the field already has. [The glossary](../docs/glossary.md)
defines them. Ordinary English stays where it is used in its ordinary sense: a buffer has room, and a server answers.

The moves and the names are one commit each, so that `git log --follow` finds every file. Neither changes a fingerprint, a model's
format or what a fault test demands. `scripts/check_imports.py` fails on any circle of imports.

- A replica of a slice is a *slice replica*, and the option is `--replicas-per-slice`, because `--replicas` already counts the copies on disk.
  Where the code needs both numbers, the second is `disk_replicas`.
- `Workload` and `Measured` are in `wire`, because messages and records contain them. So the planner's estimates of a workload are
  functions and not methods.
- The etcd key `rotamax/history` keeps its name, because a node reads it to learn that the records are of another version.

## Reading earlier entries

Entries from before this change use the former names and paths.

| Then | Now |
|---|---|
| crates `train`, `host`, `net` | `local`, `runtime`, `transport` |
| crate `protocol`, its `plan/` and its `leader/` | `wire`, `planner`, `leader` |
| crates `node` and `launch` | `server` |
| ticket, claim, post | fencing token, task handle, task assignment |
| holder of a slice, holder of a copy | slice replica, storage node |
| rings, seat | replicas per slice, slice budget |
| group of laps | lap batch |
| office, desk, letter, mandate, allegiance | leader handle, leader driver, message, election result, follower state |
| question, answer, order, conversation | client request, client response, command, call |
| benched, late, quarrel, complaint | quarantined, suspected, link failure, unreachable report |
| silence, beat, patience, grace, resting | failure timeout, heartbeat, timeout, repair delay, backoff |
| attendance, stirred, motion | membership summary, dirty, stall state |
| pace, gauge, meters | throughput, moving average, metrics |
| room, booking, overdraft, right of way | capacity, reservation, over-reservation, pre-emption |
| upkeep, want, relieve, circle | repair, desired replicas, rebalance, hash ring |
| position, history, witness, survey | log position, record lineage, reporting node, replica scan |
| a job's history | committed epochs |
| heir, shelf, census | child job, spill store, summary builder |
| roll call, standing | bootstrap probe, member status |
| tally, span, resident | partial sum, normalizer shard, cached block |
| lease | etcd lease, read pin or memory permit |
| allowance | slice budget or memory limit |
| weather, truth, diary, story, sabotage | fault rates, oracle, trace, regression test, failpoint |
