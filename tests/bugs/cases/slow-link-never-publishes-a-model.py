"""Every write to S3 must end within 30 seconds, and a write may have 8 MiB, beside another as
large. Over a steady link of 2 Mbit/s, rotamax breaks off each attempt and starts again, until it
gives up.

Right: the model is published, in about the time that its bytes take."""

import socket
import threading
import time

from bed import attempt, bug, no_case, right
from buckets_bed import Store, many_rows

BYTES_A_SECOND = 250_000
store, link, sent = Store(), threading.Lock(), []
store.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
command = "train", many_rows(), "--epochs", 1, "--threads", 2, "--json", "--out"
if (control := attempt(*command, "s3://shop/control")).status != 0:
    no_case(f"a fast link fails too: {control.said}")
size = sum(len(body) for body, *_ in store.objects.values())


def carry(count):
    with link:
        sent.append(count)
        time.sleep(count / BYTES_A_SECOND)


store.on_bytes = carry
call = attempt(*command, "s3://shop/model", timeout=30 + 2.5 * size / BYTES_A_SECOND)
if call.status is None and sum(sent) < 1.5 * size:
    no_case("the machine was too slow to tell")
if call.status != 0:
    bug(
        f"the link has carried {sum(sent) / 1e6:.0f} MB, and the model of {size / 1e6:.0f} MB is"
        f" not published; status {call.status}"
    )
right("the model was published")
