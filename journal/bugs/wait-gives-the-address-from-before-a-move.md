# `wait` gave the address from before a move

**How it showed.** After the archive was moved, `wait` and `delete` of a job without its cache named the old address.

**Cause.** The node's reply did not say in which archive it had opened the model.

**Fix.** It does, and the job records the new address.

**Test.** `tests/bugs/cases/wait-gives-the-address-from-before-a-move.py`.

**Cost.** None is known.

**Found by:** a tester.
