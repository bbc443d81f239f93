# Against the peers

The target: reach the top-1 of one tuned napkinXC tree 10 times sooner than it does, with an aim of 30 times.
**With fewer epochs the target is met on all three data sets. With no options it is met on one. The aim is met on none.**
[All runs](peers/results.md), and [the rules](../benches/peers/README.md).

| | WordNet | Places | Catalogue |
|---|---|---|---|
| One tuned tree | 52.3% in 4.0 s | 44.7% in 14.5 s | 75.7% in 34.9 s |
| rotamax, quickest setting that reaches it | 2 epochs, 53.2% in 0.24 s: 16.9× | 3 epochs, 44.8% in 0.93 s: 15.7× | 3 epochs, 76.4% in 1.28 s: 27.2× |
| rotamax, no options | 54.7% in 0.61 s: **6.5×** | 46.4% in 2.27 s: **6.4×** | 77.1% in 3.40 s: 10.2× |
| Three trees | 54.3% in 10.3 s | 46.2% in 29.1 s | 77.0% in 108 s |

Our leads over three trees are 0.4, 0.1 and 0.1 points. One standard error of top-1 is 0.5, 0.4 and 0.13 points, so call it a tie.
The trees have C = 1, except the single tree on places, which has C = 2 and ran once. With C = 1 it gives 43.9% in 12.5 s,
and our ratios are 13.5× and 5.5×. Three trees with C = 2 were not tried, and may well beat us there.

## How it was measured

- **The idle series** has rotamax at 0c9bb97 and napkinXC, on a 32-core AMD EPYC. Four runs went at a time, on 8 cores each,
  so they shared memory bandwidth. Figures are medians of three. The catalogue's tree took from 35 to 46 s, so 10.2× is not a safe margin.
  A peer's time includes 0.2 to 0.3 s to start Python. Without that, WordNet's 16.9× is 16×.
- **The busy series** has the other peers, and rotamax at 6ec2432, whose top-1 is the same. It ran on a shared 32-core Xeon with a load
  between 20 and 100, on 8 cores with `nice -n -10`. Most peers ran once, and one setting's time varied by up to seven times. Trust its top-1 and sizes, and not its ratios.
- **The earlier series** keeps the slow peers' runs on WordNet and the catalogue, made on 4 cores. They were not run again.

## Where we lose, or lead by less

- **fastText is 8.6 points more accurate on places.** With negative sampling and 25 epochs it gave 54.8, 55.0 and 55.1% in 13 to 17 s,
  and a log-loss of 3.83 against our 4.18. Ten epochs gave 41.6%, so more than 25 may be better still. It is not a model with one weight for each feature
  and class: it learns a vector for each feature. A likely cause, not tested, is that this lets it match two spellings that share no letters. On WordNet its best was 47.4%.
- **Omikuji and PECOS are faster than napkinXC,** even on the busy machine and with default settings. Omikuji's single tree took 1.3, 3.4 and 17 s, and
  PECOS took 3.2, 8.5 and 18 s. Our idle times to their top-1 are 5, 4 and 13 times shorter than Omikuji's, and 14, 9 and 10 times shorter than PECOS's.
  Those ratios mix two machines and probably flatter us. Omikuji's three trees tie with us on places (46.42% against 46.37%).
- **Our model is not always the smallest.** The catalogue's folder takes 92 MiB, against 70 for one tree and 61 for PECOS.

On places, with a limit of 60 s, Vowpal Wabbit's tree gave 31.2% in one pass, scikit-learn timed out, LIBLINEAR crashed, and Spark refused a weight matrix of that size.
Each had one setting.

## Wrong guesses

- **That label trees were the only rivals in accuracy.** fastText was far behind on the first two data sets, and we ran it on places only for completeness.
- **That napkinXC's best C is 1 everywhere.** On places, 2 gains 0.8 points. Larger values were not tried.
- **That PECOS was slow.** Its first run on WordNet took 44 s on the busy machine. With `OMP_WAIT_POLICY=passive`, and less load, it took 3.2 s.

## The old learner

These figures are old: commit 0f4332f, which scored every class, on 4 cores. Its defaults gave 52.7% in 1.8 s on WordNet and 73.3% in 41 s on the catalogue,
in models of 228 and 1,044 MiB. No setting reached one tuned tree on the catalogue, or three trees anywhere. Neither pruning small weights nor more epochs closed the gap.
That result led to [the present recipe](recipe.md). The runs, and a synthetic set of 30,000 classes that places has replaced, are in `docs/peers` at 655cc66.

## What the grid left behind

A first search on WordNet, on a busy machine, judged by top-1 alone. napkinXC: arity 16 (48.1%),
400 leaves (52.3%, and slower), HSM at C = 30 (50.6%). Vowpal Wabbit: its
default update (22.7%; 31.7% subsampled), rate 16 (44.1%), a tree by plain SGD (35.8%). The slower peers had fewer
tries, and a longer limit might raise their best. Spark is made for clusters, and these runs show only that it does not suit one machine.
The causes of the crashes were not looked into.

## Measured again at a2085fb

The README's table had mixed three machines and two earlier recipes, so we ran each learner's best settings again on one idle machine, on the two real data sets
(`benches/peers/chart.toml`). [Benchmarks](../docs/benchmarks.md#against-other-learners) has the table. Two guesses above are now settled. Three napkinXC trees with C = 2 do beat us on
places, with 47.0% against 46.5%. And fastText keeps gaining there: 100 epochs give 64.1%. The made-up catalogue was left out, because the chart should show real data.
