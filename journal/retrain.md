# The retrain on one machine

`python3 benches/retrain` trains `small` for 6 epochs on 24 nodes of 256 MiB, with TLS and links capped at
625 Mbit/s, and checks the fingerprint against `train`'s. These are from a quiet virtual machine with 32 cores,
at 75688e3. Each rests on **one run**. Undisturbed, the job took 65.9 s from submission to the last commit.

| What | Target | Measured | |
|---|---|---|---|
| An epoch against `train` on 24 threads | 1.25× | 1.38× (9.7 s against 7.05 s) | **missed** |
| From submission to the first tile | one epoch | 7.4 s, 0.76 of an epoch | met |
| One node 3× slow in CPU | 1.15× | 1.10× | met |
| One node 3× slow in its link | 1.15× | 1.07× | met |
| A different node 3× slow every 3 s | 1.3× | 1.17× | met |
| One node killed mid-epoch | 9.9 s more | 3.7 s | met |
| The leader killed mid-epoch | 9.9 s more | 5.0 s | met |
| A node killed and restarted twice in every epoch | 2× | 1.30× | met |
| Three jobs together, against their sum | 1.1× | 0.85× | met |
