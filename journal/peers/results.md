# Every run against other learners

This page lists every run of the comparison with other learners.
`benches/peers/report.py` writes it from `results.jsonl`.
[The rules](../../benches/peers/README.md) define the columns, and
[Benchmarks](../benchmarks.md#against-other-learners) discusses the results.

Each section is one series of runs, made on one machine. Compare times only within a series.
A figure is the median of the runs that finished. A table's last column gives the time of the
quickest rotamax setting in the same series whose top-1 accuracy is at least as good.

![Time to accuracy](time-to-accuracy.svg)

## rotamax and its closest rivals on an idle machine, 8 cores for each run

Versions: Omikuji 0.5.2, fastText 0.9.3, napkinXC 0.7.2, rotamax 76c9cef3, rotamax on raw text 76c9cef3.

| Data | One tuned napkinXC tree | rotamax at its quickest | With no options |
| --- | --- | --- | --- |
| WordNet | 52.3% in 3.7 s | `--epochs 3`: 54.8% in 0.26 s; 14.0× sooner | `(defaults)`: 54.9% in 0.46 s; 8.1× sooner |
| Places | 44.6% in 16.0 s | `--epochs 3`: 45.5% in 1.02 s; 15.6× sooner | `(defaults)`: 46.3% in 1.98 s; 8.1× sooner |

### WordNet: 85,000 rows, 2,404 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 50.96% | 2.558 | 0.19 | 1.6 | 5.3 | 93 | 0.1 | 0.16 to 0.19 (3) | yes |  |
| rotamax | `--epochs 3` | 54.78% | 2.243 | 0.26 | 2.4 | 7.6 | 95 | 0.1 | 0.26 to 0.36 (3) | yes |  |
| rotamax | `(defaults)` | 54.94% | 2.203 | 0.46 | 3.8 | 6.3 | 93 | 0.1 | 0.46 to 0.49 (3) | yes |  |
| rotamax | `--exact` | 52.97% | 2.581 | 2.40 | 12.4 | 33.4 | 112 | 0.2 | 2.35 to 2.97 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 52.33% |  | 3.68 | 17.9 | 10.1 | 212 | 0.3 | 3.58 to 4.01 (3) | no | 0.3 s, 14.0× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 54.34% |  | 11.63 | 56.9 | 30.1 | 222 | 1.1 | 9.86 to 12.11 (3) | no | 0.3 s, 44.1× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 52.71% |  | 1.57 | 7.0 | 10.9 | 192 | 1.5 | 1.42 to 1.63 (3) | no | 0.3 s, 5.9× sooner |
| Omikuji | `HyperParam()` | 54.38% |  | 3.12 | 18.1 | 32.5 | 248 | 1.5 | 3.10 to 3.15 (3) | no | 0.3 s, 11.8× sooner |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 41.25% | 3.467 | 7.21 | 53.1 | 18.8 | 241 | 2.3 | 6.99 to 7.67 (3) | no | 0.2 s, 38.7× sooner |
| fastText | `train_supervised(epoch=10, lr=1.0, dim=100)` | 47.23% | 3.182 | 87.22 | 694.9 | 18.8 | 175 | 2.8 | 86.85 to 88.93 (3) | no | 0.2 s, 468.9× sooner |
| rotamax on raw text | `(defaults)` | 62.36% | 1.800 | 2.60 | 18.2 | 23.1 | 398 | 0.3 | 2.15 to 2.63 (3) | yes |  |

### Places: 170,000 rows, 15,800 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 38.44% | 4.616 | 0.54 | 4.0 | 24.6 | 170 | 0.3 | 0.47 to 0.56 (3) | yes |  |
| rotamax | `--epochs 3` | 45.50% | 4.027 | 1.02 | 7.7 | 29.3 | 181 | 0.4 | 0.85 to 1.13 (3) | yes |  |
| rotamax | `(defaults)` | 46.31% | 3.974 | 1.98 | 14.7 | 23.7 | 171 | 0.3 | 1.81 to 1.98 (3) | yes |  |
| rotamax | `--exact` | 43.39% | 4.699 | 28.13 | 153.5 | 286.7 | 512 | 1.1 | 25.17 to 28.52 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=2)` | 44.64% |  | 15.99 | 86.0 | 72.9 | 398 | 1.4 | 15.19 to 16.19 (3) | no | 1.0 s, 15.6× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=2, ensemble=3)` | 47.04% |  | 43.59 | 250.8 | 217.9 | 406 | 7.4 | 40.85 to 44.00 (3) | no | **never**: 0.73 points short |
| Omikuji | `HyperParam(n_trees=1)` | 44.01% |  | 4.18 | 19.2 | 80.1 | 561 | 3.3 | 4.05 to 4.24 (3) | no | 1.0 s, 4.1× sooner |
| Omikuji | `HyperParam()` | 46.36% |  | 9.53 | 56.0 | 241.7 | 871 | 4.0 | 8.63 to 9.94 (3) | no | **never**: 0.05 points short |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 55.16% | 3.836 | 21.36 | 159.8 | 84.0 | 333 | 27.0 | 19.88 to 24.03 (3) | no | **never**: 8.85 points short |
| fastText | `train_supervised(loss='ns', neg=20, epoch=100, lr=0.5)` | 64.30% | 2.862 | 75.73 | 592.0 | 84.0 | 333 | 26.0 | 74.07 to 78.63 (3) | no | **never**: 17.99 points short |
| rotamax on raw text | `(defaults)` | 74.00% | 1.723 | 2.06 | 14.5 | 21.0 | 258 | 0.3 | 1.78 to 2.20 (3) | yes |  |

