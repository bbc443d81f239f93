# zstd-later-frame-called-damaged

**How it showed.** Of two joined zstd files, the second had a window of 128 MiB. Nodes of 128 MiB said that the data was
"cut short or damaged (out of memory)".

**The cause.** A node reserved the window of the first frame only, and every error of the decoder was called damage.

**The fix.** The decoder reads each frame's header as it passes, and asks the memory limit for the window before the
library allocates it. Listing and validation use the same decoder. If the library still runs out of memory, the error
says so.

**The test.** `the_window_of_every_zstd_frame_is_asked_for`, in `crates/data/tests/memory.rs`.

**The cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
