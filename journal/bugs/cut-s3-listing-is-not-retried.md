# An S3 listing that ended early was not retried

**How it showed.** Behind a proxy that cut some answers short, `train` failed with "Error getting list response body" or
"Got invalid list response".

**Cause.** The client library retries a request until the head of its answer has come, but not if a listing's body then breaks.

**Fix.** A folder is listed page by page, and such a page is asked for again up to ten times. Behind that proxy, with
faults in about a third of the listing's requests, 32 of 32 trainings gave the right model.

**Test.** `a_page_of_a_listing_that_ends_early_is_asked_for_again`.

**Cost.** A store whose listings are never valid takes 2.75 s of waiting longer to fail.

**Later.** A download failed at once if one answer lacked `Content-Length` or ignored `Range`, which the library does not retry
either. Such an answer is now asked for again in the same way, at the same cost. The test is
`an_answer_that_lacks_its_length_or_ignores_the_range_is_asked_for_again`.

**Found by:** a tester of the clients.
