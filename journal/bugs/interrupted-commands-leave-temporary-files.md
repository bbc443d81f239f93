# Interrupted commands left temporary files for good

**How it showed.** After Ctrl-C, `predict --out` left a hidden file and `tune` a folder of models, which no later run
removed.

**Cause.** They had random names, and only a destructor removed them. So had those of `compact`, `synth`, `submit -` and
`audit JOB`.

**Fix.** A file has no name until it is complete. A folder, or a file where the file system cannot do that, is a
`guard::WorkFolder`, which the next run takes over.

**Test.** `a_killed_command_leaves_nothing_once_it_has_run_again`.

**Cost.** Two `tune` commands cannot write one `--out` at the same time. `synth` syncs its files.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
