//! An order of the classes in which similar ones are neighbours.
//!
//! With similar classes in one class block, a row has mass in few blocks, and neighbours can share
//! their updates. The order is made in three steps, none of which sees all the rows:
//!
//! 1. [`Sampler::takes`] chooses a few rows of each class, and [`Sampler::add`] collects them.
//! 2. [`Sampler::profiles`] sums them into a *profile* for each class: its largest mean features.
//! 3. [`ClassOrder::from_profiles`] halves the classes again and again by their profiles.
//!
//! The same sample gives the [`VectorSummary`] of data that has vector columns.
//!
//! The order depends on the data alone, not on a job's options or seed.

mod bisect;
mod neighbours;
mod probes;
mod sample;
mod vectors;

use std::{
    borrow::Cow,
    ops::{DerefMut, Range},
};

use rotamax_base::{Buffer, Error, Result};
use serde::{Deserialize, Serialize};

pub(crate) use self::vectors::VectorSummary;
use self::vectors::{ClassMeans, SampledColumn};
pub use self::{bisect::Branch, sample::Sampler};
use crate::{DataStats, ExampleBlock, RECIPE, Shape, config::check_stored_recipe};

/// A data set's classes, with similar ones next to each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassOrder {
    classes: Vec<u32>,
    /// For each class, an estimate of the number of non-zeros in all its rows.
    nonzeros: Vec<u64>,
    /// One for each vector column. They are stored last, end to end.
    #[serde(skip)]
    vectors: Vec<VectorSummary>,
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
        let mut whole = Ordered::of(stats, profiles, Branch::WHOLE, parallel)?;
        let neighbours = std::mem::take(&mut whole.neighbours);
        let mut order = Self::empty(stats, std::mem::take(&mut whole.vectors));
        order.add(&whole, neighbours.into_iter().flatten())?;
        order.finish(stats)
    }

    /// Returns one branch's part of the order, as bytes for [`Self::from_branches`]. Nearly all the work is in
    /// the branches, and each can run on another machine.
    pub fn of_branch(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl DerefMut<Target = [u8]>>,
        branch: Branch,
        parallel: bool,
    ) -> Result<Vec<u8>> {
        let part = Ordered::of(stats, profiles, branch, parallel)?;
        let mut bytes = postcard::to_stdvec(&part).expect("it can be serialized");
        bytes.extend(part.neighbours.iter().flatten().flat_map(|class| class.to_le_bytes()));
        Ok(bytes)
    }

    /// Gives the same as [`Self::from_profiles`], from all the `branches` in turn.
    pub fn from_branches(stats: &DataStats, branches: Vec<Buffer>) -> Result<Self> {
        let mut order = None;
        for bytes in branches {
            let (mut part, rest): (Ordered, _) =
                postcard::take_from_bytes(&bytes).map_err(|_| damaged())?;
            let neighbours = rest.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            let vectors = std::mem::take(&mut part.vectors);
            order.get_or_insert_with(|| Self::empty(stats, vectors)).add(&part, neighbours)?;
        }
        order.ok_or_else(damaged)?.finish(stats)
    }

    fn empty(stats: &DataStats, mut vectors: Vec<VectorSummary>) -> Self {
        let classes = stats.classes.len();
        vectors.iter_mut().for_each(|summary| summary.make_room_for_neighbours(classes));
        Self { classes: Vec::with_capacity(classes), nonzeros: vec![0; classes], vectors }
    }

    /// Adds the next branch, with its [`Ordered::neighbours`] end to end.
    fn add(&mut self, part: &Ordered, mut neighbours: impl Iterator<Item = u32>) -> Result<()> {
        for (&class, &count) in part.classes.iter().zip(&part.nonzeros) {
            *self.nonzeros.get_mut(class as usize).ok_or_else(damaged)? = count;
        }
        self.classes.extend(&part.classes);
        self.vectors.iter_mut().for_each(|it| it.set_neighbours(&part.classes, &mut neighbours));
        Ok(())
    }

    fn finish(mut self, stats: &DataStats) -> Result<Self> {
        // The estimates must not add up to more than the truth, which admission has relied on.
        self.scale_nonzeros_to(stats.shape.nonzeros);
        if self.classes.len() == self.nonzeros.len() { Ok(self) } else { Err(damaged()) }
    }

    /// The most bytes that the order has for the vector columns of data of this shape, in memory or
    /// stored.
    pub fn most_vector_bytes(shape: Shape) -> u64 {
        VectorSummary::most_bytes(shape)
    }

    /// The summary of each vector column of the data with these `stats`.
    pub(crate) fn vectors(&self, stats: &DataStats) -> Result<Cow<'_, [VectorSummary]>> {
        let places = Vec::from_iter(SampledColumn::all(stats).into_iter().map(|it| it.places));
        let lengths = self.vectors.iter().map(|it| it.whitener.length());
        match &self.vectors[..] {
            all @ [_, ..] if lengths.eq(places.iter().map(Range::len)) => Ok(all.into()),
            // Release 0.5.0 stored one summary of all columns together.
            [all] if places.last().is_some_and(|last| last.end == all.whitener.length()) => {
                Ok(places.into_iter().map(|places| all.restricted_to(places)).collect())
            }
            _ => Err(Error::damaged("the order of the classes lacks the data's vectors")),
        }
    }

    /// Runs all three steps on one thread, for example blocks that were made by hand.
    ///
    /// It numbers the rows as they lie in the blocks. Ingest numbers them as they lay in the files,
    /// so for a data set that was ingested, use the order that came with it.
    pub fn of_blocks<'a>(
        stats: &DataStats,
        blocks: impl IntoIterator<Item = &'a ExampleBlock>,
    ) -> Result<Self> {
        Self::from_profiles(stats, Self::profiles_of_blocks(stats, blocks)?, false)
    }

    /// Runs the first two of those steps.
    pub fn profiles_of_blocks<'a>(
        stats: &DataStats,
        blocks: impl IntoIterator<Item = &'a ExampleBlock>,
    ) -> Result<Vec<Vec<u8>>> {
        let sampler = Sampler::new(stats);
        let mut sections = vec![Vec::new(); sampler.ranges() as usize];
        for (number, row) in (0..).zip(blocks.into_iter().flat_map(ExampleBlock::iter)) {
            if sampler.takes(number, row.class) {
                let (features, values): (Vec<_>, Vec<_>) = row.nonzeros().unzip();
                sampler.add(row.class, &features, &values, &mut sections);
            }
            sampler.offer_vector(number, row.class, row.vector, &mut sections);
        }
        (0..).zip(&sections).map(|(range, it)| sampler.profiles(range, [it])).collect()
    }

    /// Every class's number, once.
    pub fn classes(&self) -> &[u32] {
        &self.classes
    }

    /// The same order, for a part of the rows that has this many `nonzeros`.
    pub(crate) fn for_nonzeros(&self, nonzeros: u64) -> Self {
        let mut order = self.clone();
        order.scale_nonzeros_to(nonzeros);
        order
    }

    /// The order of only those classes that get a new `number`. The numbers must rise from 0 as the classes do. It has
    /// nothing for vectors.
    pub(crate) fn of_some(&self, number: impl Fn(u32) -> Option<u32>) -> Self {
        let nonzeros = (0..).zip(&self.nonzeros).filter(|it| number(it.0).is_some());
        Self {
            classes: self.classes.iter().filter_map(|&class| number(class)).collect(),
            nonzeros: nonzeros.map(|it| *it.1).collect(),
            vectors: Vec::new(),
        }
    }

    fn scale_nonzeros_to(&mut self, total: u64) {
        let all = self.nonzeros.iter().map(|&it| u128::from(it)).sum::<u128>().max(1);
        for count in &mut self.nonzeros {
            *count = (u128::from(*count) * u128::from(total) / all) as u64;
        }
    }

    pub(crate) fn nonzeros_of(&self, class: u32) -> u64 {
        self.nonzeros[class as usize]
    }

    /// The bytes to store, which start with the version of the recipe.
    pub fn to_bytes(&self) -> Vec<u8> {
        let with_vectors = |bytes| {
            self.vectors.iter().try_fold(bytes, |to, it| postcard::to_extend(&(it, &it.sketch), to))
        };
        let bytes = postcard::to_stdvec(&(RECIPE, self)).and_then(with_vectors);
        bytes.expect("it can be serialized")
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (recipe, rest) = postcard::take_from_bytes::<u32>(bytes).map_err(|_| damaged())?;
        check_stored_recipe(recipe)?;
        let (mut order, mut rest): (Self, _) =
            postcard::take_from_bytes(rest).map_err(|_| damaged())?;
        while !rest.is_empty() {
            let mut summary: VectorSummary;
            (summary, rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
            if recipe >= 9 {
                (summary.sketch, rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
            }
            order.vectors.push(summary);
        }
        let mut sorted = order.classes.clone();
        sorted.sort_unstable();
        if sorted.into_iter().eq(0..order.nonzeros.len() as u32) {
            Ok(order)
        } else {
            Err(damaged())
        }
    }
}

fn damaged() -> Error {
    Error::damaged("the order of the classes is damaged")
}

/// Reads all the profiles, and the means of the classes' vectors in each column.
fn read_profiles<'a>(
    stats: &DataStats,
    profiles: &'a mut [impl DerefMut<Target = [u8]>],
) -> Result<(sample::Profiles<'a>, Vec<ClassMeans>)> {
    let mut all = sample::Profiles::default();
    for bytes in profiles {
        all.append(bytes, stats)?;
    }
    if all.nonzeros.len() != stats.classes.len() {
        return Err(Error::damaged("the classes' profiles do not cover every class once"));
    }
    let columns = SampledColumn::all(stats);
    if !columns.is_empty() && all.means.len() != stats.classes.len() {
        return Err(Error::damaged("the classes' profiles lack the means of their vectors"));
    }
    let means =
        columns.into_iter().map(|it| ClassMeans::new(stats, it, &all.means, &all.residuals));
    let means = means.collect();
    Ok((all, means))
}

