"""Gives clients addresses that stay the same, wherever Ray runs the nodes."""

import random
import socket
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress

_CONNECT_SECONDS = 10


class Relay:
    """Passes each connection on to a node. TLS runs from the client to that node.

    Only requests for the leader come this way. Its replies name the nodes that hold the data.
    """

    def __init__(
        self, address: str, ports: Sequence[int], nodes: Callable[[], list[tuple[str, int]]]
    ) -> None:
        self._nodes = nodes
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        for number, port in enumerate(ports):
            listener = socket.create_server((address, port), family=family)
            # Each port leads to other nodes, so that a client can pass over one that is cut off.
            share = slice(number, None, len(ports))
            threading.Thread(target=self._accept, args=[listener, share], daemon=True).start()

    def _accept(self, listener: socket.socket, share: slice) -> None:
        while True:
            with suppress(OSError):
                client, _ = listener.accept()
                threading.Thread(target=self._pass_on, args=[client, share], daemon=True).start()

    def _pass_on(self, client: socket.socket, share: slice) -> None:
        # A client whose connection is closed tries again.
        with client, suppress(OSError):
            if not (nodes := self._nodes()):
                return
            chosen = random.choice(nodes[share] or nodes)
            with socket.create_connection(chosen, _CONNECT_SECONDS) as node:
                node.settimeout(None)
                replies = threading.Thread(target=_copy, args=[node, client], daemon=True)
                replies.start()
                _copy(client, node)
                replies.join()


def _copy(source: socket.socket, sink: socket.socket) -> None:
    """Copies until either side ends, and then ends the copy in the other direction too."""
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while received := source.recv(1 << 16):
            sink.sendall(received)
    for side in source, sink:
        with suppress(OSError):
            side.shutdown(socket.SHUT_RDWR)
