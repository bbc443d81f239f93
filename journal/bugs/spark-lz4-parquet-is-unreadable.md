# Spark's Parquet with LZ4 was called unreadable

**How it showed.** Any page of over 256 KiB that was written with `compression=lz4` was refused.

**Cause.** Hadoop's codec may store a block as several chunks, and the `parquet` crate expects one.

**Fix.** `sources/src/read/parquet/lz4.rs` reads that framing, and leaves the chunks to the library that the crate uses.

**Tests.** `each_writers_form_is_unpacked_unless_it_is_cut_short`, in that file.

**Cost.** None.

**Found by:** a tester.
