"""A small container image has no certificate authorities. No address should then fail with
`builder error`, even at an `http://` endpoint.

Right: it reads from a store that needs no TLS, and of any other says that certificates are
missing."""

import os
from pathlib import Path

from bed import bug, right
from buckets_bed import Store
from data_bed import texts, train, trained, write

store = Store()
store.put("week/rows.csv", write("rows.csv", texts(400), ("label", "text")).read_bytes())
trained("s3://shop/week/")
Path("nothing").mkdir()
os.environ.update(SSL_CERT_FILE="/dev/null", SSL_CERT_DIR="nothing")
call = train("s3://shop/week/")
if call.status != 0:
    bug(f"without TLS it ended with {call.status}: {call.said}")
os.environ["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{store.server_port}"
call = train("s3://shop/week/")
(right if call.status == 2 and "ca-certificates" in call.said else bug)(call.said)
