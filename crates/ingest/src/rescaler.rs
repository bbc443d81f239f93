//! Centres and rescales the columns that are out of scale, before rows go into their example block.

use rotamax_algorithm::{Column, Limit};

use rotamax_features::KeyMap;

/// Applies a data set's [`Column`]s to its rows.
#[derive(Clone, Debug)]
pub(crate) struct Rescaler {
    columns: Vec<Column>,
    /// Each feature's place among the columns.
    places: KeyMap,
    /// How many of the first columns are added to every row that lacks them, because a zero is no
    /// longer zero once it is centred.
    filled: usize,
    /// Each feature that has a [`Limit::absence`], with that.
    absences: Vec<(u32, u32)>,
}

impl Rescaler {
    pub fn new(columns: &[Column], limits: &[Limit]) -> Self {
        let mut columns = columns.to_vec();
        columns.sort_by_key(|column| column.centre == 0.0);
        Self {
            places: KeyMap::new(columns.iter().map(|column| column.feature.into())),
            filled: columns.partition_point(|column| column.centre != 0.0),
            absences: limits.iter().filter_map(|it| Some((it.feature, it.absence?))).collect(),
            columns,
        }
    }

    /// The most non-zeros that a row can gain.
    pub fn most_gained(&self) -> usize {
        self.filled + self.absences.len()
    }

    /// The columns that every row is given.
    pub fn filled(&self) -> &[Column] {
        &self.columns[..self.filled]
    }

    /// Rescales one row in place. The columns that every row is given end up last.
    pub fn apply(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        let columns = &self.columns;
        if columns.is_empty() {
            return;
        }
        for (feature, absence) in &self.absences {
            if !features.contains(feature) {
                features.push(*absence);
                values.push(1.0);
            }
        }
        let (given, mut kept) = (features.len(), 0);
        features.extend(self.filled().iter().map(|column| column.feature));
        values.extend(self.filled().iter().map(|column| column.rescale(0.0)));
        for i in 0..given {
            let place = self.places.get(features[i].into()).map(|place| place as usize);
            let value = place.map_or(values[i], |place| columns[place].rescale(values[i]));
            if let Some(place) = place.filter(|&place| place < self.filled) {
                values[given + place] = value;
            } else {
                (features[kept], values[kept]) = (features[i], value);
                kept += 1;
            }
        }
        features.drain(kept..given);
        values.drain(kept..given);
    }
}
