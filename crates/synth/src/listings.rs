//! A made-up table of raw product listings, with the statistics of a real one.
//!
//! Classes come in families of eight. A title has a brand, a phrase that names the product, the
//! class's qualifier and its family's noun, and a phrase of details:
//!
//! ```text
//! Dolan Pro KT48213 Enamel Mug Blue with Rike
//! ```
//!
//! Two things make the vocabulary grow as that of real titles does. Phrases are drawn from an
//! endless list, so that n rows have about n^0.75 distinct phrases and as many pairs of words.
//! Each phrase's words are drawn from another such list, which gives about n^0.56 distinct words.
//!
//! The rows are sorted by category, and a row's *position* is how far through the table it is.
//! A rare phrase, word or brand occurs only near one position, so it is evidence for a few related
//! categories. Positions are uniform, so the vocabulary hardly depends on the number of classes.

use std::ops::Range;

use rotamax_kernel::{mix, scale_hash};

use super::{
    push_number,
    random::{Random, zipf},
    spelling,
};

/// The first line of every file.
pub const HEADER: &str = "sku,title,brand,price,category\n";

/// The number of classes in a family.
const SIBLINGS: u64 = 8;
/// The least share of the rows that the largest class has.
const LARGEST_SHARE: f64 = 0.07;
/// How many qualifiers there are for the classes to choose from.
const QUALIFIERS: u64 = 2048;
const BRANDS: u64 = 1 << 16;
const COMMON_WORDS: u64 = 4096;

/// The scales of the two endless lists. They were fitted to the vocabulary of real titles.
const PHRASE_SCALE: f64 = 5000.0;
const WORD_SCALE: f64 = 1000.0;
/// How many ranks of each power of two can occur at one position. Fewer make a rank better
/// evidence.
const PHRASES_AT_A_POSITION: u64 = 64;
const WORDS_AT_A_POSITION: u64 = 256;
const BRANDS_AT_A_POSITION: u64 = 16;

/// The percentage of a phrase's words that are common in every category.
const COMMON_WORD_PERCENT: u64 = 50;
/// The percentage of rows that describe a product of a random class of the same family, which no
/// model can put right.
const MISFILED_PERCENT: u64 = 9;
/// The percentage of titles that lack their class's qualifier.
const UNQUALIFIED_PERCENT: u64 = 2;
/// The percentage of titles that end in a word of the seller's own, which belongs to no phrase.
const EXTRA_WORD_PERCENT: u64 = 10;
/// The percentage of rows that lack a brand, and also of those that lack a price.
const MISSING_PERCENT: u64 = 3;
/// One word in this many is misspelt.
const MISSPELT_ONE_IN: u64 = 200;

/// One class, with what all its rows share.
struct Category {
    /// The class's rank by size. Ranks 0 to 7 are the first family, and so on.
    rank: u64,
    path: Vec<u8>,
    /// The positions of its rows, as fractions of 2^64.
    positions: Range<u64>,
    /// The number of training rows in this category and all before it.
    end_row: u64,
}

/// Writes the rows of one table of listings.
pub struct Listings {
    seed: u64,
    rows: u64,
    /// The categories, in the order of their paths.
    categories: Vec<Category>,
    index_by_rank: Vec<usize>,
}

impl Listings {
    /// Lays out `rows` training rows in `classes` categories, of which there must be two or more.
    pub fn new(rows: u64, classes: u32, seed: u64) -> Self {
        let mut paths: Vec<_> = (0..u64::from(classes)).map(|rank| (path(rank), rank)).collect();
        paths.sort_unstable();
        let shares = shares_by_rank(classes);
        // If there are enough rows, every class gets one before the rest are shared out.
        let each = u64::from(rows >= u64::from(classes));
        let shared_rows = rows - each * u64::from(classes);
        let mut categories = Vec::with_capacity(paths.len());
        let mut index_by_rank = vec![0; paths.len()];
        let mut start = 0u64;
        for (index, (path, rank)) in paths.into_iter().enumerate() {
            let end = start.saturating_add((shares[rank as usize] * u64::MAX as f64) as u64);
            let end_row = each * (index as u64 + 1) + scale_hash(end, shared_rows);
            categories.push(Category { rank, path, positions: start..end, end_row });
            index_by_rank[rank as usize] = index;
            start = end;
        }
        categories.last_mut().expect("there are classes").end_row = rows;
        Self { seed: mix(seed), rows, categories, index_by_rank }
    }

