# Admitted jobs stalled on tight disks

**How it showed.** A job that had to read its file again repeated a step for ever, because its summary of 4 MiB fitted
on none of 24 disks of 3 MiB. In the simulator, seed 82203347 (`--tight-disks --data text`) repeated `NumberFeatures`
with "no node has room on its disk".

**Causes.** A summary was one object. And the size of the summary stood in for that of the step's small results, so in
that seed every disk was ruled out before anything had been tried.

**Fix.** Summaries are saved in parts of at most 1/32 of the mean disk. An estimate only orders the candidates for a
save, and rules none out. An admitted job whose steps keep failing for lack of disk also measures its files once without
saving, and so notices if they have grown.

**Tests.** `a_summary_that_is_larger_than_any_disk_is_saved_in_parts`, and
`a_task_may_try_to_save_though_the_estimate_of_its_output_fits_nowhere`.

**Cost.** The messages that name a summary list its parts.
