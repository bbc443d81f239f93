# What the fingerprint covers

At ef6f374 the fingerprint was the hash of the class blocks alone. Two models that were trained on the
same rows under other labels had the same weights, and so shared a fingerprint while every answer differed.

Since ab07f7b it starts with one digest of the catalogue. Ingest works that out once and the cluster keeps
it in the data's record, so the leader needs no catalogue to commit an epoch. Three cases needed a choice:

- **The name of the only text column is covered,** and so are the names of a matrix's columns. The weights
  do not depend on them, but they decide which cell of a row is read. The data hash still leaves them
  out, so the same texts in a table and in plain lines have one data hash. They have one fingerprint only
  if the column is called `text`.
- **The columns that held labels, weights and Parquet's lists are not covered.** They say how a file is laid
  out, and the same rows in another format should give the same model.
- **A compact file keeps its source's fingerprint,** so that a served answer can be traced to its job. It
  has a checksum of its own, which every answer from `serve` also carries.

Saved models keep the fingerprints that they were given, because warm starts name their parents by them.
