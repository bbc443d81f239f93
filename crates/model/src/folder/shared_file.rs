//! Names the files of a model that other processes may write.

use rotamax_features::CatalogueHeader;
use serde::{Deserialize, Serialize};

use super::{CATALOGUE, Division, SCHEDULE, copies::CatalogueCopy, weights_name};

/// Any file of a model but the manifest and the checksums, which are made from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SharedFile {
    /// The file of weights with this number.
    Weights(u32),
    /// This epoch's file of normalizers with this number.
    Normalizers(u32, u32),
    /// `schedule.bin`.
    Schedule,
    /// `catalogue.bin`.
    Catalogue,
    /// A file that repeats the catalogue.
    Copy(CatalogueCopy),
}

impl SharedFile {
    /// Lists those of a model with this catalogue, and so many epochs.
    pub fn all(
        header: &CatalogueHeader,
        division: Division,
        epochs: u32,
    ) -> impl Iterator<Item = Self> {
        let weights = (0..division.weights_files()).map(Self::Weights);
        let normalizers = (1..=epochs).flat_map(move |epoch| {
            (0..division.normalizer_files()).map(move |file| Self::Normalizers(epoch, file))
        });
        let copies = CatalogueCopy::ALL.into_iter().filter(|it| it.exists_for(header));
        weights
            .chain(normalizers)
            .chain([Self::Schedule, Self::Catalogue])
            .chain(copies.map(Self::Copy))
    }

    pub(super) fn name(self, division: Division) -> String {
        match self {
            Self::Weights(number) => weights_name(number),
            Self::Normalizers(epoch, number) => division.normalizers_name(epoch, number),
            Self::Schedule => SCHEDULE.to_owned(),
            Self::Catalogue => CATALOGUE.to_owned(),
            Self::Copy(copy) => copy.name().to_owned(),
        }
    }
}
