# New folders were not synced

**How it showed.** No test could notice a folder that was not synced, because on ext4 any sync saves them all. A library
that records each sync, with a folder's entries at that moment, showed what POSIX alone would keep. The nodes' copies and the
models were safe. But the names of these were not synced: an etcd member's folder and its `data/member`, which holds its
whole log, and the folders that `synth` makes. `credentials` and `cluster up` made theirs in the same way. The removal of
`resume-anyway` was not synced either, so that order could return after a power cut, and apply to a later disk.

**Cause.** Each file and its own folder were synced, but not the folders above, which had often just been made.

**Fix.** `create_folders` and `sync_folders_above` sync every folder up to the root. They follow links first, so that a
checkpoint, which is reached through a descriptor, gets its real folders synced. A file that was written without a name is
synced again once it has one.

**Test.** `tests/known_issues/test_machines.py`. It also failed when a node did not sync its folder, when it synced it only
after reporting the copy, and when `train` did not sync the model's folder.

**Cost.** A few more syncs when a process starts, and one more for each file that is replaced.

**Found by:** the author of the test that records each sync.
