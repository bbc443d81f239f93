//! Makes one table of a job's parts, each of which has chosen its ids' types from its own rows.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_model::{AnswerFolder, IdType, WrittenIds};

/// The types that the parts have, and those that they must all get.
#[derive(Default)]
pub(super) struct IdTypes {
    /// The parts that have not been checked yet, by the types of their files.
    unchecked: BTreeMap<Vec<IdType>, Vec<u32>>,
    /// For each column, the greatest type that any part has found, and whether any id is negative.
    found: Vec<(Option<IdType>, bool)>,
    retyped: BTreeSet<u32>,
}

impl IdTypes {
    pub fn add(&mut self, part: u32, columns: &[WrittenIds]) {
        self.found.resize(columns.len(), (None, false));
        for ((kind, has_negative), it) in self.found.iter_mut().zip(columns) {
            *kind = kind.iter().copied().chain(it.found).reduce(IdType::common);
            *has_negative |= it.has_negative;
        }
        self.unchecked.entry(columns.iter().map(|it| it.written).collect()).or_default().push(part);
    }

    /// Returns the parts that must be written again. Call it once all have been added.
    pub fn take_misfits(&mut self) -> Vec<u32> {
        self.unchecked.remove(&self.common());
        let misfits = Vec::from_iter(std::mem::take(&mut self.unchecked).into_values().flatten());
        self.retyped.extend(&misfits);
        misfits
    }

    /// Returns the types that a part is given, unless it chooses its own.
    pub fn given_to(&self, part: u32) -> Option<Vec<IdType>> {
        self.retyped.contains(&part).then(|| self.common())
    }

    /// Returns the number under which a part's last file is staged.
    pub fn staged_as(&self, part: u32) -> u32 {
        part + if self.retyped.contains(&part) { AnswerFolder::RETYPED } else { 0 }
    }

    fn common(&self) -> Vec<IdType> {
        let of_all = |found: &(Option<IdType>, bool)| match *found {
            (None, _) | (Some(IdType::Unsigned), true) => IdType::Text,
            (Some(common), _) => common,
        };
        self.found.iter().map(of_all).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negative_ids_beside_unsigned_ones_become_text() {
        for (is_negative, expected) in [(false, IdType::Unsigned), (true, IdType::Text)] {
            let ids =
                |written, has_negative| WrittenIds { written, found: Some(written), has_negative };
            let mut types = IdTypes::default();
            types.add(0, &[ids(IdType::Signed, is_negative)]);
            types.add(1, &[ids(IdType::Unsigned, false)]);
            assert_eq!(types.common(), [expected]);
        }
    }
}
