# A cluster on Ray ended with its variable, or with a forked child

**How it showed.** A function started a cluster and returned a plain client for it. The cluster and its finished models were
deleted as the function returned. A forked child that ended normally deleted the credentials too, and then hung.

**Cause.** The finalizer ran when the `RayClient` was collected, and in any process that had inherited it.

**Fix.** It runs only at `stop()` or at the program's end, and only in the process that started the cluster.

That was not enough for the child, as a tester of the fix showed. It still freed its handles to Ray's actors, which ended them.
It now keeps them. Such a child may itself crash or hang as it ends, which it also does with Ray alone. So the test's child
runs its finalizers and frees its objects, and leaves out Ray's own destructors.

Those destructors can also make the parent's Ray hang, so a child should end with `os._exit`, as those of `multiprocessing` do.

**Tests.** `test_a_cluster_outlives_its_variable_and_a_forked_child` and `test_a_program_that_ends_normally_stops_its_cluster`.

**Cost.** A cluster whose client is dropped keeps Ray's processors until the program ends.

**Found by:** a tester of the clients and connectors.
