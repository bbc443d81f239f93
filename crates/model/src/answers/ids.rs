//! Chooses the type in which Parquet stores a column of ids.

use std::collections::BTreeSet;

use rotamax_base::{Error, Result};
use rotamax_sources::{RowId, StoredType};
use serde::{Deserialize, Serialize};

/// The type of an id column in Parquet. Parts whose ids have different ones all take the [common](Self::common) one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IdType {
    /// Integers of 64 bits.
    Signed,
    /// The same without a sign.
    Unsigned,
    /// UTF-8 text.
    Text,
    /// The type that the ids have in their own table.
    Stored(StoredType),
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
            Some(kind) => Some(kind.common(IdType::of(ids))),
            None => Some(IdType::of(ids)),
        };
    }
}

impl IdType {
    /// The type for a column that has ids of both, unless some integers are negative.
    #[must_use]
    pub fn common(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Signed | Self::Unsigned, Self::Signed | Self::Unsigned) => Self::Unsigned,
            _ => Self::Text,
        }
    }

    /// Returns the type that the ids' own column has, if that can hold them all.
    fn of(ids: &[RowId]) -> Self {
        let own = |id: &RowId| match *id {
            RowId::Signed(_) => Some(Self::Signed),
            RowId::Unsigned(_) => Some(Self::Unsigned),
            RowId::Typed(kind, _) => Some(Self::Stored(kind)),
            RowId::Missing | RowId::Text(_) => None,
        };
        let suits = |kind: &Self| ids.iter().all(|id| kind.bits_of(id).is_ok());
        BTreeSet::from_iter(ids.iter().filter_map(own))
            .into_iter()
            .find(suits)
            .unwrap_or(Self::Text)
    }

    /// Returns an id as Parquet stores it in a column that is not text.
    pub(super) fn bits_of(self, id: &RowId) -> Result<Option<i128>> {
        match *id {
            _ if id.is_missing() => Ok(None),
            RowId::Typed(kind, ref text) if self == Self::Stored(kind) => Ok(kind.stored(text)),
            RowId::Signed(Some(it))
                if self == Self::Signed || (self == Self::Unsigned && it >= 0) =>
            {
                Ok(Some(it.into()))
            }
            RowId::Unsigned(Some(it))
                if self == Self::Unsigned || (self == Self::Signed && it.cast_signed() >= 0) =>
            {
                Ok(Some(it.into()))
            }
            _ => Err(Error::bad_input(format!(
                "the id `{}` does not fit the type of the earlier ids; write a .csv file instead",
                String::from_utf8_lossy(&id.to_bytes())
            ))),
        }
    }
}
