//! The memory that the steps on a single node are given.

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_features::FeatureMatcher;
use rotamax_planner::StepMemory;
use rotamax_wire::{Measured, Object, record::ParentRecord};

#[test]
fn making_a_warm_starts_schedule_has_room_to_match_the_features() {
    let (shape, object) = (Shape::new(1_000_000, 50_000_000, 8_000_000, 10), Object::of(b"small"));
    let parent = ParentRecord {
        packed_files: Vec::new(),
        catalogue: vec![object],
        catalogue_digest: None,
        ignores_limits: false,
        origin: None,
        schedule: object,
        blocks: vec![object],
        shape,
        most_block_rows: 100,
    };
    let (layout, measured) = (Layout::estimate(&Config::default(), shape), Measured::default());
    let memory = StepMemory::new(&layout, measured).with_parent(shape, measured, &parent);
    let needed = FeatureMatcher::most_memory_bytes(shape, shape, FeatureMatcher::MOST_PASSES);
    assert!(needed < 9 * u64::from(shape.features));
    assert!(memory.scheduling_bytes > needed, "{} against {needed}", memory.scheduling_bytes);
}
