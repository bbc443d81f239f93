# default-epochs-underfit-large-noisy-data

**How it showed.** On five million noisy rows in 8 classes, the default five epochs gave a top-1 of 31.91, and ten gave 32.37.

**Found by:** a tester.

**The cause.** We had blamed the number of epochs, but seven gave 31.96, and nine 31.90. Only from ten on did a model of few
classes keep its weights down to 0.15, and not 0.3. In noisy data, many true weights are that small.

**The fix.** The number of classes alone decides which weights are kept. Five epochs now give 32.29.

**What failed.** First steps of 1, 4 and 8 gave 29.58, 32.09 and 31.94, and whole laps gave 32.03.

**The test.** The script of this name.

**The cost.** Short jobs with under 2,048 classes give larger models. This one has 1.8 MB of weights, against 1.4 MB after seven
epochs before.
