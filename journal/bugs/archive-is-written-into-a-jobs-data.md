# archive-is-written-into-a-jobs-data

**How it showed.** `policy --archive DATA/archive` ended with 0, on a disk and in a bucket, though a `--shared` job read DATA. `train DATA` then ended with 2 on a model's
file. A scoring job's `--out` there is refused.

**Found by:** a tester.

**The cause.** Nothing compared the archive with the jobs' inputs.

**The fix.** The leader refuses an archive inside a job's input, and the command takes back the mark that it had made there. The other order had the same fault, so a job whose
input holds the archive is refused too. A hidden folder is allowed, since no listing enters it. As for answers, the paths are compared as they are written, so a link can lead round the check.

**The test.** `an_archive_and_a_jobs_files_are_kept_apart_whichever_comes_first`, and the script of this name.
