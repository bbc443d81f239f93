"""Writes the same rows as text and, with pyarrow, in the shapes that Parquet files come in."""

import random
import sys
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

out = Path(sys.argv[1])
draw = random.Random(0)
ROWS = 3000

labels = [draw.randrange(9) for _ in range(ROWS)]
indices = [draw.sample(range(50), draw.randrange(6)) for _ in range(ROWS)]
values = [[draw.gauss(0, 1) for _ in row] for row in indices]
weights = [draw.choice([0.5, 1, 2]) for _ in range(ROWS)]
texts = [" ".join(f"W{i}" for i in row) for row in indices]
dense = [[dict(zip(*row)).get(i, 0.0) for i in range(50)] for row in zip(indices, values)]


def write_lines(name, rests):
    (out / name).write_text("".join(f"{label}{rest}\n" for label, rest in zip(labels, rests)))


def write(name, columns, schema=None, **options):
    pq.write_table(pa.table(columns, schema=schema), out / f"{name}.parquet", **options)


pairs = ["".join(f" {i}:{v!r}" for i, v in zip(*row)) for row in zip(indices, values)]
write_lines("sparse.svm", pairs)
write_lines("weighted.svm", [f" cost:{weight}{row}" for weight, row in zip(weights, pairs)])
write_lines("binary.svm", ["".join(f" {i}:1" for i in row) for row in indices])
write_lines("text.tsv", [f"\t{text}" for text in texts])

sparse = {"label": labels, "indices": indices, "values": values}
for codec in ("snappy", "zstd", "gzip", "brotli", "lz4", "none"):
    write(f"sparse-{codec}", sparse, compression=codec, row_group_size=700, data_page_size=999)
write("sparse-v2", sparse, data_page_version="2.0", use_dictionary=False, row_group_size=1)
write("sparse-plain", sparse, use_dictionary=False, row_group_size=700)
write("sparse-legacy", sparse, use_compliant_nested_type=False)
write("sparse-nulls", {k: [row if row != [] else None for row in v] for k, v in sparse.items()})
write("sparse-dense", {"label": [str(label) for label in labels], "values": dense})
strict = [
    pa.field("label", pa.uint8(), nullable=False),
    pa.field("indices", pa.large_list(pa.field("item", pa.uint32(), False)), nullable=False),
    pa.field("values", pa.list_(pa.field("item", pa.float32(), False)), nullable=False),
]
write("sparse-required", sparse, pa.schema(strict))
vectors = [
    {"type": 0, "size": 50, "indices": i, "values": v} if n % 2 else {"type": 1, "values": d}
    for n, (i, v, d) in enumerate(zip(indices, values, dense))
]
write("sparse-spark", {"label": [float(label) for label in labels], "features": vectors})
write("sparse-tfidf", {"label": labels, "tfidf": vectors})
write("vectors", {"label": labels, "tfidf": vectors, "counts": vectors[::-1]})
write("beside-features", {"label": labels, "features": vectors[::-1], "tfidf": vectors, "x": dense})
write("vector-and-text", {"label": labels, "tfidf": vectors, "text": texts})
write("weighted", {**sparse, "weight": weights, "text": texts})
write("shipping", {**sparse, "weight": ["2 kg"] * ROWS})
write("unindexed", {"label": labels, "values": values})
write("misspelt", {"label": labels, "index": indices, "values": values})
write("binary", {"label": labels, "indices": indices})
write("text", {"label": labels, "text": [text or None for text in texts]}, row_group_size=700)
write("text-with-weight", {"label": labels, "text": texts, "weight": weights})
entries = [list(zip(*row)) for row in zip(indices, values)]
write("map", {"label": labels, "features": pa.array(entries, pa.map_(pa.int64(), pa.float64()))})
write("renamed", {"category": labels, "title": texts, "indices": indices})
write("tiny", {k: v[:9] for k, v in sparse.items()}, compression="none", store_schema=False)
write("checked", sparse, compression="none", write_page_checksum=True)

