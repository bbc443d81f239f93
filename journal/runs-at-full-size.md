# Runs at full size

## What binds on 16 machines?

`matching` has never run on separate machines, and `evaluate` through the client has never ended on a large cluster. 16 machines of 8 cores with an eighth of the rows have the full job's load on each machine,
and all its classes. What breaks there, what binds each phase, and would a billion rows fit 128 machines' disks and memory? One machine has neither the memory nor the links to say.
