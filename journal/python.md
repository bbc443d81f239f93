# The Python package ships the real program

**First version (56174bf).** maturin packs a module or a program, not both, so the command was a
function in the module, and `cluster up` started its nodes as `python -m rotamax node`.

**What was wrong.** An idle node took 25.0 MiB that way, against 15.1 MiB as a program. Planning
sets aside 24 MiB for the process itself, so a job that only just fitted could have passed
`--memory`, and only for users who had installed with pip. No test failed; it showed in
`cluster status`.

**Options.** Subtracting the interpreter from each budget would make `plan` and admission depend on
how a node was installed. Instead `scripts/wheel_backend.py` builds the program and puts it in the
wheel, and the `rotamax` script replaces itself with it. The price is a wheel with the code in it
twice, and a longer build.

## Ctrl-C

Python runs signal handlers on its main thread only, so a check made from a training thread would
never see one. Every long call therefore runs in a pool of its own, while the calling thread wakes
every 50 ms to check for signals and draw progress (`crates/python/src/task.rs`). A pool for each
call also survives `fork`, which a shared one does not.

## Exact rules of release 0.11.0

- On NFS, SMB or FUSE, or once the process's models hold 256 files, it may raise an error instead.
- With `data_of` and a `validation` table of numbers, `submit` first waits until that job has committed an epoch.
