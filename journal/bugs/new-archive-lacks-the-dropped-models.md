# A new archive lacked the dropped models

**How it showed.** After `policy --archive` named a new place, a job that had dropped its cache stayed only in the former one.

**Cause.** A writer could take a model only from the nodes.

**Fix.** It copies the model, and its parent, from the address on record. The job does not expire meanwhile. After four attempts
that find it in neither archive, the leader tries again only when someone asks. A model in a former archive alone no longer counts as proof.

**Test.** The case of this name.

**Cost.** Each dropped model is read and written once more. The models of deleted jobs are not copied, since the cluster has no record of them.

**Found by:** a review of the manual, which admitted it.
