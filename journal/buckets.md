# A bucket as fast as a disk

## The problem

Every large run had read local disks, but users' tables are in buckets. With 50 ms a request and 80 MB/s a connection, release 0.10.0
took 120 s for 1,000 small Parquet files, against 7 s from a disk. Only parsers had requests under way, a file took eight
requests, pages came one by one, and choosing text features fetched everything twice. Exporting 5 MB took 6.1 s, and archiving it 10.7 s.

**The roofline** is one request for each small file and each needed byte once, all hidden behind the parsers. A thread parses at most
about 200 MB or 500 small files a second, so it needs 16 MiB or 32 files on their way.

## The design

- **A reader's plan** lists the ranges that it will want, in order: whole small files, the chosen columns of its row groups, or a piece
  of text with the margins around its cuts. Sizes and versions come from the listing. The next files' columns are planned from their tails.
- **What is fetched ahead is only a cache.** It takes spare memory, is the first to be evicted, and is used only if its answer named the
  listed version. If it is not there, the reader makes the requests that it always made, so those alone have errors and retries.
- **It stays until its room is needed,** so the second reading of small text is free. A cluster gives each piece to the same node again.
- **A listing** begins further runs of pages at guessed keys. A run ends only at a key that another has seen, so no guess can lose a key.
  It leaps over a Delta log, which is then read from `_last_checkpoint` on. Among many small objects, only those whose names give no format are looked at.
- **Models and answers** are written, read back and moved side by side, in a thirty-second of the process's memory. A node takes one more
  part of a scoring job than it has threads, which waits for its bucket while the others are scored.

A sparse copy on the local disk would have needed no permits. It was not built, because a pod's temporary folder may be missing or in memory.

## Measured

`benches/buckets/run.py`, on MinIO, with 500,000 rows and four threads. The last two columns are three runs, on a machine that ran only
the benchmark's four parts side by side. Its first run was disturbed, and was cut off before the later rows. The earlier release was run once, on a busy machine.

| `train` | 0.10.0: s, requests, bytes over needed | Requests, bytes over needed | Disk, s | Bucket, s |
|---|---|---|---|---|
| 1,000 Parquet files | 120, 8,009, 2.08 | 1,009, 1.00 | 6.5, 3.4, 3.6 | 6.8, 3.7, 4.0 |
| Delta, 990 files | | 1,100, 1.00 | 6.7, 4.0, 4.3 | 7.0, 5.0, 4.6 |
| 1,000 CSV files | | 1,009, 1.00 | 5.9, 3.8, 3.9 | 5.6, 4.4, 4.0 |
| One row group of 30 numbers | 74, 895, 3.31 | 316, 1.00 | 3.5, 3.2, 2.8 | 3.4, 4.3, 3.5 |
| Two row groups of vectors | 12, 270, 1.27 | 114, 1.00 | 0.5, 0.7, 0.6 | 1.4, 1.5, 1.5 |
| One CSV file | 26, 439, 8.16 | 66, 1.00 | 4.8, 3.5 | 5.3, 4.1 |
| 100 files, mostly of an unread column | 32, 1,009, 4.17 | 309, 1.00 | 4.1, 3.2 | 4.9, 4.2 |

| On four nodes | Disk, s | Bucket, s | Target |
|---|---|---|---|
| `submit`, each table | 1.1 to 9.6 | 1.3 to 8.3 | Met in all 17 runs. The worst was 5.4 against 3.6. |
| Scoring 1,000 Parquet files | 10.4, 6.1, 5.8 | 8.4, 6.6, 6.6 | Met |
| Scoring one CSV file | 5.8, 4.7, 4.5 | 7.2, 8.2, 6.6 | 1.5 times: missed once, at 1.74 |
| Exporting 136 MB | 1.2, 0.7, 0.7 | 4.3, 4.9, 3.2 | 6 s: met |
| Archiving it, with a second machine's check | 1.8, 1.0, 1.0 | 6.6, 6.3, 8.2 | 6 s: missed |
| `run`, from start to exit | 10.2, 10.2 | 13.2, 15.0 | |

Some changes by themselves, on the busy machine:

- Before a second reading went to the same node, clusters fetched 1.62 to 1.98 times the bytes of the text tables. Now it is 1.00 to 1.08.
- With only the reading ahead, a scoring job took 2.2 and 2.5 times its time on a disk. Each part waited for nine requests in turn, and the parts were moved into sight one by one.
- **A wrong guess:** a window that follows the last read is not enough for 30 columns with pages of 1 MB. The first column ran ahead and filled the
  node's memory, so the others' pages were fetched twice: 1.73 times the bytes. A reader now claims at most two windows, which gave 1.21.
- That left vectors at 1.31 times their bytes, so the window was not the whole cause. A small column claimed again the extents that a large one had passed
  and freed. With passed extents skipped, `submit` fetched 1.00 times the bytes of both numbers and vectors, in one run each on a busy machine.

With `--faults`, on a machine at a load of 110, every job ended and `train` and `submit` still fetched 1.00 to 1.08 times their bytes. Five of those six met their time.
Writing did not (disk against bucket, one run each): scoring 5.8 against 11.7 s and 5.5 against 8.8 s, `run` 14.0 against 25.0 s, export 1.6 against 6.3 s, the archive 1.8 against 14.7 s.

## Other clouds

`gs://`, `az://`, `abfss://` and `s3a://` go through the same code, with another client of `object_store`. Two spellings of one place are compared by `usual_spelling`.
Google has met only a mock, and Azure only Azurite (`make test-azure`).

## What is left

- The archive reads a model back three times, and about 60 requests on its way still wait for each other.
- Nodes do not share a row group, in a bucket or on a disk. Without a page index, each would fetch the pages before its own.
- A cluster's list of files is one message of 8 MiB, which limits it to some tens of thousands. `train` has no such limit.
- A request that is merely slow is not sent again. No real cloud has been tried.
