# A model that was written to an empty mount point counted as archived

**How it showed.** The volume was unmounted just after a writer had seen its mark. The job expired, and the volume never had the
model.

**Cause.** The writer looked for the mark once, and then made folders by their paths.

**Fix.** The writer makes the archive its working folder, so that it stays on that volume. It reads the model back from there, and
looks for the mark before it writes and at its end. A second machine must then open the model.

**Test.** `test_a_model_does_not_count_if_the_volume_goes_while_it_is_written` in `python/tests/test_archive.py`.

**Cost.** A plain `umount` says that the volume is busy while a writer runs. After a lazy one, a writer may leave files in the
mount point, which do not count.

**Found by:** a tester.
