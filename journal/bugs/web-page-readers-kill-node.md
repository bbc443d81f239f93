# Slow readers of the web page killed the node

**How it showed.** 32 connections that did not read an `/overview.json` of 2.3 MB killed a node of 128 MiB.

**Cause.** Each request had a copy of its own, which grew by doubling and was outside the budget.

**Fix.** Readers share a copy once two are being read. A copy is measured before it is made, and all but 2 MiB of it
takes a permit. The same holds for `/metrics`.

**Test.** `slow_readers_share_a_few_copies_which_count_against_the_memory`.

**Cost.** Beside slow readers a page can be 10 s old. A node without free memory refuses a page of over 2 MiB.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
