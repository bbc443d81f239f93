"""An address is never taken for a local path, by any command or by Python."""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import COMMAND

import rotamax
from rotamax import Client, Model
from rotamax.errors import BadInputError

LINES = """\
train rows.svm --out ADDRESS
train rows.svm --out new --keep-epochs ADDRESS
train rows.svm --out new --warm-start ADDRESS
tune rows.svm --out ADDRESS
submit rows.svm --warm-start ADDRESS
synth --rows 9 --features 99 --classes 2 --out ADDRESS
export 1 --out ADDRESS
compact model --out ADDRESS
compact ADDRESS --out small
predict model rows.svm --out ADDRESS.csv
predict ADDRESS rows.svm
evaluate ADDRESS rows.svm
compare model ADDRESS
compare model model --html ADDRESS
audit ADDRESS rows.svm
serve ADDRESS --listen 127.0.0.1:0
""".splitlines()
LOCAL_LINES = """\
train rows.svm --out new --config ADDRESS
user add ann --credentials . --out ADDRESS
cluster up --dir ADDRESS --nodes 1 --memory 128MiB
user add ann --credentials ADDRESS --out ann
jobs --cluster ADDRESS
""".splitlines()


@pytest.fixture
def model(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Model:
    """Works in a folder that has `rows.svm` and `model`. Nothing listens at the store's port."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "dummy")
    Path("rows.svm").write_text("cup 1:1\nmug 2:1\n" * 10)
    return rotamax.train("rows.svm", out="model")


@pytest.mark.parametrize("address", ["s3://shop/week", "hdfs://shop/week", "dbfs:/week"])
def test_every_command_refuses_an_address_in_place_of_a_path(model: Model, address: str) -> None:
    data = ["train ADDRESS --out new", "evaluate model ADDRESS"]
    for line in LOCAL_LINES + ([] if address.startswith("s3") else LINES + data):
        words = [COMMAND, *line.replace("ADDRESS", address).split()]
        done = subprocess.run(words, capture_output=True, text=True, timeout=60)
        assert done.returncode == 2 and address in done.stderr and "address" in done.stderr, line
    assert sorted(os.listdir()) == ["model", "rows.svm"]


@pytest.mark.parametrize("address", ["s3://shop/week", "hdfs://shop/week", Path("s3://shop/week")])
def test_python_refuses_an_address_in_place_of_a_path(model: Model, address: str | Path) -> None:
    calls = [Client, lambda it: rotamax.train("rows.svm", config=it)]
    if address != "s3://shop/week":
        calls += [rotamax.train, model.evaluate, model.save, model.compact, Model.load]
        calls += [lambda it: rotamax.train("rows.svm", out=it)]
    for call in calls:
        with pytest.raises(BadInputError, match="address"):
            call(address)
    assert sorted(os.listdir()) == ["model", "rows.svm"]


def test_a_local_folder_whose_name_ends_in_a_colon_can_be_named(model: Model) -> None:
    model.save("./run:/model")
    assert Model.load("./run:/model").fingerprint == model.fingerprint
    subprocess.run([COMMAND, "compact", "./run:/model", "--out", "./run:/small"], check=True)