cents = [draw.choice([None, draw.randrange(-500, 90000)]) for _ in range(ROWS)]
listings = {
    "category": labels,
    "title": [text.replace(" ", ',\n"', 1) or None for text in texts],
    "brand": [draw.choice([None, 1.0, 2.0, 30.0]) for _ in range(ROWS)],
    "price": [amount and amount / 100 for amount in cents],
    # The weight of the product, which must not be taken for a sample weight.
    "weight": weights,
}
pyarrow.csv.write_csv(pa.table(listings), out / "listings.csv")
write("listings", listings, row_group_size=700)
prices = pa.array([amount and Decimal(amount) / 100 for amount in cents], pa.decimal128(9, 2))
write("listings-decimal", {**listings, "price": prices})

good = {
    "label": labels,
    "indices": [[1, 2 + row % 7] for row in range(ROWS)],
    "values": [[1.0, 2.0 + row] for row in range(ROWS)],
}
write("mended", {key: cells[:2499] + cells[2500:] for key, cells in good.items()})
for name, column, wrong in [
    ("label", "label", None),
    ("nan", "values", [float("nan")] * 2),
    ("null", "values", [1.0, None]),
    ("short", "values", [1.0]),
    ("negative", "indices", [1, -2]),
]:
    columns = {key: list(cells) for key, cells in good.items()}
    columns[column][2499] = wrong
    write(f"bad-{name}", columns, row_group_size=700)
write("bad-type", {"label": labels, "indices": values})

# One page of 8 MB in each of two columns, which pack to almost nothing.
long = {
    "label": labels[:1000],
    "indices": [list(range(1000))] * 1000,
    "values": [[1.0] * 1000] * 1000,
}
write("large-pages", long, use_dictionary=False, data_page_size=1 << 30, compression="zstd")

# Small files whose values take much memory once they are decoded.
offsets, ones = [*range(0, 301, 3), 600_000], pa.repeat(1.0, 600_000)
one_list = {"label": labels[:101], "values": pa.ListArray.from_arrays(offsets, ones)}
write("long-list", one_list)
write("long-list-v2", one_list, data_page_version="2.0")
same = {"label": labels[:100], "text": ["-" * 400_000] * 100}
for name, encoding in ("prefixes", "DELTA_BYTE_ARRAY"), ("lengths", "DELTA_LENGTH_BYTE_ARRAY"):
    texts = {"label": labels[:40], "text": [f"text {row}" for row in range(40)]}
    options = {"use_dictionary": False, "compression": "none"}
    write(f"delta-{name}", texts, column_encoding={"text": encoding}, **options)
write("long-prefixes", same, use_dictionary=False, column_encoding={"text": "DELTA_BYTE_ARRAY"})
write("gzip-page", same, use_dictionary=False, compression="gzip", data_page_size=1 << 30)
write("brotli-v2", good, compression="brotli", data_page_version="2.0")
write("gzip-v2", good, compression="gzip", data_page_version="2.0")
write("good", good)

period = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
for freq, first in {"Y": 50, "M": 614, "W-WED": 2700, "D": 18687, "h": 448500}.items():
    noted = period | {"ARROW:extension:metadata": f'{{"freq": "{freq}"}}'}
    schema = pa.schema(pa.field(name, pa.int64(), metadata=noted) for name in ["label", "x"])
    write(f"periods-{freq}", dict.fromkeys(schema.names, [first, first + 1, first + 2] * 9), schema)
    if freq == "h":
        last_hour_of_9999 = 70389527
        hours = [first, first + 999, last_hour_of_9999] * 9
        write("open-ended", dict.fromkeys(schema.names, hours), schema)
for unit, minute in {"s": 60, "us": 60_000_000}.items():
    inner = pa.struct([("wait", pa.duration(unit))])
    outer = pa.struct([pa.field("month", pa.int64(), metadata=period), ("b", inner)])
    orders = [{"month": 613 + n, "b": {"wait": n * minute}} for n in [1, 2] * 9]
    schema = pa.schema([("label", pa.string()), ("a", outer)])
    write(f"struct-{unit}", {"label": ["x", "y"] * 9, "a": orders}, schema)
