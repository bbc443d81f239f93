# The crowd on machines

## The question

Does the brief's job end by `run` on 1,024 nodes, from a bucket and back, with the default timeouts? It must do so calm, and with a third of the
machines and the leader's replaced, and give the bits of 256 nodes. One machine cannot hold that job, and 0.12.0 never ended it on 64.
[crowds.md](crowds.md) has the design that this tries.
