# When a last copy may go

## The problem

Expiry, `delete`, `cluster forget` and the dropping of caches each decided for themselves whether the archive had a model. Three believed
an address that was recorded once, and the fourth took one node's word. Testers lost a model or its data in eight ways, with an archive
that was emptied, unmounted, changed or on one machine, and with nodes that were only away.

## The choice

One function on the leader, `Job::may_lose_copies`, answers for all four. An archived model counts only if two machines have opened it,
under the chosen archive's mark, and have finished after the question was first put. The first machine may write it again. The second may
not, or two private folders would pass for a shared one.

| Option | Why not |
|---|---|
| Check every model now and then | It reads the whole archive for ever, and still loses a model that goes between a check and a removal |
| Let a proof last for a minute | `submit --wait`, a mistaken `rm` and `delete` fit in that minute |
| Have the client check | Expiry has no client, and a user's machine need not reach the archive |
| Give an empty mark an identity when it is next seen | A second cluster that shares the archive would take it for another |
| A mark in a bucket | A bucket cannot be unmounted, and an emptied one fails the check of the model |

So a proof serves only those who asked before its check began, and only while they keep asking. A client repeats its request while the leader
answers `NotYet`, so no request is held in the leader and an election needs no care.

## The cost

Each check starts two processes, which read the whole model one after the other. These are medians of five, for a model of 3 MB in a
folder, on three nodes of a debug build on a busy machine:

| | Before | After |
|---|---|---|
| `submit --wait` | 691 ms | 708 ms |
| `wait` for an archived job | 31 ms | 126 ms |
| `delete` | 57 ms | 93 ms |

## In the simulator

A seed that has an archive now ends by damaging archived models, and by keeping, deleting and expiring jobs while the archive fails or is on one
machine. The checker tests every deletion. With the recorded address believed again, 17 of the first 200 seeds failed. As it is, none of 5,000 did.

## What it does not cover

- A model that only the archive has goes with the archive. Nothing on the nodes could save it.
- The first choice of a folder cannot tell an empty mount point from a new archive. On several machines the second one's check finds that.
- Data that the nodes read from files is still part of the cache, even if those files have changed.
