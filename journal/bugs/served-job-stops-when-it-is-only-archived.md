# A served job stopped once only the archive had it

**How it showed.** After the job expired, or the nodes lost their cached copy, `serve weekly` answered 500 until it was reloaded.

**Cause.** The server chose between the nodes and the archive only when it opened the model.

**Fix.** When its regular probe fails, the server looks for the same fingerprint among the jobs and in the archive, and switches to that.
It does not look the name up again, which could put a newer model into use unasked.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Requests still fail until the next probe, which is up to 2 s away, and while the archive's copy is read. A deleted job that is
archived also goes on answering.

**Found by:** a tester.
