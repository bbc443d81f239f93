# `cluster up --archive` marked an empty mount point

**How it showed.** The line that had first started the cluster was repeated while the volume was away. The next model was written
to the mount point and expired, and its name then gave the week before's answers.

**Cause.** Every `--archive` made the mark, and all marks were alike.

**Fix.** Only an address that the policy does not have yet gets a mark. A new mark has a random text, which the policy records and
each writer compares. An earlier release's empty mark is never changed, so that clusters which share it keep working. A repeated
`cluster up` changes nothing. A repeated `policy --archive` accepts another mark that is there.

**Test.** `test_only_the_first_choice_of_a_folder_marks_it` in `python/tests/test_archive.py`.

**Cost.** To begin an empty archive at the same path, the admin makes the mark by hand. We first advised `policy --archive none`
and a new choice, but the jobs that were waiting for the archive would have expired in between. The policy and a job's progress
each have one more field.

**Found by:** a tester.
