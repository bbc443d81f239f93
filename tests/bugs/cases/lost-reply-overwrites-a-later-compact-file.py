"""D14 for a model that is one file. `compact --out s3://` is carried out, but its reply is late and
then a 504. Meanwhile a second `compact` begins, replaces the file, and ends with 0. The first
repeats its write blindly, so readers see the first model, the second, and the first again.

Right: the later writer's model stays."""

from pathlib import Path

from bed import attempt, bug, no_case, right, run, synth
from buckets_bed import Store, error

OUT, store, rows, names = "s3://shop/served.rmx", Store(), synth(), {}
for seed, name in enumerate(("first", "second")):
    run("train", rows, "--epochs", 2, "--threads", 1, "--seed", seed, "--out", name)
    run("compact", name, "--out", f"{name}.rmx")
    names[Path(f"{name}.rmx").read_bytes()] = name


def models_seen(is_reply_lost):
    seen, look = [], lambda: names.get(store.objects["served.rmx"][0])

    def delay_reply(request):
        if request.command == "PUT" and request.key == "served.rmx" and not seen:
            reply = request.apply()
            seen.append(look())
            run("compact", "second", "--out", OUT)
            seen.append(look())
            return error(504, "GatewayTimeout") if is_reply_lost else reply

    store.fault = delay_reply
    attempt("compact", "first", "--out", OUT)
    return [*seen, look()]


if (seen := models_seen(is_reply_lost=False)) != ["first", "second", "second"]:
    no_case(f"control: with a reply that is only late, readers saw {seen}")
if (seen := models_seen(is_reply_lost=True)) != ["first", "second", "second"]:
    bug(f"readers saw these models in turn: {seen}")
right("the later model stays")