## Earlier: every learner on an idle machine, 8 cores for each run, a limit of 130 s

Versions: LIBLINEAR 2.50.0, Omikuji 0.5.2, PECOS 1.2.8, Vowpal Wabbit 9.11.9, fastText 0.9.3, napkinXC 0.7.2, rotamax a2085fb, scikit-learn 1.9.1.

| Data | One tuned napkinXC tree | rotamax at its quickest | With no options |
| --- | --- | --- | --- |
| WordNet | 52.3% in 4.0 s | `--epochs 2`: 53.7% in 0.20 s; 19.7× sooner | `(defaults)`: 55.2% in 0.47 s; 8.5× sooner |
| Places | 44.6% in 14.0 s | `--epochs 3`: 45.2% in 0.97 s; 14.4× sooner | `(defaults)`: 46.5% in 2.29 s; 6.1× sooner |

### WordNet: 85,000 rows, 2,404 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 50.39% | 2.645 | 0.15 | 1.7 | 4.6 | 87 | 0.1 | 0.15 to 0.16 (3) | yes |  |
| rotamax | `--epochs 2` | 53.74% | 2.426 | 0.20 | 2.0 | 6.6 | 88 | 0.1 | 0.20 to 0.20 (3) | yes |  |
| rotamax | `--epochs 3` | 54.31% | 2.322 | 0.24 | 2.3 | 7.1 | 89 | 0.1 | 0.23 to 0.26 (3) | yes |  |
| rotamax | `--epochs 5` | 54.97% | 2.248 | 0.32 | 2.7 | 6.3 | 90 | 0.1 | 0.29 to 0.33 (3) | yes |  |
| rotamax | `(defaults)` | 55.23% | 2.223 | 0.47 | 4.1 | 5.7 | 89 | 0.1 | 0.42 to 0.53 (3) | yes |  |
| rotamax | `--exact` | 53.00% | 2.586 | 1.22 | 9.7 | 32.8 | 112 | 0.1 | 1.13 to 1.33 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 52.32% |  | 3.99 | 19.5 | 10.1 | 213 | 0.2 | 3.72 to 4.00 (3) | no | 0.2 s, 19.7× sooner |
| napkinXC | `PLT()` | 51.43% | 2.666 | 4.47 | 21.8 | 17.9 | 212 | 0.5 | 3.97 to 4.91 (3) | no | 0.2 s, 22.0× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 54.36% |  | 9.91 | 50.4 | 30.1 | 223 | 1.0 | 9.71 to 11.14 (3) | no | 0.3 s, 31.3× sooner |
| PECOS | `XLinearModel()` | 52.64% |  | 2.64 | 12.4 | 8.3 | 187 | 0.5 | 2.06 to 2.98 (3) | yes | 0.2 s, 13.0× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 52.67% |  | 1.53 | 6.9 | 10.9 | 192 | 1.7 | 1.18 to 1.62 (3) | no | 0.2 s, 7.5× sooner |
| Omikuji | `HyperParam()` | 54.55% |  | 2.69 | 16.4 | 32.6 | 251 | 1.6 | 2.68 to 3.13 (3) | no | 0.3 s, 8.5× sooner |
| LIBLINEAR | `-s 4 -c 1 -B 1` | 53.30% |  | 126.26 | 127.7 | 325.4 | 3,302 | 0.7 |  |  | 0.2 s, 622.0× sooner; timed out |
| LIBLINEAR | `-s 1 -c 1 -B 1 -m 8` |  |  | 130.10 |  |  | 971 |  |  |  | timed out |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 41.35% | 3.451 | 6.09 | 44.0 | 18.8 | 242 | 1.9 | 5.24 to 6.38 (3) | no | 0.2 s, 40.1× sooner |
| fastText | `train_supervised(epoch=5, lr=1.0, dim=50)` | 45.17% | 2.874 | 18.86 | 147.3 | 9.7 | 167 | 1.1 | 18.79 to 19.09 (3) | no | 0.2 s, 124.1× sooner |
| fastText | `train_supervised(epoch=10, lr=1.0, dim=100)` | 47.30% | 3.175 | 56.81 | 451.3 | 18.8 | 176 | 1.8 | 54.71 to 58.11 (3) | no | 0.2 s, 373.8× sooner |
| Vowpal Wabbit | `--plt K --kary_tree 64 -b 28 --adaptive -l 4 --passes 3` | 45.36% |  | 19.69 | 24.4 | 166.8 | 931 | 1.0 | 19.62 to 21.04 (3) | yes | 0.2 s, 129.5× sooner |
| scikit-learn | `LogisticRegression(C=30, solver='saga', max_iter=5)` | 51.22% | 2.814 | 50.36 | 51.9 | 413.6 | 2,566 | 0.3 | 46.23 to 55.97 (3) | yes | 0.2 s, 248.1× sooner |

