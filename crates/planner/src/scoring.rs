//! How much memory a scoring job takes on a node, and how large its parts should be.

use rotamax_features::CatalogueHeader;
use rotamax_model::{AnswerTable, PartScoring, ScoringWork};
use rotamax_wire::{
    Object,
    record::{ParentRecord, ScoringRecord},
};

/// The memory that a reader takes for its own buffers, unless the rows are very long.
pub const SCORING_READER_BYTES: u64 = 2 << 20;
/// Pages and class blocks are fetched this many bytes at a time, or one at a time.
pub const FETCHED_MODEL_BYTES: u64 = 2 << 20;
/// The least memory for the batches and score tables of a part whose models are not held.
const LEAST_WORKING_BYTES: u64 = 6 << 20;
/// A row in a batch takes about this many times its size in its file.
const BATCH_BYTES_PER_FILE_BYTE: u64 = 16;
/// A thread gets about this many parts, so that none is left with much when the others have finished.
const PARTS_PER_THREAD: u64 = 6;
const PART_BYTES: std::ops::RangeInclusive<u64> = 256 << 10..=256 << 20;
/// Small files are joined, so a job has at most about twice as many parts as this.
const MOST_PARTS: u64 = 8192;

/// The memory that one scoring job takes. These are estimates: a step that needs more asks for it.
#[derive(Clone, Copy, Debug)]
pub struct ScoringNeeds {
    /// The stored size of the models' weights and catalogues.
    model_bytes: u64,
    /// The memory of their score tables, how many of those there are, and that of their catalogues.
    table_bytes: u64,
    tables: u64,
    catalogue_bytes: u64,
    /// What every part takes beside its batches, and what it takes on top of that if it fetches the models.
    part_bytes: u64,
    fetching_bytes: u64,
}

impl ScoringNeeds {
    /// Works out the needs of a job that has not ended.
    pub fn new(record: &ScoringRecord) -> Self {
        let sum = |of: &dyn Fn(&ParentRecord) -> u64| record.models.iter().map(of).sum::<u64>();
        let weight_bytes = sum(&|it| Object::total_bytes(&it.blocks));
        let page_bytes = sum(&|it| Object::total_bytes(&it.catalogue));
        let header_bytes =
            sum(&|it| CatalogueHeader::most_memory_bytes(it.shape.classes, it.catalogue[0].bytes));
        let (features, classes) =
            (sum(&|it| it.shape.features.into()), sum(&|it| it.shape.classes.into()));
        let largest =
            record.models.iter().flat_map(|it| it.blocks.iter().chain(&it.catalogue[1..]));
        let output_bytes = match record.request.work {
            ScoringWork::Predict { .. } => AnswerTable::MEMORY_BYTES,
            _ => 200 * classes,
        };
        Self {
            model_bytes: weight_bytes + page_bytes,
            table_bytes: 3 * weight_bytes,
            tables: sum(&|it| it.blocks.len() as u64)
                .div_ceil(rotamax_model::MAX_TABLE_BLOCKS as u64)
                .max(1),
            catalogue_bytes: header_bytes + page_bytes + 17 * features,
            part_bytes: SCORING_READER_BYTES + output_bytes,
            fetching_bytes: header_bytes
                + features / 2
                + largest.map(|it| it.bytes).fold(FETCHED_MODEL_BYTES, u64::max),
        }
    }

    /// The memory for holding the models, on a node whose threads build their tables side by side.
    pub fn holding_bytes(&self, threads: u32) -> u64 {
        let builders = self.tables.min(threads.into());
        self.catalogue_bytes
            + self.table_bytes
            + builders * (2 * self.table_bytes / self.tables + FETCHED_MODEL_BYTES)
    }

    /// The memory for a part whose models are held.
    pub fn held_part_bytes(&self) -> u64 {
        self.part_bytes + PartScoring::LOADED_BYTES
    }

    /// The least memory for a part that fetches the models itself. A job needs no more to be admitted.
    pub fn least_bytes(&self) -> u64 {
        self.part_bytes + self.fetching_bytes + LEAST_WORKING_BYTES
    }

    /// The memory for such a part of this size, if it may have `room_bytes`, and how much of that is for
    /// its batches and tables. The fewer the batches, the less often the models are fetched.
    pub fn streamed_part_bytes(&self, file_bytes: u64, room_bytes: u64) -> (u64, u64) {
        let useful_bytes = self.least_bytes() + 2 * BATCH_BYTES_PER_FILE_BYTE * file_bytes;
        let bytes = useful_bytes.min(room_bytes).max(self.least_bytes());
        (bytes, bytes - self.part_bytes - self.fetching_bytes)
    }

    /// Whether files of this size are scored sooner if the models are held. Sorting all the weights
    /// into tables takes several times as long as picking out those of a few rows.
    pub fn is_worth_holding(&self, file_bytes: u64) -> bool {
        file_bytes > self.model_bytes / 64
    }

    /// How many bytes of the files a part should have, if this many threads share them.
    pub fn file_bytes_of_a_part(&self, file_bytes: u64, threads: u64, can_hold: bool) -> u64 {
        let (parts_per_thread, least_bytes) = match can_hold && self.is_worth_holding(file_bytes) {
            true => (PARTS_PER_THREAD, self.model_bytes / 256),
            false => (1, self.model_bytes / 128),
        };
        let even_bytes = (file_bytes / (parts_per_thread * threads.max(1))).max(least_bytes);
        even_bytes.clamp(*PART_BYTES.start(), *PART_BYTES.end()).max(file_bytes / MOST_PARTS)
    }
}
