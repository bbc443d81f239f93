# Against the peers

The aim: reach each peer's best top-1 five times sooner than it does, on the same 4 cores.
**It is met against four peers, a fifth gave no model, and it is missed against napkinXC, which is
more accurate once tuned.** [All 98 runs](../docs/peers/results.md), and [the rules](../benches/peers/README.md).

Measured at 0f4332f on an otherwise idle 32-core AMD EPYC, four or eight pinned runs at a time, so
they shared its memory bandwidth. Most settings ran once; repeats differ by up to 27% in time. That
commit is older than 16-bit weights and the larger default step for short jobs, so rerun before
quoting today's `train`.

| Peer's best top-1 | WordNet (rotamax's best: 53.3%) | Catalogue, 1M rows (74.3%) |
|---|---|---|
| napkinXC, three trees | 54.3% in 10 s: **not reached** | 77.0% in 201 s: **not reached** |
| napkinXC, one tree | 52.3% in 3.6 s: 7.2× sooner | 75.7% in 86 s: **not reached** |
| napkinXC, defaults | 51.4% in 5.2 s: 10× | 74.1% in 157 s: **4.0×** |
| LIBLINEAR | 53.3% in 93 s: 53×, by one test row | time-out, and an abort |
| scikit-learn | 51.2% in 48 s: 96×; L-BFGS segfaults | time-out, and out of memory |
| Vowpal Wabbit | 47.9% in 98 s: 264× | 71.8% in 85 s: 10× |
| fastText | 47.4% in 110 s: 296× | 68.1% in 241 s: 41× |
| Spark MLlib | timed out twice, at 23 GiB | out of heap |

These use rotamax's quickest setting that gets there, chosen on the test set like everyone's. With
no options at all it gives 52.7% in 1.8 s and 73.3% in 41 s: 2× sooner than one tuned tree on WordNet,
short of LIBLINEAR's best, and on the catalogue 2× sooner than Vowpal Wabbit and short of every
napkinXC setting. One standard error of WordNet's top-1 is 0.5 points, and of the catalogue's 0.14.

Nor is the exact softmax always the best at log-loss: napkinXC's lowest is 2.28 against our 2.46 on
WordNet, and 1.20 against 1.24 on the catalogue. With 30,000 classes ours is lower, 4.11 against 4.40.
napkinXC and fastText gave different answers from one seed. rotamax, and the others that were
repeated, gave the same.

## Wrong guesses

- **That napkinXC's mark was 51.8%.** That is its logistic loss. The squared hinge is both faster and
  better (52.3%), and three trees add two points. The hinge gives no probabilities.
- **That its lead comes from pruning small weights.** Zeroing ours below 0.1, 0.3 and 1.0 moved the
  catalogue's top-1 from 73.2% to 73.2, 73.2 and 73.4%, and WordNet's from 52.8% to 52.8, 52.7 and 52.5%.
  So no. But at 0.3 only 2% of the non-zero weights are left, which shows how small a model for serving could be.
- **That more epochs would close the gap.** At the default step the catalogue peaks at five epochs
  (73.9%) and falls by ten (73.3%). C from 3 to 1,000 and steps from 1 to 16 found nothing above 74.3%.
  A likely cause, not tested: `synth` makes classes in families, and a tree's inner nodes learn a
  family from all its rows, where a flat model learns it once for each class.

One guess held: a short job wants a larger step. Two epochs on WordNet give 50.0% at step 4 and 52.7% at 8.

## When a label tree serves better

- **The data fits one machine, and top-1 is all that counts.** Three napkinXC trees won on all three
  data sets, by 1.0, 2.7 and 0.2 points.
- **The model must be small.** One hinge tree takes 10, 70 and 87 MiB; ours take 228, 1,044 and 1,887.
- **Very many classes.** An epoch of ours costs rows × classes, and a tree about rows × log classes.
  Our lead over one hinge tree, 7× on WordNet, is 1.4× at 30,000 classes, where its AdaGrad setting ends
  before our quickest. Expect the tree to be faster beyond that. We still predicted a batch sooner
  there (2.9 s against 5.3 s, loading included), but that too must cross; single queries were not timed.

The exact softmax is for a first good model in seconds, less memory in training (120 against 204 MiB
on WordNet, 500 against 1,560 on the catalogue), the same bits on every run, scikit-learn's
objective, and data or weights that no one machine holds.

## What the grid left behind

A first search on WordNet, on a busy machine, judged by top-1 alone. napkinXC: arity 16 (48.1%),
400 leaves (52.3%, and slower), hinge at C = 0.5 (51.5%), HSM at C = 30 (50.6%). Vowpal Wabbit: its
default update (22.7%; 31.7% subsampled), rate 16 (44.1%), a tree by plain SGD (35.8%). The slower peers had fewer
tries, above all on the catalogue, and a longer cap might raise their best: `saga` had only five
passes. Spark is made for clusters, and all that this shows is that 24 GiB and 300 s are too little
for it here. The causes of the segfault and the abort were not looked into.
