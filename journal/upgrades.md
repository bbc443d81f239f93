# Upgrading a cluster in place

## The problem

Up to release 0.3.0, each of a cluster's formats accepted exactly one version. The guide to upgrading said to export the
models and start an empty cluster, which loses the users, the stored data and every unfinished job. To put that off, a
version rose only once between releases, and builds in between were told apart by a revision in the handshake, a marker
file, and two renamed JSON keys. That did not work: two known issues were about builds that shared a number.

## Fixtures first

Only the old program can write the old forms, so its output was saved before anything changed: 2.3 MB in
`tests/upgrades/0.3.0`. Two things were harder than expected.

- **Catching jobs halfway.** A small job ends in milliseconds, so the links were slowed. At 1 Mbit/s, calls timed out, the
  job that should have been queued was still loading, and the last submission reached no replica. 4 Mbit/s gave every state.
- **etcd's files name their ports,** in the log and in the database. So the archive also has etcd's keys, from which a
  test fills a new etcd on free ports. One test starts the original files, in a network namespace.

The fixtures caught their first fault within minutes. Text had begun to be composed while the recipe was still 5, and
a job that the release had admitted then failed with "the files have changed". That is why a job with no stored data is
admitted again.

## Migrating the records

These options were weighed, and only the last was built.

| Option | For | Against |
|---|---|---|
| Read old records with serde's defaults and aliases | No migration to interrupt | The present types carry every old form for ever, and a renamed field silently gets its default. |
| One transaction | Atomic | etcd takes 128 operations and 1.5 MiB by default, and the fixture alone has hundreds of records. |
| Write a second set under a new prefix, and then switch | The old set stays whole | It doubles etcd and the leader's memory, and replicas and recovery must know two prefixes. |
| A command for the operator | The operator chooses the moment | One more step to forget, and a recovery from an old replica would need it again. |
| The winner of an election converts one record in each transaction | It reuses the fence, the digest and the log position | One round trip to etcd for each record that changes. |

Each transaction stores the last converted key in the lineage, under the digest. So the records are sound at every
point, and a step need not be idempotent. A replica needs no migration: it is a sound set of records of some version, and
what a recovery restores is migrated like any other. A unit test interrupts a migration twice, at every pair of points,
with a step that doubles each value. Another test kills real nodes.

Steps edit JSON and name no Rust type. A test reads each migrated record of the fixture with the present types, writes it
back, and fails if a value has gone.

**A migration cannot be undone, so it must not start by accident.** In the first design, one upgraded node that won an
election would have shut out all the others. The winner now asks every member first. It stands down if one refuses its
protocol, and raises the alarm if one has seen changes that etcd lacks. For the same reason, a node's folder is migrated
only once a leader has taken the node in. With two new nodes and one old one, nothing was migrated, and the old program
then ran the cluster again.

## Jobs of an earlier recipe

Keeping the old arithmetic would double the code that decides the bits, so a build has one recipe.

- Carrying on from a committed epoch with the new recipe would give a model that no release can reproduce or audit. So
  such a job fails, and its error gives the warm start that goes on from it.
- Failing a job that has no epoch would delete its uploads, and protect nothing. So it starts afresh.
- A checkpoint of `train` has no catalogue, so it cannot be a parent. It used to be deleted with a warning. Now `train`
  refuses, before it reads any rows.

## What tells builds apart now

Only the version. One check remains, because it prevents harm: a folder that says `format.3` but lacks release 0.3.0's
marker has objects of another form. The lineage's keys changed in the same commit as that marker, so they need no check.
