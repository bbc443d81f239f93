//! Centres and rescales the columns that are out of scale, before rows go into their example block.

use rotamax_algorithm::Column;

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
}

impl Rescaler {
    pub fn new(columns: &[Column]) -> Self {
        let places = KeyMap::new(columns.iter().map(|column| column.feature.into()));
        let filled = columns.iter().rposition(|column| column.centre != 0.0).map_or(0, |i| i + 1);
        Self { columns: columns.into(), places, filled }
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
