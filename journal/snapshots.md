# Smaller class blocks between stages

## The problem

With two copies of the data, each node sends half of the model to one neighbour in every epoch. That is about 1.8 GB for `whole`, and a pair of virtual machines carries 110 to 155 MB/s.
While a node is slow or absent, one pair carries all of it. In [a model of the ring](idle-nodes.md#the-model), the size of a class block was the strongest lever that we found:

| MB in a class block | 1.4 | 1.1 | 0.9 | 0.7 |
|---|---|---|---|---|
| An epoch's laps on uneven machines, s | 21.5 | 20.4 | 19.7 | 18.8 |
| With one node absent | 36.5 | 30.6 | 26.6 | 22.7 |

## The limit

We saved tables from the middle of their laps, in 6 million rows of `whole`. They had about 100,000 rows, of 4 to 7 runs each. Taking each step, mask and weight by itself, the entropy of the three below is 7.3, 6.3 and 6.3 bytes a row.

## What was tried

| Bytes a row | Epoch 1 | 2 | 3 | Saving and restoring a row, ns with AVX-512; AVX2 |
|---|---|---|---|---|
| Release 0.11.0, in the order in which the features came | 14.9 | 10.4 | 9.9 | 22; 30 |
| The rows sorted | 12.6 | 10.1 | 9.5 | |
| **And the upper bytes' masks shortened again** (`Quick`) | 11.4 | 9.2 | 8.6 | 29; 35 |
| **And Huffman codes for the masks of runs and the weights** (`Small`) | 8.7 | 7.5 | 7.4 | 43; 49 |
| Zstandard over the old snapshot, with its streams mixed | 11.8 | 8.5 | 8.3 | 31 to 67 more |

The times are the best of 25, for the table of epoch 2 with 3% of its rows new. Only new rows are sorted, at about 30 ns each. Restoring is mostly the filling of the table.

`Small` costs about 7 ns for each byte that it saves. A byte costs virtual machines 4 to 13 ns of processor time, and loopback about 1. So a node uses it once eight hand-offs in a row have each taken longer than that
for a byte. A mean would also turn it on when the machine is merely crowded, where it only adds work.

We worked out, and did not build, a dictionary of masks and a code of half bytes. Each came to about 9 bytes a row.

## Measured

`small:2e6` ran on eight local nodes with links of 625 Mbit/s, once each. Its hand-offs had 938 MB with 0.11.0, 822 with `Quick` and 798 with both, for the same fingerprint. Those links let bursts through, so `Small` was seldom on.
On 16 machines, the mean hand-off of `whole:250e6` had 0.54, 0.60 and 0.46 MB in its three epochs, against 0.97, 0.82 and 0.59.

## What is left

The weights are half of a snapshot, and most of them do not change in a stage. But the next node has no earlier copy to which a difference could be added.
