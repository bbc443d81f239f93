# `compare` crawled after a large merge

**How it showed.** If only the old model's map merged 1,000 of 2,000 labels, a comparison that had taken 0.24 s had not ended after 45 s.

**Cause.** [The second reading](gate-handicaps-the-model-that-has-the-map.md) scored a row once for each class of its merge.

**Fix.** A row of a merge of over 16 classes is asked once for all classes' scores, as for a taxonomy. Adding up only the best few would
be quicker, but would overstate the new model's log-loss.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Those rows' classes are sorted. A map that is given still costs a round for each merged class, as in 0.7.0.

**Found by:** a tester.
