# Held-out rows were read in an earlier job's format

**How it showed.** With `--data-of` a job that had been given `--format csv`, the validation of a fastText or Parquet file
failed.

**Cause.** The leader gives such a job the earlier one's reading options, and took the held-out rows' format from those.

**Fix.** The submission has their format apart from its options.

**Test.** `held_out_rows_are_not_read_in_the_format_of_an_earlier_job`.

**Cost.** A submission has a new field.

**Found by:** a tester of the core.