### Places: 170,000 rows, 15,800 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 37.57% | 4.635 | 0.61 | 4.4 | 23.4 | 178 | 0.4 | 0.56 to 0.63 (3) | yes |  |
| rotamax | `--epochs 2` | 43.56% | 4.211 | 0.79 | 6.0 | 32.2 | 186 | 0.5 | 0.74 to 0.83 (3) | yes |  |
| rotamax | `--epochs 3` | 45.19% | 4.124 | 0.97 | 7.5 | 28.3 | 192 | 0.5 | 0.89 to 1.14 (3) | yes |  |
| rotamax | `--epochs 5` | 46.05% | 4.088 | 1.31 | 10.2 | 26.2 | 188 | 0.5 | 1.31 to 1.58 (3) | yes |  |
| rotamax | `(defaults)` | 46.50% | 4.091 | 2.29 | 17.1 | 22.8 | 182 | 0.4 | 2.17 to 2.44 (3) | yes |  |
| rotamax | `--exact` | 43.33% | 4.693 | 21.02 | 164.2 | 285.5 | 724 | 1.2 | 19.21 to 21.43 (3) | yes |  |
| napkinXC | `PLT()` | 42.47% | 4.381 | 13.75 | 72.5 | 115.9 | 416 | 2.2 | 13.34 to 13.86 (3) | no | 0.8 s, 17.3× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=2)` | 44.65% |  | 14.00 | 77.9 | 72.9 | 397 | 1.3 | 13.70 to 14.92 (3) | no | 1.0 s, 14.4× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 46.22% |  | 31.36 | 181.9 | 196.8 | 411 | 5.6 | 30.92 to 34.00 (3) | no | 2.3 s, 13.7× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=2, ensemble=3)` | 47.04% |  | 37.38 | 214.6 | 217.9 | 413 | 7.1 | 34.37 to 41.46 (3) | no | **never**: 0.54 points short |
| PECOS | `XLinearModel()` | 44.36% |  | 8.18 | 51.5 | 40.0 | 401 | 1.7 | 7.34 to 8.78 (3) | yes | 1.0 s, 8.4× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 43.87% |  | 4.00 | 18.3 | 80.4 | 553 | 4.1 | 3.92 to 4.38 (3) | no | 1.0 s, 4.1× sooner |
| Omikuji | `HyperParam()` | 46.23% |  | 7.39 | 43.2 | 241.9 | 847 | 4.2 | 7.36 to 8.82 (3) | no | 2.3 s, 3.2× sooner |
| LIBLINEAR | `-s 1 -c 1 -B 1 -m 8` |  |  | 5.30 |  |  | 237 |  |  |  | crashed: SIGSEGV |
| fastText | `train_supervised(loss='ns', neg=20, epoch=10, lr=0.5)` | 41.60% | 4.972 | 7.42 | 47.6 | 84.0 | 334 | 23.5 | 6.46 to 8.72 (3) | no | 0.8 s, 9.3× sooner |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 55.26% | 3.867 | 14.86 | 110.9 | 84.0 | 334 | 23.4 | 14.67 to 17.99 (3) | no | **never**: 8.76 points short |
| fastText | `train_supervised(loss='ns', neg=20, epoch=100, lr=0.5)` | 64.06% | 2.851 | 56.20 | 440.5 | 84.0 | 334 | 21.9 | 55.99 to 61.32 (3) | no | **never**: 17.56 points short |
| Vowpal Wabbit | `--plt K --kary_tree 16 -b 28 --adaptive -l 4` | 31.23% |  | 17.55 | 21.1 | 344.9 | 2,181 | 1.7 | 17.35 to 18.64 (3) | yes | 0.6 s, 29.0× sooner |

