# documented-code-rounds-otherwise

**How it showed.** On columns of 2000 ± 1, the NumPy code of docs/model-format.md differed from `predict` by 3e-4, where it promises 1e-5.

**Found by:** a tester.

**The cause.** Terms of thousands cancel there. rotamax adds them in 32 bits, and the code did so in 64.

**The fix.** Saved models must answer as before, so the code now adds in rotamax's order, and rounds as it does. That rounding is about as large as that of the 32-bit inputs themselves.

**The test.** `test_numpy_alone_agrees_where_large_terms_cancel`.

**The cost.** The code is a dozen lines longer.
