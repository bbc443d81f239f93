# copies-of-vectors-make-answers-too-sure

**How it showed.** Ten copies of each of 600 vectors took top-1 from 52% to 34%.

**Found by:** a tester.

**The cause.** The whitening took copies for further rows. It was shrunk too little, and drew each row towards its own class.

**The fix.** The sample drops copies, and the shrinkage goes by the number of distinct vectors, which the column's sample
estimates. The step and the margins count a row once if all rows are repeated. Top-1 is now 53%.

**The test.** `test_copies_of_vectors_do_no_harm`.

**The cost.** None was measured.
