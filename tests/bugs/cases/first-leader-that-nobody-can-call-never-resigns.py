"""A new cluster's first node advertises `localhost:7470`, and becomes the leader. It must make way
for the nodes that cannot call it (FA6)."""

from bed import bug, no_case, right, until
from net_bed import Network

cluster = Network(4, "--disk", "1GiB", start=False)
*sound, odd = cluster.nodes
cluster.start(odd, "--listen", "0.0.0.0:7470", "--advertise", "localhost:7470")
until(lambda: "leading in term" in cluster.log(odd), 90) or no_case("it never led")
for name in sound:
    cluster.start(name, "--listen", "0.0.0.0:7470", "--advertise", f"{cluster.address[name]}:7470")
if not until(lambda: set(sound) <= set(cluster.up()), 120):
    bug(f"only {cluster.up()} came up")
right("the others formed the cluster")
