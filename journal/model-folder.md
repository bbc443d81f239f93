# The model's folder: a few files, and the blocks' own bytes

**The problem.** Format 1 wrote each class block as a file of `f32` rows, and waited for the disk after each.
Training now takes about half a second on WordNet, and `many` has 2,500 blocks, so saving could have taken longer
than training. The folder must still have the same bytes whether `train` or `export` writes it. Blocks reach the
writer in any order, their sizes are not known beforehand, and the model may not fit in memory.

| Option | Why not |
|---|---|
| A file for each block, with one sync of the whole file system at the end | It waits for other programs' writes too, and still makes 2,500 files |
| One file in order of arrival, with an index | The bytes would depend on that order |
| Write every block to a scratch file, and copy them in order at the end | Every byte is written twice, and nothing overlaps with training |
| **Eight files of consecutive blocks. A block whose turn has come is appended, and an early one waits in a scratch file** | Chosen (b1f644a) |

Only the last was built. The files are hashed and synced side by side, each as soon as it has its last block.
A reader checks a block against its digest in the manifest, so it never needs to read a whole file.

The whole save without normalizers, three times each, on 8 threads of a busy machine (load 34 to 48), at 72eb595:

| Model | Weights | Milliseconds |
|---|---|---|
| WordNet | 3.4 MB in 76 blocks | 38, 58, 89 |
| WordNet, `--exact` | 27 MB in 76 blocks | 1938, 96, 69 |
| `many` | about 185 MB in 2,500 blocks | 186, 245, 256 |

The one slow save waited in each of its three steps, probably for other programs that were writing to the same disk.

The folder without its normalizers, at 932d835:

| Data | 655cc66 | Now |
|---|---|---|
| WordNet | 233 MB | 4.2 MB, or 27.7 MB with `--exact` |
| places | 2.8 GB | 20.6 MB |

**What it costs.** The weights are no longer safetensors, so a program that is not rotamax needs the twenty lines
that [the format's page](../docs/model-format.md) gives. Writing `f32` copies beside the blocks would have given up most of the saving.

**Old models** are read as they are, through the same `Weights` trait. Converting them on loading would have rounded
their weights to 16 bits and changed their answers. Two that 655cc66 wrote are kept in `crates/model/tests/format-1`.
