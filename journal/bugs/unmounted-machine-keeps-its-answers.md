# A machine that lacks the shared volume keeps its answers

**How it showed.** With `--local-parts`, one of three machines had not mounted the output volume. The job ended with status 0, and the
shared folder had `_SUCCESS` and 400 of 600 answers.

**Cause.** Each machine may have its own folder, so each made one, and nothing compared them.

**Fix.** Before any row is scored, the machines look for each other's marks. If two see one, the folder is shared, and the others must
try again until they see it too. If only one has mounted it, they are still taken at their word, since that is also what local disks give.
A tester showed that a majority, which we first asked for, lost half the answers with two of four unmounted.

The first attempt changed nothing. A mark was made from the time alone, so all the machines had the same. It now has the node's name too.

**Test.** The case of this name in `tests/bugs`, and `half-the-machines-unmounted-lose-answers`.

**Cost.** One small step on each machine if the folder is shared, and up to twelve if it is not. A job in which some machines share a
folder and the rest have their own now fails.

**Found by:** a developer, from reading the code.
