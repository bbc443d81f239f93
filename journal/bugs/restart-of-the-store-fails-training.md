# A restart of the store failed a training

**How it showed.** With connections dropped for 20 s, `train` gave up after about 5 s. It outlasted 20 s of 503.

**Cause.** Only a status could make a failure one to wait for. Removals and copies were not repeated at all, beyond the library's
own few tries.

**Fix.** A broken connection is sorted with a 503, and every request that is safe to repeat goes through `ask`. The two minutes
count from the first failure. A store that has never answered the process is still given only a few seconds, so that a misspelt
endpoint fails quickly.

**Test.** `tests/bugs/cases/restart-of-the-store-fails-training.py`, and `one-fault-of-the-store-fails-nothing.py`, which gives
each request of three commands each of six faults.

**Cost.** A command whose store goes for good takes two minutes to fail, and not five seconds.

**Found by:** a tester.
