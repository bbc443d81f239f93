# file-added-after-the-pin-stops-a-run

**How it showed.** A link to nothing was added to the data after the pin, and the job waited for a node that sees its files.

**Found by:** a tester of the rewritten `run`.

**The cause.** The nodes listed the whole folder, which failed at the link, and only then kept the pinned names.

**The fix.** A search for known files passes over an entry that leads nowhere, unless it is one of them.

**The test.** The case of this name in `tests/bugs`.

**The cost.** One more `stat` for each folder and each unwanted file in such a search.
