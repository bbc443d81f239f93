"""What is listed in folders and buckets, and a store's settings and refusals."""

import io
import json
import os
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import COMMAND, command

ROWS = b"cup 1:1\nmug 2:1\n" * 10
LOGS = {
    "Delta": "_delta_log/00000000000000000000.json",
    "Iceberg": "metadata/00001-6f1c2a94-0b7d-4e35-9a18-c53d7e20b4f6.metadata.json",
    "Hudi": ".hoodie/hoodie.properties",
}


class Store(ThreadingHTTPServer):
    """The bucket `shop` on loopback. `refuse` may return an error for a key or a prefix."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects = {"week/rows.svm": ROWS}
        self.refuse: Callable[[str, str], tuple[int, str] | None] = lambda verb, key: None
        self.signatures: list[str] = []
        self.starts_with_empty_pages = False

    def train(self, address: str, **variables: str | None) -> subprocess.CompletedProcess[str]:
        given = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
            "AWS_METADATA_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
        }
        env = {name: value for name, value in (given | variables).items() if value is not None}
        return train(address, env=env)


class Handler(BaseHTTPRequestHandler):
    server: Store

    def do_GET(self) -> None:
        url, objects = urlsplit(self.path), self.server.objects
        verb, key = self.command, unquote(url.path).removeprefix("/shop/")
        if url.query:
            verb, key = "LIST", parse_qs(url.query).get("prefix", [""])[0]
        self.server.signatures.append(self.headers["Authorization"])
        error = self.server.refuse(verb, key)
        if error or (verb != "LIST" and key not in objects):
            status, code = error or (404, "NoSuchKey")
            self.reply(
                status, f"<Error><Code>{code}</Code><Message>Why.</Message></Error>".encode()
            )
        elif verb == "LIST" and self.server.starts_with_empty_pages and "token" not in url.query:
            more = "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
            self.reply(200, f"<ListBucketResult>{more}</ListBucketResult>".encode())
        elif verb == "LIST":
            page = "".join(
                f"<Contents><Key>{escape(name)}</Key><Size>{len(body)}</Size><ETag>1</ETag>"
                "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
                for name, body in objects.items()
                if name.startswith(key)
            )
            self.reply(200, f"<ListBucketResult>{page}</ListBucketResult>".encode())
        elif verb == "HEAD":
            self.reply(200, objects[key])
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.reply(
                206, objects[key][first : last + 1], f"bytes {first}-{last}/{len(objects[key])}"
            )

    do_HEAD = do_GET

    def reply(self, status: int, body: bytes, span: str = "") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", "1")
        if span:
            self.send_header("Content-Range", span)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def store() -> Iterator[Store]:
    with Store() as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def train(data: object, env: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    words = [COMMAND, "train", str(data), "--no-save", "--json", "--epochs", "1", "--threads", "1"]
    return subprocess.run(words, capture_output=True, text=True, env=env)


def rows_of(done: subprocess.CompletedProcess[str]) -> int:
    assert done.returncode == 0, done.stderr
    return int(json.loads(done.stdout)["rows"])


def assert_refused(done: subprocess.CompletedProcess[str], words: str) -> None:
    assert done.returncode == 2 and words in done.stderr, done.stderr


def write(folder: Path, objects: dict[str, bytes]) -> None:
    for key, body in objects.items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(body)


@pytest.mark.parametrize("kind", LOGS)
def test_a_table_whose_log_is_not_understood_is_refused_from_above_and_from_inside(
    kind: str, store: Store, tmp_path: Path
) -> None:
    store.objects = {
        f"lake/table/{LOGS[kind]}": b"{}",
        "lake/table/data/day=1/rows.svm": ROWS,
        "lake/plain/rows.svm": ROWS,
        f"lake/plain/_trash/{LOGS[kind]}": b"{}",
        "lake/metadata/model.metadata.json": b"{}",
    }
    write(tmp_path, store.objects)
    for read in lambda it: train(tmp_path / it), lambda it: store.train(f"s3://shop/{it}"):
        for folder in "", "lake", "lake/table", "lake/table/", "lake/table/data/day=1":
            assert_refused(read(folder), f"{kind} table")
        assert_refused(read("lake/table/data/day=1/rows.svm"), f"{kind} table")
        assert rows_of(read("lake/plain")) == rows_of(read("lake/plain/rows.svm")) == 20
    (tmp_path / "lake/plain/link").symlink_to("../table/data")
    assert_refused(train(tmp_path / "lake/plain"), f"{kind} table")


def test_the_nodes_refuse_a_folder_inside_a_table(cluster: Path, tmp_path: Path) -> None:
    write(tmp_path, {LOGS["Delta"]: b"{}", "day=1/rows.svm": ROWS})
    with pytest.raises(subprocess.CalledProcessError) as failure:
        command(
            "submit",
            tmp_path / "day=1",
            "--shared",
            "--wait",
            "--cluster",
            cluster,
            stderr=subprocess.PIPE,
        )
    assert failure.value.returncode == 2 and b"Delta table" in failure.value.stderr


def delta_table() -> dict[str, bytes]:
    """Here `new` has replaced `old`, `thinned` has lost rows, and no commit has `stray`."""
    old, new, thinned = ({"path": f"day=a%2520b/{it}.svm"} for it in ("old", "new", "thinned"))
    commits = [
        [{"protocol": {"minReaderVersion": 1}}, {"metaData": {}}, {"add": old}, {"add": thinned}],
        [{"add": new}, {"remove": old}],
        [{"add": {**thinned, "deletionVector": {"cardinality": 1}}}, {"remove": thinned}],
    ]
    objects = {f"t/day=a%20b/{it}.svm": ROWS for it in ("old", "new", "thinned", "stray")}
    for version, actions in enumerate(commits):
        objects[f"t/_delta_log/{version:020}.json"] = "\n".join(map(json.dumps, actions)).encode()
    return objects


def test_a_named_file_of_a_delta_table_is_read_only_if_all_its_rows_are_present(
    store: Store, cluster: Path, tmp_path: Path
) -> None:
    store.objects = delta_table()
    write(tmp_path, store.objects)

    def submit(name: str) -> subprocess.CompletedProcess[str]:
        words = "submit", tmp_path / name, "--shared", "--wait", "--json", "--cluster", cluster
        return subprocess.run([COMMAND, *words], capture_output=True, text=True)

    for read in lambda it: train(tmp_path / it), lambda it: store.train(f"s3://shop/{it}"), submit:
        assert read("t/day=a%20b/new.svm").returncode == 0
        for name, cause in ("old", "not in"), ("thinned", "deletion vector"), ("stray", "not in"):
            done = read(f"t/day=a%20b/{name}.svm")
            assert_refused(done, "Delta table")
            assert cause in done.stderr


def test_links_and_other_commands_do_not_get_round_a_delta_log(tmp_path: Path) -> None:
    write(tmp_path, delta_table())
    old, new = (tmp_path / f"t/day=a%20b/{it}.svm" for it in ("old", "new"))
    (tmp_path / "link.svm").symlink_to(old)
    assert_refused(train(tmp_path / "link.svm"), "not in its present version")
    for file in old, new:
        file.symlink_to(file.rename(tmp_path / file.name))
    assert_refused(train(old), "not in its present version")
    command("train", new, "--out", tmp_path / "model")
    for words in ["train", "--no-save"], ["evaluate", "../../model"], ["predict", "../../model"]:
        words = [COMMAND, *words, new.name, old.name]
        done = subprocess.run(words, capture_output=True, text=True, cwd=old.parent)
        assert_refused(done, "old.svm is not in its present version")


@pytest.mark.parametrize("answer", [(403, "AccessDenied"), (200, "NotImplemented")])
def test_a_delta_log_that_cannot_be_listed_shows_no_file_to_be_present(
    store: Store, answer: tuple[int, str]
) -> None:
    store.objects = delta_table() | {"rows.svm": ROWS}
    store.refuse = lambda verb, key: answer if verb == "LIST" and "_delta_log" in key else None
    assert_refused(store.train("s3://shop/t/day=a%20b/old.svm"), "Delta table")
    assert rows_of(store.train("s3://shop/rows.svm")) == 20


def test_what_may_be_a_delta_tables_file_is_refused_while_its_log_is_hidden(store: Store) -> None:
    key = "t/day=1/part-00000-f4496267-1239-44b5-93e3-4bf4d7e0729d-c000.snappy.parquet"
    store.objects = {key: b"PAR1", "t/day=1/rows.svm": ROWS}
    assert "Delta" not in store.train(f"s3://shop/{key}").stderr
    store.refuse = lambda verb, key: None if key.startswith("t/day=1/") else (403, "AccessDenied")
    for address in key, "t/day=1", "t/day=1/":
        assert_refused(store.train(f"s3://shop/{address}"), "s3://shop/t/_delta_log/")
    assert rows_of(store.train("s3://shop/t/day=1/rows.svm")) == 20


UUID = "f4496267-1239-44b5-93e3-4bf4d7e0729d"


def test_a_folder_of_sparks_parts_needs_only_its_own_listing(store: Store) -> None:
    file = io.BytesIO()
    pq.write_table(pa.table(dict.fromkeys(["label", "text"], ("cup", "mug") * 10)), file)
    store.objects = {f"t/day=1/part-0-{UUID}.parquet": file.getvalue()}
    allowed = {"t/", *store.objects}
    store.refuse = lambda verb, key: None if key in allowed else (403, "AccessDenied")
    assert rows_of(store.train("s3://shop/t/")) == 20


def test_an_empty_page_hides_no_log(store: Store) -> None:
    store.objects, store.starts_with_empty_pages = delta_table(), True
    for address in "t/day=a%20b/", "t/day=a%20b/old.svm":
        assert_refused(store.train(f"s3://shop/{address}"), "Delta table")


@pytest.mark.parametrize(
    ("log", "ending"), [(LOGS["Delta"], "parquet"), ("_spark_metadata/0", "svm")]
)
def test_no_brief_denial_hides_a_log(store: Store, log: str, ending: str) -> None:
    store.objects = {f"t/{log}": b"{}", f"t/day=1/part-0-{UUID}.{ending}": ROWS}
    denials: list[tuple[int, str]] = []
    store.refuse = lambda verb, key: denials.pop() if denials and log.split("/")[0] in key else None
    for count in range(16):
        denials[:] = [(403, "AccessDenied")] * count
        done = store.train("s3://shop/t/day=1/")
        assert "Delta table" in done.stderr or "Spark stream" in done.stderr, count


@pytest.mark.parametrize(
    ("key", "has_ids", "kind"),
    [
        (f"data/day=1/00000-12-{UUID}-00001.parquet", False, "Iceberg"),
        (f"data/day=1/{UUID}.parquet", True, "Iceberg"),
        (f"data/day=1/{UUID}-0_3-27-104_20260102030405678.parquet", False, "Hudi"),
        (f"data/day=1/part-00000-{UUID}-c000.snappy.parquet", False, None),
        ("data/day=1/rows_2026-01-02.parquet", True, None),
    ],
)
def test_a_tables_files_are_known_without_its_log(
    key: str, has_ids: bool, kind: str | None, store: Store, tmp_path: Path
) -> None:
    schema = pa.schema(
        pa.field(name, pa.string(), metadata={"PARQUET:field_id": id_} if has_ids else None)
        for name, id_ in [("label", "1"), ("text", "2")]
    )
    file = io.BytesIO()
    pq.write_table(pa.table([["cup", "mug"] * 10] * 2, schema=schema), file)
    store.objects = {f"t/{key}": file.getvalue()}
    store.refuse = lambda verb, key: None if key.startswith("t/data/") else (403, "AccessDenied")
    write(tmp_path, store.objects)
    for place in "t/data", "t/data/day=1/", f"t/{key}":
        for done in store.train(f"s3://shop/{place}"), train(tmp_path / place):
            if kind:
                assert_refused(done, f"{kind} table")
            else:
                assert rows_of(done) == 20


def test_a_store_that_asks_for_fewer_requests_is_waited_for(store: Store) -> None:
    # That is one more than the client library's own attempts.
    answers = iter([(503, "SlowDown")] * 12)
    store.refuse = lambda verb, key: next(answers, None)
    assert rows_of(store.train("s3://shop/week/")) == 20


def test_a_policy_may_allow_only_what_is_under_the_folder(store: Store) -> None:
    store.refuse = lambda verb, key: None if key.startswith("week/") else (403, "AccessDenied")
    assert rows_of(store.train("s3://shop/week")) == 20
    assert_refused(store.train("s3://shop/other"), "AccessDenied")


@pytest.mark.parametrize(
    ("verbs", "status", "code"),
    [
        ("GET", 403, "InvalidObjectState"),
        ("GET HEAD LIST", 400, "ExpiredToken"),
        ("GET HEAD", 403, "KMS.Disabled"),
    ],
)
def test_a_refusal_gives_the_stores_reason(
    store: Store, verbs: str, status: int, code: str
) -> None:
    store.refuse = lambda verb, key: (status, code) if verb in verbs else None
    for address in "s3://shop/week/", "s3://shop/week/rows.svm":
        done = store.train(address)
        assert_refused(done, f"{code} (Why)")
        assert "AWS_ACCESS_KEY_ID" not in done.stderr


def test_keys_need_not_be_tidy_paths(store: Store) -> None:
    keys = ["week//a.svm", "week/x///b.svm", "week/50%2F & é.svm", "week/_day=3/c.svm"]
    store.objects = dict.fromkeys(keys, ROWS) | {"week//": b"", "week//_SUCCESS": b"x"}
    assert rows_of(store.train("s3://shop/week")) == 80
    assert [rows_of(store.train(f"s3://shop/{key}")) for key in [*keys, "week//"]] == [20] * 5
    store.objects["week/./d.svm"] = ROWS
    assert_refused(store.train("s3://shop/week"), "week/./d.svm")


def test_a_profile_fills_in_what_the_variables_leave_open(store: Store, tmp_path: Path) -> None:
    keys = "aws_access_key_id = dummy-{0}\naws_secret_access_key = dummy\n"
    config = "[profile shop]\nregion = eu-north-1\ns3 =\n  max_queue_size = 9\n"
    config += "[profile role]\nrole_arn = x\n"
    credentials = "".join(f"[{name}]\n{keys.format(name)}" for name in ("default", "shop"))
    write(tmp_path / ".aws", {"config": config.encode(), "credentials": credentials.encode()})
    no_keys = {"HOME": str(tmp_path), "AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None}
    assert rows_of(store.train("s3://shop/week/", AWS_PROFILE="shop", **no_keys)) == 20
    assert all("=dummy-shop/" in it and "/eu-north-1/" in it for it in store.signatures)
    assert rows_of(store.train("s3://shop/week/", AWS_PROFILE="role", HOME=str(tmp_path))) == 20
    assert "=dummy/" in store.signatures[-1]
    assert_refused(store.train("s3://shop/week/", AWS_PROFILE="role", **no_keys), "role_arn")
    assert_refused(store.train("s3://shop/week/", AWS_PROFILE="lost", **no_keys), "no such profile")


def test_a_store_may_have_a_certificate_from_the_authority_in_the_bundle(tmp_path: Path) -> None:
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    for line in [
        f"{make} -subj /CN=shop -keyout ca.key -out ca.pem",
        f"{make} -subj /CN=store -keyout key.pem -out own.pem -CA ca.pem -CAkey ca.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ]:
        subprocess.run(line.split(), cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "own.pem", tmp_path / "key.pem")
    with Store() as store:
        store.socket = tls.wrap_socket(store.socket, server_side=True)
        threading.Thread(target=store.serve_forever, args=[0.01]).start()
        url = f"https://127.0.0.1:{store.server_port}"
        trusting, mistaken = (
            store.train(
                "s3://shop/week/", AWS_ENDPOINT_URL=url, AWS_CA_BUNDLE=os.fspath(tmp_path / name)
            )
            for name in ("ca.pem", "ca.key")
        )
        store.shutdown()
    assert rows_of(trusting) == 20
    assert_refused(mistaken, "AWS_CA_BUNDLE")
