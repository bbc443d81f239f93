//! Describes each file of a model to the machine that is to [deliver](crate::Blocking::deliver) it.
//!
//! An order says where its objects are, because the leader answers only a few such questions at a time.

use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Digest, Hasher, Result};
use rotamax_features::catalogue_digest;
use rotamax_model::{CatalogueCopy, Division, OpenDraft, SharedFile, SharedWriter};
use rotamax_wire::{JobId, Located, NormalizerShard};
use serde::{Deserialize, Serialize};

use crate::{
    Client, StoredModel,
    client::ASK_LIMIT,
    normalizers::{covering, locate},
};

/// `features.safetensors` has a key and an IDF for each feature.
const FEATURE_BYTES: u64 = 12;
/// `words.json` adds about this much to each name: its column, quotes and a separator.
const WORD_BYTES: u64 = 16;
/// A catalogue's header or a schedule takes about this many times its stored size while it is opened. A header that is
/// read back as well takes the second.
const OPENING_FACTORS: [u64; 2] = [3, 5];
/// The orders for the weights say where at most this many objects are, and so do those for the normalizers. The writers
/// of a model with more ask the leader.
const MOST_LOCATED: usize = 8192;
const EPOCHS_AT_ONCE: usize = 8;

/// What all the orders for one job's model have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelOutline {
    /// The job.
    pub job: JobId,
    /// What each file holds.
    pub division: Division,
    pub(crate) features: u32,
    /// The hash of the catalogue and the schedule, which are the same in every epoch.
    front: Digest,
}

/// One file to deliver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileOrder {
    /// The file.
    pub file: SharedFile,
    /// About its size.
    pub bytes: u64,
    /// The least memory in which its objects can be fetched and opened.
    pub least_fetching_bytes: u64,
    pub(crate) sources: Sources,
}

/// Where a file's objects were when it was ordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Sources {
    Unknown,
    Blocks(Vec<Located>),
    Shards(Vec<NormalizerShard<Located>>),
}

impl StoredModel {
    /// Returns what its orders have in common. That is the same for every epoch of its job.
    pub fn outline(&self) -> ModelOutline {
        let (view, mut front) = (self.read_pin.view(), Hasher::default());
        for part in view.catalogue.iter().chain([&view.schedule]) {
            front.update(&part.object.digest.0);
        }
        let division = Division::of(&view.config, &self.schedule);
        ModelOutline {
            job: view.job,
            division,
            features: view.shape.features,
            front: front.finish(),
        }
    }

    /// Orders all its files but the normalizers.
    pub fn file_orders(&self) -> Vec<FileOrder> {
        let (view, division) = (self.read_pin.view(), self.outline().division);
        let (header, pages) = view.catalogue.split_at(1);
        let (schedule, features) = (view.schedule.object.bytes, u64::from(view.shape.features));
        let [opening, reopening] = OPENING_FACTORS.map(|it| it * total(header) + largest(pages));
        let order = |file| {
            let (bytes, least_fetching_bytes) = match file {
                SharedFile::Weights(number) => {
                    let run = division.class_blocks_in(number);
                    let blocks = &view.blocks[run.start as usize..run.end as usize];
                    let sources = match view.blocks.len() <= MOST_LOCATED {
                        true => Sources::Blocks(blocks.to_vec()),
                        false => Sources::Unknown,
                    };
                    let (bytes, least_fetching_bytes) = (total(blocks), largest(blocks));
                    return FileOrder { file, bytes, least_fetching_bytes, sources };
                }
                SharedFile::Normalizers(..) => unreachable!("no epoch is listed"),
                SharedFile::Schedule => (schedule, schedule),
                SharedFile::Catalogue => (total(&view.catalogue), reopening),
                SharedFile::Copy(CatalogueCopy::Features) => (FEATURE_BYTES * features, opening),
                SharedFile::Copy(CatalogueCopy::Words) => {
                    (total(pages) + WORD_BYTES * features, opening)
                }
                SharedFile::Copy(_) => (total(header), opening),
            };
            FileOrder { file, bytes, least_fetching_bytes, sources: Sources::Unknown }
        };
        SharedFile::all(&self.header, division, 0).map(order).collect()
    }

    /// Begins to make this model of the files that are delivered to a draft.
    pub fn writer_of(&self, draft: OpenDraft) -> SharedWriter<'_> {
        let view = self.read_pin.view();
        let pages = view.catalogue[1..].iter().map(|page| page.object.digest);
        let digest = catalogue_digest(self.header.prediction_digest(), pages);
        SharedWriter::new(draft, self.provenance(), &self.schedule, (&self.header, digest))
    }

    /// Returns each epoch's running loss.
    pub fn losses(&self) -> Vec<f64> {
        self.read_pin.view().losses.clone()
    }
}

impl Client {
    /// Opens a running job's latest model, if `reserve` grants the memory that this takes.
    pub async fn stored_model_within<T>(
        &self,
        job: JobId,
        reserve: impl FnOnce(u64) -> Option<T>,
    ) -> Result<Option<(StoredModel, T)>> {
        let name = crate::ModelName { job, epoch: None };
        let read_pin = crate::read_pin::ReadPin::take(self, name).await?;
        let Some(permit) = reserve(opening_bytes(&read_pin.view())) else { return Ok(None) };
        Ok(Some((self.open_pinned(read_pin).await?, permit)))
    }

    /// Orders the files of these committed epochs' normalizers.
    pub async fn normalizer_orders(
        &self,
        ModelOutline { job, division, .. }: ModelOutline,
        epochs: RangeInclusive<u32>,
    ) -> Result<Vec<FileOrder>> {
        let ask =
            async |epoch| Result::<_>::Ok((epoch, locate(self, (job, epoch), ASK_LIMIT).await?));
        let mut epochs = stream::iter(epochs).map(ask).buffered(EPOCHS_AT_ONCE);
        let (mut orders, mut located) = (Vec::new(), 0);
        while let Some((epoch, shards)) = epochs.try_next().await? {
            for number in 0..division.normalizer_files() {
                let run = division.example_blocks_in(number);
                let shards = covering(&shards, &run);
                let own_bytes = |NormalizerShard { blocks, object }: &NormalizerShard<Located>| {
                    let own = blocks.end.min(run.end) - blocks.start.max(run.start);
                    object.object.bytes * u64::from(own) / blocks.len() as u64
                };
                located += shards.len();
                orders.push(FileOrder {
                    file: SharedFile::Normalizers(epoch, number),
                    bytes: shards.iter().map(own_bytes).sum(),
                    least_fetching_bytes: largest(shards.iter().map(|it| &it.object)),
                    sources: match located <= MOST_LOCATED {
                        true => Sources::Shards(shards.to_vec()),
                        false => Sources::Unknown,
                    },
                });
            }
        }
        Ok(orders)
    }
}

fn opening_bytes(view: &rotamax_wire::ModelView) -> u64 {
    OPENING_FACTORS[0] * (view.catalogue[0].object.bytes + view.schedule.object.bytes)
}

fn total(objects: &[Located]) -> u64 {
    objects.iter().map(|it| it.object.bytes).sum()
}

pub(crate) fn largest<'a>(objects: impl IntoIterator<Item = &'a Located>) -> u64 {
    objects.into_iter().map(|it| it.object.bytes).fold(1, u64::max)
}
