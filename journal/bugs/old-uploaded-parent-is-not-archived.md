# An uploaded parent of an earlier recipe was not archived

**How it showed.** A warm start from an old release's folder was archived without its parent, so nobody could audit it once that folder had
gone.

**Cause.** The upload carried only a stand-in for the parent's schedule, from which no folder can be written.

**Fix.** The upload carries the folder's own schedule, if this release can read it and the uploaded catalogue still gives the model's
fingerprint. That first fix left out folders from before 0.3.0, and those that 0.6.0 exported from an earlier release's job. So any other
folder's own files are now uploaded too, and are written back as they were (`model/src/folder/packed.rs`).

**Test.** `test_an_uploaded_old_folder_is_archived_with_its_child` in `tests/upgrades/test_archive.py`, and the case of this name.

**Cost.** The client copies and hashes such a parent's catalogue twice more. The nodes keep a packed folder's catalogue twice, and its
labels and words too. A parent that an earlier release uploaded with a stand-in still cannot be written, since the nodes never had its files.
They have its weights, but neither its schedule nor the options and the penalty of its manifest, and an old catalogue only in a form that no
longer gives its fingerprint. Writing a folder with made-up values was rejected without a trial: only 0.7.0 can audit that child, and the
archive would vouch for a model that nobody had trained. The user's own copy in `@parents` is found, and moves with the archive.

**Found by:** a tester.
