# A job trained on files that were put in place after `submit` had returned

**How it showed.** A `--shared` file was replaced, after the job was admitted, by one with the same numbers of rows, non-zeros,
features and classes. With no fault the job gave the first file's model. If the leader was killed, or the job was queued for
disk, it gave the second's, with no warning.

**Cause.** Until its data is stored, a job may have to list and read its files again. The versions of the files were only in
the leader's memory, and the later reading was compared with the admitted one by its shape alone.

**Fix.** Parsing hashes each row, and combines the hashes so that the result depends on their order but not on the cut into
pieces. Admission records that, together with the hash of the catalogue's header. A later reading that differs fails the job.

Recording the files' versions was considered. Their sample misses a change in the middle of a file, and their times differ
between machines that have their own copies.

**Tests.** `a_job_does_not_train_on_files_that_have_changed_since_it_was_admitted` in
`crates/sim/tests/regressions/absences.rs`, and the test in `crates/data/src/ingest/rows_hash.rs`.

**Cost.** One hash for each row that is parsed, whose time was not measured, and a field in a message and in a record. The job
fails, and cannot give the first file's model, because those rows are no longer anywhere. To keep them, a queued job would need
the disk that it is waiting for.

**Found by:** a tester of the core.
