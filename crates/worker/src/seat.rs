//! A worker's place in a ring: its slice, and the batches whose mass it is tallying.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use bytemuck::{cast_slice, cast_slice_mut};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rotamax_algorithm::{ClassBlock, DataStats, ExampleBlock, Normalizer, Schedule, Tally};
use rotamax_base::{Buffer, Error, Result, Sabotage};
use rotamax_host::Spawned;
use rotamax_protocol::{Failure, JobId, Located, Open, Peer, Span, Spent, Ticket, plan::Footprint};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    Node,
    follow::Reports,
    hop::RecentTiles,
    memory::{Lease, Resident},
    meters, sections,
    transfer::staggered,
};

const FETCHES_AT_ONCE: usize = 4;

/// What is kept for each row, a normalizer or a tally, is this long.
const ROW_BYTES: usize = size_of::<Tally>();
const _: () = assert!(size_of::<Normalizer>() == ROW_BYTES);

pub(crate) struct Seat {
    pub job: JobId,
    pub generation: Ticket,
    /// Of this member's own task.
    ticket: Ticket,
    pub schedule: Schedule,
    pub slice: Range<u32>,
    pub next: Vec<Peer>,
    /// Held by the one class block that is asking them for room.
    pub asking: tokio::sync::Mutex<()>,
    pub recent_tiles: RecentTiles,
    pub buffers: usize,
    /// Class blocks leave one at a time, so that the first to be ready is the first to arrive.
    pub link: tokio::sync::Mutex<()>,
    residents: Vec<Arc<Resident>>,
    /// Where each example block's rows start among the slice's normalizers or tallies.
    starts: Vec<usize>,
    /// The slice's normalizers for one epoch, shared by its batches.
    normalizers: tokio::sync::Mutex<Option<(u32, Arc<Buffer>)>>,
    free_buffers: Arc<Semaphore>,
    spare_buffers: Mutex<Vec<Buffer>>,
    _lease: Lease,
}

/// The right to have one class block here.
pub(crate) type Berth = OwnedSemaphorePermit;

impl Seat {
    pub fn retire(&self) {
        self.free_buffers.close();
    }

    pub fn examples(&self, example_block: u32) -> &ExampleBlock {
        &self.residents[(example_block - self.slice.start) as usize].examples
    }

    /// The starts of these example blocks, and their end.
    pub fn starts(&self, blocks: &Range<u32>) -> &[usize] {
        &self.starts
            [(blocks.start - self.slice.start) as usize..=(blocks.end - self.slice.start) as usize]
    }

    /// Where the rows of `blocks` are, among the normalizers or tallies of `within`.
    pub fn place(&self, blocks: &Range<u32>, within: &Range<u32>) -> Range<usize> {
        let (starts, origin) = (self.starts(blocks), self.starts(within)[0]);
        starts[0] - origin..starts[starts.len() - 1] - origin
    }

    pub fn blocks_here(&self) -> usize {
        self.buffers - self.free_buffers.available_permits()
    }

    pub async fn berth(&self) -> Result<(Berth, Buffer)> {
        let berth = self.free_buffers.clone().acquire_owned().await;
        Ok((berth.map_err(|_| Error::fenced("the ring has been dissolved"))?, self.buffer()))
    }

    pub fn berth_if_free(&self) -> Option<(Berth, Buffer)> {
        Some((self.free_buffers.clone().try_acquire_owned().ok()?, self.buffer()))
    }

    fn buffer(&self) -> Buffer {
        let spare = self.spare_buffers.lock().unwrap().pop();
        spare.unwrap_or_else(|| Buffer::zeroed(self.schedule.layout().block_buffer_bytes as usize))
    }

    pub fn give_back(&self, berth: Berth, buffer: Buffer) {
        self.spare_buffers.lock().unwrap().push(buffer);
        drop(berth);
    }
}

pub(crate) struct Batch {
    pub ticket: Ticket,
    pub epoch: u32,
    pub seat: Arc<Seat>,
    pub reports: Reports,
    normalizers: Arc<Buffer>,
    retired: AtomicBool,
    ledger: Mutex<Ledger>,
    /// The class blocks that are passing through, and the laps that began here and await theirs.
    pub visits: Mutex<BTreeMap<u32, Spawned>>,
    pub homecomings: Mutex<BTreeMap<u32, oneshot::Sender<(Berth, Buffer)>>>,
}

