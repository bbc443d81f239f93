# Who decides a run, and how the others hear of it

## The problem

Testers found twenty bugs in the 1,300 lines that conducted a run. Most had one cause: the leader took its own view for everyone's. Its missing mount, full folder
or stray 403 became the run's result, and a model on its own disk counted as written. Those lines were in `cli`, between sleeps and requests, and had no unit test.

Each machine also polled `result.json` and `writing-N.json`, which came to 425 requests a second on 1,024 nodes, and each checked `--out` and the state with dozens more.

## How the others hear

| Option | Why not, or why |
|---|---|
| Poll more slowly | At 20 requests a second, 1,024 nodes would hear of a share after 100 s. |
| Ask the leader | Each node would keep a second connection to it. It was not built. |
| Tasks of the leader's state machine | It would have to know about `--out`, and tasks end with their session. It was not built. |
| **One bulletin for each process, in its session** | Chosen. Each side has one message, which replaces the last and is repeated in a new session, so there is no queue and no acknowledgement. |

A process reads the state only while it leads or has no leader. The leader stays until the others have left, so that they elect nobody.
`writing-N.json` remains, because a paused writer must learn that its draft was dropped when it may have no leader to ask.

The checks of a new state cannot be left to the leader, since they must come before anything is written there. So a machine that finds no job waits for
0.3 s times the logarithm of a random rank, and looks again. Only the first few then check.

A calm run of 48 processes on one machine, with everything in a mock bucket, made 105 requests for `job.json`, 55 for `result.json` and 29 for `writing-N.json`.
A machine that has seen the run begin then stopped asking for its result.

## Whose error it is

We thought of a vote on every failure. It is needed only for status 2, which stops a whole Kubernetes Job, and so only before any work. The leader then asks eight others.
Later it just gives way. Each leader hands on for how long the failures have lasted, or a thousand would each try for five minutes.

A job that fails because a place was out of reach is submitted again. So a run's job keeps the kinds `Inaccessible` and `Lapsed`, which other users see as bad input.

## Who has seen the model

| Option | Why not, or why |
|---|---|
| One follower reads the committed model | One link would carry it all again, which is what [sharing the writing](shared-publishing.md) removed. And if two machines both lack the mount, each finds a copy of its own. |
| **The leader writes no large file** | Chosen. A follower can write only into a draft that it sees, and reads its files back. One then finds the committed model, and reads the small files. |

That also removed the second way of writing, by the leader alone. After a failed draft the number of writers halves, so that a few drafts tell faulty followers from a faulty leader.

## What the job reads

The simplest design pins nothing, and copies the job's own record of its files. But a job that is submitted again could then read other files. So the first leader lists once,
and every submission carries that listing.

Over 16,384 names do not fit in a submission. Such a run is still right, but fails if a file is added before the job has listed them.

**That first design gave a wrong model.** A first leader that lacked a volume below the data pinned half of it, and the nodes then hid the other half from their own check.
We could not simply pin later, or pin again whenever the machines agree on more, because a file that is added meanwhile must not be learnt. So other machines confirm the pin, and tell the
two cases apart by the time at which the extra file last changed.
