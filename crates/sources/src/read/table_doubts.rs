//! Doubts that a row raises, and that only another row of the same table can settle.
//!
//! A table is one file, or else all the `part-` files that Spark or Hadoop has written to one folder. For
//! JSON's keys it is also a folder's files whose names differ only in their numbers. The data set's other
//! files may come from other writers, so they settle nothing.

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::place::{LineCounts, Place};
use crate::{
    Piece,
    support::file_name::{is_part, shard_pattern, table_folder},
};

/// A way in which a row may have been misread.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Doubt {
    /// A JSON object lacks this key. That is a null, unless the table has no such column.
    AbsentKey(String),
    /// A quoted value has `\\`. That is two backslashes, unless Spark has written the table.
    DoubledBackslash,
    /// A piece lacks the first key and has the second, which is not read. That may be the first's new
    /// name, unless some piece has both. `None` is settled by a piece that has too many keys to tell.
    RenamedKey(String, Option<String>),
}

/// What some rows of a table say about one [`Doubt`]. Of two findings, the greater holds for all their rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum DoubtFinding {
    /// It holds the place of the first such row, reversed so that an earlier one is greater.
    Raised(std::cmp::Reverse<Place>),
    Settled,
}

impl DoubtFinding {
    pub fn raised_at(place: Place) -> Self {
        Self::Raised(std::cmp::Reverse(place))
    }
}

/// The doubts of some pieces. The order in which they are merged does not change the result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableDoubts {
    /// The findings about each table that has several pieces.
    shared: Vec<((String, Doubt), DoubtFinding)>,
    /// The first doubt that a table of one piece has left.
    first_unsettled: Option<(Place, Doubt)>,
}

impl TableDoubts {
    /// What all the rows of one piece have shown.
    pub fn of(piece: &Piece, findings: Vec<(Doubt, DoubtFinding)>) -> Self {
        let is_json = findings.iter().any(|(doubt, _)| matches!(doubt, Doubt::AbsentKey(_)));
        let shards = shard_pattern(&piece.name).filter(|_| is_json);
        let table = match is_part(&piece.name) {
            true => table_folder(&piece.name),
            false => shards.as_ref().unwrap_or(&piece.name),
        };
        let applies =
            |doubt: &Doubt| table != piece.name || !matches!(doubt, Doubt::RenamedKey(..));
        let keyed = findings
            .into_iter()
            .filter(|(doubt, _)| applies(doubt))
            .map(|(doubt, it)| ((table.to_owned(), doubt), it));
        let mut doubts = Self::default();
        doubts.merge(Self { shared: keyed.collect(), first_unsettled: None });
        match piece.range.is_none() && table == piece.name {
            true => Self { shared: Vec::new(), first_unsettled: doubts.first() },
            false => doubts,
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (key, finding) in other.shared {
            match self.shared.binary_search_by(|(ours, _)| ours.cmp(&key)) {
                Ok(at) if self.shared[at].1 < finding => self.shared[at].1 = finding,
                Ok(_) => {}
                Err(at) => self.shared.insert(at, (key, finding)),
            }
        }
        let unsettled = self.first_unsettled.take().into_iter().chain(other.first_unsettled);
        self.first_unsettled = unsettled.min();
    }

    fn first(&self) -> Option<(Place, Doubt)> {
        let is_known = |(table, doubt): &(String, Doubt)| {
            let Doubt::RenamedKey(name, _) = doubt else { return true };
            let of_any_key = (table.clone(), Doubt::RenamedKey(name.clone(), None));
            self.shared.binary_search_by(|(key, _)| key.cmp(&of_any_key)).is_err()
        };
        let known = self.shared.iter().filter(|(key, _)| is_known(key));
        let raised = known.filter_map(|((_, doubt), finding)| match finding {
            DoubtFinding::Raised(place) => Some((place.0.clone(), doubt.clone())),
            DoubtFinding::Settled => None,
        });
        raised.chain(self.first_unsettled.clone()).min()
    }

    /// Fails if a doubt is left. Every piece of the data set must have been merged.
    pub fn check(&self, lines: &LineCounts) -> Result<()> {
        match self.first() {
            None => Ok(()),
            Some((place, Doubt::AbsentKey(name))) => {
                let others = if is_part(&place.file) { " and the parts beside it" } else { "" };
                Err(Error::bad_input(format!(
                    "the model reads a column `{name}`, which is empty in every row of this \
                     file{others}, as no JSON object there has that key; correct the name, or give it \
                     as null if it is missing"
                ))
                .at(lines.locate(&place)))
            }
            Some((place, Doubt::RenamedKey(name, other))) => Err(Error::bad_input(format!(
                "the model reads a column `{name}`, which this file's JSON objects lack, and they have \
                 a key `{}` that the files with `{name}` do not; correct the name, or give `{name}` \
                 as null if it is missing",
                other.unwrap_or_default()
            ))
            .at(lines.locate(&place))),
            Some((place, Doubt::DoubledBackslash)) => Err(Error::bad_input(
                "a quoted value in this row has two backslashes, which is how Spark writes one; pass \
                 --format spark-csv if they stand for one, or --format multiline-csv if they are two \
                 (with tabs, spark-tsv or quoted-tsv)",
            )
            .at(lines.locate(&place))),
        }
    }

    /// The approximate memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.shared.iter().map(|((table, _), _)| 2 * table.len() + 256).sum()
    }
}
