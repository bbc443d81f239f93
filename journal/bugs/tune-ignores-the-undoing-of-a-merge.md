# `tune` ignored the undoing of a merge

**How it showed.** `tune --warm-start` with the pair `Cups,Cups` kept a model without that class, unlike `train`.

**Cause.** Each trial's options went through JSON, which has only the pairs that a model stores.

**Fix.** A trial takes the label map as it was given.

**Test.** `test_tune_undoes_a_merge_as_train_does`.

**Cost.** None.

**Found by:** a tester.
