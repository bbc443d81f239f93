//! Chooses the type in which Parquet stores a column of ids.

use rotamax_base::{Error, Result};
use rotamax_sources::RowId;
use serde::{Deserialize, Serialize};

/// The type of an id column in Parquet. Parts whose ids have different ones all take the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IdType {
    /// Integers of 64 bits.
    Signed,
    /// The same without a sign.
    Unsigned,
    /// UTF-8 text.
    Text,
}

/// What has become of one id column in a table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WrittenIds {
    /// The type that the file has.
    pub written: IdType,
    /// A type that holds all its ids, unless all are null. If that is another, the file may have nulls in the
    /// place of some, and must be written again.
    pub found: Option<IdType>,
    /// Whether any is a negative integer.
    pub has_negative: bool,
}

impl WrittenIds {
    /// Returns the types with which a table of these columns must be written again, if it must.
    pub fn types_for_another_try(columns: &[Self]) -> Option<Vec<IdType>> {
        let types = Vec::from_iter(columns.iter().map(|it| it.found.unwrap_or(it.written)));
        columns.iter().map(|it| &it.written).ne(&types).then_some(types)
    }
}

/// What the ids of one column have shown so far.
#[derive(Clone, Copy, Default)]
pub(super) struct SeenIds {
    pub kind: Option<IdType>,
    pub has_negative: bool,
}

impl SeenIds {
    pub fn add(&mut self, ids: &[RowId]) {
        self.has_negative |= ids.iter().any(|id| matches!(id, RowId::Signed(Some(..0))));
        self.kind = match self.kind {
            None if ids.iter().all(|id| *id == RowId::Missing) => None,
            Some(IdType::Text) => Some(IdType::Text),
            Some(kind) if ids.iter().all(|id| kind.bits_of(id).is_ok()) => Some(kind),
            Some(_) if self.has_negative => Some(IdType::Text),
            _ => Some(IdType::of(ids)),
        };
    }
}

impl IdType {
    /// Returns the type that the ids' own column has, if that can hold them all.
    fn of(ids: &[RowId]) -> Self {
        let is_own = |kind: Self, id: &RowId| {
            matches!(
                (kind, id),
                (Self::Signed, RowId::Signed(_)) | (Self::Unsigned, RowId::Unsigned(_))
            )
        };
        let suits = |&kind: &Self| {
            ids.iter().any(|id| is_own(kind, id)) && ids.iter().all(|id| kind.bits_of(id).is_ok())
        };
        [Self::Signed, Self::Unsigned].into_iter().find(suits).unwrap_or(Self::Text)
    }

    /// Returns an id as Parquet stores it in a column of integers.
    pub(super) fn bits_of(self, id: &RowId) -> Result<Option<i64>> {
        match *id {
            _ if id.is_missing() => Ok(None),
            RowId::Signed(Some(it)) if self == Self::Signed || it >= 0 => Ok(Some(it)),
            RowId::Unsigned(Some(it)) if self == Self::Unsigned || it.cast_signed() >= 0 => {
                Ok(Some(it.cast_signed()))
            }
            _ => Err(Error::bad_input(format!(
                "the id `{}` does not fit the type of the earlier ids; write a .csv file instead",
                String::from_utf8_lossy(&id.to_bytes())
            ))),
        }
    }
}
