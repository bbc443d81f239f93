//! Keeps a scoring job's models in memory, for all the parts that this node scores.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::ClassBlock;
use rotamax_base::Result;
use rotamax_features::Catalogue;
use rotamax_model::{LoadedModel, MAX_TABLE_BLOCKS, ScoreTable, TableBuilder, TableSize};
use rotamax_planner::FETCHED_MODEL_BYTES;
use rotamax_wire::{Failure, FencingToken, HoldModels, Located, ModelObjects};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::{StepContext, fetch_header, groups, total_bytes};
use crate::memory::{GrowingPermit, Need};

/// The class blocks of one table take at most this much as they are stored.
const TABLE_STORED_BYTES: u64 = 128 << 20;

/// What one [`HoldModels`] step shares with its job's parts.
struct Holder {
    /// There are none until they have all been loaded.
    models: watch::Sender<Vec<Arc<LoadedModel>>>,
    /// One for each of the node's threads. A further part may be waiting for its bucket meanwhile.
    turns: Arc<Semaphore>,
}

/// Finds the models that each step holds, by its fencing token.
pub(crate) struct HeldModels {
    holders: Mutex<BTreeMap<FencingToken, Weak<Holder>>>,
    threads: u32,
}

impl HeldModels {
    pub fn new(threads: u32) -> Self {
        Self { holders: Mutex::default(), threads }
    }

    /// A part may ask for the models before their step has begun.
    fn holder(&self, token: FencingToken) -> Arc<Holder> {
        let mut all = self.holders.lock().unwrap();
        all.retain(|_, holder| holder.strong_count() > 0);
        let holder = all.get(&token).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(self.threads as usize));
            Arc::new(Holder { models: Default::default(), turns })
        });
        all.insert(token, Arc::downgrade(&holder));
        holder
    }

    /// Waits for a step's models, and for a turn to score with them. If that step fails, the leader releases the
    /// caller's too.
    pub(super) async fn wait_for(
        &self,
        token: FencingToken,
    ) -> (Vec<Arc<LoadedModel>>, OwnedSemaphorePermit) {
        let holder = self.holder(token);
        let mut models = holder.models.subscribe();
        let models =
            models.wait_for(|it| !it.is_empty()).await.expect("its sender is held").clone();
        (models, holder.turns.clone().acquire_owned().await.expect("it is never closed"))
    }
}

/// Runs [`HoldModels`].
pub(in crate::ingester) async fn hold(
    cx: &StepContext<'_>,
    step: &HoldModels,
) -> Result<(), Failure> {
    let (holder, mut models) = (cx.ingester.held_models.holder(cx.token), Vec::new());
    let ledger = Arc::new(Ledger { permit: cx.permit.clone(), bytes: Mutex::new(0) });
    for model in &step.models {
        let loaded = load(cx, model, &ledger).await;
        models.push(Arc::new(loaded.map_err(|it| cx.permit.take_shortage().unwrap_or(it))?));
    }
    holder.models.send_replace(models);
    std::future::pending().await
}

/// Adds up the memory of the things that are being loaded side by side.
struct Ledger {
    permit: Arc<GrowingPermit>,
    bytes: Mutex<u64>,
}

impl Ledger {
    /// Changes one thing's `share` to `bytes`.
    fn resize(&self, share: &mut u64, bytes: u64) -> Result<()> {
        let mut total = self.bytes.lock().unwrap();
        *total = *total - std::mem::replace(share, bytes) + bytes;
        self.permit.set(Need::Fixed, *total)
    }
}

async fn load(
    cx: &StepContext<'_>,
    model: &ModelObjects,
    ledger: &Arc<Ledger>,
) -> Result<LoadedModel, Failure> {
    let runs = model.blocks.chunks(MAX_TABLE_BLOCKS).flat_map(|it| groups(it, TABLE_STORED_BYTES));
    let mut tables = Vec::from_iter(runs.map(|blocks| load_table(cx, blocks, ledger)));
    // The nodes begin with different blocks, so that they do not all ask the same peers at once.
    let first = cx.token.serial as usize % tables.len();
    tables.rotate_left(first);
    let tables = stream::iter(tables).buffer_unordered(cx.ingester.threads as usize).try_collect();
    let (catalogue, tables) = futures::try_join!(load_catalogue(cx, model, ledger), tables)?;
    Ok(LoadedModel { catalogue: Arc::new(catalogue), tables, _memory: Box::new(ledger.clone()) })
}

async fn load_catalogue(
    cx: &StepContext<'_>,
    model: &ModelObjects,
    ledger: &Ledger,
) -> Result<Catalogue, Failure> {
    let (header, page_bytes) = (fetch_header(cx, model).await?, total_bytes(&model.catalogue[1..]));
    ledger.resize(
        &mut 0,
        header.memory_bytes() as u64 + page_bytes + FETCHED_MODEL_BYTES.min(page_bytes),
    )?;
    let mut pages = Vec::with_capacity(page_bytes as usize);
    for group in groups(&model.catalogue[1..], FETCHED_MODEL_BYTES) {
        cx.fetch_many(group).await?.iter().for_each(|page| pages.extend_from_slice(page));
    }
    Ok(cx.compute(|| Catalogue::new(header, pages).inspect(Catalogue::prepare_for_queries)).await?)
}

async fn load_table(
    cx: &StepContext<'_>,
    blocks: &[Located],
    ledger: &Arc<Ledger>,
) -> Result<ScoreTable, Failure> {
    let (mut builder, mut share, mut features) = (TableBuilder::default(), 0, 0);
    for group in groups(blocks, FETCHED_MODEL_BYTES) {
        let (stored_bytes, ledger) = (total_bytes(group), ledger.clone());
        ledger.resize(&mut share, builder.size().building_bytes() + stored_bytes)?;
        let fetched = cx.fetch_many(group).await?;
        let add = move || {
            for bytes in fetched {
                let block = ClassBlock::from_buffer(bytes)?;
                let (classes, rows) =
                    (block.classes().len() as u64, u64::from(block.features_used()));
                let more_bytes =
                    TableSize::of_block(classes, rows, rows * classes).building_bytes();
                ledger.resize(
                    &mut share,
                    builder.size().building_bytes() + stored_bytes + more_bytes,
                )?;
                builder.add_block(&block, |_| true)?;
                features = block.features();
            }
            Result::<_>::Ok((builder, share, features))
        };
        (builder, share, features) = cx.compute(add).await?;
    }
    ledger.resize(
        &mut share,
        builder.size().building_bytes() + builder.size().table_bytes(features),
    )?;
    let table = cx.compute(move || builder.finish(features)).await?;
    ledger.resize(&mut share, table.memory_bytes())?;
    Ok(table)
}
