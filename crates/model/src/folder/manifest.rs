//! The manifest, which says what a model is and what it was made from. It holds no times or host
//! names, so the same job writes the same bytes anywhere.

use std::ops::Range;

use rotamax_algorithm::{Config, LANES, Schedule, Shape, fingerprint};
use rotamax_base::{Digest, Error, Result};
use rotamax_features::CatalogueHeader;
use serde::{Deserialize, Serialize, Serializer};

use super::Division;
use crate::{TableSize, scoring::MAX_WIDTH};

/// The version of the folder that this build writes.
const FORMAT: u32 = 12;

/// The oldest version that it still reads, which has a file of `f32` weights for each class block.
const DENSE_FORMAT: u32 = 1;

/// Returns the version of the folder for a model of this recipe. Only the release that has a recipe
/// can audit its models, so a job from before an upgrade is exported in that release's version.
pub(super) fn format_of_recipe(recipe: u32) -> u32 {
    match recipe {
        5 => 3,
        6 => 4,
        7 => 5,
        8 => 6,
        9 => 7,
        10 => 8,
        11 => 9,
        12 => 10,
        13 => 11,
        _ => FORMAT,
    }
}

impl Division {
    /// Returns that of every model of this job.
    pub fn of(config: &Config, schedule: &Schedule) -> Self {
        let (format, layout) = (format_of_recipe(config.recipe), schedule.layout());
        Self::new(format, layout.shape, layout.class_blocks(), schedule.learning_epochs())
    }
}

/// The inputs that decide a model's bits, and the bits that they gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The hash of the weights, the labels and the features, which identifies the model.
    pub fingerprint: Digest,
    /// The number of epochs that had been run when the model was saved.
    pub epoch: u32,
    /// The hash of the training rows.
    pub data_hash: Digest,
    /// The training options, including the seed and the recipe's version.
    #[serde(serialize_with = "with_keys_of_its_recipe")]
    pub config: Config,
    /// Where the training rows were read. That has no effect on the bits.
    #[serde(default)]
    pub sources: Vec<rotamax_sources::DataSource>,
}

/// Leaves out the keys that the release with this recipe did not have, since it refuses unknown ones.
fn with_keys_of_its_recipe<S: Serializer>(config: &Config, to: S) -> Result<S::Ok, S::Error> {
    if config.recipe >= 13 || !to.is_human_readable() {
        return config.serialize(to);
    }
    let mut json = serde_json::to_value(config).expect("the options are plain data");
    if let Some(keys) = json.as_object_mut() {
        let added = [(11, "weight_power"), (11, "new_rows"), (13, "calibration_group")];
        keys.retain(|key, _| !added.iter().any(|it| config.recipe < it.0 && key == it.1));
    }
    json.serialize(to)
}

/// The contents of `manifest.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the folder.
    pub format: u32,
    /// The model's fingerprint and its inputs.
    #[serde(flatten)]
    pub provenance: Provenance,
    /// The catalogue's part of the fingerprint. Formats 1 and 2 have none.
    #[serde(default)]
    pub catalogue_digest: Option<Digest>,
    /// The size of the training data.
    pub shape: Shape,
    /// The most classes that a class block has.
    pub block_width: u32,
    /// `λ`: the objective is the mean loss plus `λ·‖W‖²/2`.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub penalty: f64,
    /// Each epoch's mean training loss.
    #[serde(deserialize_with = "rotamax_base::json_number::list")]
    pub losses: Vec<f64>,
    /// Where each class block is stored, and what it holds.
    pub class_blocks: Vec<BlockEntry>,
}

/// The manifest's description of one class block. The fields that format 1 lacks are filled in when
/// its manifest is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct BlockEntry {
    /// The hash of the block's bytes. In format 1 it is the hash of all its weights as `f32`.
    pub digest: Digest,
    /// The number of the file in `weights/` that holds it.
    pub file: u32,
    /// Where it starts in that file.
    pub offset: u64,
    /// Its length in bytes.
    pub bytes: u64,
    /// How many classes it has.
    pub classes: u32,
    /// How many features have weights in it.
    pub stored_rows: u32,
    /// How many of its weights are not zero. In format 1 this is an upper bound.
    pub nonzeros: u64,
    /// The sum of the squares of its weights.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub squared_norm: f64,
}

