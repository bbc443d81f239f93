# A warm start waited in silence for a parent that could not be rebuilt

**How it showed.** In the simulator at e5a49b2c, seed 270750374 (`--data dense --recipe default --tight-disks`) had a model
that did not answer, and no error in its status.

**Cause.** Its rebuild needed a lost object of its parent. The parent's job promised to make that again, although every
copy of some of its own data was damaged. A job took its promises back only if its data was gone for good.

**Fix.** A job that lacks an input now says that its lost objects are held up. A warm start that needs one shows an error,
which names the object and that job. It does not fail, because the input may return. Simply taking the promise back would
have failed it.

**Test.** `a_warm_start_says_so_when_its_parent_cannot_be_rebuilt_and_goes_on_when_it_can`.

**Cost.** None.

**Found by:** the simulator.
