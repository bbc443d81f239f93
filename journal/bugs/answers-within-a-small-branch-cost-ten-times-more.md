# Answers within a small branch cost ten times more

**How it showed.** Choosing among 10 of 200,000 classes took 12.9 s, and among all of them 1.3.

**Cause.** Every class was masked in turn, and every block without an allowed class was then summed again by the slow path for very low scores.

**Fix.** A set of up to 256 classes is a list, which leads straight to its blocks. Blocks without an allowed class are passed over, but for those that fill a short list of best classes.

**Test.** `a_restricted_query_gets_the_softmax_of_the_classes_that_it_allows`, and
`tests/bugs/cases/answers-within-a-small-branch-cost-ten-times-more.py`.

**Cost.** None. That case now takes 1.0 s of the processor, against 2.3 among all classes.

**Found by:** a tester of the limits.
