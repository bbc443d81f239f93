# Users, and installing without a compiler

## The problem

At 655cc66 all users shared one certificate, valid until the year 4096. `USER=mallory rotamax delete 29` removed
another user's job, and nothing recorded it. One job of 2,000 epochs reserved half of a cluster's disk.

## Revocation

These options were weighed on paper.

| Option | Why not |
|---|---|
| Certificates that last hours | They need a service that renews them, and revoking is not immediate |
| A revocation list checked by TLS | It is checked only at the handshake, and clients keep their connections |
| A list of revoked users in etcd | Restoring an older etcd would let a revoked user back in |
| **A list of valid certificates in etcd, copied to every node and checked at each request** | Chosen |

A snapshot from before a revocation would still hold the user as valid, but nodes refuse an etcd that has gone back.

Whether a user is an admin is in that list and not in the certificate, so the key that signs certificates
cannot make an admin by itself, except for the first: that certificate is made before there is a cluster to register it with.
It has serial number 1, and is accepted unless the list has a different entry for its name.

The leader judges every question. A node that passes one on says who asked it, and takes that field only from other
nodes. Workers accept only reads, queries and uploads from users, and none of those can remove anything.

A node that has lost its leader keeps its last list. Refusing everyone instead would stop all queries at each election.

## Quotas and priorities

A quota is checked once, at admission, against the same figure that admission reserves. Anyone could claim a high
priority, which would undo the turns between users, so only admins may.

## Unfinished uploads

At ef6f374 a quota was checked only at admission, so a user with 1 MiB filled every disk in 8 s by starting uploads and killing them.
Checking when the client asks where to upload would not do: it does not know the compressed sizes yet, and a hostile client need not ask.
Counting the copies as nodes report them would let one write fill a disk. So a node asks the leader before it stores each piece. If no
leader answers, it stores the piece all the same, since a user cannot cause that and an election should not fail an upload.

## Data roots

`cluster up` gave its nodes the root `/`, which was harmless until it had a second user, who could read the operator's files back as
labels. Giving no root would have broken `--shared` for the one person who starts such a cluster. So that default is now for admins
only. Each node tells the leader so, and the leader refuses the submission.

## The wheel

A wheel that is linked in the ordinary way needs the glibc of the machine that built it, which is 2.36 on Debian 12. The
manylinux containers are the usual answer, but they need a container runtime. Zig comes from PyPI and links against an
older glibc directly. There is no container image, because there was no running container daemon to test one with.

At 9a60d3f the stripped program is 27.3 MB and the wheel 18.5 MB, and `auditwheel` gives it the tag `manylinux_2_28_x86_64`.
That program passed all 31 aimed fault scenarios. It was not run on a system older than Debian 12.

## How a node is shared among callers

| What | One user may have | All users together |
|---|---|---|
| Connections | All that nobody else wants. When they are all taken, the user with the most loses one to a newcomer. | 512, or 2 for each MiB of `--memory` if that is fewer |
| Requests that are arriving or being answered | 4 MiB. A longer one also needs free memory, and is otherwise tried again. | Twice that |
| Replies that list jobs, nodes, events or a model's objects | One for each 128 MiB of `--memory`, from 2 to 32 | Three times that |
| Replies with a job's status, and other replies | 32 of each | Three times that |
| Replies with the history of a job of over 64 epochs | A 32nd of `--memory`. A longer history is sent alone. | Twice that |
| Uploads, and downloads | 8 of each | Three times that |
| Queries | A 32nd of `--memory`, or 4 MiB, for single rows, and as much for batches. A larger query runs alone. | Three times that |

- When several users have taken it all, a user who has nothing goes first. If that user waits for a second, a request that
  has kept its share for a second gives way, and its client asks again. So does a query that is still arriving after a
  second, if anything else waits for the node's memory. Whoever has had to give way makes nobody give way for 30 s.
  An answer's turns on the link, and its waits for them, do not count towards that second.
- The leader has as many places again for the replies to requests that other nodes pass on.
- A node's link carries the leader's answers of over 4 KiB to one caller of each user at a time, and to two users at once.
  They take turns of up to 0.2 s, so the jobs keep a share of the link. The answers to `status` and the lists take
  turns whatever their size, once their user keeps asking a node more than five times a second. The answers that tell a
  query or a download where a model is have as many turns of their own.
- Requests of up to 512 bytes, such as `user revoke`, never wait for memory.
- A caller whose certificate is revoked or not registered gets one reply, which says so. All such callers together have
  at most 64 connections, and give them up to any user.
- A connection takes no memory for TLS until its caller has sent a greeting. Of over 4,096 that wait, an old one is
  closed. A node keeps fewer if it may open fewer than 12,288 files.
- A port runs 256 TLS handshakes at once, and drops copies of a greeting. rotamax's own callers sign their greeting with
  their key. Nodes and registered users go before all others, and share the handshakes equally, with all the nodes counting
  as one user. Among the others, such as revoked users and everyone who calls the web page, an address with few handshakes
  goes before one with many.
- The web page has 32 connections of its own. Their readers share the copies of a long answer, and all but 2 MiB of a
  copy needs free memory.

## Exact rules of release 0.11.0

- Each certificate that is revoked or replaced is noted in the folder `revoked` among the credentials, so that it stays refused
  after a restore. Every node that can write there does so. So does the command, if it has `--credentials`, or if its connection
  file lies with them. After a restore, the records may lack the first admin. `user revoke` then says that there is no such user,
  but bars that name all the same.
- An archived job's copies count only if they must stay: if it is marked with `keep`, or for rows that were uploaded or whose
  files have changed. When a new job does not fit beside its owner's other cached rows, their oldest caches go. `keep` is refused
  if it would pass the quota, and so is a scoring job that would hold too much of others' models.
- A job also stays while a client is reading a model that no archive has, and a scoring job until it has tidied its folder.
