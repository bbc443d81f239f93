//! An order of the classes in which similar ones are neighbours.
//!
//! With similar classes in one class block, a row has mass in few blocks, and neighbours can share
//! their updates. The order is made in three steps, none of which sees all the rows:
//!
//! 1. [`Sampler::takes`] chooses a few rows of each class, and [`Sampler::add`] collects them.
//! 2. [`Sampler::profiles`] sums them into a *profile* for each class: its largest mean features.
//! 3. [`ClassOrder::from_profiles`] halves the classes again and again by their profiles.
//!
//! The order depends on the data alone, not on a job's options or seed.

mod bisect;
mod sample;

use std::ops::DerefMut;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

pub use self::sample::Sampler;
use crate::{DataStats, ExampleBlock, RECIPE, config::check_stored_recipe};

/// A data set's classes, with similar ones next to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassOrder {
    classes: Vec<u32>,
    /// For each class, an estimate of the number of non-zeros in all its rows.
    nonzeros: Vec<u64>,
}

impl ClassOrder {
    /// Orders the classes. `profiles` has the result of [`Sampler::profiles`] for each range, in
    /// order. If `parallel` is set, the current rayon pool is used. The order is the same either
    /// way.
    pub fn from_profiles(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl DerefMut<Target = [u8]>>,
        parallel: bool,
    ) -> Result<Self> {
        let mut profiles = Vec::from_iter(profiles);
        let mut all = sample::Profiles::default();
        for bytes in &mut profiles {
            all.append(bytes, stats.shape.features)?;
        }
        if all.nonzeros.len() != stats.classes.len() {
            return Err(Error::damaged("the classes' profiles do not cover every class once"));
        }
        // The estimates must not add up to more than the truth, which admission has relied on.
        let mut nonzeros = std::mem::take(&mut all.nonzeros);
        let estimated: u128 = nonzeros.iter().map(|&count| u128::from(count)).sum();
        for count in &mut nonzeros {
            *count =
                (u128::from(*count) * u128::from(stats.shape.nonzeros) / estimated.max(1)) as u64;
        }
        Ok(Self { classes: bisect::order(all.entries, stats.shape.features, parallel), nonzeros })
    }

    /// Runs all three steps on one thread, for example blocks that were made by hand.
    ///
    /// It numbers the rows as they lie in the blocks. Ingest numbers them as they lay in the files,
    /// so for a data set that was ingested, use the order that came with it.
    pub fn of_blocks<'a>(
        stats: &DataStats,
        blocks: impl IntoIterator<Item = &'a ExampleBlock>,
    ) -> Result<Self> {
        let sampler = Sampler::new(stats);
        let mut sections = vec![Vec::new(); sampler.ranges() as usize];
        for (number, row) in (0..).zip(blocks.into_iter().flat_map(ExampleBlock::iter)) {
            if sampler.takes(number, row.class) {
                let (features, values): (Vec<_>, Vec<_>) = row.nonzeros().unzip();
                sampler.add(row.class, &features, &values, &mut sections);
            }
        }
        let profiles = (0..).zip(&sections).map(|(range, it)| sampler.profiles(range, [it]));
        Self::from_profiles(stats, profiles.collect::<Result<Vec<_>>>()?, false)
    }

    /// Every class's number, once.
    pub fn classes(&self) -> &[u32] {
        &self.classes
    }

    pub(crate) fn nonzeros_of(&self, class: u32) -> u64 {
        self.nonzeros[class as usize]
    }

    /// The bytes to store, which start with the version of the recipe.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(RECIPE, self)).expect("it can be serialized")
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let damaged = || Error::damaged("the order of the classes is damaged");
        let (recipe, rest) = postcard::take_from_bytes::<u32>(bytes).map_err(|_| damaged())?;
        check_stored_recipe(recipe)?;
        let order: Self = postcard::from_bytes(rest).map_err(|_| damaged())?;
        let mut sorted = order.classes.clone();
        sorted.sort_unstable();
        if sorted.into_iter().eq(0..order.nonzeros.len() as u32) {
            Ok(order)
        } else {
            Err(damaged())
        }
    }
}
