# A new leader adopts an ingest

**The problem.** When the leader died 75 s into an ingest of 89 s, all of it was done again. A job could never finish if
its leader was lost more often than its ingest lasted, which is likely where machines are reclaimed.

## Who remembers

| Option | Verdict |
|---|---|
| Record each finished step in etcd | Not built. A large job has tens of thousands of steps, and every new leader reads all the records ([records.md](records.md)). The outputs have one copy, so a record could outlive what it describes |
| Each node keeps a *receipt* for each step that it has run, and gives them to the next leader | Chosen. It costs etcd nothing, and a receipt is lost with its output |

The steps are pure, so an output is good for whichever leader wants a step of the same name. Whatever is forgotten is only
done again, so adoption cannot change a model.

Two things had to be added to make that true:

- **The cutting of the files is not pure.** It depends on the nodes and their free memory, so two leaders would give the
  same name to different pieces. The nodes therefore keep the `ReadingPlan` too, and a new leader takes it if the files'
  stamps are the same.
- **Garbage collection came first.** Nothing desires the old outputs until the job's ingest has started again. So the
  objects of all receipts are desired until it has decided which it can use.

A machine that is leaving hands on what it has made of files that only it has, since nobody could make that again.

## How it is checked

The simulator's promise is in `promises/receipts.rs`, and every finished job is still compared with the reference's bits.
Its jobs are too small for the grid or for indexing ahead, so 30% of the seeds lower the thresholds
(`IngestScale::MINIATURE`). About 25,000 new seeds, from 7200000 on, broke no promise. `regressions/ingest.rs` kills the
leader more often than ingest lasts, and the fault scenario `new_leaders_adopt_ingest` checks adoption on real processes.

**One test was replaced.** `a_job_trains_on_from_nodes_that_had_no_memory_for_the_stored_bytes` wipes two disks, and
asserted on seeds 0 to 19 that some example block was then lost for good. But each survivor has room for a block or two,
so that depended on where the blocks were stored, and with homes ([shuffle.md](shuffle.md)) it held on only about half
the seeds. The workload is unchanged. Every seed must still finish, and seeds are run until 20 have lost a block, up to
100. A set-up that loses a block on every seed would be better.

## What is left

- A leader that is killed takes its own node's share with it. On a few nodes, very frequent deaths can still keep a job
  from finishing.
- A drain does not wait for a machine's own files that have not been parsed yet.
