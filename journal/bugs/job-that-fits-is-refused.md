# A job that `plan` said would fit was refused

**How it showed.** `plan --like` said that a job with long labels fitted on disks on which `submit` refused it. The
simulator's seeds 82202627 and 82208774 (`--tight-disks --data text`) missed by 40 and 17 bytes, and 42805122
(`--data table --recipe exact`) was refused too.

**Causes.**

- `plan` knew only the data's shape, even with `--like`.
- The simulator worked out admission's figures with code of its own. It used the real size of the catalogue's pages,
  where admission has only a bound, which is higher if terms tie at `--max-features`.
- In seed 42805122 the merged summary of 44 files fitted on no disk of 74 KiB.

**Fix.** A job's status has the sizes that admission measured, and `plan --like` scales those (`expected_sizes`). For the
same data on the same nodes it agrees with admission to the byte. The leader and the simulator both call
`Measured::of_pieces` and `with_catalogue`. Summaries are saved in parts.

**What cannot be fixed.** Without `--like`, nothing tells `plan` how long the labels are, or how the rows are cut into
files.

**Tests.** `plan_knows_from_an_earlier_job_how_much_disk_long_labels_take`,
`admission_measures_what_the_simulator_expects`, and `a_summary_that_is_larger_than_any_disk_is_saved_in_parts`.

**Cost.** A job's status and its record have new fields.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
