# tune-mixes-parents

**How it showed.** `tune --warm-start p` ran on one machine while another `train --out p` ended. The later trials started
from the new model, so the table compared two parents, and the status was 0.

**The cause.** Each trial opened whatever model was in the folder.

**The fix.** The sweep takes the parent's fingerprint before it reads the data, and gives it to every trial. One that finds
another model fails, as `train` does, and the error says to start from a copy.

**The test.** `tune_refuses_a_parent_that_is_replaced_before_a_trial`.

**The cost.** Such a sweep is refused, and must be run again.

**Found by:** a tester of the recent fixes.
