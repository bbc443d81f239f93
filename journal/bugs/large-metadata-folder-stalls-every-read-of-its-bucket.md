# A large folder `metadata` stalled every read of its bucket

**How it showed.** Reading one file first paged through 5 million unrelated keys: 703 of 5,000 pages after 40 s.

**Cause.** The search for Iceberg's log went on until it found a name of one.

**Fix.** It looks at the folder's first page, and at the first page of the names that begin with `snap-`.

**Test.** `tests/bugs/cases`, under this name.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