struct Ledger {
    /// Taken when the batch is sealed.
    tally: Option<Buffer>,
    /// How many of each class block's tiles are in the tally.
    tiles: BTreeMap<u32, usize>,
    spent: Spent,
}

impl Batch {
    pub fn retire(&self) {
        self.retired.store(true, Ordering::Relaxed);
        self.visits.lock().unwrap().clear();
        self.homecomings.lock().unwrap().clear();
    }

    pub fn is_retired(&self) -> bool {
        self.retired.load(Ordering::Relaxed)
    }

    pub fn spend(&self, change: impl FnOnce(&mut Spent)) {
        change(&mut self.ledger.lock().unwrap().spent);
    }

    /// Runs one tile and adds its mass to the tally. Returns how many weights it read.
    pub fn run_tile(
        &self,
        block: &mut ClassBlock,
        example_block: u32,
        scratch: &mut Vec<Tally>,
    ) -> Result<u64> {
        let seat = &self.seat;
        let (examples, place) = (
            seat.examples(example_block),
            seat.place(&(example_block..example_block + 1), &seat.slice),
        );
        scratch.resize(examples.rows(), Tally::default());
        let normalizers = cast_slice(&self.normalizers[place.clone()]);
        seat.schedule.run_tile(self.epoch, block, example_block, examples, normalizers, scratch);

        let mut ledger = self.ledger.lock().unwrap();
        let tally = ledger
            .tally
            .as_mut()
            .filter(|_| !self.is_retired())
            .ok_or_else(|| Error::fenced("the batch is over"))?;
        let tally = cast_slice_mut(&mut sections::body_mut(tally)[place]);
        Tally::add_all(tally, scratch);
        if Sabotage::MassTwice.is_on() && block.index() == 0 {
            Tally::add_all(tally, scratch);
        }
        *ledger.tiles.entry(block.index()).or_default() += 1;
        Ok(meters::weights_read(examples, block))
    }

    /// Gives up the tally, and the class blocks that are in it, each with all its tiles.
    pub fn seal(&self) -> Result<(Buffer, Vec<u32>, Spent)> {
        let mut ledger = self.ledger.lock().unwrap();
        let whole = ledger.tiles.values().all(|&tiles| tiles == self.seat.slice.len());
        let tally = ledger.tally.take().filter(|_| whole).ok_or_else(|| {
            Error::damaged(format!("batch {} has other mass than its laps'", self.ticket))
        })?;
        Ok((tally, ledger.tiles.keys().copied().collect(), ledger.spent))
    }
}

impl Node {
    pub(crate) async fn take_seat(
        &self,
        ticket: Ticket,
        order: rotamax_protocol::Seat,
    ) -> Result<Seat, Failure> {
        // Claimed first, so that making room for the rest does not evict them.
        let present: Vec<_> = order
            .example_blocks
            .iter()
            .map(|block| self.memory.resident(&block.object.digest))
            .collect();
        self.allegiance.lock().unwrap().slice =
            Some((order.stats.object.digest, order.slice.clone()));
        let stats: DataStats =
            postcard::from_bytes(&self.fetch(&order.stats).await?).map_err(Error::damaged)?;
        let schedule = Schedule::new(&order.config, &stats)?;

        let residents = self.load_slice(ticket, &order, present).await?;
        let mut starts = vec![0];
        for resident in &residents {
            starts.push(starts[starts.len() - 1] + resident.examples.rows() * ROW_BYTES);
        }
        let rows = (starts[starts.len() - 1] / ROW_BYTES) as u64;
        let bytes = Footprint::state_bytes(rows)
            + Footprint::overhead_bytes_of(&schedule.layout(), order.buffers);
        Ok(Seat {
            _lease: self.memory.lease(bytes).await?,
            job: order.job,
            generation: order.generation,
            ticket,
            schedule,
            slice: order.slice,
            next: order.next,
            asking: tokio::sync::Mutex::new(()),
            recent_tiles: RecentTiles::default(),
            buffers: order.buffers as usize,
            link: tokio::sync::Mutex::new(()),
            residents,
            starts,
            normalizers: tokio::sync::Mutex::new(None),
            free_buffers: Arc::new(Semaphore::new(order.buffers as usize)),
            spare_buffers: Mutex::default(),
        })
    }

