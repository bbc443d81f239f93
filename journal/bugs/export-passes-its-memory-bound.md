# export-passes-its-memory-bound

**How it showed.** Exporting a model of 15.8 million terms took 931 MiB, where about 512 MiB are promised.

**The cause.** The client joined the catalogue's pages and parsed them, and the writer then copied them again.

**The fix.** An export opens only the catalogue's header, and checks the fingerprint with the pages' digests. The pages
go to the new folder one at a time, and the files that repeat the catalogue are made by reading them back from there.
`train` makes those files with the same code.

**The test.** `an_export_never_holds_the_whole_vocabulary`, in `crates/cli/tests/retrain/queries.rs`.

**The cost.** The saved catalogue is read three more times. A model that is open for queries, as in Python, still holds
its vocabulary, and fetches it again when it is exported. `compact` holds it too, and its guide now says so.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
