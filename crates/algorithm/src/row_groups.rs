//! Finds the rows that must be held out together, because a model that has learnt one knows the others.
//!
//! Such rows form a *group*, and share a key that follows from what they hold. So they are held out
//! together although they lie in different example blocks. There are three kinds of key:
//!
//! - The whole row, which its copies share.
//! - Its rarer features, which it shares with rows that differ only in a minor column, such as a size. The bins of
//!   numbers never make rows variants: a few numbers fill many bins, and new rows often have those too.
//! - Its vectors, which it shares with rows that differ only in other columns.
//!
//! Rows may also be equal by chance, as in a table of a few categories. New rows will then be equal to
//! learnt ones too, so each is held out alone. The labels tell the two apart, because rows that were
//! repeated agree on theirs. No key covers the label: to hold out only those of some equal rows that have
//! one label would teach the model that they never have it. `journal/repeated-rows.md` has the measurements.
//!
//! Orders of known products agree on their labels too. One block cannot tell them from repeated rows, so
//! ingest does that: see [`crate::Recurrence`]. None of this is guessed for a row that has a [`crate::Row::group`].

use std::ops::Range;

use rotamax_kernel::{Kernel, NonzeroHashes, mix};

use crate::{ExampleBlock, RowVector, recipe::Recipe};

/// The labels are compared in the groups of about this many of an example block's rows.
const COMPARED_ROWS: u64 = 8192;

/// Rows that share fewer features than this only have some categories in common, such as a postcode
/// and its town. New rows will have those too.
const TELLING_FEATURES: usize = 5;

/// See [`Agreement::shows_repeats`]. Some texts had several labels even before they were repeated. Short
/// rows are easily equal by chance, so theirs must agree more clearly.
const MOST_MIXED: f64 = 1.0 / 3.0;
const MOST_MIXED_IF_SHORT: f64 = 1.0 / 8.0;

/// The groups of one example block's rows.
pub(crate) struct Groups {
    /// The key of each row's group.
    pub keys: Vec<u64>,
    /// Whether the rows of a group are mostly variants of each other, and not copies.
    pub are_variants: bool,
}