## Earlier: rotamax and napkinXC on an idle machine, 8 cores for each run

Versions: napkinXC 0.7.2, rotamax 0c9bb97.

| Data | One tuned napkinXC tree | rotamax at its quickest | With no options |
| --- | --- | --- | --- |
| WordNet | 52.3% in 4.0 s | `--epochs 2`: 53.2% in 0.24 s; 16.9× sooner | `(defaults)`: 54.7% in 0.61 s; 6.5× sooner |
| Places | 44.7% in 14.5 s | `--epochs 3`: 44.8% in 0.93 s; 15.7× sooner | `(defaults)`: 46.4% in 2.27 s; 6.4× sooner |
| Catalogue | 75.7% in 34.9 s | `--epochs 3`: 76.4% in 1.28 s; 27.2× sooner | `(defaults)`: 77.1% in 3.40 s; 10.2× sooner |

### WordNet: 85,000 rows, 2,404 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 49.22% | 2.893 | 0.18 | 1.8 | 5.2 | 74 | 0.1 | 0.15 to 0.23 (3) | yes |  |
| rotamax | `--epochs 2` | 53.17% | 2.569 | 0.24 | 2.2 | 7.7 | 75 | 0.1 | 0.22 to 0.24 (3) | yes |  |
| rotamax | `--epochs 3` | 53.83% | 2.470 | 0.30 | 2.8 | 8.6 | 75 | 0.1 | 0.27 to 0.31 (3) | yes |  |
| rotamax | `--epochs 5` | 54.55% | 2.392 | 0.35 | 3.2 | 8.8 | 76 | 0.1 | 0.33 to 0.37 (3) | yes |  |
| rotamax | `(defaults)` | 54.70% | 2.375 | 0.61 | 5.1 | 10.4 | 74 | 0.1 | 0.59 to 0.66 (3) | yes |  |
| rotamax | `--exact` | 52.85% | 2.600 | 1.46 | 11.6 | 32.9 | 107 | 0.2 | 1.37 to 1.51 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=0.5)` | 51.57% |  | 3.42 | 17.0 | 8.5 | 214 | 0.3 |  |  | 0.2 s, 14.5× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 52.33% |  | 3.99 | 19.6 | 10.1 | 213 | 0.2 | 3.76 to 4.12 (3) | no | 0.2 s, 16.9× sooner |
| napkinXC | `PLT()` | 51.40% | 2.666 | 4.59 | 23.5 | 17.9 | 212 | 0.5 |  |  | 0.2 s, 19.5× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=2)` | 51.58% |  | 5.55 | 25.9 | 11.2 | 213 | 0.2 |  |  | 0.2 s, 23.5× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 54.32% |  | 10.34 | 50.0 | 30.1 | 223 | 1.0 | 9.07 to 10.55 (3) | no | 0.4 s, 29.1× sooner |

