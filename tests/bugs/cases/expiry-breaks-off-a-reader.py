"""A client is reading a model that no archive has, when its job becomes old enough to expire.

Right: the client can finish (QU9), and the job expires afterwards."""

import gc

import rotamax
from bed import Cluster, ask, bug, no_case, right, run, synth, until

cluster, rows = Cluster(2), synth()
job, later = (ask("submit", rows, "--epochs", n, "--wait")["job"] for n in [1, 2])
model = rotamax.Client(cluster.folder).model(job)


def has_expired(number):
    return all(it["job"] != number for it in ask("jobs")["jobs"])


run("policy", "--expire-after", "1s")
until(lambda: has_expired(later), 120) or no_case("control: the later job did not expire")
try:
    model.save("model")
except rotamax.errors.RotamaxError as error:
    bug(f"the model went while it was being read: {error}")
del model
gc.collect()
if not until(lambda: has_expired(job), 300):
    bug("the job does not expire although nobody reads it")
right("the job expired once its reader had finished")
