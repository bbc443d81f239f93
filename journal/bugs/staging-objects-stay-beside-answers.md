# staging-objects-stay-beside-answers

**How it showed.** A bucket dropped one connection, and carried out that write 3 s later. Half a minute after the scoring job was done, the object was still beside its
answers.

**Found by:** a tester who checked a record of requests.

**The cause.** By reading, only a writer that gets its reply takes its object back.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because the late write must come after the job has tidied its folder.
