# model-of-old-vector-data-cannot-be-opened

**How it showed.** A job of 0.6.0 on vector data that 0.5.0 had stored was exported and archived with status 0, and neither folder opened.

**Found by:** a tester.

**The cause.** The schedule counts the vector columns, and the manifest took its shape. The catalogue of 0.5.0 has zero there, and the reader wanted the two equal. No writer opened what it had written.

**The fix.** `DataStats::shape_for_training` is the one place that counts them, and the reader accepts that shape too, so the folders that 0.6.0 wrote open. `export`, which also writes the archive, now opens the staged folder and reads every class block and file before it puts the folder in place. A copy of a folder is read back against its checksums, and so is an upload before its pointer is written.

**Not taken.** Writing the catalogue's shape into the manifest would have left the saved folders shut.

**The test.** `test_a_model_of_vectors_that_the_release_before_had_stored_opens`, on a folder that 0.6.0 wrote, and `test_new_models_of_old_data_open_and_are_not_called_forged`.

**The cost.** An export reads its weights twice more, and its other files once. A model for a bucket is also downloaded once. Its time was not measured.
