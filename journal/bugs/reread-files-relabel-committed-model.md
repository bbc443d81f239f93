# Files that were read again relabelled a model

**How it showed.** A done `--shared` job lost some objects after its file had been written again with other labels. Its
model then gave the new labels, under the old fingerprint.

**Cause.** A second reading was compared only by its example blocks, and then replaced the whole record of the data.

**Fix.** A second reading is never recorded. Objects are named by their hashes, so it can only add copies of those that
the job has on record.

**Test.** `changed_files_never_replace_a_catalogue_and_the_right_ones_bring_it_back`, in
`crates/sim/tests/regressions/absences.rs`. The simulator's checker refuses any change to a job's data, parent, schedule
or epochs.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
