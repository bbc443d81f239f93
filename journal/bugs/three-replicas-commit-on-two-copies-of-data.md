# Three replicas were committed on two copies of the data

**How it showed.** A job with `--replicas 3` was done while the data and the parent that it had taken from another job
had two copies.

**Cause.** A commit checked only the epoch's own objects, and repair was in no hurry with the others.

**Fix.** The first commit waits until the borrowed objects have the job's number of copies, and they are repaired at
once. It does not wait for an object that no member has.

**Test.** `borrowed_data_and_a_parent_get_their_third_copies_before_the_first_commit`, in
`crates/sim/tests/regressions/absences.rs`. The checker counts those copies at every first commit.

**Cost.** Such a job's first commit waits for the copying, and for nodes that are down with the only copies.

## When the borrowed copies give wrong bytes

Simulator seeds then committed a first epoch with the data on two machines, while every disk gave wrong bytes for a while.
The commit did not wait for an object whose copies were all damaged, but such copies may read well again. It now waits
unless the object is gone for good. Meanwhile the job is stalled, names the object, and gives up its nodes if others need
them. So a job no longer trains on borrowed data whose catalogue is damaged, for a model that could not answer.

**Test.** `borrowed_data_whose_copies_only_seem_damaged_gets_its_third_copy_before_the_first_commit`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
