"""Programs of other builds."""

import socket
import struct
import zlib
from contextlib import suppress

import pandas as pd
import pytest

from . import known_issue, symptom
from .clusters import ROOT, attempt, run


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


@known_issue("saved-model-misreads-business-days")
@pytest.mark.filterwarnings("ignore:.*Period.*deprecated")
def test_saved_model_misreads_business_days():
    saved = ROOT / "crates/model/tests/early-5"
    frame = pd.read_csv(saved / "days.csv", parse_dates=["day"])
    frame.assign(day=frame["day"].dt.to_period("B")).to_parquet("days.parquet")
    on_dates = run("evaluate", saved / "days", saved / "days.csv")["top1"]
    assert on_dates > 0.9
    on_periods = run("evaluate", saved / "days", "days.parquet")["top1"]
    symptom(on_periods != on_dates, f"top-1 is {on_periods} on periods, and {on_dates} on dates")


@known_issue("periods-and-ordinals-look-alike")
@pytest.mark.parametrize(
    ("first_year", "freq", "role", "trained_on"),
    [
        (2019, "M", "text", "ordinals"),
        (2019, "Y", "number", "ordinals"),
        (1980, "h", "number", "ordinals"),
        (2562, "h", "number", "periods"),
    ],
)
def test_periods_and_ordinals_look_alike(first_year, freq, role, trained_on):
    periods = pd.PeriodIndex([f"{first_year + it}-01-01" for it in (0, 20, 40)] * 30, freq=freq)
    for name, column in ("periods", periods), ("ordinals", periods.asi8):
        pd.DataFrame({"label": list("abc") * 30, "x": column}).to_parquet(f"{name}.parquet")
    run("train", f"{trained_on}.parquet", f"--{role}-column", "x", "--out", "model")
    top1 = run("evaluate", "model", "periods.parquet")["top1"]
    symptom(top1 < 1, f"top-1 is {top1} on periods")


@known_issue("unreleased-builds-share-a-recipe")
def test_unreleased_builds_share_a_recipe():
    saved = ROOT / "crates/model/tests/summed-penalty"
    options = ["--epochs", 2, "-C", 0.1, "--part-rows", 600]
    run("train", saved / "model.svm", *options, "--out", "model")
    comparison = run("compare", saved / "model", "model")
    is_unexplained = not comparison["identical"] and not comparison["differences"]
    symptom(is_unexplained, "the same job and recipe give other bits than with commit 5f82b141")


@known_issue("saved-model-reads-a-struct-as-integers")
def test_saved_model_reads_a_struct_as_integers():
    labels, waits = ["a", "b"] * 50, pd.to_timedelta([1, 2] * 50, unit="min")
    pd.DataFrame({"label": labels, "order.wait": waits}).to_csv("flat.csv", index=False)
    orders = [{"wait": wait} for wait in waits]
    pd.DataFrame({"label": labels, "order": orders}).to_parquet("struct.parquet")
    # Commit 5f82b141 trained it on flat.csv, with --number-column order.wait.
    saved = ROOT / "tests/known_issues/saved-waits"
    assert run("evaluate", saved, "flat.csv")["top1"] == 1
    top1 = run("evaluate", saved, "struct.parquet")["top1"]
    symptom(top1 < 1, f"top-1 is {top1} on the struct")


@known_issue("parent-with-ordinals-as-text-is-refused")
def test_parent_with_ordinals_as_text_is_refused():
    months = pd.period_range("2021-01", periods=2, freq="M").repeat(9)
    labels = ["a"] * 9 + ["b"] * 9
    # Commit e5a49b2c read the second file as the first.
    pd.DataFrame({"label": labels, "x": months.asi8}).to_parquet("ordinals.parquet")
    pd.DataFrame({"label": labels, "x": months}).to_parquet("periods.parquet")
    run("train", "ordinals.parquet", "--text-column", "x", "--ngrams", 1, "--out", "parent")
    child = attempt("train", "periods.parquet", "--warm-start", "parent", "--no-save")
    assert child.status == 0 or "none of the data's features" in child.error
    symptom(child.status != 0, child.error)
