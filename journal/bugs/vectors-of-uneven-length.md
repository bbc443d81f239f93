# vectors-of-uneven-length

**How it showed.** Vectors whose lengths differed severalfold lost 17 points.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** A linear model is too sure of long vectors, and answers short ones by its intercepts.

**The fix.** A column's basis may first scale every vector to the median length. It does if most of the lengths' variance is a
factor on whole vectors, and lies within classes, unless a small trial model does clearly better on the plain sample. In 200
classes, log-normal factors of spread 0.3, 0.6, 1 and 2 gave a top-1 of 51.9, 49.5, 42.6 and 18.6. All now give about 53, as even
lengths do. Grades of a sum of 20 numbers, where the length matters, keep their plain vectors.

**The test.** `test_vectors_of_uneven_length_are_learnt_as_well`, and `test_lengths_that_tell_the_label_are_kept` for the
opposite.

**The cost.** Predictions must scale too, so the folder is of version 7 and the compact file of version 6. Vectors of under 16
numbers are scaled only if the trial clearly favours that.
