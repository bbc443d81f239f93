# python-shares-another-folder

**How it showed.** `submit("current/../train", shared=True)`, where `current` is a link, trained on `./train`. `train`, an upload and
the command's `--shared` read the folder beside the link's target.

**Found by:** a tester of the clients.

**The cause.** `os.path.abspath` removes `name/..` by its spelling.

**The fix.** It is removed only after a real folder, as the command does. After a link the nodes follow it.

**The test.** `test_a_shared_path_that_climbs_out_of_a_link_means_what_it_does_to_train`.

**The cost.** None.
