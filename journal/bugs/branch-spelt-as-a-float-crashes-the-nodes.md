# A branch that was spelt as a float crashed the nodes

**How it showed.** With `10.0` for the branch `10` and 200,000 classes, the nodes crashed three times and the scoring job failed.

**Cause.** A branch's set of classes was kept only if a row spelt it as the model does. Each other row got a set of its own, which
no batch counted.

**Fix.** The set is kept under the model's spelling of the branch, however the row spells it.

**Test.** `every_spelling_of_a_branch_shares_one_set_of_classes`.

**Cost.** Each row searches the sorted labels for its branch.

**Found by:** a tester of the files that users bring.
