# Listing many files aborted small nodes

**How it showed.** 100,000 files with Spark's names aborted nodes of 64 MiB three times.

**Cause.** The listing reserved no memory, and looked at its size only once it was whole.

**Fix.** A `Search` asks for memory before it keeps a file, a bucket's key or an entry of a log, and stops as soon as its
list could not be sent. Any node may come to lead and hold the list, so a new job's must fit the smallest.

**Tests.** `test_no_number_of_files_makes_a_small_node_pass_its_memory` in `tests/known_issues/test_fixed_input.py`. It adds
files until the job is refused, and then far more.

**Cost.** A file counts as 600 bytes and three times its path, so a small node may refuse a list that used to fit by luck.

**Found by:** a tester.
