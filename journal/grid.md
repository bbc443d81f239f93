# Weights on a grid

Class blocks are what a cluster sends, and on `small` their rows are nearly all in use, so leaving
out the rows of zeros saved only 6%. Rounding a block when it is sent is not allowed, since the
bits would then depend on where the hand-offs fall. So the rounding is in the update instead: every
change is rounded at random, without bias, to a multiple of one power of two. Packing is then lossless.

Before: f4dc8d8. After: e8dbb6f. The spacing is a typical non-zero's largest change, over
`8 × epochs`, so that a long job, which ends closer to the optimum, gets a finer grid.

| Spacing | WordNet F | top-1 | Not zero | Over 127 | Synthetic F | top-1 | Not zero | Over 127 |
|---|---|---|---|---|---|---|---|---|
| 2⁻⁴ | 0.8033 | 52.80 | 10% | 0.0% | 0.1920 | 94.18 | 33% | 0.0% |
| 2⁻⁶ | 0.7924 | 52.73 | 23% | 0.2% | 0.1863 | 94.38 | 60% | 0.2% |
| 2⁻⁸ | 0.7907 | 52.79 | 39% | 0.5% | 0.1855 | 94.38 | 78% | 2.7% |
| 2⁻¹⁰ | 0.7906 | 52.83 | 48% | 1.4% | 0.1854 | 94.38 | 84% | 10% |
| 2⁻¹⁶ | 0.7905 | 52.84 | 52% | 41% | 0.1854 | 94.38 | 90% | 80% |

The synthetic data has 500,000 rows of 40 non-zeros in 1,000 classes, and ran 6 epochs. One run each.
Both get 2⁻⁷ by default, where WordNet's F is 0.7912. On the digits, 1,000 epochs gave 0.2221 with a
grid and with one a thousand times finer.

**The encoding** is a signed byte for each weight, with an escape to `f32`. From the counts above, a
mask of non-zeros or four-bit codes would save perhaps another quarter on dense blocks, and more on sparse
ones. Neither was built: bytes need no shuffles, and at a quarter of the size links no longer bind.
On the synthetic shape a packed block went from 0.94 of its dense size to 0.21, a change that
includes the larger τ of the [update rule](update-rule.md).

**A wrong guess.** We expected the byte conversion to be the cost of packing. It was the scan for rows
of zeros, which the compiler had vectorised across rows, with gathers: packing and the L2 fold took 31%
of a WordNet job. Comparing a row's bytes with zeros instead brought them to 14%.

## What admission may assume

Admission counted every epoch's blocks as dense. A job of a million rows, 2,400 classes and an index of two
million features was refused for want of 45.3 GiB of disk; let in, it stored 0.8 GiB. Rows of zeros cannot be
counted beforehand, but large weights can be bounded: all the updates of a job together move the weights by at
most about `16 × epochs²` spacings for each non-zero. That assumes that a row's gradients add up to 2 at most,
which stale normalizers can break, so it is an argument and not a proof. The floor is therefore half the dense
size, where a block with no zero rows and no large weights takes a quarter. It has since been
[tested at its limit](room.md#half-the-dense-size), and the leader checks it.
