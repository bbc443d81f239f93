# Recipe 5: the learner against a known truth

Until recipe 5 the tests showed that every way of training gives the same bits, and compared the default recipe with the
exact one on small data. They did not show that a large job gives a good model, and some did not.
`crates/local/tests/local/known_truth.rs` now draws rows from a known softmax model, and demands nearly its accuracy.

## Split laps

[The bug](bugs/split-laps-ruin-large-tables.md) was in the rule that joins the parts of a lap. A feature now gets the
plain mean of the parts' changes if chance puts it in about 128 or more of each part's own rows.
