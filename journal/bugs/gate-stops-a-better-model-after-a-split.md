# The gate stopped a better model after a split

**How it showed.** After three classes were split, top-1 rose from 71% to 82%, and the gate ended with 5 for the log-loss.

**Cause.** The log-loss covers the rows whose label both models have. There the new model pays for the probability that it rightly
gives the new classes, and the old one never pays for the rows that moved.

**Fix.** A model that gives new labels the true share `m` pays `−(1 − m) ln(1 − m)`, which is at most `m`. So the sum of the
log-loss may rise by 1 for each row of such a label before it is called worse. The reported figures are unchanged.

**Test.** `test_a_split_that_no_model_can_learn_does_not_stop_the_gate`.

**Cost.** In a week with many rows of new labels, the log-loss stops less. Top-1 and macro recall are judged as before.

**Found by:** a tester.
