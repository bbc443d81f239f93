# s3-listing-stops-early

**How it showed.** `train` on a folder in S3 read 200 of its 600 rows, and ended with status 0. The store had answered the
request for one page with an error or a web page and status 200, or knew only the first version of listings.

**Found by:** a tester of the clients.

**The cause.** The client library reads any well-formed XML as a page, and ignores `IsTruncated`. A page without a continuation
token was the last.

**The fix.** `s3_answers.rs` looks at each answer before the library does. A page must be a listing, and must have a token if it is
truncated. Otherwise it is asked for again up to ten times, and then the command fails and says what to do.

A tester of the fix got a web page past it that only mentioned `ListBucket`. So did a listing inside another element. `<ListBucket` now counts only as
the root element. A listing whose elements all have a namespace prefix is therefore refused, and no store is known to write one. Accepting it was
tried, and let faulty pages through again. A page that is wrapped and has another name too would still pass, as no real store or proxy is known to do.

**The test.** `only_the_last_page_ends_a_listing`.

**The cost.** A store without `ListObjectsV2` is refused for a folder of more than one page, whose objects must then be named.
The library cannot ask for its later pages.
