# The archive

## The problem

A model that is only on the nodes goes with its cluster, and on machines that can be taken back that may be any day.
Someone had to remember to `export` it.

## Who writes

Only the chosen design was built.

| Writer | Why not, or why |
|---|---|
| The client that waits | Nothing is archived if nobody waits. |
| Each storage node uploads its own blocks | No gathering, but the result is not an ordinary model, and needs a commit among many nodes. |
| A task inside a node | A thread that hangs on NFS cannot be stopped, and a lack of memory ends the node. A memory permit that is held while a store hangs would keep slices from loading, and training must go on. |
| **A task whose node starts an ordinary `export` as a child process** | Chosen. Releasing the task kills it, and it ends by itself when its node's pipe closes. The simulator needs no real I/O. |

The price is memory outside the node's budget. In one run each, the writer's peak was 24 MiB resident for a model of
0.1 MB on nodes of 48 MiB, and 35 MiB for one of 13 MB. About 21 MiB of either was the program's code. It inherits the
node's limit, and fetches 8 MiB of blocks at a time. A model of full size was not measured.

## What is recorded

Only the policy's address, and each job's address once its model is there. A job that is done and has no address is
due, so a new leader needs nothing more, and setting an archive also saves the jobs that exist. The address follows from
the job's records. A repeat therefore replaces a model by the same bytes, [atomically](models-in-buckets.md), and a stale
writer needs no fencing.

A node never makes the archive's folder. If a mount is missing, that would put the model on the node's own disk and call
it safe. The nodes take turns after a failure, since only some may have the mount or the keys.

The policy's record leaves out an archive that is not set. As a plain field it would have been added by a recovery, which
promises to change nothing but the start of expiry.

## The layout

    ARCHIVE/NAME/20270108T124528Z-USER-job7-890bbec8a044/

- The name comes first, so a new cluster can find a name's models with one listing. The time of submission sorts them.
- Jobs' numbers start again in a new cluster. The time and the fingerprint keep their models apart.
- An audit can find a parent from the fingerprint in a listing, without opening models.
- There is no index to keep consistent. A year's 1,600 models would be two pages of a listing by folders.
- A name that is not safe in a path is changed, and gets `@` and its hash. Jobs without a name go under `@unnamed`.

## Not built

A parent that was uploaded from a folder is not
archived. `tune` does not wait for the archive, so only those of its trials are archived that last long enough. A job
that is deleted while it is being written leaves unfinished files, which are no model, and which nothing removes.

## What testers found

- A job counted as archived if it had any address. So a new archive got none of the former one's models, which could then expire. It must now
  have an address under the present archive.
- A mount point with nothing mounted on it passed for the archive. The folder must now have a mark, which is made when the policy is set.

## The nodes' copies as a cache

A finished job of 400 million rows on 1,000 nodes has about 2 MB of lists in etcd. The first plan was to store such lists as objects, with only
their hashes in etcd. That was not built, because it leaves the larger cost. The leader holds about 540 bytes for each object to know where its
copies are, against 100 to 160 for its place in a list, and visits each at every review. It would also add an object whose loss hides a whole model.

So an archived job drops its copies and its lists together, oldest first, when a disk is three quarters full, when reservations need the room, or
when the caches pass 50,000 objects. Admission counts no cache. Uploaded data is never dropped, since nothing else has it. Without an archive the
former limits hold.

With forged records of such jobs, which had one class block each, in a debug build on a busy machine:

| | One job | 1,600 dropped jobs |
|---|---|---|
| Records | 1.9 MB with its lists | 8.0 MB |
| A new leader reads them | | 87 to 155 ms |
| One event, with every job advanced | 1.5 µs | 1,114 µs |
| One event, now that idle jobs sleep between reviews | 0.5 µs | 0.5 µs |
| One review | 0.1 ms | 7 ms |

The first version trusted the recorded address. A tester removed a model from the archive, and the cluster then dropped its last copies. A node now
checks the archived model against its checksums just before each drop, or writes it again. If it can do neither, the job is as if it had never been archived.

## Reading from the archive

The client decides where a model is read (`client/src/names.rs`). It takes the nodes' copy unless the leader has none, or lists an object
that no node has. So the leader needed no new message, and never reads the archive. The price is that the user's machine must reach it.

For a scoring job or a warm start, the client uploads the archived model. The nodes could have read it themselves, which saves a hop, but
only after a second way of loading a model, with its own rules for access. The upload also lets a scoring job take any model's folder.

A name is found by listing `ARCHIVE/NAME`. We first ranked a user's own archived models above other users' jobs, as their own jobs are.
A tester then found that one deleted trial hid a colleague's live job of that name for good. So a done job now always comes first.
A repeated `--key` finds its archived parent by fingerprint, because the name has meanwhile come to mean the job itself.

One surprise: uploading an archived model gives the nodes the very objects that its job had lost, so the job can answer again, but without
its normalizers. `export` therefore falls back on the archive after a failure too, and not only before it starts.

`delete` never touches the archive, and says where the model stays. It refuses only a parent that is still to be archived. That check is the
client's, so a child that is submitted at the same moment can slip past it.

## Exact rules of release 0.11.0

- A folder that may also hold other files is first renamed to `FOLDER.damagedN`. `delete` and `cluster forget` give up after 20
  seconds, plus one for each 10 MB to check. If the archive is slower than that, run `wait JOB` and then add `--force`.
- Uploaded data stays until its job is deleted or expires. So do rows whose files the nodes do not find untouched when the cache
  goes. If the archive then loses the model, `wait` fails, and such rows go only with `delete --force`.
- `--archive none` gives up, so such a job may then expire at once. A new job that needs the caches' room is not admitted until
  then.
- The nodes use a folder only while it has the file `.rotamax-archive`, with the text that it had when the folder was chosen.
  `--archive` makes that file only for a new address, because the present one may be a mount point whose volume is away. To begin
  an empty archive at the same path, create that file yourself, and run `policy --archive` again.
