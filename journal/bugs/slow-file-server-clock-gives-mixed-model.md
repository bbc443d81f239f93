# A slow file server's clock gave a model of two versions

**How it showed.** With the nodes' clocks a minute ahead of the files' times, a folder that was swapped during ingest for one of the same
sizes gave a model of neither version, with status 0.

**Cause.** A node may have its own copy of a file, with another time and inode. It took any file of the same size and sample for such a
copy if that file's `ctime` was before the listing. That compares two machines' clocks.

**Fix.** A node remembers the versions of the files that it has described to the leader, which compares the copies' bytes. It opens only
the listed file or one of those. Times are only tested for equality, and a version no longer says when it was taken. A node also
no longer vouches for the listed contents with a hash of files that have since been swapped in.

**Not chosen.** Comparing the file server's times with its own newest would still fail if its clock were set back. Surveying the nodes again at the
end misses a node that has died, and a swap that is undone. Sending each node its own versions multiplies the leader's listing by the machines.

**Test.** The case of this name in `tests/bugs`, and `a_node_may_have_its_own_copy_of_a_file_but_not_a_newer_one`.

**Cost.** 16 bytes for each file on each node, up to 1/128 of its memory or one job's list. `FileVersion` has lost a field in the protocol.

**Found by:** a tester.
