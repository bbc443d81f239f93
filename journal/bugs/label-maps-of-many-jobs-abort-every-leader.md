# The label maps of many jobs aborted every leader

**How it showed.** With a map of 20,000 pairs, job 29 to 31 aborted up to all 3 nodes of 128 MiB.

**Cause.** A map was two trees of strings, and took about twice what it was charged.

**Fix.** It is one sorted buffer with three numbers for each pair, and is charged by that size.

**Test.** `a_stored_map_takes_its_text_and_three_numbers_for_each_pair`, and `tests/bugs/cases/label-maps-of-many-jobs-abort-every-leader.py`.

**Found by:** a tester.
