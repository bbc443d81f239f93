"""Twenty-four machines run a job in a bucket, and nothing fails.

Right: nobody lists the keys, and they are read only a few times for each machine."""

from bed import bug, isolate, no_case, right
from crowd_bed import Store, crowd, fingerprint_of, put_titles
from run_bed import have_trained

NODES = 24

isolate()
store = Store()
words = [*put_titles(store, files=NODES, rows=10_000), "--epochs", 2]
expected = fingerprint_of(words)
machines = crowd("run", NODES, words, memory="192MiB", gap=0.05)
if not have_trained(machines, expected, 300):
    no_case(f"the machines did not train the model: {machines[0].said}")
counts = store.counts()
listings, reads = counts["LIST run/state/keys/"], counts["GET run/state/keys/#"]
verdict = right if listings == 0 and NODES <= reads <= 8 * NODES else bug
verdict(f"the keys of {NODES} machines were listed {listings} times, and read {reads} times")
