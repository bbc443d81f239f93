//! The features of vector columns. They are the catalogue's last, and each column's are one run: a
//! feature for each of its numbers, perhaps one for its norm, and then one that is 1 whenever the vector is
//! not missing.

use std::ops::Range;

use rotamax_algorithm::VectorBasis;
use rotamax_sources::Vectors;

use super::{Catalogue, CatalogueHeader};
use crate::Featuriser;

impl CatalogueHeader {
    /// The names of the vector columns, in the order of their features.
    pub fn vector_names(&self) -> Vec<String> {
        let featuriser = Featuriser::new(&self.options);
        featuriser.vector_inputs().iter().map(|input| input.name.clone()).collect()
    }

    /// The basis of the vector column whose features are the run with this number, if they are.
    pub(super) fn basis_of_run(&self, run: usize) -> Option<&VectorBasis> {
        let bases = &self.stats().vectors;
        bases.get((run + bases.len()).checked_sub(self.contents.runs.len())?)
    }

    /// Whether the bases, the options, the groups and the runs agree about the vector columns.
    pub(super) fn has_sound_vectors(&self) -> bool {
        let (bases, options) = (&self.stats().vectors, &self.options);
        let run_agrees = |(number, run): (usize, &super::FeatureRun)| {
            let is_vector = self.contents.groups.as_ref().is_some_and(|it| it.is_vector(run.group));
            self.basis_of_run(number).map(VectorBasis::features)
                == is_vector.then_some(run.features)
        };
        self.stats().has_sound_vectors()
            && options.vector_columns.len() == bases.len()
            && bases.len() <= self.contents.runs.len()
            && bases.iter().map(|it| it.length() as u32).eq(options.vector_lengths.iter().copied())
            && self.contents.runs.iter().enumerate().all(run_agrees)
    }
}

impl Catalogue {
    /// The name and the features of each vector column.
    pub fn vector_columns(&self) -> impl Iterator<Item = (&str, Range<u32>)> {
        let mut end = self.shape().sparse_features();
        let columns = self.featuriser.vector_inputs().iter().zip(&self.stats().vectors);
        columns.map(move |(input, basis)| {
            end += basis.features();
            (&*input.name, end - basis.features()..end)
        })
    }

    /// Appends the features of a row's vectors, whose lengths the featuriser has checked.
    pub(super) fn add_vectors(
        &self,
        vectors: &Vectors,
        features: &mut Vec<u32>,
        values: &mut Vec<f32>,
    ) {
        let columns = self.vector_columns().zip(&self.stats().vectors);
        for (((_, range), basis), (vector, _)) in columns.zip(vectors.iter()) {
            // A model of release 0.5.0 has learnt zeros as an ordinary vector.
            let is_missing = self.shape().vectors > 0 && VectorBasis::is_missing(vector);
            if !vector.is_empty() && !is_missing {
                features.extend(range);
                values.extend(vector);
                basis.apply(values);
                values.push(1.0);
            }
        }
    }
}
