//! The order of very many classes, which a cluster makes in branches.

use std::fmt::Write;

use rotamax_algorithm::{Branch, ClassOrder};
use rotamax_base::Buffer;
use rotamax_ingest::{IngestOptions, ingest};
use rotamax_kernel::mix;
use rotamax_sources::{Format, ReadOptions};

use crate::rows::Fixture;

/// There are more classes than one searches for its neighbours, so the branches search different ones.
#[test]
fn the_branches_give_the_order_and_the_neighbours_that_one_machine_finds() {
    let mut text = "label,photo\n".to_owned();
    for class in 0..135_001 {
        let vector = [0, 1, 2, 3].map(|place| mix(4 * class + place) as i8);
        writeln!(text, "{class},\"{vector:?}\"").unwrap();
    }
    let (fixture, vector_columns) = (Fixture::of(&text), vec!["photo".into()]);
    let read = ReadOptions { format: Format::Csv, vector_columns, ..ReadOptions::default() };
    let data = ingest(&fixture.data, &IngestOptions { read, ..Default::default() }).unwrap();
    let stats = data.catalogue().stats();
    let blocks = Vec::from_iter((0..stats.shape.example_blocks).map(|it| data.block(it).unwrap()));
    let profiles = ClassOrder::profiles_of_blocks(stats, blocks.iter().map(|it| &**it)).unwrap();

    let branch = |index| {
        let bytes =
            ClassOrder::of_branch(stats, profiles.clone(), Branch { index, count: 4 }, true);
        Buffer::copy_of(&bytes.unwrap())
    };
    let branches = (0..4).map(branch).collect();
    let joined = ClassOrder::from_branches(stats, branches).unwrap();
    assert!(joined.to_bytes().len() > 64 * joined.classes().len(), "the classes have neighbours");
    assert!(joined == ClassOrder::from_profiles(stats, profiles, true).unwrap());
}
