# Ray moved one of two nodes beside the other

**How it showed.** With `nodes=2, threads=1`, one machine went away and returned. The job stayed "stalled: a commit needs
copies on 2 machines", while that machine was idle.

**Cause.** Ray had restarted the node on the other's machine. Nothing kept nodes apart, or moved one back.

**Fix.** A node [returns with its machine](ray-restart-abandons-saved-files.md). That does not help if the replacement has
another address, so a stand-in also asks Ray for a machine other than one that has all the other nodes.

**Test.** `test_the_nodes_never_all_move_to_one_machine`. No real autoscaler was tried.

**Cost.** The request is a label selector, so rotamax needs Ray 2.51, whose autoscaler supports those. It was tested on 2.61.

**Found by:** a tester.
