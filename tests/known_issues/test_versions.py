"""Programs of other builds."""

import socket
import struct
import zlib
from contextlib import suppress

from . import known_issue, symptom


def _is_refused(address: str, version: int) -> bool:
    """Whether the node turns away a caller that greets it with this version of the protocol."""
    greeting = b"rotamax" + bytes([version])
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=60) as node:
        node.sendall(struct.pack("<II", len(greeting), zlib.crc32(greeting)) + greeting)
        node.shutdown(socket.SHUT_WR)
        reply = b""
        with suppress(ConnectionResetError):
            while more := node.recv(4096):
                reply += more
    return b"refuses this program" in reply


@known_issue("unreleased-builds-share-a-version")
def test_unreleased_builds_share_a_version(plain_cluster):
    address = plain_cluster().addresses[0]
    assert _is_refused(address, 2)
    # Commit 6c4962e greets like this, and has other messages.
    symptom(not _is_refused(address, 3), "the node takes the greeting of commit 6c4962e")
