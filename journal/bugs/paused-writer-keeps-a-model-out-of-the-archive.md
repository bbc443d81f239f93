# paused-writer-keeps-a-model-out-of-the-archive

**How it showed.** One of four machines was paused while it wrote a model to an archive's folder. The others each failed with "another process is writing this output",
and `wait` had not returned after 60 s. If the machine was killed instead, another wrote the model in seconds.

**Found by:** a tester.

**The cause.** As the status says, all writers of one address share a staging folder and its lock.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. Each attempt could have a folder of its own, and the first rename win.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because the pause must come while the model is being written.
