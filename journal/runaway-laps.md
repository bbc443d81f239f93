# Laps that ran away

On 128 machines, about 20 of `whole`'s 2,671 laps [ran away in the last epoch](idle-nodes.md), which cost 18 s. A lap's tiles became ten times as slow at some point, and then recovered only slowly.

## The cause

It shows on one machine if the example blocks are small. A throwaway build dealt 4.5 million rows of `synth --listings --whole`, in 16,250 classes, into 1,000 blocks. It printed each lap's work and its [screening](screening.md) state 40 times.

In one lap of the last epoch, bucket 8 had scored 248 rows, whose root mean square mass was 0.00005. **Then one row had a mass of 1, which made that 0.06.** Buckets may not fall with the hint, so the eight above it rose too.
The rows scored went from about 140 in each fortieth of the lap to 1,500, and were still 450 at its end.

We had guessed that much, but by our arithmetic it could not make a full tile ten times as slow. There is a second cause. Hints may cost a share of what scoring costs, so the hint threshold fell from 2.2 to 0.6.
That multiplied the hints' work, and lifted more rows into the buckets that had risen.

Small data has such laps too, but they are short beside an epoch. With 1,000 threads, the epoch waits for the longest.

## The options

*Work* is the kernel's own count of what hints and scoring cost, in its rough seconds, so the busy machine does not affect it. A lap's *growth* is its work in the last epoch against the one before.
Each row is one run of three epochs without the embedding, on 100,000 test rows.

| Titles and descriptions, 1,000 tiles in a lap | Work in each epoch | Laps that doubled, of 507 | Largest growth | Top-1 | Log-loss | Fingerprint |
|---|---|---|---|---|---|---|
| As it was | 12.9, 4.4, 3.7 | 2 | 5.7 | 71.02 | 1.4675 | f9543c12160d |
| A memory of a sixteenth of the lap | 10.9, 5.2, 4.2 | 2 | 3.9 | 71.06 | 1.4662 | be8285544090 |
| **A limit on growth** | 10.0, 4.2, 3.7 | 0 | 1.6 | 71.08 | 1.4630 | d0fa6cc532b3 |

| Titles, 2,200 tiles in a lap | Work in each epoch | Laps that doubled | Largest growth | Top-1 | Log-loss | Fingerprint |
|---|---|---|---|---|---|---|
| As it was | 5.8, 2.6, 2.8 | 10 | 2.8 | 71.12 | 1.4956 | 5266d6e175fa |
| **A limit on growth** | 4.9, 2.4, 2.1 | 0 | 1.3 | 71.09 | 1.4950 | 214e39ae404b |

- **A shorter memory was our first plan, and it fails.** A sixteenth is what 2,048 tiles are of the full job's lap. A bucket then remembers fewer rows, so an unlucky one counts for more. The later epochs took 13 to 17% more work.
- **One tile may now multiply a bucket's sum of squares by at most four,** which doubles its probability. It starts from the sum that the least probability stands for, if that is more. One row then changes little, and a bucket that really has such rows still rises within a few of them.
  Masses and gradients are still divided by the true probability. Accuracy is the same, and both jobs took 15% less work in all. Their processor time, with ingest, fell from 664 to 562 s and from 271 to 265, on a very busy machine.

The limit applies to data of **over 2,048 example blocks,** as any of over 123 million rows has. Other models keep their bits. It would probably help smaller data too, but we have measured only these two jobs,
and a lap of few tiles has to learn its buckets faster. **The gain on 128 machines has not been measured.**
