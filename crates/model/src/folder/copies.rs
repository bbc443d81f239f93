//! The files that repeat the catalogue for programs that are not rotamax. The writer makes them, and
//! the audit makes them again to check them.

use bytemuck::cast_slice;
use rotamax_base::Result;
use rotamax_data::Catalogue;
use safetensors::Dtype;

use super::{FEATURES, LABELS, WORDS, json, tensors};

/// One of the files that follow from the catalogue.
#[derive(Clone, Copy, Debug)]
pub(super) enum CatalogueCopy {
    Labels,
    Features,
    Words,
}

impl CatalogueCopy {
    pub const ALL: [Self; 3] = [Self::Labels, Self::Features, Self::Words];

    pub fn name(self) -> &'static str {
        match self {
            Self::Labels => LABELS,
            Self::Features => FEATURES,
            Self::Words => WORDS,
        }
    }

    /// Whether a model with this catalogue has the file.
    pub fn exists_for(self, catalogue: &Catalogue) -> bool {
        !matches!(self, Self::Words) || catalogue.is_text() || catalogue.has_index_names()
    }

    /// Passes the file's bytes to `write`, a piece at a time.
    pub fn write(
        self,
        catalogue: &Catalogue,
        mut write: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        match self {
            Self::Labels => {
                write(&json(&catalogue.labels()))?;
                write(b"\n")
            }
            Self::Features => {
                let (keys, idf) = (catalogue.feature_keys(), catalogue.idf());
                let shape = [keys.len()];
                let specs = [("keys", Dtype::U64, &shape[..]), ("idf", Dtype::F32, &shape[..])];
                write(&tensors::header(&specs[..1 + usize::from(idf.is_some())]))?;
                write(cast_slice(keys))?;
                write(cast_slice(&idf.unwrap_or_default()))
            }
            Self::Words => {
                write(b"[")?;
                for feature in 0..catalogue.shape().features {
                    write(if feature == 0 { b"\n" } else { b",\n" })?;
                    write(&json(&catalogue.feature_name(feature)))?;
                }
                write(b"\n]\n")
            }
        }
    }
}
