"""Injects faults into real processes, records what happens, and checks the record.

README.md lists what is checked. The modules are these:

`cluster` and `hosts` make a cluster on one machine. `inject` has the faults, `triggers` has the
events at which to inject them, and `scenarios` combines the two. `runner` runs scenarios side by
side.

`clients`, `history`, `disks` and `logs` write the record, which `record` describes. `datasets`
makes the jobs' data and the reference's results. `machines` writes the same record on separate
machines.

`checks` compares a record with the promises. `failpoints` and `mutations` show that the checks can
fail.

`promises` uses all of these to check PROMISES.md, under the mixed load of several users.
"""
