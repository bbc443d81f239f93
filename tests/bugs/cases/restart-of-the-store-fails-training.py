"""The store is away for 20 seconds, as in a restart, just as `train` publishes its model. If it
answers 503 meanwhile, rotamax waits. If it drops the connections, rotamax gives up within a few
seconds, after all the training.

Right: it outlasts both."""

import time

from bed import bug, no_case, right
from buckets_bed import HANG_UP, Store, error
from data_bed import texts, train, write

store, rows = Store(), write("rows.csv", texts(400), ("label", "text"))


def train_through(answer):
    began = []

    def outage(request):
        if request.command == "PUT" and not began:
            began.append(time.time())
        return began and time.time() < began[0] + 20 and answer

    store.fault = outage
    return train(rows, "--out", "s3://shop/model"), time.time() - began[0]


control, _ = train_through(error(503, "ServiceUnavailable"))
if control.status != 0:
    no_case(f"it does not outlast the 503s either: {control.said}")
call, seconds = train_through(HANG_UP)
if call.status != 0:
    bug(f"train ended with {call.status}, {seconds:.1f} s into the outage: {call.said}")
right("it outlasted the outage")
