//! The result of ingest on one machine.

use std::sync::{Arc, Mutex};

use rotamax_algorithm::{ClassOrder, ExampleBlock};
use rotamax_base::{Buffer, Digest, Result};

use crate::{ReadReport, SpillStore};
use rotamax_features::Catalogue;

/// A data set that has been ingested on one machine, and is ready for training.
pub struct Dataset {
    pub(super) catalogue: Catalogue,
    pub(super) class_order: ClassOrder,
    pub(super) hash: Digest,
    pub(super) blocks: Vec<Block>,
    pub(super) spill_store: SpillStore,
    pub(super) report: ReadReport,
}

/// One example block, with the sizes that can be asked for without reading it.
pub(super) struct Block {
    pub(super) rows: usize,
    pub(super) nonzeros: u64,
    pub(super) bytes: usize,
    pub(super) digest: Digest,
    pub(super) location: Location,
}

/// Where an example block is kept.
pub(super) enum Location {
    Memory(Arc<ExampleBlock>),
    /// The block is in memory until it is asked for. See [`Dataset::give_each_block_once`].
    MemoryUntilRead(Mutex<Option<Arc<ExampleBlock>>>),
    /// The block is in the scratch file, at this offset.
    Disk(u64),
}

impl std::fmt::Debug for Dataset {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Dataset({})", self.hash.short())
    }
}

impl Dataset {
    /// The numbering of the labels and the features.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// Makes the catalogue that of a model which starts from `parent` with these options. It takes the
    /// names of the parent's columns if it has none. The data's hash does not depend on them.
    pub fn start_from(
        &mut self,
        parent: &Catalogue,
        options: &rotamax_sources::ReadOptions,
    ) -> Result<()> {
        self.catalogue.start_from(parent, options)
    }

    /// Gives the columns the names that they had when `model` was trained on these rows, so that they
    /// are matched to its parent's as they were then. A file of numbered features has no names.
    pub fn name_as(&mut self, model: &Catalogue) {
        self.catalogue.name_as(model);
    }

    /// The classes, with similar ones next to each other.
    pub fn class_order(&self) -> &ClassOrder {
        &self.class_order
    }

    /// The [`rotamax_features::data_hash`], which identifies the data set.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// What looks like a mistake in the rows, and which were skipped. Show it to the user.
    pub fn report(&self) -> &ReadReport {
        &self.report
    }

    /// Returns an example block. If the blocks are not kept in memory, each call reads it from
    /// disk.
    pub fn block(&self, example_block: u32) -> Result<Arc<ExampleBlock>> {
        let Block { location, bytes, .. } = &self.blocks[example_block as usize];
        match location {
            Location::Memory(block) => Ok(block.clone()),
            Location::MemoryUntilRead(block) => {
                let block = block.lock().expect("taking a block cannot panic").take();
                Ok(block.expect("each example block is asked for only once"))
            }
            Location::Disk(offset) => {
                let mut buffer = Buffer::zeroed(*bytes);
                self.spill_store.read_at(*offset, &mut buffer)?;
                ExampleBlock::from_buffer(buffer).map(Arc::new)
            }
        }
    }

    /// Makes [`Self::block`] give each block away, so that the caller frees its memory. No block may
    /// then be asked for twice. [`Self::resident_bytes`] stays as it is.
    pub fn give_each_block_once(&mut self) {
        for Block { location, .. } in &mut self.blocks {
            if let Location::Memory(block) = location {
                *location = Location::MemoryUntilRead(Mutex::new(Some(block.clone())));
            }
        }
    }

    /// The number of rows in an example block.
    pub fn block_rows(&self, example_block: u32) -> usize {
        self.blocks[example_block as usize].rows
    }

    /// The most non-zeros that tiles see in one example block. Whitening adds about as many to each.
    pub fn most_block_nonzeros(&self) -> u64 {
        let stored = self.blocks.iter().map(|block| block.nonzeros);
        let added = self.catalogue.stats().shape.nonzeros.saturating_sub(stored.clone().sum());
        stored.max().unwrap_or(0) + added.div_ceil(self.blocks.len().max(1) as u64)
    }

    /// The stored size of the largest example block.
    pub fn largest_block_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.bytes).max().unwrap_or(0)
    }

    /// The bytes of example blocks that are kept in memory. Either all blocks are, or none.
    pub fn resident_bytes(&self) -> u64 {
        let resident =
            self.blocks.iter().filter(|block| !matches!(block.location, Location::Disk(_)));
        resident.map(|block| block.bytes as u64).sum()
    }
}
