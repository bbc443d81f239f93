# The estimator pairs a reordered `y` by position

**How it showed.** `SoftmaxClassifier.fit(X, y.sort_index())` learnt other rows' labels, where `rotamax.train` refuses them.

**Cause.** It turns `y` into an array first, as scikit-learn's estimators do.

**Fix.** None in the code, because cross-validation relies on positions. The manual now says so.

**Test.** None.

**Cost.** None.

**Found by:** a tester of the gate's fixes.
