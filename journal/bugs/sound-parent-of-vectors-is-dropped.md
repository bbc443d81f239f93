
**An attempt that was left out.** It cut the false alarms in 72 batches from 13 to 0 with 0.6.0's parents, and from 10 to 1 with 0.8.0's.
But it missed 7 of 24 true changes of encoder, against 1. It needs a new recipe and protocol, and the whole suite had not been run on it.
