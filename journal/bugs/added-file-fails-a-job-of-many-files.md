# An added file failed a job of very many files

**How it showed.** A job had read 16,385 `--shared` files. After one more was added to the folder, its lost data could not be read
again.

**Cause.** The hashes of the names were in the job's progress, which every commit writes, so a longer list was not stored at all.

**Fix.** A long list has a record of its own, `jobs/N/file_names`, which is written once. Scoring jobs and `--data-of` use it too.
The hashes now have 48 random bits. They had 31, so with 80,000 files about one added file in 27,000 would have passed for one of
the job's. Stored short hashes are still understood.

**Tests.** The case of this name in `tests/bugs`, and those in `wire/src/input.rs`.

**Cost.** Each file takes 16 bytes of records, where it took 11 or none. Admission counts them with the job's metadata.

**Found by:** a tester.
