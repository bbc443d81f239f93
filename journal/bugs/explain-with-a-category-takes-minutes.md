# explain-with-a-category-takes-minutes

**How it showed.** `predict --explain` of 100 rows took 13 processor seconds with a category, against 0.04 without.

**Found by:** a tester of the known faults.

**The cause.** It worked out every feature's factor each time that it needed one.

**The fix.** `Catalogue::idf` gives one feature's. The rows now take 0.1 s.

**The test.** The script of this name.

**The cost.** None.
