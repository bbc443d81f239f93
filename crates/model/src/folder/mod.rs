//! The model on disk. `docs/model-format.md` describes the files.

mod block;
mod checksums;
mod commit;
mod copies;
mod courier;
mod division;
mod draft;
mod files;
mod for_upload;
mod held_file;
mod in_bucket;
mod manifest;
mod normalizers;
mod own_files;
mod packed;
mod progress;
mod reader;
mod remains;
mod shared;
mod shared_file;
mod staging;
mod stretches;
mod tensors;
mod weights_file;
mod writer;

pub use self::{
    block::{DenseBlock, StoredBlock},
    copies::CatalogueCopy,
    courier::{Courier, Delivery},
    division::Division,
    draft::{ModelDraft, OpenDraft},
    files::version_in_bucket,
    for_upload::{CataloguePart, ParentFolder},
    manifest::{BlockEntry, Manifest, Provenance},
    normalizers::{NormalizerReader, NormalizerWriter},
    packed::Unpacker,
    progress::bytes_moved,
    reader::{Folder, SavedBlocks, UnloadedFolder},
    remains::set_remains_aside,
    shared::SharedWriter,
    shared_file::SharedFile,
    staging::{DraftOwner, Durability},
    stretches::Stretch,
    writer::{CatalogueWriter, ModelWriter},
};

use crate::output_guard::CHECKSUMS;

const MANIFEST: &str = "manifest.json";
const CATALOGUE: &str = "catalogue.bin";
const LABELS: &str = "labels.json";
const FEATURES: &str = "features.safetensors";
const WORDS: &str = "words.json";
const VECTORS: &str = "vectors.json";
const SCHEDULE: &str = "schedule.bin";
const WEIGHTS: &str = "weights";
const NORMALIZERS: &str = "normalizers";
/// The trainer's progress, which only a checkpoint has.
const PROGRESS: &str = "progress.json";

/// Whether a model of any format may have a file with this path in its folder.
fn is_model_file(name: &str) -> bool {
    let is_numbered = |(folder, start, end): (&str, &str, &str)| {
        let number = name.strip_prefix(&format!("{folder}/{start}"));
        let most = if (folder, end) == (NORMALIZERS, ".bin") { 2 } else { 1 };
        let are_numbers = |it: &str| it.splitn(most, '-').all(|it| it.parse::<u32>().is_ok());
        number.and_then(|it| it.strip_suffix(end)).is_some_and(are_numbers)
    };
    let numbered = [
        (WEIGHTS, "blocks-", ".bin"),
        (WEIGHTS, "block-", ".safetensors"),
        (NORMALIZERS, "epoch-", ".bin"),
        (NORMALIZERS, "epoch-", ".safetensors"),
    ];
    [MANIFEST, CHECKSUMS, CATALOGUE, LABELS, FEATURES, WORDS, VECTORS, SCHEDULE, PROGRESS]
        .contains(&name)
        || numbered.into_iter().any(is_numbered)
}

/// Which of a model's files to write. Only an audit reads the normalizers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parts {
    /// Every file.
    All,
    /// All that predictions and warm starts need.
    WithoutNormalizers,
}

fn weights_name(file: u32) -> String {
    format!("{WEIGHTS}/blocks-{file}.bin")
}

/// Format 1 has one file for each class block.
fn dense_block_name(class_block: u32) -> String {
    format!("{WEIGHTS}/block-{class_block:05}.safetensors")
}

fn json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec_pretty(value).expect("its keys are strings")
}

/// Names the file in an error from reading or writing it.
fn at<E: Into<rotamax_base::Error>>(
    path: &std::path::Path,
) -> impl Fn(E) -> rotamax_base::Error + '_ {
    |error| error.into().at(path.display())
}
