//! The files that repeat the catalogue for programs that are not rotamax. The writer makes them, and
//! the audit makes them again to check them.

use rotamax_base::Result;
use rotamax_features::{CatalogueHeader, CataloguePages};
use safetensors::Dtype;
use serde::{Deserialize, Serialize};

use super::{FEATURES, LABELS, VECTORS, WORDS, json, tensors};

const PIECE_BYTES: usize = 64 << 10;

/// One of the files that follow from the catalogue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CatalogueCopy {
    /// `labels.json`.
    Labels,
    /// `features.safetensors`.
    Features,
    /// `words.json`.
    Words,
    /// `vectors.json`.
    Vectors,
}

impl CatalogueCopy {
    pub(super) const ALL: [Self; 4] = [Self::Labels, Self::Features, Self::Words, Self::Vectors];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Labels => LABELS,
            Self::Features => FEATURES,
            Self::Words => WORDS,
            Self::Vectors => VECTORS,
        }
    }

    /// Whether a model with this catalogue has the file.
    pub(super) fn exists_for(self, catalogue: &CatalogueHeader) -> bool {
        match self {
            Self::Labels | Self::Features => true,
            Self::Words => catalogue.is_text() || catalogue.has_index_names(),
            Self::Vectors => !catalogue.stats().vectors.is_empty(),
        }
    }

    /// Passes the file's bytes to `write`, a piece at a time.
    pub(super) fn write(
        self,
        catalogue: &dyn CataloguePages,
        mut write: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let header = catalogue.header();
        match self {
            Self::Labels => {
                write(&json(&header.labels()))?;
                write(b"\n")
            }
            Self::Features => {
                let shape = [header.stats().shape.features as usize];
                let limits = &header.stats().limits;
                let pairs = [limits.len(), 2];
                let filled = limits.iter().filter(|limit| limit.missing.is_some());
                let filled_shape = [filled.clone().count()];
                let mut specs = vec![("keys", Dtype::U64, &shape[..])];
                specs.extend(header.is_text().then_some(("idf", Dtype::F32, &shape[..])));
                if !limits.is_empty() {
                    specs.push(("limited", Dtype::U32, &pairs[..1]));
                    specs.push(("limits", Dtype::F32, &pairs));
                }
                specs.extend((filled_shape != [0]).then_some((
                    "filled",
                    Dtype::U32,
                    &filled_shape[..],
                )));
                let absences = limits.iter().filter_map(|it| Some([it.feature, it.absence?]));
                let absences_shape = [absences.clone().count(), 2];
                if absences_shape[0] > 0 {
                    specs.push(("absences", Dtype::U32, &absences_shape));
                }
                write(&tensors::header(&specs))?;
                catalogue.visit_features(&mut |feature| write(&feature.key().to_le_bytes()))?;
                if header.is_text() {
                    catalogue.visit_features(&mut |it| write(&it.idf().to_le_bytes()))?;
                }
                limits.iter().try_for_each(|limit| write(&limit.feature.to_le_bytes()))?;
                let mut ends = limits.iter().flat_map(|limit| [limit.low, limit.high]);
                ends.try_for_each(|end| write(&end.to_le_bytes()))?;
                filled.clone().try_for_each(|limit| write(&limit.feature.to_le_bytes()))?;
                absences.flatten().try_for_each(|feature| write(&feature.to_le_bytes()))
            }
            Self::Vectors => {
                let columns = header.vector_names().into_iter().zip(&header.stats().vectors);
                write(&json(&Vec::from_iter(columns)))?;
                write(b"\n")
            }
            Self::Words => {
                let (mut piece, mut separator) = (b"[".to_vec(), &b"\n"[..]);
                catalogue.visit_features(&mut |feature| {
                    piece.extend_from_slice(std::mem::replace(&mut separator, b",\n"));
                    serde_json::to_writer(&mut piece, &feature.name()).expect("it is text");
                    if piece.len() >= PIECE_BYTES {
                        write(&piece)?;
                        piece.clear();
                    }
                    Ok(())
                })?;
                write(&piece)?;
                write(b"\n]\n")
            }
        }
    }
}
