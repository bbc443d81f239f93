# A run that may not overwrite never ended

**How it showed.** With Google's roles Object Creator and Viewer, every renewal of the lease got 403, and a new leader came every
6 s.

**Cause.** The check of a state tried only to create files.

**Fix.** It also replaces one, and the refusal names the right.

**Test.** The case of this name.

**Cost.** Three requests, once for a run.

**Found by:** a tester of the clouds.