    /// Every ring has a member that loads the same example blocks at the same moment.
    async fn load_slice(
        &self,
        ticket: Ticket,
        order: &rotamax_protocol::Seat,
        present: Vec<Option<Arc<Resident>>>,
    ) -> Result<Vec<Arc<Resident>>, Failure> {
        let blocks = order.example_blocks.iter().zip(present).enumerate();
        let loads = blocks.map(|(index, (block, present))| {
            self.load(block, present).map_ok(move |resident| (index, resident))
        });
        let loads = stream::iter(staggered(loads, ticket));
        let loaded: BTreeMap<usize, _> =
            loads.buffer_unordered(FETCHES_AT_ONCE).try_collect().await?;
        Ok(loaded.into_values().collect())
    }

    async fn load(
        &self,
        block: &Located,
        present: Option<Arc<Resident>>,
    ) -> Result<Arc<Resident>, Failure> {
        if let Some(resident) = present {
            return Ok(resident);
        }
        let lease = self.memory.lease(block.object.bytes).await?;
        let buffer = self.fetch(block).await?;
        let (examples, lease) =
            self.runtime.blocking(move || (ExampleBlock::from_buffer(buffer), lease)).await;
        Ok(self.memory.keep(block.object.digest, examples?, lease))
    }

    pub(crate) async fn open_batch(&self, open: Open, reports: Reports) -> Result<Batch, Failure> {
        let seat = self.tasks.seats.get(open.generation)?;
        self.note_epoch(seat.job, open.epoch);
        let mut held = seat.normalizers.lock().await;
        // Another epoch's are dropped before these are read: there is memory for one lot.
        let normalizers = match held.take().filter(|(epoch, _)| *epoch == open.epoch) {
            Some((_, normalizers)) => normalizers,
            None => Arc::new(self.read_normalizers(&seat, &seat.slice, &open.normalizers).await?),
        };
        *held = Some((open.epoch, normalizers.clone()));
        drop(held);
        let tally = Some(sections::zeroed(&seat.starts));
        Ok(Batch {
            ticket: open.batch,
            epoch: open.epoch,
            seat,
            reports,
            normalizers,
            retired: AtomicBool::new(false),
            ledger: Mutex::new(Ledger { tally, tiles: BTreeMap::new(), spent: Spent::default() }),
            visits: Mutex::default(),
            homecomings: Mutex::default(),
        })
    }

    /// The normalizers that `epoch` trains with, and their example blocks: at least `blocks`.
    pub(crate) async fn normalizers_for(
        &self,
        seat: &Arc<Seat>,
        epoch: u32,
        blocks: &Range<u32>,
        spans: &[Span<Located>],
    ) -> Result<(Arc<Buffer>, Range<u32>), Failure> {
        let mut held = seat.normalizers.lock().await;
        held.take_if(|(held, _)| *held != epoch);
        match &*held {
            Some((_, normalizers)) => Ok((normalizers.clone(), seat.slice.clone())),
            None => {
                Ok((Arc::new(self.read_normalizers(seat, blocks, spans).await?), blocks.clone()))
            }
        }
    }

    /// With no spans, those that every job starts from.
    async fn read_normalizers(
        &self,
        seat: &Arc<Seat>,
        blocks: &Range<u32>,
        spans: &[Span<Located>],
    ) -> Result<Buffer, Failure> {
        let mut all = Buffer::zeroed(seat.place(blocks, blocks).len());
        if spans.is_empty() {
            let (seat, blocks) = (seat.clone(), blocks.clone());
            let initial = move || {
                for block in blocks.clone() {
                    let normalizers = seat.schedule.initial_normalizers(seat.examples(block));
                    all[seat.place(&(block..block + 1), &blocks)]
                        .copy_from_slice(cast_slice(&normalizers));
                }
                all
            };
            return Ok(self.runtime.blocking(initial).await);
        }
        let covered = spans.iter().flat_map(|span| sections::overlap(&span.blocks, blocks));
        assert!(covered.eq(blocks.clone()), "the spans cover each example block once");
        // The parts being read take the room of the tallies, of which an epoch has none yet.
        let reads = spans.iter().map(|span| self.read_span(span, seat, blocks));
        let mut reads =
            stream::iter(staggered(reads, seat.ticket)).buffer_unordered(self.calls_at_once());
        while let Some((part, place)) = reads.try_next().await? {
            all[place].copy_from_slice(&part);
        }
        Ok(all)
    }
}
