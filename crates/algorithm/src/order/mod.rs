//! An order of the classes in which similar ones are neighbours.
//!
//! With similar classes in one class block, a row has mass in few blocks, and neighbours can share
//! their updates. The order is made in three steps, none of which sees all the rows:
//!
//! 1. [`Sampler::sample`] takes a few rows of each class from an example block.
//! 2. [`Sampler::profiles`] sums them into a *profile* for each class: its largest mean features.
//! 3. [`ClassOrder::from_profiles`] halves the classes again and again by their profiles.
//!
//! The order depends on the data alone, not on a job's options or seed.

mod bisect;
mod sample;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

pub use self::sample::Sampler;
use crate::{DataStats, ExampleBlock, RECIPE, config::STORED_RECIPE};

/// A data set's classes, with similar ones next to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassOrder {
    classes: Vec<u32>,
    /// By class, an estimate of the non-zeros in all its rows.
    nonzeros: Vec<u64>,
}

impl ClassOrder {
    /// `profiles` has the result of [`Sampler::profiles`] for each range, in order. If `parallel` is
    /// set, the current rayon pool is used. The order is the same either way.
    pub fn from_profiles(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl AsRef<[u8]>>,
        parallel: bool,
    ) -> Result<Self> {
        let mut all = sample::Profiles::default();
        for bytes in profiles {
            all.append(bytes.as_ref(), stats.shape.features)?;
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
        Ok(Self { classes: bisect::order(all, stats.shape.features, parallel), nonzeros })
    }

    /// Runs all three steps on one thread, for example blocks that are all in memory.
    pub fn of_blocks<'a>(
        stats: &DataStats,
        blocks: impl IntoIterator<Item = &'a ExampleBlock>,
    ) -> Result<Self> {
        let sampler = Sampler::new(stats);
        let sample = |(index, block)| sampler.sample(index, block, 0..sampler.ranges());
        let samples: Vec<_> = (0..).zip(blocks).map(sample).collect();
        let profiles = (0..sampler.ranges())
            .map(|range| sampler.profiles(range, samples.iter().map(|s| &s[range as usize])));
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
        STORED_RECIPE.check(recipe)?;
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
