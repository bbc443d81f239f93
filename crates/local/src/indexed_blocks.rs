//! Keeps indexed example blocks in a scratch file, for a job whose data does not fit in memory.
//! Reading one back takes far less time than indexing it again.

use std::{path::Path, sync::OnceLock};

use rotamax_algorithm::Examples;
use rotamax_base::{Buffer, Result};
use rotamax_ingest::SpillStore;

pub(crate) struct IndexedBlocks {
    /// The offset and the length of each block that has been written.
    places: Vec<OnceLock<(u64, usize)>>,
    file: SpillStore,
}

impl IndexedBlocks {
    pub fn new(example_blocks: u32, folder: &Path) -> Self {
        Self {
            places: vec![OnceLock::new(); example_blocks as usize],
            file: SpillStore::new(0, folder),
        }
    }

    /// Returns an example block. `make` is called only the first time.
    pub fn read_or_make(
        &self,
        example_block: u32,
        make: impl FnOnce() -> Result<Examples>,
    ) -> Result<Examples> {
        let place = &self.places[example_block as usize];
        if let Some(&(offset, bytes)) = place.get() {
            let mut buffer = Buffer::zeroed(bytes);
            self.file.read_at(offset, &mut buffer)?;
            return Examples::from_buffer(buffer);
        }
        let examples = make()?;
        let offset = self.file.put_on_disk(examples.as_bytes())?;
        place.get_or_init(|| (offset, examples.memory_bytes()));
        Ok(examples)
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::{ExamplesBuilder, NonzeroFormat, Target};

    use super::*;

    #[test]
    fn a_block_is_indexed_only_once() {
        let mut builder = ExamplesBuilder::new(NonzeroFormat::Wide, 1, 2);
        builder.push(Target::default(), 1.0, &[3, 8], &[0.6, 0.8]);
        let blocks = IndexedBlocks::new(2, &std::env::temp_dir());
        let made = blocks.read_or_make(1, || Ok(builder.finish(1, 1, 10))).unwrap();
        let read = blocks.read_or_make(1, || panic!("the block is indexed again")).unwrap();
        assert_eq!(made.as_bytes(), read.as_bytes());
    }
}
