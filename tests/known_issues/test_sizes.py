"""Open bugs that only large inputs show."""

from pathlib import Path

from . import known_issue, symptom
from .clusters import MIB, PATIENT, REFUSED, size_in


def with_large_window(data: bytes) -> bytes:
    """Packs the bytes as they are into a zstd frame that asks for a window of 64 MiB."""
    starts = range(0, len(data), 100_000)
    frame = [bytes.fromhex("28b52ffd0080")]
    for start in starts:
        block = data[start : start + 100_000]
        frame += [(len(block) << 3 | (start == starts[-1])).to_bytes(3, "little"), block]
    return b"".join(frame)


@known_issue("early-advice-is-not-enough")
def test_early_advice_is_not_enough(local_cluster):
    cluster = local_cluster(nodes=2, memory="64MiB", options=PATIENT)
    # The file cannot be unpacked, so nothing shows what its rows need.
    long_row = "0" + "".join(f" {index}:1" for index in range(1, 600_000))
    rows = [f"{row % 500} {row + 1}:1" for row in range(1000)]
    text = "\n".join([*rows, long_row, long_row, ""])
    Path("rows.svm.zst").write_bytes(with_large_window(text.encode()))
    job = ["submit", "rows.svm.zst", "--exact", "--block-width", 32, "--epochs", 1]
    first = cluster.attempt(*job)
    assert first.status == REFUSED and "at least" in first.error, first.error
    advice = size_in("cannot fit: .*--memory {}", first.error)
    cluster.restart("--memory", f"{advice // MIB + 1}MiB")
    second = cluster.attempt(*job)
    assert second.status in (0, REFUSED), second.error
    symptom(second.status == REFUSED and "--memory" in second.error, second.error)