### Places: 170,000 rows, 15,800 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 36.94% | 4.836 | 0.56 | 4.0 | 24.4 | 195 | 0.4 | 0.53 to 0.64 (3) | yes |  |
| rotamax | `--epochs 2` | 43.11% | 4.381 | 0.79 | 5.7 | 34.3 | 190 | 0.4 | 0.67 to 0.88 (3) | yes |  |
| rotamax | `--epochs 3` | 44.83% | 4.297 | 0.93 | 7.0 | 31.4 | 190 | 0.4 | 0.89 to 0.99 (3) | yes |  |
| rotamax | `--epochs 5` | 45.99% | 4.245 | 1.21 | 9.4 | 31.3 | 192 | 0.3 | 1.09 to 1.32 (3) | yes |  |
| rotamax | `(defaults)` | 46.37% | 4.177 | 2.27 | 16.8 | 32.6 | 193 | 0.4 | 1.89 to 2.42 (3) | yes |  |
| rotamax | `--exact` | 43.44% | 4.696 | 22.51 | 176.9 | 285.8 | 531 | 1.1 | 22.00 to 26.01 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 43.90% |  | 12.54 | 69.3 | 65.9 | 394 | 1.5 | 10.96 to 13.39 (3) | no | 0.9 s, 13.5× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=0.5)` | 41.64% |  | 13.39 | 65.2 | 54.3 | 393 | 1.5 |  |  | 0.8 s, 17.0× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=2)` | 44.66% |  | 14.51 | 83.3 | 72.9 | 397 | 1.3 |  |  | 0.9 s, 15.7× sooner |
| napkinXC | `PLT()` | 42.47% | 4.381 | 14.60 | 80.7 | 115.9 | 409 | 2.3 |  |  | 0.8 s, 18.6× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 46.25% |  | 29.12 | 169.2 | 196.8 | 406 | 5.5 | 27.38 to 35.69 (3) | no | 2.3 s, 12.9× sooner |

### Catalogue: 1,000,000 rows, 4,000 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 70.60% | 1.537 | 0.64 | 5.2 | 22.6 | 388 | 0.5 | 0.57 to 0.69 (3) | yes |  |
| rotamax | `--epochs 2` | 75.03% | 1.284 | 0.97 | 7.7 | 35.5 | 423 | 0.6 | 0.84 to 1.03 (3) | yes |  |
| rotamax | `--epochs 3` | 76.36% | 1.062 | 1.28 | 10.0 | 46.2 | 456 | 0.6 | 1.15 to 1.36 (3) | yes |  |
| rotamax | `--epochs 5` | 76.88% | 1.004 | 1.84 | 14.2 | 59.0 | 445 | 0.6 | 1.78 to 1.88 (3) | yes |  |
| rotamax | `(defaults)` | 77.13% | 0.956 | 3.40 | 25.7 | 92.2 | 428 | 0.6 | 3.37 to 3.63 (3) | yes |  |
| rotamax | `--exact` | 73.37% | 1.309 | 16.96 | 130.6 | 220.5 | 468 | 1.0 | 16.45 to 20.33 (3) | yes |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 75.69% |  | 34.88 | 201.6 | 70.1 | 1,681 | 1.9 | 34.75 to 46.42 (3) | no | 1.3 s, 27.2× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=0.5)` | 75.58% |  | 41.14 | 220.2 | 55.0 | 1,680 | 2.2 |  |  | 1.3 s, 32.1× sooner |
| napkinXC | `PLT()` | 74.13% | 1.222 | 74.81 | 425.9 | 127.6 | 1,664 | 3.7 |  |  | 1.0 s, 76.7× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 77.00% |  | 108.26 | 611.1 | 209.4 | 1,740 | 7.1 | 94.85 to 117.23 (3) | no | 3.4 s, 31.8× sooner |

## Earlier: a busy machine, 8 cores for each run

Versions: LIBLINEAR 2.50.0, Omikuji 0.5.2, PECOS 1.2.8, Spark MLlib 4.3.0, Vowpal Wabbit 9.11.9, fastText 0.9.3, napkinXC 0.7.2, rotamax 6ec2432, scikit-learn 1.9.1.

| Data | One tuned napkinXC tree | rotamax at its quickest | With no options |
| --- | --- | --- | --- |
| WordNet | 52.3% in 7.5 s | `--epochs 2`: 53.2% in 0.35 s; 21.6× sooner | `(defaults)`: 54.7% in 0.85 s; 8.8× sooner |
| Places | 43.9% in 14.7 s | `--epochs 3`: 44.8% in 0.91 s; 16.2× sooner | `(defaults)`: 46.4% in 1.94 s; 7.6× sooner |
| Catalogue | 75.7% in 48.7 s | `--epochs 3`: 76.4% in 2.12 s; 23.0× sooner | `(defaults)`: 77.1% in 3.45 s; 14.1× sooner |

### WordNet: 85,000 rows, 2,404 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 1` | 49.22% | 2.893 | 0.32 | 1.3 | 5.2 | 72 | 0.1 | 0.30 to 0.34 (2) | yes |  |
| rotamax | `--epochs 2` | 53.17% | 2.569 | 0.35 | 1.6 | 7.7 | 74 | 0.1 | 0.16 to 0.62 (4) | yes |  |
| rotamax | `--epochs 3` | 53.83% | 2.470 | 0.39 | 2.0 | 8.6 | 74 | 0.1 | 0.22 to 1.47 (4) | yes |  |
| rotamax | `(defaults)` | 54.70% | 2.375 | 0.85 | 3.7 | 10.4 | 74 | 0.1 | 0.43 to 1.49 (4) | yes |  |
| rotamax | `--exact` | 52.85% | 2.600 | 1.71 | 10.9 | 32.9 | 107 | 0.2 |  |  |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 52.32% |  | 7.47 | 30.3 | 10.1 | 213 | 0.2 | 6.75 to 7.61 (3) | no | 0.3 s, 21.6× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 54.33% |  | 13.73 | 53.0 | 30.1 | 224 | 0.8 |  |  | 0.8 s, 16.2× sooner |
| PECOS | `XLinearModel()` | 52.64% |  | 3.24 | 10.5 | 8.3 | 186 | 0.8 |  |  | 0.3 s, 9.3× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 52.30% |  | 1.28 | 6.0 | 11.1 | 192 | 1.4 |  |  | 0.3 s, 3.7× sooner |
| Omikuji | `HyperParam()` | 53.83% |  | 4.24 | 16.6 | 32.7 | 246 | 1.7 |  |  | 0.4 s, 10.8× sooner |

