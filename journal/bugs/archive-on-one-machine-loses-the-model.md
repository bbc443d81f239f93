# An archive on one machine lost the model with that machine

**How it showed.** A folder that only the largest machine had was accepted in silence. That node wrote every model, the others
dropped their copies, and the machine was then lost.

**Cause.** One node's word was enough.

**Fix.** A node on a second machine must open the model too, and may not write it. Until then the job's status says why it waits.
Only a cluster of one machine does without. See [fresh-proof.md](../fresh-proof.md).

**Test.** `a_model_is_not_archived_on_the_word_of_two_nodes_of_one_machine` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** Each model is read twice after it is written, and `wait` needs two machines to be up.

**Found by:** a tester.
