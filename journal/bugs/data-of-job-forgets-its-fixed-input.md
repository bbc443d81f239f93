# A job with `--data-of` forgot which files it had

**How it showed.** After a file was added to the folder and two disks were replaced, its model could not be rebuilt, although its
own files were intact.

**Cause.** It took the first job's paths, but not its list of files or its tables' versions.

**Fix.** It takes those too.

**Test.** `tests/bugs/cases/data-of-job-forgets-its-fixed-input.py`.

**Cost.** Its record is as large as the first job's.

**Found by:** a tester.
