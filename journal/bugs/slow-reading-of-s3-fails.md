# Slow reading from S3 failed

**How it showed.** `predict` failed when the program that took its answers was busy for 190 s.

**Cause.** The client stops retrying an answer 180 s after its request, however much of it has arrived.

**Fix.** After an error in an answer, `Download` asks for the rest with the same ETag, and counts only the tries that
bring nothing. Parquet's reads use it too. A changed object and a refusal still fail at once.

**Test.** `a_download_outlasts_any_number_of_broken_answers_that_bring_some_bytes`.

**Cost.** A store that starts answers and never sends a byte is given up after three of the client's rounds of retries,
where it was after one.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
