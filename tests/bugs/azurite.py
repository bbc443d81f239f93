"""Keeps data, models, a state and answers in Azurite, Microsoft's emulator of Azure's storage.
`make test-azure` installs that, and runs this in a network that has no way out."""

import base64
import hmac
import os
import subprocess
import urllib.request
from contextlib import suppress
from email.utils import formatdate

from bed import attempt, isolate, no_case, on_exit, right, until
from clouds_bed import check, use_everything

isolate()
ENDPOINT, KEY = "http://127.0.0.1:10000/acme", b"dummy"
os.environ.update(
    AZURE_STORAGE_ENDPOINT=ENDPOINT,
    AZURE_STORAGE_ACCOUNT_NAME="acme",
    AZURE_STORAGE_ACCOUNT_KEY=base64.b64encode(KEY).decode(),
    AZURITE_ACCOUNTS=f"acme:{base64.b64encode(KEY).decode()}",
    NO_PROXY="127.0.0.1",
)
options = "--disableTelemetry", "--skipApiVersionCheck", "--inMemoryPersistence", "--silent"
on_exit(subprocess.Popen(["azurite-blob", *options], stdout=subprocess.DEVNULL).kill)


def make_container():
    headers = {"x-ms-date": formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
    signed = "PUT" + "\n" * 12 + "".join(f"{name}:{it}\n" for name, it in headers.items())
    signature = hmac.digest(KEY, f"{signed}/acme/acme/shop\nrestype:container".encode(), "sha256")
    headers["Authorization"] = f"SharedKey acme:{base64.b64encode(signature).decode()}"
    request = urllib.request.Request(
        f"{ENDPOINT}/shop?restype=container", None, headers, method="PUT"
    )
    with suppress(OSError):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


if not until(make_container, 60):
    no_case("Azurite has made no container")
use_everything("az://shop/week", "abfss://shop@acme.dfs.core.windows.net/week")
missing = attempt("train", "az://nowhere/week/", "--no-save")
check(missing.status == 2 and "no such bucket" in missing.said, missing.said)
os.environ["AZURE_STORAGE_ACCOUNT_KEY"] = base64.b64encode(b"wrong").decode()
refused = attempt("train", "az://shop/week/", "--no-save")
check(refused.status == 2 and "AZURE_" in refused.said, refused.said)
right("all worked")
