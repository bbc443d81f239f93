# A write that a bucket has refused is reported as saved

**How it showed.** A token expired just as `compact` or `predict` sent its output. The command ended with status 0, and last week's object stayed.

**Cause.** After a failed write, we looked whether the object's version had changed. A refusal or a gateway's 404 gave "no version", which
differed from the old one.

**Fix.** Only an object that is seen proves anything. Its version must differ from one that was seen before, or else it must have our bytes.

**Test.** The case of this name in `tests/bugs`.

**Cost.** After a lost reply, a new object of up to 8 MiB is read back.

**Found by:** a tester.