### Places: 170,000 rows, 15,800 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 2` | 43.11% | 4.381 | 0.74 | 5.1 | 34.3 | 189 | 0.4 | 0.71 to 1.22 (3) | yes |  |
| rotamax | `--epochs 1` | 36.94% | 4.836 | 0.78 | 3.3 | 24.4 | 193 | 0.5 |  |  |  |
| rotamax | `--epochs 3` | 44.83% | 4.297 | 0.91 | 5.8 | 31.4 | 189 | 0.5 | 0.87 to 4.26 (3) | yes |  |
| rotamax | `(defaults)` | 46.37% | 4.177 | 1.94 | 12.5 | 32.6 | 189 | 0.4 | 1.60 to 6.31 (3) | yes |  |
| rotamax | `--exact` | 43.44% | 4.696 | 28.16 | 152.4 | 285.8 | 533 | 3.9 |  |  |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 43.90% |  | 14.66 | 68.1 | 65.9 | 393 | 1.3 | 12.02 to 24.37 (3) | no | 0.9 s, 16.2× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 46.23% |  | 40.49 | 175.0 | 196.8 | 407 | 6.4 |  |  | 1.9 s, 20.9× sooner |
| PECOS | `XLinearModel()` | 44.36% |  | 8.47 | 31.6 | 40.0 | 396 | 2.0 |  |  | 0.9 s, 9.3× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 43.85% |  | 3.40 | 15.8 | 80.7 | 494 | 3.1 |  |  | 0.9 s, 3.8× sooner |
| Omikuji | `HyperParam()` | 46.42% |  | 9.53 | 47.5 | 240.6 | 867 | 9.9 |  |  | **never**: 0.05 points short |
| LIBLINEAR | `-s 1 -c 1 -B 1 -m 8` |  |  | 16.60 |  |  | 237 |  |  |  | crashed: SIGSEGV |
| fastText | `train_supervised(loss='hs', epoch=25, lr=0.5)` | 27.99% | 6.846 | 8.10 | 54.3 | 84.0 | 260 | 0.6 |  |  | 0.7 s, 11.0× sooner |
| fastText | `train_supervised(loss='ns', neg=20, epoch=10, lr=0.5)` | 41.61% | 4.975 | 8.67 | 47.0 | 84.0 | 335 | 20.7 |  |  | 0.7 s, 11.8× sooner |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 54.97% | 3.834 | 15.37 | 100.5 | 84.0 | 335 | 14.9 | 13.01 to 17.47 (3) | no | **never**: 8.60 points short |
| Vowpal Wabbit | `--plt K --kary_tree 16 -b 28 --adaptive -l 4` | 31.23% |  | 19.86 | 22.9 | 344.9 | 2,181 | 2.8 |  |  | 0.7 s, 27.0× sooner |
| scikit-learn | `SGDClassifier(alpha=1e-6, max_iter=1, tol=None, n_jobs=8)` |  |  | 60.20 |  |  | 2,005 |  |  |  | timed out |
| Spark MLlib | `LogisticRegression(maxIter=5, regParam=2e-7)` |  |  | 17.20 |  |  | 2,118 |  |  |  | crashed: pyspark.errors.exceptions.captured.IllegalArgumentException: requirement failed: 15800 x 196036 dens |

