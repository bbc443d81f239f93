//! Lets a job take the terms of its texts from an earlier model, in place of choosing them again.

use std::path::Path;

use rotamax_base::{Error, Result};
use rotamax_features::CatalogueHeader;
use rotamax_sources::ReadOptions;

use crate::{CompactModel, Folder, Scorer, UnloadedFolder};

/// Gives `options` the terms of the model at `path`, as far as they name none themselves. The model is a
/// folder, a compact file, or the live one of a store.
pub fn take_terms_from(path: &Path, options: &mut ReadOptions) -> Result<()> {
    let of_header = |it: &CatalogueHeader| it.is_text().then(|| it.options_for_training());
    let earlier = if CompactModel::is_at(path)? {
        of_header(CompactModel::open(path)?.catalogue().header())
    } else if let Some(folder) = UnloadedFolder::open(path)? {
        of_header(folder.header())
    } else {
        of_header(Folder::open(path)?.catalogue().header())
    };
    let earlier = earlier.ok_or_else(|| {
        let problem = "--features-from needs a model of text or of a table, and this one has numbered features";
        Error::bad_input(problem).at(path.display())
    })?;
    options.inherit_terms(&earlier);
    Ok(())
}
