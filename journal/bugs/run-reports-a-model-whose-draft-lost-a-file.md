# run-reports-a-model-whose-draft-lost-a-file

**How it showed.** A file of a run's draft was deleted from the bucket after it had been read back. All machines exited with 0, and the model could not be opened.

**Found by:** a tester of `run`.

**The cause.** Nothing looked for a file after its writer had read it back. That left a few seconds, until files were written while the job trains.
The check that came with that covered only the shares that had been answered when the job ended.

**The fix.** The leader lists the draft just before it swaps the pointer, and asks for each file that the listing lacks.

**The test.** The script of this name.

**The cost.** One listing, beside the reading of the pointer.