### Catalogue: 1,000,000 rows, 4,000 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rotamax | `--epochs 2` | 75.03% | 1.284 | 1.16 | 7.9 | 35.5 | 455 | 0.7 | 0.85 to 2.59 (3) | yes |  |
| rotamax | `--epochs 1` | 70.60% | 1.537 | 1.24 | 5.7 | 22.6 | 373 | 0.8 |  |  |  |
| rotamax | `--epochs 3` | 76.36% | 1.062 | 2.12 | 9.9 | 46.2 | 425 | 0.7 | 1.54 to 3.27 (3) | yes |  |
| rotamax | `(defaults)` | 77.13% | 0.956 | 3.45 | 22.5 | 92.2 | 452 | 0.5 | 3.29 to 3.86 (3) | yes |  |
| rotamax | `--exact` | 73.37% | 1.309 | 20.56 | 129.6 | 220.5 | 464 | 1.4 |  |  |  |
| napkinXC | `PLT(loss='l2', liblinear_c=1)` | 75.70% |  | 48.74 | 214.4 | 70.1 | 1,681 | 2.0 | 47.70 to 66.74 (3) | no | 2.1 s, 23.0× sooner |
| napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 76.99% |  | 152.08 | 657.9 | 209.4 | 1,732 | 9.5 |  |  | 3.4 s, 44.1× sooner |
| PECOS | `XLinearModel()` | 76.61% |  | 18.01 | 107.5 | 61.4 | 911 | 6.7 |  |  | 3.4 s, 5.2× sooner |
| Omikuji | `HyperParam(n_trees=1)` | 76.05% |  | 16.93 | 84.8 | 77.5 | 1,598 | 14.6 |  |  | 2.1 s, 8.0× sooner |
| Omikuji | `HyperParam()` | 77.00% |  | 40.41 | 229.8 | 231.9 | 2,111 | 14.9 |  |  | 3.4 s, 11.7× sooner |

## Earlier: the slow learners on 4 cores, a limit of 300 s, start-up not timed

Versions: LIBLINEAR 2.50.0, Spark MLlib 4.3.0, Vowpal Wabbit 9.11.9, fastText 0.9.3, scikit-learn 1.9.1.

### WordNet: 85,000 rows, 2,404 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| LIBLINEAR | `-s 4 -c 0.5 -B 1` | 51.92% |  | 81.25 |  |  | 3,317 | 0.6 |  |  |  |
| LIBLINEAR | `-s 4 -c 1 -B 1` | 53.30% |  | 92.59 |  |  | 3,317 | 0.6 | 90.89 to 94.28 (2) | yes |  |
| LIBLINEAR | `-s 1 -c 1 -B 1 -m 4` | 52.43% |  | 171.66 |  |  | 985 | 0.6 |  |  |  |
| LIBLINEAR | `-s 0 -c 30 -B 1 -m 4` |  |  | 300.00 |  |  | 672 |  |  |  | timed out |
| LIBLINEAR | `-s 2 -c 1 -B 1 -m 4` |  |  | 300.10 |  |  | 990 |  |  |  | timed out |
| fastText | `train_supervised(loss='hs', epoch=50, lr=0.5)` | 28.49% | 6.468 | 9.17 |  |  | 172 | 0.1 | 8.27 to 10.07 (2) | no |  |
| fastText | `train_supervised(loss='ns', neg=20, epoch=25, lr=0.5)` | 40.99% | 3.435 | 9.26 |  |  | 232 | 1.7 |  |  |  |
| fastText | `train_supervised(epoch=5, lr=1.0, dim=50)` | 44.52% | 2.867 | 29.06 |  |  | 162 | 1.0 |  |  |  |
| fastText | `train_supervised(epoch=10, lr=1.0, dim=100)` | 47.45% | 3.121 | 109.70 |  |  | 172 | 1.7 |  |  |  |
| fastText | `train_supervised(epoch=25, lr=0.5, dim=100)` | 45.40% | 3.296 | 259.95 |  |  | 172 | 1.9 |  |  |  |
| Vowpal Wabbit | `--recall_tree K -b 26 --passes 3` | 19.07% |  | 15.43 |  | 181.0 | 948 | 0.5 |  |  |  |
| Vowpal Wabbit | `--plt K --kary_tree 64 -b 28 --adaptive -l 4 --passes 3` | 45.36% |  | 18.98 |  | 167.0 | 927 | 0.8 | 18.45 to 19.52 (2) | yes |  |
| Vowpal Wabbit | `--oaa K --oaa_subsample 64 -b 28 --adaptive --invariant -l 4 --passes 3` | 45.13% | 3.106 | 33.66 |  | 458.0 | 2,325 | 1.7 |  |  |  |
| Vowpal Wabbit | `--plt K --kary_tree 64 -b 28 --adaptive -l 4 --passes 10` | 44.17% |  | 51.92 |  | 167.0 | 927 | 0.9 |  |  |  |
| Vowpal Wabbit | `--oaa K --oaa_subsample 256 -b 28 --adaptive --invariant -l 4 --passes 5` | 45.59% | 3.385 | 87.96 |  | 989.0 | 2,837 | 2.6 |  |  |  |
| Vowpal Wabbit | `--oaa K -b 28 --adaptive --invariant -l 4 --passes 2` | 47.91% | 3.102 | 97.78 |  | 1,227.0 | 2,837 | 3.1 |  |  |  |
| scikit-learn | `LogisticRegression(C=30, max_iter=30)` |  |  | 9.10 |  |  | 3,774 |  |  |  | crashed: SIGSEGV |
| scikit-learn | `SGDClassifier(alpha=1e-6, max_iter=5, tol=None, n_jobs=4)` | 49.02% |  | 37.90 |  |  | 568 | 0.7 | 34.49 to 41.31 (2) | yes |  |
| scikit-learn | `LogisticRegression(C=30, solver='saga', max_iter=5)` | 51.22% | 2.814 | 48.22 |  |  | 2,583 | 0.3 |  |  |  |
| scikit-learn | `SGDClassifier(loss='modified_huber', alpha=1e-5, max_iter=10, tol=None, n_jobs=4)` | 50.79% | 4.853 | 94.65 |  |  | 568 | 0.8 |  |  |  |
| Spark MLlib | `LogisticRegression(maxIter=20, regParam=4e-7, standardization=False)` |  |  | 300.10 |  |  | 23,771 |  |  |  | timed out |
| Spark MLlib | `LogisticRegression(maxIter=5, regParam=4e-7)` |  |  | 300.20 |  |  | 23,777 |  |  |  | timed out |

