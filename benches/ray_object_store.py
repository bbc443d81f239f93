"""Passes class blocks round a ring of raylets, through Ray's object store and through sockets.

    python benches/ray_object_store.py [MEGABYTES_PER_BLOCK]

Both are unencrypted, both are driven from Python, and each holder gets a block that it can write
to. The raylets are on this machine, so the figures are of overhead and not of a network.
"""

import os
import queue
import socket
import sys
import threading
import time

import numpy as np
import ray
from ray.cluster_utils import Cluster

import psutil  # isort: skip (Ray brings it)

HEAD, *MACHINES = (f"127.0.0.{number}" for number in range(2, 7))
BLOCKS_PER_MACHINE = 2
BYTES_PER_RUN = 4e9


@ray.remote(num_cpus=1, max_concurrency=4)
class Holder:
    def listen(self):
        self.finished = threading.Semaphore(0)
        self.listener = socket.create_server((ray.util.get_node_ip_address(), 0))
        return self.listener.getsockname()

    def join(self, neighbour, address):
        self.neighbour, self.out = neighbour, socket.create_connection(address)

    def take(self, block, hops):
        block = block.copy()  # What comes from the store is read-only.
        block[0] += 1
        if hops:
            self.neighbour.take.remote(block, hops - 1)
        else:
            self.finished.release()

    def by_object_store(self, block_bytes, hops):
        for _ in range(BLOCKS_PER_MACHINE):
            self.take(np.ones(block_bytes, np.uint8), hops)
        for _ in range(BLOCKS_PER_MACHINE):
            self.finished.acquire()

    def by_socket(self, block_bytes, hops):
        if not hasattr(self, "into"):
            self.into = self.listener.accept()[0]
        full, empty = queue.SimpleQueue(), queue.SimpleQueue()
        for _ in range(BLOCKS_PER_MACHINE):
            full.put(np.ones(block_bytes, np.uint8))
        empty.put(np.empty(block_bytes, np.uint8))

        def send():
            for _ in range(hops * BLOCKS_PER_MACHINE):
                self.out.sendall(block := full.get())
                empty.put(block)

        (sender := threading.Thread(target=send)).start()
        for _ in range(hops * BLOCKS_PER_MACHINE):
            block = empty.get()
            assert self.into.recv_into(block, block_bytes, socket.MSG_WAITALL) == block_bytes
            block[0] += 1
            full.put(block)
        sender.join()


def processes():
    return psutil.Process().children(recursive=True)


def cpu_seconds():
    return sum(sum(process.cpu_times()[:2]) for process in processes())


def measure(holders, way, block_bytes):
    blocks = len(holders) * BLOCKS_PER_MACHINE
    hops = int(BYTES_PER_RUN / block_bytes / blocks)
    gigabytes = hops * blocks * block_bytes / 1e9
    cpu, started = cpu_seconds(), time.monotonic()
    ray.get([getattr(holder, way).remote(block_bytes, hops) for holder in holders])
    seconds, cpu = time.monotonic() - started, cpu_seconds() - cpu
    memory = sum(process.memory_full_info().pss for process in processes())
    print(
        f"{way:16} {1e3 * gigabytes / seconds / len(holders):6.0f} MB/s a link"
        f"  {cpu / gigabytes:5.2f} CPU seconds a GB  {memory / 2**20:5.0f} MiB in all of Ray"
    )


def main():
    block_bytes = int(float(sys.argv[1] if sys.argv[1:] else 6.4) * 1e6)
    os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
    cluster = Cluster()
    try:
        for address in HEAD, *MACHINES:
            store = max(256 << 20, 8 * block_bytes)
            cluster.add_node(node_ip_address=address, num_cpus=1, object_store_memory=store)
        ray.init(address=cluster.address, _node_ip_address=HEAD)
        holders = [Holder.options(resources={f"node:{at}": 0.01}).remote() for at in MACHINES]
        addresses = ray.get([holder.listen.remote() for holder in holders])
        ray.get([holders[i - 1].join.remote(holders[i], addresses[i]) for i in range(len(holders))])
        for way in ["by_socket", "by_object_store"] * 3:
            measure(holders, way, block_bytes)
    finally:
        ray.shutdown()
        cluster.shutdown()


if __name__ == "__main__":
    main()
