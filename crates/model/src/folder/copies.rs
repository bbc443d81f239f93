//! The files that repeat the catalogue for programs that are not rotamax. The writer makes them, and
//! the audit makes them again to check them.

use rotamax_base::Result;
use rotamax_data::{CatalogueHeader, CataloguePages};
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
    pub fn exists_for(self, catalogue: &CatalogueHeader) -> bool {
        !matches!(self, Self::Words) || catalogue.is_text() || catalogue.has_index_names()
    }

    /// Passes the file's bytes to `write`, a piece at a time.
    pub fn write(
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
                let specs = [("keys", Dtype::U64, &shape[..]), ("idf", Dtype::F32, &shape[..])];
                write(&tensors::header(&specs[..1 + usize::from(header.is_text())]))?;
                catalogue.visit_features(&mut |feature| write(&feature.key().to_le_bytes()))?;
                match header.is_text() {
                    true => catalogue.visit_features(&mut |it| write(&it.idf().to_le_bytes())),
                    false => Ok(()),
                }
            }
            Self::Words => {
                write(b"[")?;
                let mut separator = &b"\n"[..];
                catalogue.visit_features(&mut |feature| {
                    write(std::mem::replace(&mut separator, b",\n"))?;
                    write(&json(&feature.name()))
                })?;
                write(b"\n]\n")
            }
        }
    }
}
