# `--data-of` trained on the former label names

**How it showed.** After the file had gained a class, the job ended well with 20 classes, where `train` has 21.

**Cause.** Only the file's path was compared.

**Fix.** The client hashes the file's rows at each submission, and `--data-of` needs the same hash.

**Test.** `tests/bugs/cases/data-of-trains-on-the-former-label-names.py`.

**Cost.** With `--data-of`, a file that only the nodes can read is refused, and so is one for an earlier release's data.

**Found by:** a tester.
