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
use rotamax_kernel::LANES;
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
        Self::from_branches(stats, profiles, None, parallel)
    }

    /// Returns one branch's part of [`Self::classes`] and their neighbours, as bytes for [`Self::from_branches`].
    /// Most of the work is in the branches, and each can run on another machine.
    pub fn of_branch(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl DerefMut<Target = [u8]>>,
        branch: Branch,
        parallel: bool,
    ) -> Result<Vec<u8>> {
        let mut profiles = Vec::from_iter(profiles);
        let (all, means) = read_profiles(stats, &mut profiles)?;
        let best = probes::best_column(stats, &all, &means);
        let Ordered { classes, neighbours } =
            Ordered::of(stats, all, (&means, best), branch, parallel);
        Ok([classes].into_iter().chain(neighbours).flatten().flat_map(u32::to_le_bytes).collect())
    }

    /// Like [`Self::from_profiles`], but takes the `branches` if they have been ordered already.
    pub fn from_branches(
        stats: &DataStats,
        profiles: impl IntoIterator<Item = impl DerefMut<Target = [u8]>>,
        branches: Option<Vec<Buffer>>,
        parallel: bool,
    ) -> Result<Self> {
        let mut profiles = Vec::from_iter(profiles);
        let (mut all, means) = read_profiles(stats, &mut profiles)?;
        // The estimates must not add up to more than the truth, which admission has relied on.
        let mut nonzeros = std::mem::take(&mut all.nonzeros);
        let estimated: u128 = nonzeros.iter().map(|&count| u128::from(count)).sum();
        for count in &mut nonzeros {
            *count =
                (u128::from(*count) * u128::from(stats.shape.nonzeros) / estimated.max(1)) as u64;
        }
        let best = probes::best_column(stats, &all, &means);
        let Ordered { classes, neighbours } = match branches {
            Some(branches) => Ordered::joined(branches, stats.classes.len(), means.len())?,
            None => Ordered::of(stats, all, (&means, best), Branch::WHOLE, parallel),
        };
        let summarise = |(column, (means, found)): (usize, (ClassMeans, Vec<u32>))| {
            means.into_summary((&classes, &found), best == Some(column))
        };
        let vectors = means.into_iter().zip(neighbours).enumerate().map(summarise).collect();
        Ok(Self { classes, nonzeros, vectors })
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
        let all = self.nonzeros.iter().map(|&it| u128::from(it)).sum::<u128>().max(1);
        let part_of = |&count: &u64| (u128::from(count) * u128::from(nonzeros) / all) as u64;
        Self { nonzeros: self.nonzeros.iter().map(part_of).collect(), ..self.clone() }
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
        let damaged = || Error::damaged("the order of the classes is damaged");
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

/// The classes of a branch, in order.
struct Ordered {
    classes: Vec<u32>,
    /// For each vector column, the neighbours of each of those classes in turn, if they have any.
    neighbours: Vec<Vec<u32>>,
}

impl Ordered {
    /// Neighbours are also sought beside the branch, so it orders those classes too. They are ordered by the
    /// `best` of the `means`, if there is one.
    fn of(
        stats: &DataStats,
        all: sample::Profiles,
        (means, best): (&[ClassMeans], Option<usize>),
        branch: Branch,
        parallel: bool,
    ) -> Self {
        let (count, best) = (stats.classes.len(), best.map(|column| &means[column]));
        let own = branch.places(count);
        if means.is_empty() || !neighbours::exist_among(count) {
            let classes = order_classes(stats, all, best, own, parallel);
            return Self { classes, neighbours: vec![Vec::new(); means.len()] };
        }
        assert!(own.start.is_multiple_of(LANES), "no branch is smaller than a class block");
        let searched = neighbours::searched_places(own.clone(), count);
        let order = order_classes(stats, all, best, searched.clone(), parallel);
        let find = |means: &ClassMeans| means.neighbours(stats, (own.clone(), &order), parallel);
        let classes = order[own.start - searched.start..][..own.len()].to_vec();
        Self { classes, neighbours: means.iter().map(find).collect() }
    }

    /// Joins what [`ClassOrder::of_branch`] has returned, for data with so many classes and vector columns.
    fn joined(branches: Vec<Buffer>, classes: usize, columns: usize) -> Result<Self> {
        let each = if neighbours::exist_among(classes) { neighbours::NEIGHBOURS } else { 0 };
        let lists = (0..columns).map(|_| Vec::with_capacity(each * classes));
        let mut all = Self { classes: Vec::new(), neighbours: lists.collect() };
        for bytes in branches {
            let mut numbers = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            let own = numbers.len() / (1 + columns * each);
            all.classes.extend(numbers.by_ref().take(own));
            all.neighbours.iter_mut().for_each(|it| it.extend(numbers.by_ref().take(own * each)));
        }
        match all.classes.len() == classes {
            true => Ok(all),
            false => Err(Error::damaged("the branches of the order do not cover every class once")),
        }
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
