# Halving the compact file

**The problem.** For 2.5 million product titles with pairs of words, the compact file had 103 MB, which
is no smaller than a label tree. The aim was half of a tree's size, within 0.1 points of top-1.

The models below were trained by ef6f374 with `--ngrams 2`. The two kernel sets have every tenth row of
`kernel`, labelled by file and by folder. The tree is napkinXC's `PLT(loss='l2', liblinear_c=1)` on
scikit-learn's tf-idf of the same words and pairs, and its size leaves out the vocabulary.

| Data | Terms | The folder's top-1 | Version 1 | **Version 2** | One tree |
|---|---|---|---|---|---|
| WordNet | 169,000 | 56.81 | 12.1 MB, 56.75 | **5.3 MB, 56.84** | 20.9 MB, 54.92 |
| Kernel, 4,694 folders | 1.15M | 64.77 | 85.1 MB, 64.80 | **40.1 MB, 64.79** | 173.7 MB, 63.35 |
| Kernel, 75,142 files | 1.15M | 36.91 | 160.6 MB, 36.93 | **99.3 MB, 36.87** | 438.6 MB, 35.35 |
| 2.5M made-up listings | 1.90M | 88.96 | 136.9 MB, 88.97 | **68.6 MB, 88.97** | 286.0 MB, 89.11 |

On seven sets of numbered features from `benches/learner`, version 2 is within 0.03 points of the folder.

## What paid

- **The vocabulary** had 40 bytes for each term, with its unit and its list's length. The catalogue now
  stores only the text, and the file compresses all three, to 7 or 8 bytes. Opening the listings took
  0.35 s of processor time in place of 0.21, and 239 MB of memory in place of 311.
- **A sparse weight** has 6 bits and shares two bytes with its step, where it took three. Five bits also
  lost nothing on WordNet and the folders, and four lost 0.1 to 0.3 points. Scoring took 0 to 18% more processor
  time, in single runs on a busy machine.

## What did not

- **Leaving out the terms that have no weight left** was the first idea. But only 0 to 11% of the terms
  are such, and each still counts in a row's length. d41a4ac kept 32 bits of its key in place of its text.
  That made the files up to 0.3 MB *larger*, because a hash does not compress, so 2299abc removed it.
  Forgetting those terms altogether would save at most 2.5% of a file, and would change the rows' values.
- **Pruning by a weight's size times a power of its feature's rows** lost as much as plain pruning for
  the same bytes. On the folders, plain pruning gave 64.70 with 27.9 MB of lists and 64.50 with 15.9 MB.
  A power of 0.15 gave 64.66 with 24.9 MB, and a power of 0.3 gave 64.54 with 23.0 MB.
- **Entropy coding** would take about 1.1 to 1.25 bytes a weight, by the entropy of the steps and weights.
  The lists could then no longer be mapped and shared between processes, so it was not built.
