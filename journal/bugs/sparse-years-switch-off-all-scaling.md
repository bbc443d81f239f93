# sparse-years-switch-off-all-scaling

**How it showed.** Several columns of years that most rows lacked took top-1 from 69% to 16%.

**Found by:** a tester of [the fix for missing years](missing-years-say-nothing.md), which caused it. No release had it.

**The cause.** Columns are rescaled only if that shortens some rows. That was measured before the gaps were filled in, so centring
seemed to make the rows longer, and nothing was rescaled.

**The fix.** A large column with gaps always makes rescaling worthwhile.

**The test.** The script of this name.

**The cost.** None is known.
