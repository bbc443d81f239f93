# Python dropped `label_weights`, and spelt two kinds of value otherwise than Parquet

**How it showed.** A dictionary for `class_weight` replaced `label_weights` in silence. A model of a Parquet file had a
top-1 of 0.5 on the same rows as a frame if they had large float32 categories, and of 0.25 if they had times from a zone
whose offset had seconds.

**Cause.** Both options were written to one key. A categorical's type is not that of its values. And the readers take no
seconds in an offset.

**Fix.** The two weights are multiplied. The values' own type is looked at. Such a time is written in UTC, so that the
readers, and the bits of models of files, stay as they are.

**Test.** `test_class_weights_and_label_weights_are_multiplied` and
`test_rare_kinds_of_value_mean_the_same_in_a_frame_as_in_its_file`.

**Cost.** A model that was trained on such a frame has the former spellings, and must be trained again to know those values.

**Found by:** a tester of the clients and connectors.
