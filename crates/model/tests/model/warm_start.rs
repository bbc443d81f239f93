use std::collections::BTreeMap;

use rotamax_algorithm::{ClassBlock, Config};
use rotamax_base::ErrorKind;
use rotamax_features::Catalogue;
use rotamax_model::{Folder, Inheritance, Weights};

use crate::{fixture::Fixture, format_1};

/// Each weight by its label and its feature's index in the data, and each intercept by its label.
type Named = BTreeMap<(String, Option<u64>), f32>;

fn named(catalogue: &Catalogue, blocks: &[impl Weights]) -> Named {
    let mut found = Named::new();
    for block in blocks {
        let label = |lane: usize| catalogue.labels()[block.classes()[lane] as usize].clone();
        found.extend(block.intercepts().iter().enumerate().map(|(i, &c)| ((label(i), None), c)));
        let add_row = |row: rotamax_model::Row| {
            let key = Some(catalogue.feature_keys()[row.feature as usize]);
            found.extend(row.nonzeros().map(|(lane, weight)| ((label(lane), key), weight)));
        };
        block.each_row(add_row).unwrap();
    }
    found
}

/// The child has lost classes 0 to 2 and features 0 and 1, and has new ones that sort among the old.
fn child() -> Fixture {
    let row = |i: u64| format!("{} {}:1\n", 3 + i % 77, 2 + i % 40);
    let text: String = (0..80).map(row).chain(["-1 50:1\n".to_owned()]).collect();
    Fixture::new(&text, Config::default(), |_, _| 0.0)
}

fn first_blocks(child: &Fixture, parent: &Folder) -> Vec<ClassBlock> {
    let inheritance = Inheritance::new(child.data.catalogue(), parent.catalogue()).unwrap();
    let schedule = child.schedule_from(&parent.parent_blocks(&inheritance, 2).unwrap());
    let block = |index| match schedule.parent_block(index) {
        Some(old) => inheritance.inherit(&schedule, index, &parent.block(old).unwrap()).unwrap(),
        None => schedule.initial_block(index),
    };
    (0..schedule.layout().class_blocks()).map(block).collect()
}

#[test]
fn a_child_starts_with_its_parents_weights_whatever_their_format() {
    let (child, fixture) = (child(), Fixture::random(70, 30, 8, 0));
    for parent in [fixture.model().folder().path(), &format_1::fixture("numbers")] {
        let parent = Folder::open(parent).unwrap();
        let count = parent.manifest().class_blocks.len() as u32;
        let old_blocks = Vec::from_iter((0..count).map(|block| parent.block(block).unwrap()));
        let new_blocks = first_blocks(&child, &parent);
        let old = named(parent.catalogue(), &old_blocks);
        let new = named(child.data.catalogue(), &new_blocks);

        let is_kept = |(label, key): &(String, Option<u64>)| {
            child.data.catalogue().class_of(label).is_some() && key.is_none_or(|key| key >= 2)
        };
        let kept = Vec::from_iter(old.iter().filter(|(name, _)| is_kept(name)));
        assert!(kept.len() > 400 && kept.len() < old.len());
        for (name, weight) in kept {
            assert!((new.get(name).unwrap_or(&0.0) - weight).abs() < 1e-3, "{name:?}");
        }
        assert!(new.keys().all(|name| name.1.is_none() || old.contains_key(name)));

        // No block mixes classes of different parent blocks, or old classes with new ones.
        let old_block_of = |class: &u32| {
            let label = &child.data.catalogue().labels()[*class as usize];
            let old = parent.catalogue().class_of(label)?;
            old_blocks.iter().position(|block| block.classes().contains(&old))
        };
        for classes in new_blocks.iter().map(|block| block.classes()) {
            assert!(classes.iter().all(|class| old_block_of(class) == old_block_of(&classes[0])));
        }
    }
}

#[test]
fn a_parent_must_share_labels_and_features() {
    let parent = Fixture::random(4, 4, 4, 0);
    for (text, missing) in [("a 1:1\nb 2:1\n", "labels"), ("0 8:1\n1 9:1\n", "features")] {
        let child = Fixture::new(text, Config::default(), |_, _| 0.0);
        let error = Inheritance::new(child.data.catalogue(), parent.data.catalogue()).unwrap_err();
        assert!(error.kind == ErrorKind::BadInput && error.message.contains(missing), "{error}");
    }
}
