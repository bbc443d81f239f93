# `policy` with two options expired jobs that neither policy lets go

**How it showed.** `policy --expire-after never --archive none` ended with 0, and deleted four jobs with their only models.

**Found by:** a tester of the operator's tools.

**The cause.** Each option is a change of its own, and the archive always went first. A review between the two saw expiry and no archive.

**The fix.** The archive changes while jobs have the longer of their two lifetimes. That is safe even if the command dies between them.

**The test.** `the_archive_changes_while_jobs_have_the_longer_of_their_two_lifetimes`.

**The cost.** None.
