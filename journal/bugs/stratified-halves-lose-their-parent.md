# stratified-halves-lose-their-parent

**How it showed.** A warm start on the second of two stratified halves dropped its parent, and lost 12 points.

**Found by:** a tester.

**The cause.** Hashes cannot tell new rows from edited ones, and the classes' sizes had hardly changed.

**The fix.** Editing changes no size. If a quarter of the sizes have changed, and each only by its rounding, the rows were dealt
class by class, and the parent is kept.

**The test.** `test_a_stratified_half_keeps_the_parent_of_the_other`.

**The cost.** Halves whose classes have exactly equal sizes still get a cold start's model.
