# Machines' tables of two versions were not read again

**How it showed.** With `--local-parts`, one machine's table had a later deletion vector. After its data was lost, the job failed
because the unchanged files had changed.

**Cause.** The job kept one version for each address, the oldest.

**Fix.** It also keeps each later version, under the name of one of that table's files. The machine that has the file reads that
version, whatever it is called by then.

**Test.** `tests/bugs/cases`, under this name.

**Cost.** A job's record has up to 256 such lines.

**Found by:** a tester who followed the earlier testers' leads.
