//! An audit catches a forger, who keeps the model's checksums in step with each change.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rotamax_algorithm::{ClassBlock, Config, Normalizer, Schedule};
use rotamax_base::{ErrorKind, Result};
use rotamax_local::{AuditOptions, AuditReport, Machine, Options, Sample, Source, audit};
use rotamax_model::{Folder, ModelWriter};

use crate::rows::{Fixture, class_block, epochs};

pub fn run(
    fixture: &Fixture,
    model: &str,
    sample: Sample,
    parent: Option<&Path>,
) -> Result<AuditReport> {
    let (format, machine, warm_start) =
        (Default::default(), Machine::default(), parent.map(Into::into));
    let options = AuditOptions {
        sample,
        format,
        table_version: None,
        label_names: None,
        machine,
        warm_start,
    };
    audit(&fixture.path(model), Source::Files(&fixture.data), &options, &|_| Ok(()))
}

fn trained() -> Fixture {
    let fixture = Fixture::small();
    fixture.train(&epochs(3), &fixture.saving("model")).unwrap();
    fixture
}

#[track_caller]
fn assert_fails(fixture: &Fixture, model: &str, sample: Sample, because: &str) {
    let error = run(fixture, model, sample, None).unwrap_err();
    assert_eq!(error.kind, ErrorKind::AuditFailed, "{error}");
    assert!(error.message.contains(because), "{error}");
}

enum Part<'a> {
    Config(&'a mut Config),
    Block(u32, &'a mut [u8]),
    Normalizers(u32, &'a mut [Normalizer]),
}

/// Writes a well-formed copy of the model as `forged`, with whatever `change` does to its parts.
fn forge(fixture: &Fixture, change: impl Fn(Part)) {
    let folder = Folder::open(&fixture.path("model")).unwrap();
    let manifest = folder.manifest();
    let (mut config, data_hash) =
        (manifest.provenance.config.clone(), manifest.provenance.data_hash);
    change(Part::Config(&mut config));
    let data = rotamax_ingest::ingest(&fixture.data, &Default::default()).unwrap();
    let schedule =
        Schedule::new(&config, data.catalogue().stats(), data.class_order(), &[]).unwrap();
    let writer = ModelWriter::create(
        &fixture.path("forged"),
        &config,
        &schedule,
        folder.catalogue(),
        data_hash,
    )
    .unwrap();
    for index in 0..schedule.layout().class_blocks() {
        let mut bytes = class_block(&folder, index).into_buffer();
        change(Part::Block(index, &mut bytes));
        writer.write_block(&ClassBlock::from_buffer(bytes).unwrap()).unwrap();
    }
    for epoch in 1..=manifest.provenance.epoch {
        let (saved, mut file) =
            (folder.normalizers(epoch).unwrap(), writer.normalizers(epoch).unwrap());
        for example_block in 0..manifest.shape.example_blocks {
            let count = schedule.layout().normalizers(data.block_rows(example_block) as u64);
            let mut normalizers = saved.read(example_block, count as usize).unwrap();
            change(Part::Normalizers(epoch, &mut normalizers));
            file.push(&rotamax_algorithm::pack_normalizers(&normalizers)).unwrap();
        }
        file.finish().unwrap();
    }
    writer.commit(&manifest.losses).unwrap();
}

#[test]
fn an_honest_model_passes_at_any_epoch() {
    let fixture = Fixture::small();
    let options = Options { keep_epochs: Some(fixture.path("kept")), ..fixture.saving("model") };
    fixture.train(&epochs(3), &options).unwrap();
    for model in ["model", "kept/epoch-1", "kept/epoch-2"] {
        let some = run(&fixture, model, Sample::Random { blocks: 2, seed: 5 }, None).unwrap();
        assert_eq!((some.checked_blocks.len(), some.normalizers_checked), (2, false));
        let all = run(&fixture, model, Sample::All, None).unwrap();
        assert_eq!((all.checked_blocks.len(), all.normalizers_checked), (7, true));
    }
}

#[test]
fn kept_epochs_share_their_normalizers_on_disk() {
    let fixture = Fixture::small();
    let options = Options { keep_epochs: Some(fixture.path("kept")), ..fixture.saving("model") };
    fixture.train(&epochs(3), &options).unwrap();
    let first = fs::metadata(fixture.path("kept/epoch-1/normalizers/epoch-0001.bin")).unwrap();
    assert_eq!(first.nlink(), 4, "three kept epochs and the model");
    assert!(first.len() < 2000 * 5 / 2, "{} bytes for 2,000 rows", first.len());
}

#[test]
fn one_changed_bit_fails_if_its_block_is_checked() {
    let fixture = trained();
    forge(&fixture, |part| {
        // The last byte is part of a weight.
        if let Part::Block(4, [.., last]) = part {
            *last ^= 1;
        }
    });
    assert_fails(&fixture, "forged", Sample::These(vec![1, 4]), "class block 4");
    assert_fails(&fixture, "forged", Sample::All, "class block 4");
    run(&fixture, "forged", Sample::These(vec![1, 5]), None).unwrap();
}

#[test]
fn a_bit_flipped_on_disk_fails_whichever_blocks_are_checked() {
    let fixture = trained();
    let files =
        fs::read_dir(fixture.path("model/weights")).unwrap().map(|file| file.unwrap().path());
    let path = files.max().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_fails(
        &fixture,
        "model",
        Sample::These(vec![0]),
        path.file_name().unwrap().to_str().unwrap(),
    );
}

#[test]
fn one_changed_row_fails() {
    let fixture = trained();
    let text = fs::read_to_string(&fixture.data[0]).unwrap();
    fs::write(&fixture.data[0], text.replacen(":0.", ":1.", 1)).unwrap();
    assert_fails(&fixture, "model", Sample::These(vec![0]), "trained on data");
}

#[test]
fn a_wrong_seed_fails_in_any_block() {
    let fixture = trained();
    forge(&fixture, |part| {
        if let Part::Config(config) = part {
            config.seed += 1;
        }
    });
    (0..7).for_each(|block| {
        assert_fails(&fixture, "forged", Sample::These(vec![block]), "class block")
    });
}

#[test]
fn only_a_whole_audit_checks_the_last_normalizers() {
    let fixture = trained();
    forge(&fixture, |part| {
        if let Part::Normalizers(3, [first, ..]) = part {
            bytemuck::bytes_of_mut(first)[4] ^= 1;
        }
    });
    run(&fixture, "forged", Sample::These(vec![0]), None).unwrap();
    assert_fails(&fixture, "forged", Sample::All, "epoch 3's normalizers");
}

#[test]
fn split_laps_pass() {
    let fixture = Fixture::of(&"a 1:1 2:0.5\nb 2:1 3:0.25\nc 3:1\n".repeat(400));
    let config = Config { c: Some(0.1), part_rows: Some(600), ..epochs(2) };
    let trained = fixture.train(&config, &fixture.saving("model")).unwrap();
    assert_eq!(run(&fixture, "model", Sample::All, None).unwrap().fingerprint, trained.fingerprint);
}
