# A Ray program that was killed left every node's files

**How it showed.** After SIGKILL of the program that had called `rotamax.ray.start`, the processes ended, but their folders
stayed, with the data, the weights and the keys.

**Cause.** Only that program told the keepers to delete them, and Ray kills the keepers with it.

**Fix.** Each machine that has a keeper also has a detached `Sweeper` actor, which watches an object that the program owns.
It deletes the run's folders and ends itself once Ray has said for five checks in a row that the owner has died, and no
keeper holds a lock in any of them. The lock is there in case Ray takes a fault of the network for the owner's death.

**Test.** `test_a_program_that_is_killed_leaves_no_files`.

**Cost.** One more Ray worker on each machine. If Ray itself ends there, nothing is left running that could delete the files.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