/// One branch's part of a [`ClassOrder`].
#[derive(Serialize, Deserialize)]
struct Ordered {
    classes: Vec<u32>,
    /// The sample's estimate for each of those classes.
    nonzeros: Vec<u64>,
    /// They have no neighbours yet, and are the same in every branch.
    vectors: Vec<VectorSummary>,
    /// For each vector column, the neighbours of each class in turn, if the classes have any.
    #[serde(skip)]
    neighbours: Vec<Vec<u32>>,
}

impl Ordered {
    fn of(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl DerefMut<Target = [u8]>>,
        branch: Branch,
        parallel: bool,
    ) -> Result<Self> {
        let mut profiles = Vec::from_iter(profiles);
        let (mut all, means) = read_profiles(stats, &mut profiles)?;
        let (best, nonzeros) =
            (probes::best_column(stats, &all, &means), std::mem::take(&mut all.nonzeros));
        let own = branch.places(nonzeros.len());
        // Neighbours are also sought beside the branch, so those classes are put in order too.
        let has_neighbours = !means.is_empty() && neighbours::exist_among(nonzeros.len());
        let searched = match has_neighbours {
            true => neighbours::searched_places(own.clone(), nonzeros.len()),
            false => own.clone(),
        };
        let order =
            order_classes(stats, all, best.map(|it| &means[it]), searched.clone(), parallel);
        let find = |means: &ClassMeans| means.neighbours(stats, (own.clone(), &order), parallel);
        let neighbours = means.iter().filter(|_| has_neighbours).map(find).collect();
        let classes = order[own.start - searched.start..][..own.len()].to_vec();
        let summarise =
            |(column, means): (usize, ClassMeans)| means.into_summary(best == Some(column));
        Ok(Self {
            nonzeros: classes.iter().map(|&class| nonzeros[class as usize]).collect(),
            classes,
            vectors: means.into_iter().enumerate().map(summarise).collect(),
            neighbours,
        })
    }
}

/// Returns the classes at these `places` of the order by the `means` of their vectors, or else by their features.
fn order_classes(
    stats: &DataStats,
    all: sample::Profiles,
    means: Option<&ClassMeans>,
    places: Range<usize>,
    parallel: bool,
) -> Vec<u32> {
    let Some(means) = means else {
        return bisect::order(all.entries, stats.shape.features, places, parallel);
    };
    let profile = |class| Vec::from_iter((0..).zip(means.direction(class)).map(sample::pack));
    let mut profiles = Vec::from_iter((0..stats.classes.len()).map(profile));
    let profiles = profiles.iter_mut().map(Vec::as_mut_slice).collect();
    bisect::order(profiles, means.length as u32, places, parallel)
}
