"""Programs of other builds."""

import socket
import struct
import zlib
from contextlib import suppress

from . import known_issue, symptom
from .clusters import ROOT, run


def _reply(address: str, request: bytes, version: int = 3) -> bytes:
    """All that the node sends to a caller that greets it as commit e5a49b2c does."""
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=60) as node:
        for body in (b"rotamax" + bytes([version]), request):
            node.sendall(struct.pack("<II", len(body), zlib.crc32(body)) + body)
        node.shutdown(socket.SHUT_WR)
        reply = b""
        with suppress(ConnectionResetError):
            while more := node.recv(4096):
                reply += more
    return reply


@known_issue("unreleased-builds-share-a-version")
def test_unreleased_builds_share_a_version(plain_cluster):
    address = plain_cluster().addresses[0]
    unknown, list_jobs, refusal = bytes([1, 99]), bytes([1, 7, 0]), b"refuses this program"
    assert refusal in _reply(address, unknown)
    assert refusal in _reply(address, list_jobs, version=2)
    reply = _reply(address, list_jobs)
    assert reply
    symptom(refusal not in reply, "the node lists its jobs for a client of commit e5a49b2c")


@known_issue("unreleased-builds-share-a-recipe")
def test_unreleased_builds_share_a_recipe():
    saved = ROOT / "crates/model/tests/summed-penalty"
    options = ["--epochs", 2, "-C", 0.1, "--part-rows", 600]
    run("train", saved / "model.svm", *options, "--out", "model")
    comparison = run("compare", saved / "model", "model")
    is_unexplained = not comparison["identical"] and not comparison["differences"]
    symptom(is_unexplained, "the same job and recipe give other bits than with commit 5f82b141")
