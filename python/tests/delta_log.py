"""Writes the parts of a Delta log that deltalake reads and does not write."""

import json
import struct
import uuid
import zlib
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Any

_Z85 = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
Action = dict[str, Any]


def z85(data: bytes) -> str:
    words = (word for (word,) in struct.iter_unpack(">I", data + bytes(-len(data) % 4)))
    return "".join(_Z85[word // 85**power % 85] for word in words for power in range(4, -1, -1))


def bitmap(rows: Iterable[int]) -> bytes:
    """A deletion vector: a magic number, and a portable Roaring bitmap of rows under 2**32."""
    heads, bodies = [], []
    for key, group in groupby(sorted(rows), lambda row: row >> 16):
        low = [row & 0xFFFF for row in group]
        heads.append(struct.pack("<HH", key, len(low) - 1))
        if len(low) > 4096:
            bodies.append(sum(1 << row for row in low).to_bytes(8192, "little"))
        else:
            bodies.append(struct.pack(f"<{len(low)}H", *low))
    starts = (8 + 8 * len(heads) + sum(map(len, bodies[:nth])) for nth in range(len(heads)))
    front = struct.pack(f"<IQIII{'4s' * len(heads)}", 1681511377, 1, 0, 12346, len(heads), *heads)
    return front + struct.pack(f"<{len(heads)}I", *starts) + b"".join(bodies)


def framed(vector: bytes) -> bytes:
    return struct.pack(">I", len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))


def actions(table: Path) -> list[Action]:
    commits = sorted((table / "_delta_log").glob(f"{'[0-9]' * 20}.json"))
    return [json.loads(line) for commit in commits for line in commit.read_text().splitlines()]


def newest(table: Path, kind: str) -> Action:
    return dict([action[kind] for action in actions(table) if kind in action][-1])


def present_files(table: Path) -> list[Action]:
    added = {action["add"]["path"]: action["add"] for action in actions(table) if "add" in action}
    return list(added.values())


def commit(table: Path, *new: Action) -> int:
    version = 1 + max(int(file.name[:20]) for file in (table / "_delta_log").glob("0*"))
    (table / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, new)))
    return version


def with_feature(table: Path, feature: str) -> Action:
    protocol = newest(table, "protocol")
    implied = ["columnMapping"] * (protocol["minReaderVersion"] == 2)
    features = sorted({feature, *implied, *(protocol.get("readerFeatures") or [])})
    versions = {"minReaderVersion": 3, "minWriterVersion": 7}
    return {"protocol": versions | {"readerFeatures": features, "writerFeatures": features}}


def delete(table: Path, rows: list[list[int]], storage: str = "u") -> int:
    """Leaves these rows of each present file deleted. The vectors share one file, as Spark's do."""
    name, stored, new = uuid.uuid4(), b"\1", [with_feature(table, "deletionVectors")]
    for file, deleted in zip(present_files(table), rows, strict=True):
        vector = bitmap(deleted)
        about = {"storageType": storage, "sizeInBytes": len(vector), "cardinality": len(deleted)}
        if storage == "i":
            about["pathOrInlineDv"] = z85(vector)
        else:
            about |= {"pathOrInlineDv": "Xy" + z85(name.bytes), "offset": len(stored)}
            stored += framed(vector)
        new += [{"add": file | {"deletionVector": about}}, {"remove": file}]
    (table / "Xy").mkdir(exist_ok=True)
    (table / f"Xy/deletion_vector_{name}.bin").write_bytes(stored)
    return commit(table, *new)


def alter(table: Path, names: dict[str, str | None], added: Iterable[str] = ()) -> int:
    """Renames or drops columns and fields, and adds columns of strings."""
    metadata = newest(table, "metaData")

    def renamed(struct_type: Any) -> Any:
        if not isinstance(struct_type, dict) or "fields" not in struct_type:
            return struct_type
        fields = [
            field
            | {"name": names.get(field["name"], field["name"]), "type": renamed(field["type"])}
            for field in struct_type["fields"]
        ]
        return struct_type | {"fields": [field for field in fields if field["name"]]}

    schema = renamed(json.loads(metadata["schemaString"]))
    for number, name in enumerate(added, 1000):
        about = {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": f"c{number}"}
        schema["fields"].append(
            {"name": name, "type": "string", "nullable": True, "metadata": about}
        )
    metadata["schemaString"] = json.dumps(schema)
    metadata["partitionColumns"] = [names.get(it, it) for it in metadata["partitionColumns"]]
    return commit(table, {"metaData": metadata})
