# The extra copies of shared data were counted nowhere

**How it showed.** Each week one job had two copies, and another took its data with `--replicas 3`. After 15 weeks the user
was charged 82 MB and the disks held 121 MB. The next job was admitted, and waited for disk for ever.

**Cause.** An object that jobs share was counted with the copies of the first job that names it. Repair keeps as many as the
job that asks for the most.

**Fix.** The sums remember how many copies of each object they have counted, and each job is charged for the rest. The same
weeks now count just what the disks hold, and the job that does not fit is refused.

**Test.** `shared_data_counts_with_the_most_copies_that_any_job_asks_for`.

**Cost.** None, except that such jobs now count for their real size.

**Found by:** a tester of the operator's tools.
