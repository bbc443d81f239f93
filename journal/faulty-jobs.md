# Jobs that panic, crash nodes or stall

## The problem

At 655cc66 any panic ended the node's process. A job of 1,000 dense rows met an assertion in the kernel
and ended two of three nodes. Tasks are deterministic, so the leader would have given the same task to
every node in turn, and again after each restart. Separately, a job whose data was all on nodes that
were down showed `training` for 15 minutes.

## Panics

A thread-local `JobScope` names the job that a thread works for, and says whether a panic will be
caught. Tasks and requests are polled inside `catch_unwind`, and work passed to other threads carries the
scope with it. The leader fails a job at its first panic, because a retry would panic again.

A panic in the leader is not caught. The leader changes its memory before it writes to etcd, so a step that
stopped half way could save a counter without its epoch. It is treated as a crash.

## Crashes

The difficulty is to tell a crash that a job caused from the kills and power losses that nodes suffer anyway.
These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Count the nodes that go down while they run a job's tasks | A long job on a cluster with failing machines would be stopped. The fault tests do exactly that |
| Keep a file that names the running jobs, and read it after a restart | The file is also there after `kill -9` |
| Write that file from a handler of `SIGABRT` | It blames the right job, but the leader hears nothing until a launcher restarts the node. `cluster up` does not, so the job would still end every node first |
| **The handler restarts the node with `execve`, and passes the job in the environment** | Chosen. It needs no disk and no launcher |

The handler checks who raised the signal, so `kill -ABRT` blames nobody. The count is in the job's record in
etcd, so it survives a job that crashes leaders. The limit is three, because the thread whose allocation fails
need not belong to the job that took the memory.

One wrong guess: the first version began a job's work while its submission was still on the way to etcd, as the
leader does with everything else. On a busy machine the work crashed the leader first, the client submitted the job again,
and each node crashed 68 times in 20 seconds with nothing counted. Work now waits for that one transaction.

Not covered: the kernel's out-of-memory killer, which looks like `kill -9`, and an abort on a thread that works
for no job. Both end the node as before.

## Stalls

The state is worked out from two things that do not depend on how training is organised: whether the job has a
task running, and whether it says that it is waiting for something. A job that waits while others run is
taken to be behind them, unless its own data is out of reach. The state is not stored, so a new leader takes
6 seconds to show it again.

## Exact rules of release 0.11.0

- After `cancel`, the node leaves that path alone until it answers. Once 8 to 16 reads are stuck, the node reads no files at all.
