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
