# No disk was reserved for held-out rows beside the model

**How it showed.** A job with `--exact --keep-epochs` and 110,000 held-out rows was admitted on the 26 MiB of disk that its
refusal had advised. It stopped at epoch 10 of 20, and waited for disk for ever.

**Cause.** A job reserved the larger of its uploads and its finished model, because the training files go before the model
comes. Held-out rows are uploads too, but stay until the model has been validated.

**Fix.** They are added to the finished model. The same job is now advised 45 MiB, and finishes on that.

**Test.** `held_out_rows_are_reserved_beside_the_finished_model`.

**Cost.** A job with `--validation` may reserve more, by up to the size of those rows.

**Found by:** a tester of the operator's tools.
