# A damaged handshake failed a job

**How it showed.** In the simulator, a job failed because a node had "found version 1 of the network protocol" in a peer of its own release.

**Cause.** A first frame that is too long for a handshake is skipped without its checksum, and taken for a program from before the
protocol had versions. One flipped bit in a handshake's length gives such a frame. The refusal counted as bad input. We inferred
the flipped bit from the code, and did not trace the seed.

**Fix.** That refusal has the same words, but counts as a passing fault, so the call is made again.

**Test.** `a_handshake_whose_length_is_damaged_is_worth_another_try`.

**Cost.** A program from before 0.3.0 whose first request is long may try again for a while before it shows the refusal.

**Found by:** the simulator, after another change had moved its seeds.