/// Returns the rows' groups, or `None` if the block's rows are equal only by chance.
/// `share_of` gives the share of the data's `all_rows` that a class has. With `has_artefacts`, the user has
/// said that they are not. `numbers` are the [`crate::DataStats::number_features`].
pub(crate) fn find(
    block: &ExampleBlock,
    (recipe, all_rows, has_artefacts): (&Recipe, u64, bool),
    numbers: &[Range<u32>],
    share_of: impl Fn(u32) -> f64,
) -> Option<Groups> {
    let [mut whole, mut by_rare_features, mut by_vectors] = [const { Vec::new() }; 3];
    let (mut classes, mut features, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (mut has_weights, mut has_vectors) = (false, false);
    let (kernel, has_bins) = (Kernel::fastest(), recipe.has_bins());
    for row in block.iter() {
        row.copy_to(&mut features, &mut values);
        let of_vectors = row.vector.map(key_of_vectors);
        let first_rare = first_rare_feature(&features, &recipe.frequency_steps, all_rows);
        let mut hashes = NonzeroHashes::new(kernel, &features, &values, first_rare);
        let key = mix(hashes.of_all.wrapping_add(of_vectors.map_or(0, mix)));
        let tells = |&&feature: &&u32| feature >= first_rare && !is_among(numbers, feature);
        let has_rare_features = hashes.rare_count as usize >= TELLING_FEATURES
            && (numbers.is_empty()
                || features.iter().filter(tells).nth(TELLING_FEATURES - 1).is_some());
        // Rows whose numbers only lie in the same bins are neighbours, and not variants. Without bins the
        // values are left out, because a minor word changes those of the whole text.
        if has_rare_features && !has_bins {
            values.fill(0.0);
            hashes = NonzeroHashes::new(kernel, &features, &values, first_rare);
        }
        whole.push(key);
        by_rare_features.push(if has_rare_features { mix(hashes.of_rare) } else { key });
        by_vectors.push(of_vectors.unwrap_or(key));
        classes.push(row.class);
        has_vectors |= row.vector.is_some();
        has_weights |= row.weight != 1.0;
    }
    let judge = |keys: Vec<u64>| (Agreement::of(&keys, &classes, &share_of), keys);
    let looser = [by_rare_features, by_vectors].into_iter().filter(|keys| *keys != whole);
    let looser = looser.map(judge).filter(|(it, _)| it.shows_repeats(MOST_MIXED));
    let loosest = looser.max_by_key(|(agreement, _)| agreement.further_rows);
    let (agreement, keys) = judge(whole);
    if let Some((loose, keys)) = loosest {
        return Some(Groups {
            keys,
            are_variants: loose.further_rows > 2 * agreement.further_rows,
        });
    }
    // A weight may be the count of all the equal rows that have one label.
    let are_counted = has_weights && agreement.further_rows == 0;
    let are_short = !has_vectors && block.nonzeros() < (TELLING_FEATURES * block.rows()) as u64;
    let most_mixed = if are_short { MOST_MIXED_IF_SHORT } else { MOST_MIXED };
    (has_artefacts || agreement.shows_repeats(most_mixed) || are_counted)
        .then_some(Groups { keys, are_variants: false })
}

fn is_among(runs: &[Range<u32>], feature: u32) -> bool {
    runs.get(runs.partition_point(|it| it.end <= feature)).is_some_and(|it| it.start <= feature)
}

fn key_of_vectors(vector: RowVector) -> u64 {
    let (words, rest) = bytemuck::cast_slice::<_, u8>(vector.steps).as_chunks();
    let words = words.iter().copied().map(u64::from_le_bytes);
    let words = words.chain(rest.iter().copied().map(u64::from));
    words.fold(vector.unit.to_bits().into(), |key, word| mix(key ^ word))
}

/// The first feature that says at least half as much, in bits, as the rarest of a row's `features`.
fn first_rare_feature(features: &[u32], frequency_steps: &[u32], all_rows: u64) -> u32 {
    let rarest = features.iter().fold(0, |rarest, &feature| feature.max(rarest));
    let log_rows = frequency_steps.partition_point(|&common| rarest < common);
    let middle = (log_rows + all_rows.ilog2() as usize).div_ceil(2);
    frequency_steps.get(middle).copied().unwrap_or(0)
}

/// How far the rows that share a key agree on their label.
#[derive(Default)]
struct Agreement {
    /// How many rows have both the key and the label of an earlier one.
    further_rows: usize,
    /// How many groups have several labels, and how many would if the labels were shuffled.
    mixed: f64,
    mixed_by_chance: f64,
}

impl Agreement {
    fn of(keys: &[u64], classes: &[u32], share_of: impl Fn(u32) -> f64) -> Self {
        let last_key = u64::MAX / (keys.len() as u64).div_ceil(COMPARED_ROWS).max(1);
        let rows = keys.iter().copied().zip(classes.iter().copied());
        let mut rows = Vec::from_iter(rows.filter(|&(key, _)| key <= last_key));
        rows.sort_unstable();
        let mut agreement = Self::default();
        for group in rows.chunk_by(|a, b| a.0 == b.0).filter(|group| group.len() > 1) {
            let further_rows = group.windows(2).filter(|pair| pair[0] == pair[1]).count();
            let share = share_of(group[group.len() / 2].1);
            agreement.further_rows += further_rows;
            agreement.mixed += f64::from(further_rows + 1 < group.len());
            agreement.mixed_by_chance += 1.0 - group[1..].iter().map(|_| share).product::<f64>();
        }
        agreement
    }

    /// Whether the mixed groups are at most this share of those that unrelated rows would give.
    fn shows_repeats(&self, most_mixed: f64) -> bool {
        self.mixed <= most_mixed * self.mixed_by_chance
    }
}
