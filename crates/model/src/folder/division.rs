//! How a model's weights and normalizers are divided among files.
//!
//! A large model has many files of a few megabytes, so that each machine of a run can write some and read them back.
//! The division follows from the job, and never from who writes the files. `journal/writing-the-model.md` has the reasons.

use std::ops::Range;

use rotamax_algorithm::Shape;
use serde::{Deserialize, Serialize};

use super::NORMALIZERS;

/// Earlier formats have the fewest files of weights, and one file for each epoch's normalizers.
const FIRST_DIVIDED_FORMAT: u32 = 12;
/// The fewest and the most files of weights. Each costs a wait for the disk, and is kept open by a server.
const WEIGHTS_FILES: [u64; 2] = [8, 32];
/// Between those bounds, there is a file for this many non-zeros of the data, or for this many class blocks.
const NONZEROS_PER_FILE: u64 = 1 << 26;
const CLASS_BLOCKS_PER_FILE: u64 = 512;
/// The normalizers of this many rows usually take 4 MiB.
const ROWS_PER_FILE: u64 = 1 << 21;
const MOST_FILES_OF_AN_EPOCH: u64 = 128;
/// This keeps the list of checksums short, however many epochs there are.
const MOST_FILES_OF_ALL_EPOCHS: u64 = 16_384;

/// Which class blocks, and which example blocks' normalizers, each file of a model has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Division {
    class_blocks: Runs,
    example_blocks: Runs,
}

/// Cuts `count` things into runs of `each`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Runs {
    count: u32,
    each: u32,
}

impl Runs {
    fn at_most(runs: u64, count: u32) -> Self {
        Self { count, each: count.div_ceil(runs as u32).max(1) }
    }

    fn len(self) -> u32 {
        self.count.div_ceil(self.each).max(1)
    }

    fn get(self, number: u32) -> Range<u32> {
        number * self.each..self.count.min((number + 1) * self.each)
    }
}

impl Division {
    pub(super) fn new(format: u32, shape: Shape, class_blocks: u32, learning_epochs: u32) -> Self {
        let (mut weights, mut normalizers) = (WEIGHTS_FILES[0], 1);
        if format >= FIRST_DIVIDED_FORMAT {
            weights = (shape.nonzeros / NONZEROS_PER_FILE)
                .max(u64::from(class_blocks) / CLASS_BLOCKS_PER_FILE)
                .clamp(WEIGHTS_FILES[0], WEIGHTS_FILES[1]);
            normalizers = (shape.rows / ROWS_PER_FILE)
                .min(MOST_FILES_OF_ALL_EPOCHS / u64::from(learning_epochs.max(1)))
                .clamp(1, MOST_FILES_OF_AN_EPOCH);
        }
        Self {
            class_blocks: Runs::at_most(weights, class_blocks),
            example_blocks: Runs::at_most(normalizers, shape.example_blocks),
        }
    }

    /// Returns how many files of weights there are.
    pub fn weights_files(self) -> u32 {
        self.class_blocks.len()
    }

    /// Returns the class blocks in the file of weights with this number.
    pub fn class_blocks_in(self, file: u32) -> Range<u32> {
        self.class_blocks.get(file)
    }

    pub(super) fn file_of_class_block(self, class_block: u32) -> u32 {
        class_block / self.class_blocks.each
    }

    /// Returns how many files each epoch's normalizers have.
    pub fn normalizer_files(self) -> u32 {
        self.example_blocks.len()
    }

    /// Returns the example blocks whose normalizers are in an epoch's file with this number.
    pub fn example_blocks_in(self, file: u32) -> Range<u32> {
        self.example_blocks.get(file)
    }

    pub(super) fn file_of_example_block(self, example_block: u32) -> u32 {
        example_block / self.example_blocks.each
    }

    pub(super) fn normalizers_name(self, epoch: u32, file: u32) -> String {
        match self.normalizer_files() {
            1 => format!("{NORMALIZERS}/epoch-{epoch:04}.bin"),
            _ => format!("{NORMALIZERS}/epoch-{epoch:04}-{file:03}.bin"),
        }
    }

    pub(super) fn normalizers_names(self, epoch: u32) -> impl Iterator<Item = String> {
        (0..self.normalizer_files()).map(move |file| self.normalizers_name(epoch, file))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::is_model_file, *};

    fn files(format: u32, rows: u64, epochs: u32) -> [u32; 2] {
        let shape = Shape::new(rows, 20 * rows, 1000, 80_000);
        let division = Division::new(format, shape, 2500, epochs);
        let runs = (0..division.normalizer_files()).map(|it| division.example_blocks_in(it));
        assert!(runs.flatten().eq(0..shape.example_blocks));
        let runs = (0..division.weights_files()).map(|it| division.class_blocks_in(it));
        assert!(runs.flatten().eq(0..2500));
        assert!(division.normalizers_names(epochs).all(|it| is_model_file(&it)));
        [division.weights_files(), division.normalizer_files()]
    }

    #[test]
    fn only_a_large_model_of_the_present_format_has_many_files() {
        assert_eq!(files(12, 4_000_000, 3), [8, 1]);
        assert_eq!(files(12, 4_200_000, 3), [8, 2]);
        assert_eq!(files(12, 400_000_000, 3), [32, 126]);
        assert_eq!(files(12, 400_000_000, 2000), [32, 8]);
        assert_eq!(files(11, 400_000_000, 3), [8, 1]);
    }
}
