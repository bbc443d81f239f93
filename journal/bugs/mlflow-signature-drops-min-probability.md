# A signature made MLflow drop `min_probability`

**How it showed.** With `signature=infer_signature(...)`, every unsure row got a label.

**Cause.** That signature replaced the one that declares the parameters, and MLflow passes on no others.

**Fix.** The parameters are added to the user's signature, whose own defaults stand.

**Test.** `test_a_signature_of_ones_own_keeps_the_parameters`.

**Cost.** None.

**Found by:** a tester.
