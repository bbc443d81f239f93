"""Ports for servers that cannot choose their own."""

import socket

_reservations: list[socket.socket] = []


def reserve_port() -> int:
    """Binds a port for as long as the tests run, without listening on it.

    The system then gives it to no other socket, but a server that names it can still bind it.
    """
    reserved = socket.socket()
    reserved.bind(("127.0.0.1", 0))
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    _reservations.append(reserved)
    return int(reserved.getsockname()[1])