    /// Appends `rows` as CSV. A number past the last training row gives a row of a random category.
    pub fn write_rows(&self, rows: Range<u64>, text: &mut Vec<u8>) {
        for row in rows {
            let mut random = Random::new(mix(self.seed ^ row));
            let like = if row < self.rows { row } else { random.below(self.rows) };
            let category = &self.categories[self.categories.partition_point(|c| c.end_row <= like)];
            let described = match random.chance(MISFILED_PERCENT) {
                true => self.random_sibling(category, &mut random),
                false => category,
            };
            push_sku(text, row, row < self.rows);
            text.push(b',');
            self.push_product(text, described, &mut random);
            text.push(b',');
            text.extend_from_slice(&category.path);
            text.push(b'\n');
        }
    }

    fn random_sibling<'a>(&'a self, category: &'a Category, random: &mut Random) -> &'a Category {
        let rank = category.rank - category.rank % SIBLINGS + random.below(SIBLINGS);
        self.index_by_rank.get(rank as usize).map_or(category, |&index| &self.categories[index])
    }

    /// Appends the title, the brand and the price of a product of `category`.
    fn push_product(&self, text: &mut Vec<u8>, category: &Category, random: &mut Random) {
        let Range { start, end } = category.positions;
        let position = start + random.below(end - start);
        let family = category.rank / SIBLINGS;

        let (mut name, name_position) = self.draw_phrase(0, position, random);
        let brand = zipf(name.next(), BRANDS, 6);
        let (brand, _) = near(brand, name_position, BRANDS_AT_A_POSITION, &mut name);
        spelling::push_brand(text, brand);
        push_phrase(text, 1..4, name, name_position, random);
        if !random.chance(UNQUALIFIED_PERCENT) {
            push_typed(text, random, |text| {
                spelling::push_qualifier(text, qualifier(category.rank))
            });
        }
        push_typed(text, random, |text| spelling::push_noun(text, family));
        let (details, details_position) = self.draw_phrase(1, position, random);
        push_phrase(text, 1..6, details, details_position, random);
        if random.chance(EXTRA_WORD_PERCENT) {
            push_phrase(text, 1..2, Random::new(random.next()), position, random);
        }

        text.push(b',');
        if !random.chance(MISSING_PERCENT) {
            spelling::push_brand(text, brand);
        }
        text.push(b',');
        if !random.chance(MISSING_PERCENT) {
            let typical = 4 + zipf(mix(self.seed ^ family), 400, 2);
            push_number(text, typical * (16 + zipf(random.next(), 48, 4)) / 32);
            text.extend_from_slice([b".99", b".95", b".50", b".00"][random.below(4) as usize]);
        }
    }

    /// Draws a phrase from the list numbered `list`. Returns the random stream that decides its
    /// words, and the position around which it occurs.
    fn draw_phrase(&self, list: u64, position: u64, random: &mut Random) -> (Random, u64) {
        let rank = random.heavy_tailed(PHRASE_SCALE);
        let (rank, home) = near(rank, position, PHRASES_AT_A_POSITION, random);
        (Random::new(mix(self.seed ^ mix(rank << 1 | list))), home)
    }
}

