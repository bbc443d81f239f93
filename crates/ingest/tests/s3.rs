//! Against moto's S3 server on loopback. It is a program of its own because it sets the environment.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::Path,
    process::{Child, Command, Stdio},
};

use rotamax_base::ErrorKind;
use rotamax_ingest::{IngestOptions, Parser, ingest};
use rotamax_sources::{Creation, Location, ReadOptions, cut_pieces, list_parts};
use rotamax_synth::{Spec, Synth};

/// Serves a folder as the bucket `data` until its standard input closes, and prints its port.
const SERVER: &str = r#"
import logging, pathlib, sys
import boto3
from moto.server import ThreadedMotoServer

logging.getLogger("werkzeug").setLevel(logging.ERROR)
server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
server.start()
port = server.get_host_and_port()[1]
s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}")
s3.create_bucket(Bucket="data")
folder = pathlib.Path(sys.argv[1])
for path in filter(pathlib.Path.is_file, folder.rglob("*")):
    s3.put_object(Bucket="data", Key=str(path.relative_to(folder)), Body=path.read_bytes())
s3.put_object(Bucket="data", Key="train/", Body=b"")
s3.put_object(Bucket="data", Key="train", Body=b"")
s3.put_object(Bucket="data", Key="train-old", Body=b"0 1:1\n")
print(port, flush=True)
for key in sys.stdin:
    s3.put_object(Bucket="data", Key=key.strip(), Body=b"0 1:1\n" * 999_999)
    print("replaced", flush=True)
"#;

fn set_variable(name: &str, value: &str) {
    // SAFETY: the only test here sets these before it starts any thread.
    unsafe { std::env::set_var(name, value) };
}

fn next_line(server: &mut Child) -> String {
    let line = BufReader::new(server.stdout.as_mut().unwrap()).lines().next();
    line.expect("python3 needs moto[server]; `make test` installs it").unwrap()
}

fn write_files(folder: &Path) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/write_parquet.py");
    assert!(Command::new("python3").arg(script).arg(folder).status().unwrap().success());
    let synth = Synth::new(Spec { rows: 30_000, features: 999, classes: 9, nonzeros: 40, seed: 0 })
        .unwrap();
    synth.write_file(0..10, &folder.join("train/day 1/part-0.svm")).unwrap();
    synth.write_file(10..30_000, &folder.join("train/day=2/part-0.svm")).unwrap();
    synth.write_file(0..10, &folder.join("train/_temporary/part-0.svm")).unwrap();
    synth.write_file(0..10, &folder.join("train-old/part-0.svm")).unwrap();
    let lines = fs::read_to_string(folder.join("train-old/part-0.svm")).unwrap();
    fs::write(folder.join("returns.svm"), lines.replace('\n', "\r")).unwrap();
    fs::write(folder.join("packed.svm"), zstd::encode_all(lines.as_bytes(), 1).unwrap()).unwrap();
    fs::write(folder.join("empty.svm"), "").unwrap();
}

/// Checks what a folder promises, on a disk or in a bucket.
fn check_location(folder: &Location) {
    let log = folder.join("log");
    log.make_folder().unwrap();
    folder.check_conditions().unwrap();
    let [first, second] = ["1", "2"].map(|name| log.join(name));
    assert_eq!((first.read(), log.list()), (Ok(None), Ok(Vec::new())));
    assert_eq!(first.create(b"a"), Ok(Creation::Created));
    assert_eq!(first.create(b"b"), Ok(Creation::Exists));
    assert_eq!((first.claim(b"a"), first.claim(b"b")), (Ok(true), Ok(false)));
    let files = [first, second];
    assert_eq!(Location::read_all(&files), Ok(vec![Some(b"a".to_vec()), None]));
    for contents in [b"c", b"d"] {
        files[1].write(contents).unwrap();
        assert_eq!(files[1].read(), Ok(Some(contents.to_vec())));
    }
    assert_eq!(folder.list().unwrap(), ["log/1", "log/2"]);
    assert_eq!(log.list_after("1").unwrap(), ["2"]);
    for _ in 0..2 {
        Location::delete_all(&files).unwrap();
        assert_eq!(folder.list(), Ok(Vec::new()));
    }
}

