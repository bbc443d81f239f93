# Merging many classes made the gate take minutes

**How it showed.** With 2,000 of 10,000 classes merged, `compare` took 40 s in place of 0.6.

**Cause.** A row was scored again for each class that was merged into its label.

**Fix.** It is scored once more, with only those classes allowed, which gives their joint probability. That also replaces the listing of all classes for the old model's map.

**Test.** `a_restricted_query_gets_the_softmax_of_the_classes_that_it_allows`, and
`tests/bugs/cases/merging-many-classes-makes-the-gate-take-minutes.py`.

**Cost.** None. That case now takes 0.9 s of the processor, against 0.8 without the merge.

**Found by:** a tester of the limits.