/// Appends the words of `phrase`, whose number is within `lengths`. `typist` makes the mistakes.
fn push_phrase(
    text: &mut Vec<u8>,
    lengths: Range<u64>,
    mut phrase: Random,
    position: u64,
    typist: &mut Random,
) {
    for _ in 0..lengths.start + phrase.below(lengths.end - lengths.start) {
        let rank = match phrase.chance(COMMON_WORD_PERCENT) {
            true => zipf(phrase.next(), COMMON_WORDS, 2),
            false => {
                let rank = phrase.heavy_tailed(WORD_SCALE);
                near(rank, position, WORDS_AT_A_POSITION, &mut phrase).0
            }
        };
        push_typed(text, typist, |text| spelling::push_word(text, rank));
    }
}

/// Appends a space and the word that `spell` writes, and now and then misspells it.
fn push_typed(text: &mut Vec<u8>, typist: &mut Random, spell: impl FnOnce(&mut Vec<u8>)) {
    text.push(b' ');
    let start = text.len();
    spell(text);
    if typist.below(MISSPELT_ONE_IN) == 0 {
        spelling::misspell(text, start, typist);
    }
}

/// Exchanges `rank` for one that is about as common and occurs at `position`. Returns that rank,
/// and the position around which it occurs.
///
/// The ranks between two powers of two are spread evenly over the positions, and the `choices`
/// that are nearest to a position can occur there.
fn near(rank: u64, position: u64, choices: u64, random: &mut Random) -> (u64, u64) {
    let bits = (rank + 1).ilog2();
    let count = 1 << bits;
    let nearby =
        (scale_hash(position, count) + random.below(choices)).wrapping_sub(choices / 2) % count;
    (count - 1 + nearby, nearby.unbounded_shl(64 - bits))
}

/// Each class's share of the rows, from the largest class down.
///
/// In real listings the largest class has 7% of the rows, the largest 1% of the classes have 32%,
/// and the median class has 0.13 times the mean. This curve gives about the same.
fn shares_by_rank(classes: u32) -> Vec<f64> {
    let weight = |rank: u32| {
        let fraction = f64::from(rank) / f64::from(classes);
        (1.0 - fraction) * (1.0 - fraction) / (fraction + 0.005 + 1.0 / f64::from(classes))
    };
    let mut weights: Vec<f64> = (0..classes).map(weight).collect();
    let others: f64 = weights[1..].iter().sum();
    weights[0] = weights[0].max(others * LARGEST_SHARE / (1.0 - LARGEST_SHARE));
    let total = weights[0] + others;
    weights.into_iter().map(|weight| weight / total).collect()
}

/// The qualifier of the class with this rank. Siblings have different ones.
fn qualifier(rank: u64) -> u64 {
    let family = rank / SIBLINGS;
    // The largest families choose among the first few, which are English.
    let choices = (4 + family / 32).min(QUALIFIERS / SIBLINGS);
    scale_hash(mix(rank), choices) * SIBLINGS + (rank + family) % SIBLINGS
}

/// The path of the class with this rank, such as `Kitchen > Mugs > Enamel Mugs`.
fn path(rank: u64) -> Vec<u8> {
    let family = rank / SIBLINGS;
    let mut path = Vec::new();
    spelling::push_department(&mut path, family);
    path.extend_from_slice(b" > ");
    spelling::push_noun(&mut path, family);
    path.extend_from_slice(b"s > ");
    spelling::push_qualifier(&mut path, qualifier(rank));
    path.push(b' ');
    spelling::push_noun(&mut path, family);
    path.push(b's');
    path
}

/// Appends an identifier that no other row has, and that does not reveal the row's category.
fn push_sku(text: &mut Vec<u8>, row: u64, is_training_row: bool) {
    // Multiplying by an odd number permutes the numbers below 2^40.
    let scrambled = row.wrapping_mul(0x9e_3779_b97f);
    text.push(if is_training_row { b'A' } else { b'B' });
    text.extend(
        (0..8).map(|at| b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[(scrambled >> (5 * at)) as usize % 32]),
    );
}
