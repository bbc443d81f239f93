//! Reads from disk the example blocks that a slice has no memory for.
//!
//! They are cut into **windows** of consecutive blocks, of which one is in memory at a time. It stays there
//! while anything is using it, and then the next one that is wanted takes its place. So the batches that wait
//! for a window gather into a convoy, and share its read. The slower the disk, the longer the convoys.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{ExampleBlock, Examples, Schedule};
use rotamax_runtime::Runtime;
use rotamax_wire::{Failure, Located, Object};
use tokio::sync::{Mutex, OnceCell};

use super::watched::Watched;
use crate::peer_client::PeerClient;

/// So many example blocks of a window are read at once.
const READS_AT_ONCE: usize = 4;

/// An example block that is not kept in memory.
pub(super) struct PagedBlock {
    pub number: u32,
    pub stored: Located,
    /// Whether `stored` is a stand-in, and so is indexed already.
    pub is_indexed: bool,
    /// Its indexed form on this node's disk, if there was room for that.
    pub spooled: Option<Object>,
}

/// The paged example blocks of one slice.
pub(super) struct Pager {
    runtime: Arc<dyn Runtime>,
    peers: Arc<PeerClient>,
    schedule: Arc<Schedule>,
    blocks: Vec<PagedBlock>,
    window_blocks: usize,
    turns: Watched<Turns>,
    /// There is memory to index only one block at a time.
    indexing: Mutex<()>,
}

#[derive(Default)]
struct Turns {
    /// The window whose turn it is. The first of its users reads it.
    current: usize,
    examples: Arc<OnceCell<Vec<Examples>>>,
    users: u32,
    /// How many are waiting for each window.
    waiting: BTreeMap<usize, u32>,
}

impl Turns {
    /// Returns the window's example blocks if it has the turn, or can have it now.
    fn take(&mut self, window: usize) -> Option<Arc<OnceCell<Vec<Examples>>>> {
        let next = self.waiting.range(self.current..).chain(&self.waiting).next().map(|it| *it.0);
        if self.users == 0 && self.current != window && next == Some(window) {
            (self.current, self.examples) = (window, Arc::default());
        }
        self.users += u32::from(self.current == window);
        (self.current == window).then(|| self.examples.clone())
    }
}

/// Counts as waiting for a window, until it is dropped.
struct Waiting<'a>(&'a Pager, usize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.turns.change(|turns| {
            *turns.waiting.entry(self.1).or_default() -= 1;
            turns.waiting.retain(|_, count| *count > 0);
        });
    }
}

/// Keeps one window in memory.
pub(super) struct Window {
    pager: Arc<Pager>,
    examples: Arc<OnceCell<Vec<Examples>>>,
    first_place: usize,
}

impl Window {
    /// The example block that has this place among the paged ones.
    pub fn examples(&self, place: usize) -> &Examples {
        &self.examples.get().expect("the window has been read")[place - self.first_place]
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // The next window must not be read while this one's memory is still held.
        self.examples = Arc::default();
        self.pager.turns.change(|turns| turns.users -= 1);
    }
}

impl Pager {
    pub fn new(
        (runtime, peers): (Arc<dyn Runtime>, Arc<PeerClient>),
        schedule: Arc<Schedule>,
        blocks: Vec<PagedBlock>,
        window_blocks: usize,
    ) -> Self {
        let (turns, indexing) = Default::default();
        Self { runtime, peers, schedule, blocks, window_blocks, turns, indexing }
    }

    /// The place after the last of the window that has this place.
    pub fn window_end(&self, place: usize) -> usize {
        (place + 1).next_multiple_of(self.window_blocks).min(self.blocks.len())
    }

    /// Waits for the turn of the window that has this place, and until that has been read.
    pub async fn open(self: &Arc<Self>, place: usize) -> Result<Window, Failure> {
        let number = place / self.window_blocks;
        *self.turns.lock().waiting.entry(number).or_default() += 1;
        let waiting = Waiting(self, number);
        let examples = self.turns.until(|turns| turns.take(number)).await;
        let window =
            Window { pager: self.clone(), examples, first_place: number * self.window_blocks };
        drop(waiting);
        let blocks = &self.blocks[window.first_place..self.window_end(place)];
        let read = || {
            let reads = Vec::from_iter(blocks.iter().map(|block| self.read(block)));
            stream::iter(reads).buffered(READS_AT_ONCE).try_collect()
        };
        window.examples.get_or_try_init(read).await?;
        Ok(window)
    }

    /// Reads a block's indexed form, or else indexes it again from any stored copy.
    async fn read(&self, block: &PagedBlock) -> Result<Examples, Failure> {
        if let Some(object) = block.spooled
            && let Ok(bytes) =
                self.peers.fetch(&Located { object, storage_nodes: Vec::new() }).await
        {
            return Ok(Examples::from_buffer(bytes)?);
        }
        let _turn = self.indexing.lock().await;
        let stored = self.peers.fetch(&block.stored).await?;
        if block.is_indexed {
            return Ok(Examples::from_buffer(stored)?);
        }
        let (schedule, number) = (self.schedule.clone(), block.number);
        let index = move || schedule.index(number, &ExampleBlock::from_buffer(stored)?);
        Ok(self.runtime.blocking(index).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_keeps_its_turn_while_it_is_used_and_then_the_next_that_is_wanted_has_it() {
        let waiting = BTreeMap::from([(0, 1), (3, 1)]);
        let mut turns = Turns { current: 1, waiting, ..Turns::default() };
        assert!(turns.take(1).is_some() && turns.take(3).is_none());
        turns.users = 0;
        assert!(turns.take(0).is_none() && turns.take(3).is_some());
        (turns.users, turns.waiting) = (0, BTreeMap::from([(0, 1), (2, 1)]));
        assert!(turns.take(2).is_none() && turns.take(0).is_some());
    }
}
