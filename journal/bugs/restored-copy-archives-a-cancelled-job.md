# A restored copy gave a name to a job that the original had cancelled

**How it showed.** A backup was restored into a second cluster, which finished the job into the same archive. The name then meant that
model in the first cluster.

**Cause.** A model's note named the era in which its job was submitted, which both clusters had lived through.

**Fix.** The note keeps that era's number, which orders the history, but has the id of the era in which it is written. A cluster takes
a model for its own only if it has a note from an era of its own.

**Tests.** The case of this name.

**Cost.** None. The notes have the same form.

**Found by:** a tester.
