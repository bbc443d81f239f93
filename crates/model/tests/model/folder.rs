use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use rotamax_algorithm::fingerprint;
use rotamax_base::ErrorKind;
use rotamax_kernel::hash_words;
use rotamax_model::{Folder, Parts, StoredBlock};

use crate::fixture::{EPOCHS, Fixture};

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        match fs::read(entry.path()) {
            Ok(bytes) => found.extend([(name, bytes)]),
            Err(_) => {
                found.extend(files(&entry.path()).into_iter().map(|(n, b)| (name.join(n), b)))
            }
        }
    }
    found
}

/// A pipe in the place of the pointer holds the reader up, once it has found the folder.
#[test]
fn a_folder_that_goes_away_as_it_is_opened_is_not_called_damaged() {
    let fixture = Fixture::random(21, 100, 8, 0);
    let (model, pipe) = (fixture.path("model"), fixture.path("model/current.json"));
    fixture.write(&model).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let error = std::thread::scope(|scope| {
        let reader = scope.spawn(|| Folder::open(&model).map(drop).unwrap_err());
        let writer = fs::File::options().write(true).open(&pipe).unwrap();
        fs::rename(&model, fixture.path("away")).unwrap();
        drop(writer);
        reader.join().unwrap()
    });
    assert!(error.message.contains("there is no such model"), "{error}");
}

#[test]
fn what_is_written_is_read_back() {
    let fixture = Fixture::random(21, 100, 8, 0);
    let manifest = fixture.write(&fixture.path("new/folders/model")).unwrap();
    let folder = Folder::open(&fixture.path("new/folders/model")).unwrap();
    assert_eq!(folder.manifest(), &manifest);

    let read = (0..3).map(|index| match folder.block(index).unwrap() {
        StoredBlock::Sparse(block) => block.digest(),
        StoredBlock::Dense(_) => panic!("it was written in format 1"),
    });
    let written: Vec<_> = fixture.blocks.iter().map(|block| block.digest()).collect();
    assert_eq!(read.collect::<Vec<_>>(), written);
    let catalogue = folder.catalogue().prediction_digest();
    assert_eq!(manifest.provenance.fingerprint, fingerprint(Some(catalogue), &written));
    assert!(manifest.class_blocks.iter().all(|block| (40..68).contains(&block.stored_rows)));
    assert_eq!(folder.schedule().unwrap(), fixture.schedule);

    let normalizers = folder.normalizers(EPOCHS).unwrap();
    for index in 0..manifest.shape.example_blocks {
        let expected = fixture.normalizers(index);
        assert_eq!(normalizers.read(index, expected.len()).unwrap(), expected);
    }
    folder.copy_to(&fixture.path("copy"), Parts::All).unwrap();
    assert_eq!(files(&fixture.path("copy")), files(folder.path()));
}

#[test]
fn the_order_in_which_blocks_arrive_changes_no_byte() {
    // The second has blocks larger than the pieces in which early blocks are copied.
    for fixture in [Fixture::random(101, 30, 2, 0), Fixture::random(288, 15_000, 32, 0)] {
        let write = |name: &str, seed: Option<u64>| {
            let mut blocks = Vec::from_iter(&fixture.blocks);
            blocks.sort_by_key(|block| seed.map(|seed| hash_words(&[seed, block.index().into()])));
            let writer = fixture.writer(&fixture.path(name)).unwrap();
            fixture.fill_in_order(writer, blocks.into_iter()).unwrap();
            files(&fixture.path(name))
        };
        let in_order = write("in-order", None);
        assert!(in_order.keys().filter(|name| name.starts_with("weights")).count() <= 8);
        assert!((0..4).all(|seed| write("shuffled", Some(seed)) == in_order));
    }
}

#[test]
fn damage_to_any_file_is_found_and_named() {
    let fixture = Fixture::random(10, 20, 4, 0);
    let model = fixture.path("model");
    fixture.write(&model).unwrap();
    for (name, sound) in files(&model) {
        let flipped = (0..sound.len()).step_by(37).map(|at| {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            Some(bytes)
        });
        for bytes in flipped.chain([Some(sound[..sound.len() / 2].to_vec()), Some(vec![]), None]) {
            let path = model.join(&name);
            bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            let error = Folder::open(&model).and_then(|folder| folder.verify()).unwrap_err();
            assert_eq!(error.kind, ErrorKind::Damaged, "{error}");
            assert!(
                name == Path::new("checksums.b3") || error.message.contains(name.to_str().unwrap())
            );
        }
        fs::write(model.join(&name), sound).unwrap();
    }
}

