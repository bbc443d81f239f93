# Blocks do not travel through Ray's object store

**The question.** On Ray, the obvious way to hand a class block to the next worker is to pass it to
that worker's actor, and let the object store move it. That would save opening ports of our own.

**The measurement.** `python benches/ray_object_store.py` (since deleted; ef6f374 still has it) passes blocks round a ring of four raylets,
two blocks in flight for each, 4 GB a run, three runs each way in turn. Both ways are unencrypted and
driven from Python. Ray 2.61, one machine of 32 cores that was badly overloaded (load 68 to 117), so
trust the CPU figures and not the rates.

| Block | Way | CPU seconds per GB | MB/s a link |
|---|---|---|---|
| 6.4 MB, as in `small` | sockets | 0.81, 1.01, 0.94 | 513, 417, 375 |
| | object store | 7.99, 7.37, 7.19 | 118, 168, 123 |
| 100 MB | sockets | 1.37, 1.63, 1.99 | 768, 278, 151 |
| | object store | 7.49, 7.12, 7.95 | 170, 116, 114 |

Ray's processes together held 1.55 GiB before the store was first used. Afterwards they held 3.6 GiB
with small blocks (stores of 256 MiB) and 6.6 GiB with large ones (stores of 800 MB): at least 500 MiB
more for each worker, and none of it inside a node's `--memory`. The CPU figures include what
Ray's idle processes use during a run, which weighs more on the slower way.

**The choice: sockets.** The store costs 8 times the CPU on small blocks and 4 times on large ones.
A node of the standard workloads has one core and a link of 78 MB/s, so at 7.4 s a GB the store
would take over half of that core. It is built for immutable objects with many readers, and a class
block is the opposite: it has one owner, who changes it and passes it on. Every hop copies it into
the store, across to the next store, and out again to be written to.

So Ray only places and restarts processes, and there is one data path to test, the same under
systemd, Slurm and Ray.

**Smaller decisions.**

- A node is a child of its actor and not a thread in it, so its memory limit is its own and an
  actor's Python does not count against it. It is tied to the actor by `PR_SET_PDEATHSIG`.
- Members are pinned by the resource `node:ADDRESS`, not by Ray's node id. The id changes when a
  raylet restarts, and a member's address is its identity.
- Nodes had only a soft affinity, so a replacement machine with a new address got one. A node is
  named after its machine: its old self may be cut off, and not dead. The soft affinity was a mistake: it
  [abandoned saved files](bugs/ray-restart-abandons-saved-files.md), and a supervisor now places the nodes.

## Exact rules of release 0.11.0

- For that, the next `start` must be by the same account, and put a node on each machine that has such files. One of the former
  nodes may be gone. Otherwise `start` leaves the files alone, warns of them, and begins a new cluster. When a node's machine
  returns with the same address, its node starts there again with its files, as soon as Ray has room for it. The stand-in is then
  drained, and its CPUs and memory go back to Ray.
- The connection file stays valid when nodes move. Besides the first nodes, it lists three ports of the supervisor, which passes
  clients' connections on to the present ones.