impl Manifest {
    /// Returns the figures that decide how much memory scoring each class block takes.
    pub fn table_sizes(&self) -> impl Iterator<Item = TableSize> {
        self.class_blocks.iter().map(|block| {
            let (classes, rows) = (u64::from(block.classes), u64::from(block.stored_rows));
            // See `StoredBlock::each_stored_row`.
            let parts = if self.is_dense() { 2 * classes.div_ceil(LANES as u64) } else { 1 };
            TableSize::of_block(classes, parts * rows, parts * block.nonzeros)
        })
    }

    pub(super) fn parse(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Version {
            format: u32,
        }
        let Version { format } = serde_json::from_slice(json).map_err(Error::damaged)?;
        if !(DENSE_FORMAT..=FORMAT).contains(&format) {
            return Err(Error::bad_input(format!(
                "the model has format {format}, and this version of rotamax reads formats \
                 {DENSE_FORMAT} to {FORMAT}"
            )));
        }
        let mut manifest: Self = serde_json::from_slice(json).map_err(Error::damaged)?;
        if manifest.is_dense() {
            manifest.describe_dense_blocks();
        }
        manifest
            .is_sound()
            .then_some(manifest)
            .ok_or_else(|| Error::damaged("it contradicts itself"))
    }

    /// If release 0.6.0 wrote this folder for an earlier release's job, the format that the latter needs for an
    /// audit. Its catalogue has a version of the same number.
    pub(super) fn format_to_turn_back_to(&self) -> Option<u8> {
        let own = format_of_recipe(self.provenance.config.recipe);
        (self.format == 6 && own < 6).then_some(own as u8)
    }

    /// Returns how its normalizers are divided among files.
    pub(super) fn division(&self) -> Division {
        let epochs = self.provenance.config.epochs.unwrap_or(1);
        Division::new(self.format, self.shape, self.class_blocks.len() as u32, epochs)
    }

    /// Whether the folder has format 1.
    pub(super) fn is_dense(&self) -> bool {
        self.format == DENSE_FORMAT
    }

    /// Whether this is the catalogue that the fingerprint covers. The fingerprints of formats 1 and
    /// 2 cover none, so for them only the shape can be compared. `digest` gives the catalogue's
    /// [`rotamax_features::Catalogue::prediction_digest`].
    pub(super) fn belongs_with(
        &self,
        catalogue: &CatalogueHeader,
        digest: impl FnOnce() -> Digest,
    ) -> bool {
        let is_covered = |recorded| recorded == digest() && catalogue.reads_as_its_digest_implies();
        let stats = catalogue.stats();
        // The two differ if release 0.5.0 stored the data, and its own models have the first.
        [stats.shape, stats.shape_for_training()].contains(&self.shape)
            && self.catalogue_digest.map_or(self.format < 3, is_covered)
    }

    /// Returns the classes of a block of format 1.
    pub(super) fn dense_classes(&self, class_block: u32) -> Range<u32> {
        let first = |block: u32| block.saturating_mul(self.block_width).min(self.shape.classes);
        first(class_block)..first(class_block + 1)
    }

    fn describe_dense_blocks(&mut self) {
        for index in 0..self.class_blocks.len() {
            let classes = self.dense_classes(index as u32).len() as u32;
            let block = &mut self.class_blocks[index];
            let rows = u64::from(block.stored_rows);
            (block.file, block.classes) = (index as u32, classes);
            block.nonzeros = rows * u64::from(classes);
            block.bytes = (block.nonzeros + rows + u64::from(classes)).saturating_mul(4);
        }
    }

    fn is_sound(&self) -> bool {
        let digests: Vec<_> = self.class_blocks.iter().map(|block| block.digest).collect();
        let classes: u64 = self.class_blocks.iter().map(|block| u64::from(block.classes)).sum();
        let is_sound = |block: &BlockEntry| {
            (1..=self.block_width).contains(&block.classes)
                && block.stored_rows <= self.shape.features
                && block.nonzeros <= u64::from(block.stored_rows) * u64::from(block.classes)
                && block.bytes <= (u64::from(block.stored_rows) + 16) * 512
        };
        // A model must not escape the checks of its format by claiming an earlier one.
        let (recipe, covers_catalogue) =
            (self.provenance.config.recipe, self.catalogue_digest.is_some());
        let is_of_its_format = match self.format {
            DENSE_FORMAT => recipe <= 2 && !covers_catalogue,
            2 => recipe <= 4 && !covers_catalogue,
            _ => true,
        };
        is_of_its_format
            && (1..=MAX_WIDTH as u32).contains(&self.block_width)
            && classes == u64::from(self.shape.classes)
            && self.class_blocks.iter().all(is_sound)
            && fingerprint(self.catalogue_digest, &digests) == self.provenance.fingerprint
    }
}