### Catalogue: 1,000,000 rows, 4,000 classes

| Learner | Options | Top-1 | Log-loss | Seconds | CPU seconds | Model MiB | Peak MiB | Predict s | Range (runs) | Repeatable | rotamax matches it in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| LIBLINEAR | `-s 4 -c 1 -B 1` |  |  | 10.70 |  |  | 540 |  |  |  | crashed: SIGABRT |
| LIBLINEAR | `-s 1 -c 1 -B 1 -m 4` |  |  | 300.10 |  |  | 1,127 |  |  |  | timed out |
| fastText | `train_supervised(loss='hs', epoch=5, lr=0.5)` | 63.14% | 1.730 | 15.08 |  |  | 200 | 1.5 | 14.56 to 15.60 (2) | no |  |
| fastText | `train_supervised(loss='ns', neg=20, epoch=10, lr=0.25)` | 55.26% | 2.428 | 57.76 |  |  | 255 | 30.6 |  |  |  |
| fastText | `train_supervised(epoch=2, lr=1.0, dim=50)` | 68.07% | 1.258 | 240.51 |  |  | 179 | 17.9 |  |  |  |
| Vowpal Wabbit | `--plt K --kary_tree 64 -b 28 --adaptive -l 2` | 71.80% |  | 85.12 |  | 990.0 | 3,884 | 5.7 |  |  |  |
| Vowpal Wabbit | `--plt K --kary_tree 16 -b 28 --adaptive -l 2 --passes 3` | 69.16% |  | 109.38 |  | 445.0 | 2,463 | 2.9 |  |  |  |
| Vowpal Wabbit | `--oaa K --oaa_subsample 64 -b 29 --adaptive --invariant -l 2` | 61.26% | 2.091 | 212.27 |  | 2,345.0 | 8,349 | 17.8 |  |  |  |
| scikit-learn | `LogisticRegression(C=30, max_iter=30)` |  |  | 39.10 |  |  | 25,411 |  |  |  | out of memory |
| scikit-learn | `SGDClassifier(alpha=1e-7, max_iter=1, tol=None, n_jobs=4)` |  |  | 300.10 |  |  | 1,619 |  |  |  | timed out |
| Spark MLlib | `LogisticRegression(maxIter=5, regParam=3e-8)` |  |  | 99.50 |  |  | 23,191 |  |  |  | crashed: java.lang.OutOfMemoryError: Java heap space |
