# Expiry took a model that was being read

**How it showed.** A client had opened a model, whose job then expired. Its `save` failed, and the model was nowhere.

**Cause.** Expiry asked only about `keep`, holds and waits.

**Fix.** A job stays while its model is being read, unless the archive has that. The reader of an archived model can go on from there.

**Test.** The case of this name.

**Cost.** Without an archive, any user can keep a job from expiring by keeping its model open, as `serve JOB` does.

**Found by:** reading the code.
