//! Tells a model's own files from others in its folder, which must not be deleted with it.

use std::{collections::BTreeSet, fs, path::Path};

use super::{
    CATALOGUE, CHECKSUMS, FEATURES, LABELS, MANIFEST, Manifest, NORMALIZERS, SCHEDULE, VECTORS,
    WEIGHTS, WORDS, checksums::Checksums, dense_block_name, is_model_file, weights_name,
};

/// Returns the paths of the files that were written with the model in `folder`. They are those in
/// its list of checksums or, if that is damaged, those that follow from its manifest. There are
/// none if both are damaged.
pub(super) fn own_files(folder: &Path) -> BTreeSet<String> {
    let read = |name| fs::read(folder.join(name)).unwrap_or_default();
    let checksums = Checksums::parse(&read(CHECKSUMS)).unwrap_or_default();
    let listed = BTreeSet::from_iter(checksums.0.into_keys());
    // A user's own list of checksums names other files, or no weights.
    let is_of_a_model = listed.iter().all(|name| is_model_file(name))
        && listed.iter().any(|name| name.starts_with(WEIGHTS));
    let mut files = match Manifest::parse(&read(MANIFEST)) {
        Ok(manifest) if !(is_of_a_model && listed.is_superset(&weights_of(&manifest))) => {
            files_of(&manifest)
        }
        _ if is_of_a_model => listed,
        _ => return BTreeSet::new(),
    };
    files.insert(CHECKSUMS.to_owned());
    files
}

pub(super) fn weights_of(manifest: &Manifest) -> BTreeSet<String> {
    let name = if manifest.is_dense() { dense_block_name } else { weights_name };
    manifest.class_blocks.iter().map(|block| name(block.file)).collect()
}

/// The files that a model with this manifest may have.
fn files_of(manifest: &Manifest) -> BTreeSet<String> {
    let normalizers =
        (1..=manifest.losses.len() as u32).flat_map(|epoch| match manifest.is_dense() {
            true => vec![format!("{NORMALIZERS}/epoch-{epoch:04}.safetensors")],
            false => manifest.division().normalizers_names(epoch).collect(),
        });
    let others = [MANIFEST, CATALOGUE, LABELS, FEATURES, WORDS, VECTORS].into_iter();
    let others = others.chain((!manifest.is_dense()).then_some(SCHEDULE)).map(str::to_owned);
    weights_of(manifest).into_iter().chain(normalizers).chain(others).collect()
}