#[test]
fn damaged_weights_and_normalizers_are_never_returned() {
    let fixture = Fixture::random(10, 20, 4, 0);
    fixture.write(&fixture.path("model")).unwrap();
    let folder = Folder::open(&fixture.path("model")).unwrap();
    for name in ["weights/blocks-1.bin", "normalizers/epoch-0001.bin"] {
        let mut bytes = fs::read(folder.path().join(name)).unwrap();
        bytes[100] ^= 1;
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    assert_eq!(folder.block(1).unwrap_err().kind, ErrorKind::Damaged);
    assert_eq!(folder.normalizers(1).unwrap_err().kind, ErrorKind::Damaged);
    assert!(folder.block(0).is_ok() && folder.normalizers(2).is_ok());
}

#[test]
fn a_full_disk_leaves_the_old_model_and_nothing_else() {
    let (old, new) = (Fixture::random(10, 20, 4, 1), Fixture::random(10, 20, 4, 2));
    let model = old.path("model");
    old.write(&model).unwrap();
    let before = files(old.scratch.path());
    let late_files = ["weights/blocks-1.bin", "normalizers/epoch-0002.bin"];
    for name in late_files.into_iter().chain(["manifest.json", "checksums.b3"]) {
        let writer = new.writer(&model).unwrap();
        let run = fs::read_dir(old.path(".model.partial")).unwrap().next().unwrap().unwrap();
        symlink("/dev/full", run.path().join("new").join(name)).unwrap();
        let error = new.fill(writer).unwrap_err();
        assert_eq!(error.kind, ErrorKind::NoCapacity);
        assert!(error.message.contains(name), "{error}");
        assert!(!old.path(".model.partial").exists());
        assert_eq!(files(old.scratch.path()), before);
    }
}

#[test]
fn a_replaced_model_is_never_mixed_with_its_successor() {
    let (old, new) = (Fixture::random(10, 20, 4, 1), Fixture::random(6, 20, 4, 2));
    old.write(&old.path("model")).unwrap();
    let reader = Folder::open(&old.path("model")).unwrap();
    new.write(&old.path("model")).unwrap();
    for class_block in 0..3 {
        assert_eq!(reader.block(class_block).unwrap_err().kind, ErrorKind::Unavailable);
    }
    new.write(&new.path("model")).unwrap();
    assert_eq!(files(&old.path("model")), files(&new.path("model")));
}

#[test]
fn the_next_writer_clears_up_after_a_killed_one() {
    let fixture = Fixture::random(10, 20, 4, 1);
    let model = fixture.path("model");
    fixture.write(&model).unwrap();
    let before = files(fixture.scratch.path());

    // It died between the two renames that stand in for an exchange.
    fs::create_dir_all(fixture.path(".model.partial/new")).unwrap();
    fs::write(fixture.path(".model.partial/new/half"), "written").unwrap();
    fs::rename(&model, fixture.path(".model.partial/old")).unwrap();

    let writer = fixture.writer(&model).unwrap();
    assert_eq!(fixture.writer(&model).err().unwrap().kind, ErrorKind::Unavailable);
    Folder::open(&model).unwrap().verify().unwrap();
    fixture.fill(writer).unwrap();
    assert_eq!(files(fixture.scratch.path()), before);
}

#[test]
fn other_files_are_never_replaced() {
    let fixture = Fixture::random(10, 20, 4, 1);
    fixture.write(&fixture.path("annotated")).unwrap();
    fs::write(fixture.path("annotated/notes.txt"), "mine").unwrap();
    fs::create_dir_all(fixture.path("lookalike/weights")).unwrap();
    fs::write(fixture.path("lookalike/weights/mine"), "mine").unwrap();
    for (model, own) in [
        ("noted", "progress.json"),
        ("deep", "weights/blocks-all.bin"),
        ("deeper", "normalizers/epoch-9.bin/x"),
        ("numbered", "weights/blocks-77.bin"),
        ("later", "normalizers/epoch-0077.bin"),
        ("worded", "words.json"),
    ] {
        fixture.write(&fixture.path(model)).unwrap();
        let own = fixture.path(model).join(own);
        fs::create_dir_all(own.parent().unwrap()).unwrap();
        fs::write(own, "mine").unwrap();
    }
    let before = files(fixture.scratch.path());
    for name in [
        "annotated",
        "lookalike",
        "noted",
        "deep",
        "deeper",
        "numbered",
        "later",
        "worded",
        "rows.svm",
        "",
    ] {
        assert_eq!(fixture.write(&fixture.path(name)).unwrap_err().kind, ErrorKind::BadInput);
    }
    assert_eq!(files(fixture.scratch.path()), before);
}

#[test]
fn either_list_of_a_damaged_model_says_which_files_are_its_own() {
    let fixture = Fixture::random(10, 20, 4, 1);
    let (model, mine) = (fixture.path("model"), fixture.path("model/weights/blocks-77.bin"));
    fixture.write(&model).unwrap();
    let checksums = fs::read_to_string(model.join("checksums.b3")).unwrap();
    let cut_short = &checksums[..checksums.trim_end().rfind('\n').unwrap()];
    for (list, text) in [("checksums.b3", "x"), ("checksums.b3", cut_short), ("manifest.json", "")]
    {
        fs::write(model.join(list), text).unwrap();
        fs::write(&mine, "mine").unwrap();
        assert!(fixture.write(&model).unwrap_err().message.contains("blocks-77.bin"));
        fs::remove_file(&mine).unwrap();
        fixture.write(&model).unwrap();
    }
    ["checksums.b3", "manifest.json"].iter().for_each(|it| fs::write(model.join(it), "").unwrap());
    assert!(fixture.write(&model).unwrap_err().message.contains("remove it"));
}

#[test]
fn no_nan_reaches_a_model() {
    let mut fixture = Fixture::random(10, 20, 4, 1);
    fixture.blocks[1] = fixture.schedule.inherited_block(
        1,
        rotamax_algorithm::Calibration::NONE,
        &[0.0, 1.0, f32::NAN, 0.0],
        vec![],
    );
    assert_eq!(fixture.write(&fixture.path("model")).unwrap_err().kind, ErrorKind::Damaged);
    assert!(!fixture.path("model").exists());
}