fn check_locations() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Location::new(folder.path()).unwrap();
    check_location(&disk);
    check_location(&Location::new("s3://data/state/").unwrap());
    for missing in [disk.join("unmounted"), Location::new("s3://nowhere/state").unwrap()] {
        let file = missing.join("1");
        assert!(missing.list().is_err() && file.read().is_err(), "{missing}");
        assert!(file.create(b"").is_err() && file.write(b"").is_err(), "{missing}");
    }
    let file = &disk.join("contested");
    let wins = std::thread::scope(|scope| {
        let rivals = Vec::from_iter((0..8).map(|it| scope.spawn(move || file.claim(&[it]))));
        rivals.into_iter().map(|it| it.join().unwrap().unwrap()).filter(|&won| won).count()
    });
    assert_eq!(wins, 1);
}

#[test]
fn objects_give_the_same_data_as_files() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        set_variable(name, "test");
    }
    set_variable("NO_PROXY", "127.0.0.1");
    write_files(folder.path());
    let mut python = Command::new("python3");
    python.args(["-c", SERVER]).arg(folder.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = python.spawn().unwrap();
    set_variable("AWS_ENDPOINT_URL", &format!("http://127.0.0.1:{}", next_line(&mut server)));
    check_locations();

    let hash = |path: &Path| ingest(&[path], &IngestOptions::default()).map(|data| data.hash());
    for name in [
        "train",
        "train/",
        "train-old/",
        "text.tsv",
        "text.parquet",
        "sparse-v2.parquet",
        "sparse-zstd.parquet",
    ] {
        let expected = hash(&folder.path().join(name)).unwrap();
        assert_eq!(hash(format!("s3://data/{name}").as_ref()), Ok(expected), "{name}");
    }
    let with_empty = ingest(&["s3://data/empty.svm", "s3://data/train"], &IngestOptions::default());
    assert_eq!(with_empty.map(|data| data.hash()), hash(&folder.path().join("train")));
    for name in ["returns.svm", "packed.svm"] {
        let address = format!("s3://data/{name}");
        assert_eq!(cut_pieces(&list_parts(&[&address]).unwrap(), 100).len(), 1, "{name}");
        assert_eq!(hash(address.as_ref()), hash(&folder.path().join("train-old")), "{name}");
    }
    for (address, complaint) in [
        ("s3://data/nothing", "s3://data/nothing: the folder has no data files"),
        ("s3://nowhere/train", "s3://nowhere/train: no such bucket"),
        (
            "s3://data/bad-label.parquet",
            "s3://data/bad-label.parquet, row 2500: the row has no label (--max-bad-rows N skips up \
             to N such rows)",
        ),
    ] {
        let error = hash(address.as_ref()).unwrap_err().for_user();
        assert_eq!((error.kind, &*error.message), (ErrorKind::BadInput, complaint));
    }

    let piece = &cut_pieces(&list_parts(&["s3://data/train/day=2"]).unwrap(), u64::MAX)[0];
    let mut parser = Parser::open(piece, &ReadOptions::default()).unwrap();
    server.stdin.as_mut().unwrap().write_all(b"train/day=2/part-0.svm\n").unwrap();
    next_line(&mut server);
    let error = parser.next_chunk(usize::MAX, 8).unwrap_err();
    assert!(error.message.ends_with("the object changed while it was being read"), "{error}");
    let error = Parser::open(piece, &ReadOptions::default()).err().expect("it is another version");
    assert!(error.message.contains("the file changed while it was being read"), "{error}");
    server.wait().unwrap();
}
