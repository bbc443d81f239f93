# warm-start-forgets-a-rounded-label

**How it showed.** An earlier release had made the label `3E-401` the class `0`. A warm start took it for a new class. If
all the labels were like that, it was refused. Categories had the same fault.

**The cause.** Labels and categories were matched by their spelling, and [the child's is exact](labels-merged-through-float.md).

**The fix.** They are matched as the parent would read them. If it reads several as one, the commonest gets its weights,
and the others start as new ones, since the parent never told them apart.

**The tests.** `it_inherits_a_class_whose_label_the_parent_has_rounded` in `crates/local/tests/local/warm_start.rs`, and
`a_warm_start_matches_the_categories_that_its_parent_has_rounded` in `crates/data/tests/readers/data_sets.rs`.

**The cost.** None. A child that e5a49b2c trained is audited with the old matching.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
