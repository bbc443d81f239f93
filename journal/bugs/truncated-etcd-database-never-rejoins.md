# truncated-etcd-database-never-rejoins

**How it showed.** With its database cut short, etcd died at every start, and the launcher gave up.

**Found by:** a tester.

**The cause.** Neither of etcd's two ways of dying then was known as damage.

**The fix.** Both are.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
