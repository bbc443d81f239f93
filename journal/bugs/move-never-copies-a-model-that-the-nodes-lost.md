# A move never copied a model that the nodes had lost

**How it showed.** A job's two machines died before a move of the archive, and were forgotten after it. The new archive never got the model, which was whole in the former.

**Found by:** a tester of the operator's tools.

**The cause.** The move left the model to the archiver, which read from the former address only if the job had already dropped its copies. It could not drop them before the new archive had the model.

**The fix.** The archiver reads from the former address whenever the nodes that answer lack part of the model.

**The test.** `a_model_whose_holders_are_down_is_moved_from_the_former_archive` in the simulator.

**The cost.** None.
