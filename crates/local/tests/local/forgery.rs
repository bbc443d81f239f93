//! A model's files are changed one at a time, and its checksums are written again to suit. It must
//! not then give other answers under its fingerprint, or pass an audit.

use std::{fs, path::Path};

use rotamax_base::ErrorKind;
use rotamax_local::{Options, Sample};
use rotamax_model::{Folder, Parts};
use rotamax_sources::ReadOptions;
use serde_json::{Value, json};

use crate::{
    audit,
    rows::{Fixture, contents, epochs},
};

/// A model of a table, which is saved as `model`.
fn trained() -> Fixture {
    let rows = "accept,good and fine,101\nreject,bad and awful,202\n".repeat(40);
    let mut fixture = Fixture::of("");
    fixture.data = [fixture.path("rows.csv")];
    fs::write(&fixture.data[0], format!("label,title,code\n{rows}")).unwrap();
    let read = ReadOptions {
        text_columns: vec!["title".into()],
        category_columns: vec!["code".into()],
        ngrams: Some(2),
        ..ReadOptions::default()
    };
    fixture.train(&epochs(2), &Options { read, ..fixture.saving("model") }).unwrap();
    fixture
}

/// Copies `model` to `forged`, changes the copy, and writes its checksums again.
fn forge(model: &Path, forged: &Path, change: impl FnOnce(&Path)) {
    let _ = fs::remove_dir_all(forged);
    Folder::open(model).unwrap().copy_to(forged, Parts::All).unwrap();
    change(forged);
    fs::remove_file(forged.join("checksums.b3")).unwrap();
    let line = |(name, digest): (&std::path::PathBuf, _)| format!("{digest}  {}\n", name.display());
    let list = String::from_iter(contents(forged).iter().map(line));
    fs::write(forged.join("checksums.b3"), list).unwrap();
}

/// Replaces the first `old` in a file with `new`, which has the same length.
fn replace(file: &Path, old: &[u8], new: &[u8]) {
    let mut bytes = fs::read(file).unwrap();
    let at = bytes.windows(old.len()).position(|found| found == old).unwrap();
    bytes[at..][..old.len()].copy_from_slice(new);
    fs::write(file, bytes).unwrap();
}

fn flip_last_byte(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file, bytes).unwrap();
}

fn edit_manifest(model: &Path, change: impl FnOnce(&mut Value)) {
    let path = model.join("manifest.json");
    let mut manifest = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    change(&mut manifest);
    fs::write(path, manifest.to_string()).unwrap();
}

#[track_caller]
fn assert_does_not_open(model: &Path, because: &str) {
    let error = Folder::open(model).map(drop).unwrap_err();
    assert!(error.kind == ErrorKind::Damaged && error.message.contains(because), "{error}");
}

#[track_caller]
fn assert_audit_fails(fixture: &Fixture, because: &str, change: impl FnOnce(&Path)) {
    forge(&fixture.path("model"), &fixture.path("forged"), change);
    let error = audit::run(fixture, "forged", Sample::These(vec![0]), None).unwrap_err();
    assert!(error.kind == ErrorKind::AuditFailed && error.message.contains(because), "{error}");
}

#[test]
fn new_checksums_alone_do_no_harm() {
    let fixture = trained();
    forge(&fixture.path("model"), &fixture.path("forged"), |model| edit_manifest(model, |_| ()));
    audit::run(&fixture, "forged", Sample::All, None).unwrap();
}

#[test]
fn a_model_cannot_claim_an_earlier_format() {
    let fixture = trained();
    for (format, recipe) in [(1, 5), (1, 2), (2, 5), (2, 3)] {
        forge(&fixture.path("model"), &fixture.path("forged"), |model| {
            edit_manifest(model, |manifest| {
                (manifest["format"], manifest["config"]["recipe"]) = (json!(format), json!(recipe));
            });
        });
        assert_does_not_open(&fixture.path("forged"), "manifest.json");
    }
}

#[test]
fn weights_of_format_1_are_checked_against_the_fingerprint() {
    let saved = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/format-1/numbers");
    let fixture = Fixture::of("");
    forge(&saved, &fixture.path("forged"), |model| {
        let file = model.join("weights/block-00001.safetensors");
        let mut bytes = fs::read(&file).unwrap();
        // This is the middle of the tensors, most of which are weights.
        let header = 8 + usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
        let middle = header.midpoint(bytes.len());
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
    });
    let folder = Folder::open(&fixture.path("forged")).unwrap();
    folder.block(0).unwrap();
    let error = folder.block(1).unwrap_err();
    assert!(error.message.contains("class block 1 does not match manifest.json"), "{error}");
}

#[test]
fn a_changed_catalogue_does_not_open() {
    let fixture = trained();
    for (old, new) in [
        ("accept", "except"),
        ("awful", "ample"),
        (r#""ngrams":2"#, r#""ngrams":1"#),
        (r#"["title"]"#, r#"["notes"]"#),
        (r#""untyped_cells":false"#, r#""untyped_cells":true "#),
        (
            r#""category_column":["code"],"number_column":[]"#,
            r#""category_column":[],"number_column":["code"]"#,
        ),
    ] {
        forge(&fixture.path("model"), &fixture.path("forged"), |model| {
            replace(&model.join("catalogue.bin"), old.as_bytes(), new.as_bytes());
        });
        assert_does_not_open(&fixture.path("forged"), "does not match the model's fingerprint");
    }
}

#[test]
fn an_audit_checks_the_files_that_other_programs_read() {
    let fixture = trained();
    assert_audit_fails(&fixture, "labels.json", |model| {
        replace(&model.join("labels.json"), b"accept", b"except");
    });
    assert_audit_fails(&fixture, "words.json", |model| {
        replace(&model.join("words.json"), b"awful", b"ample");
    });
    assert_audit_fails(&fixture, "features.safetensors", |model| {
        flip_last_byte(&model.join("features.safetensors"));
    });
    for name in ["labels.json", "words.json", "features.safetensors"] {
        assert_audit_fails(&fixture, name, |model| fs::remove_file(model.join(name)).unwrap());
        // The file comes back, but the checksums no longer list it.
        fs::write(fixture.path("forged").join(name), "[]").unwrap();
        let error = audit::run(&fixture, "forged", Sample::All, None).unwrap_err();
        assert!(error.kind == ErrorKind::AuditFailed && error.message.contains(name), "{error}");
    }
}

#[test]
fn an_audit_of_one_block_checks_all_that_is_saved_against_the_fingerprint() {
    let fixture = Fixture::small();
    fixture.train(&epochs(2), &fixture.saving("model")).unwrap();
    assert_audit_fails(&fixture, "class block 6", |model| {
        flip_last_byte(&model.join("weights/blocks-6.bin"));
    });
    assert_audit_fails(&fixture, "words.json", |model| {
        fs::write(model.join("words.json"), "[]").unwrap();
    });
    assert_audit_fails(&fixture, "class block 3", |model| {
        edit_manifest(model, |manifest| manifest["class_blocks"][3]["squared_norm"] = json!(0.0));
    });
    assert_audit_fails(&fixture, "does not follow", |model| {
        edit_manifest(model, |manifest| manifest["penalty"] = json!(0.0));
    });
}
