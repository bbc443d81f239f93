"""Packs the images that the pods need, where there is no Docker to build them."""

import hashlib
import io
import json
import re
import shutil
import subprocess
import tarfile
from pathlib import Path


def import_images(program: Path) -> None:
    """Gives containerd the pods' pause image, and one that is laid out as the Dockerfile's."""
    busybox = shutil.which("busybox")
    assert busybox, "run this through tests/kubernetes/sandbox"
    _import("pause", ["/busybox", "sleep", "inf"], {"busybox": Path(busybox)})
    linked = subprocess.check_output(["ldd", program], text=True)
    needed = [*re.findall(r"/lib\S+", linked), "/etc/ssl/certs/ca-certificates.crt"]
    files = {name.lstrip("/"): Path(name) for name in needed}
    _import("rotamax", ["rotamax"], files | {"usr/local/bin/rotamax": program})


def _import(name: str, entrypoint: list[str], files: dict[str, Path]) -> None:
    layer = _archive({place: path.read_bytes() for place, path in files.items()})
    config = {
        "architecture": "amd64",
        "os": "linux",
        "config": {"Entrypoint": entrypoint, "Env": ["PATH=/usr/local/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]},
    }
    manifest = [{"Config": "config", "RepoTags": [f"localhost/{name}:test"], "Layers": ["layer"]}]
    parts = {"config": json.dumps(config).encode(), "manifest.json": json.dumps(manifest).encode()}
    image = _archive(parts | {"layer": layer})
    subprocess.run(["ctr", "-n", "k8s.io", "images", "import", "-"], input=image, check=True)


def _archive(files: dict[str, bytes]) -> bytes:
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as archive:
        for name, contents in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(contents), 0o755
            archive.addfile(entry, io.BytesIO(contents))
    return packed.getvalue()
