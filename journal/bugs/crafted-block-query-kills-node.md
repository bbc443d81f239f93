# A query that named a crafted object killed the node

**How it showed.** A user uploaded 256 MiB that claimed millions of columns, and named it as a class block. The node ran
out of memory.

**Cause.** `BlockStream::open` read the columns, twice over, before it checked the header, and with no permit.

**Fix.** The header is checked first. Columns of more than one piece then take a permit, and are read straight into
their buffer.

**Test.** `the_columns_that_a_block_claims_take_a_permit_after_its_header_is_checked`.

**Cost.** A query of a model with over 16,000 rescaled columns fails on a node that has no free memory for them.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
