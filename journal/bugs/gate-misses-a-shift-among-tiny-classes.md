# The gate misses a shift of few ids, or among tiny classes

**How it showed.** With 100 of 300 ids shifted and 450 test rows, a fall from 81% to 72% passed.

**Cause.** Each class had to show its own move, and one or two rows look like any other mistake that the new model has put right.

**Fix.** A new id moves all later ones by the same distance. So classes that are never right are pooled by how far their answers are off, and
a sign test against the opposite distance decides. Labels that are in an order, such as sizes, are confused both ways, and do not pass it.

We first looked for chains of moves, and dropped that on paper. With one row a class, about half of all chance moves would be chained.

**Test.** The case of this name in `tests/bugs`, and `gate-passes-a-bad-model-after-a-few-ids-shift`.

**Cost.** None in time. Under ten small classes that swap labels still look like mistakes that were put right, and no test rows could tell them apart.

**Found by:** a tester.
