# A renamed JSON key was read as null

**How it showed.** One of ten partitions had `title` for `text`, and 80 of its 100 answers were wrong. An open pipe answered
such rows from no features.

**Cause.** Any part settled an absent key for the whole table, and only the end of the data was judged.

**Fix.** A piece that lacks a key is refused if it has an unread key which no piece has together with the first. A query
from a pipe is refused at once if it has a new key and none of the model's. Refusing every such row of a file would refuse
Spark's rows that have an id and a null text.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** Parts that truly have different optional keys need an explicit null. A rename within one file, or of only some of
the model's keys on an open pipe, is still read as nulls. The protocol gains `Doubt::RenamedKey`.

**Found by:** a tester.
