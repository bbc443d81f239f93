# rows-with-text-and-vector-are-far-too-unsure

**How it showed.** Each training row had a text or a vector. New rows had both, and were right in 84% at a stated 61%. If the training rows had both, they stated 85%.

**Found by:** a tester of the known faults.

**The cause.** Unknown. The guess is the blend of the two, which no held-out row with both has been there to fit.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail every time.
