//! Blocks survive storage, and bad bytes are errors.

use proptest::prelude::*;
use rotamax_algorithm::*;
use rotamax_base::{Buffer, Digest};

fn class_block() -> impl Strategy<Value = ClassBlock> {
    // On the grid and small, on it and large, and off it.
    let weight = prop_oneof![(-130..130).prop_map(|n| n as f32), Just(1e9), -9.0..9.0_f32];
    let cells = prop::collection::vec((any::<u32>(), any::<u32>(), weight), 0..2000);
    (0..700_u32, 2..100_u32, 0..7_u32, cells).prop_map(|(features, classes, log_width, cells)| {
        let config = Config { block_width: Some(1 << log_width), ..Config::default() };
        let layout = Layout::new(&config, Shape::new(10, 10, features, classes));
        let dirty = Buffer::copy_of(&vec![0xff; layout.block_buffer_bytes as usize]);
        let mut block = ClassBlock::zeroed(&layout, layout.class_blocks - 1, dirty);
        block.intercepts_mut()[0] = 1.5;
        for (feature, class, weight) in cells.into_iter().filter(|_| features > 0) {
            let row = block.row_mut(feature % features);
            row[class as usize % row.len()] = weight;
        }
        block
    })
}

fn example_block(features: u32) -> ExampleBlock {
    ExampleBlockBuilder::new(features)
        .push(3, 2.0, &[0, 7, features - 1], &[1.0, -2.0, 3.0])
        .push(0, 1.0, &[], &[])
        .push(1, 0.5, &[4, 5], &[0.25, 0.25])
        .finish()
}

proptest! {
    #[test]
    fn a_class_block_unpacks_to_what_was_packed(block in class_block()) {
        let packed = block.clone().pack();
        let mut dirty = Buffer::copy_of(&vec![0xff; packed.capacity()]);
        dirty.set_len(packed.len());
        dirty.copy_from_slice(&packed);
        let again = ClassBlock::unpack(dirty).unwrap();
        prop_assert_eq!(again.weights(), block.weights());
        prop_assert_eq!(again.intercepts(), block.intercepts());
        prop_assert_eq!(&again.pack()[..], &packed[..]);
    }

    #[test]
    fn rows_can_be_read_without_unpacking(block in class_block()) {
        let packed = block.clone().pack();
        let header = PackedHeader::parse(&packed).unwrap();
        for (index, expected) in block.weights().chunks(GROUP_FEATURES * block.width()).enumerate() {
            let group = header.locate(&packed[header.entry_range(index)]).unwrap();
            let mut rows = vec![f32::NAN; expected.len()];
            header.decode(&group, &packed[group.range.clone()], &mut rows).unwrap();
            prop_assert_eq!(rows, expected);
        }
    }

    #[test]
    fn the_digest_is_of_the_dense_numbers(block in class_block()) {
        let mut dense = block.intercepts().to_vec();
        (0..block.features()).for_each(|feature| dense.extend(block.row(feature)));
        prop_assert_eq!(block.digest(), Digest::of(bytemuck::cast_slice(&dense)));
    }

    #[test]
    fn damaged_blocks_never_panic(block in class_block(), at in 0..2000_usize, byte: u8) {
        let mut packed = block.pack();
        let place = at % packed.len();
        packed[place] = byte;
        let _ = ClassBlock::unpack(packed).map(|block| block.digest());
        let mut bytes = example_block(100).into_buffer();
        let at = at % bytes.len();
        bytes[at] = byte;
        if let Ok(block) = ExampleBlock::from_buffer(bytes) {
            prop_assert!(block.iter().flat_map(|row| row.nonzeros()).all(|(f, _)| f < block.features()));
        }
    }
}

#[test]
fn an_example_block_gives_back_its_rows() {
    for features in [8, 1 << 16, (1 << 16) + 1] {
        let bytes = Buffer::copy_of(example_block(features).as_bytes());
        let block = ExampleBlock::from_buffer(bytes).unwrap();
        let rows: Vec<(_, _, Vec<_>)> =
            block.iter().map(|row| (row.class, row.weight, row.nonzeros().collect())).collect();
        let expected = [
            (3, 2.0, vec![(0, 1.0), (7, -2.0), (features - 1, 3.0)]),
            (0, 1.0, vec![]),
            (1, 0.5, vec![(4, 0.25), (5, 0.25)]),
        ];
        assert_eq!(rows, expected);
    }
}
