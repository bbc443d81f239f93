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
pub const SIBLINGS: u64 = 8;
/// The least share of the rows that the largest class has.
const LARGEST_SHARE: f64 = 0.07;
/// How many qualifiers there are for the classes to choose from.
const QUALIFIERS: u64 = 2048;
const BRANDS: u64 = 1 << 16;
const COMMON_WORDS: u64 = 4096;

/// The scales of the two endless lists. They were fitted to the vocabulary of real titles.
const PHRASE_SCALE: f64 = 5000.0;
const WORD_SCALE: f64 = 1000.0;
/// How many stock phrases there are, which descriptions of every category use.
const STOCK_PHRASES: u64 = 1 << 18;
/// The percentage of a description's phrases that are stock phrases.
const STOCK_PERCENT: u64 = 80;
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
pub struct Category {
    /// The class's rank by size. Ranks 0 to 7 are the first family, and so on.
    pub rank: u64,
    pub path: Vec<u8>,
    /// The positions of its rows, as fractions of 2^64.
    positions: Range<u64>,
    /// The numbers of its training rows.
    pub rows: Range<u64>,
}

/// What a listing says about its product.
#[derive(Default)]
pub struct Product {
    pub title: Vec<u8>,
    /// It is empty if it is missing.
    pub brand: Vec<u8>,
    pub cents: Option<u64>,
}

impl Product {
    /// Makes this another seller's listing of the same product, whose rare words are at `position`.
    pub fn relist(&mut self, position: u64, seller: &mut Random) {
        push_phrase(&mut self.title, 0..3, Random::new(seller.next()), position, seller);
        self.cents = self.cents.map(|cents| cents * (85 + seller.below(31)) / 100);
    }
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
            let rows = categories.last().map_or(0, |last: &Category| last.rows.end)..end_row;
            categories.push(Category { rank, path, positions: start..end, rows });
            index_by_rank[rank as usize] = index;
            start = end;
        }
        categories.last_mut().expect("there are classes").rows.end = rows;
        Self { seed: mix(seed), rows, categories, index_by_rank }
    }

    /// The seed from which all the table's draws come.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn is_training_row(&self, row: u64) -> bool {
        row < self.rows
    }

    /// The draws that make one row.
    pub fn random_of_row(&self, row: u64) -> Random {
        Random::new(mix(self.seed ^ row))
    }

    /// The category of a training row, or a random one for a number past the last of those.
    pub fn category_of_row(&self, row: u64, random: &mut Random) -> &Category {
        match self.is_training_row(row) {
            true => &self.categories[self.categories.partition_point(|it| it.rows.end <= row)],
            false => self.random_category(random),
        }
    }

    /// The category of a random training row.
    pub fn random_category(&self, random: &mut Random) -> &Category {
        self.category_of_row(random.below(self.rows), random)
    }

    /// Appends `rows` as CSV.
    pub fn write_rows(&self, rows: Range<u64>, text: &mut Vec<u8>) {
        let mut product = Product::default();
        for row in rows {
            let mut random = self.random_of_row(row);
            let category = self.category_of_row(row, &mut random);
            let described = match random.chance(MISFILED_PERCENT) {
                true => self.random_sibling(category, &mut random),
                false => category,
            };
            self.make_product(described, UNQUALIFIED_PERCENT, &mut random, &mut product);
            push_sku(text, row, self.is_training_row(row));
            for cell in [&product.title, &product.brand] {
                text.push(b',');
                text.extend_from_slice(cell);
            }
            text.push(b',');
            if let Some(cents) = product.cents {
                push_number(text, cents / 100);
                text.extend([b'.', b'0' + (cents / 10 % 10) as u8, b'0' + (cents % 10) as u8]);
            }
            text.push(b',');
            text.extend_from_slice(&category.path);
            text.push(b'\n');
        }
    }

    /// A class of the same family, which may be `category` itself.
    pub fn random_sibling<'a>(
        &'a self,
        category: &'a Category,
        random: &mut Random,
    ) -> &'a Category {
        let rank = category.rank - category.rank % SIBLINGS + random.below(SIBLINGS);
        self.index_by_rank.get(rank as usize).map_or(category, |&index| &self.categories[index])
    }

    /// Makes a product of `category`. Returns the position around which its rare words occur.
    pub fn make_product(
        &self,
        category: &Category,
        unqualified_percent: u64,
        random: &mut Random,
        product: &mut Product,
    ) -> u64 {
        let text = &mut product.title;
        text.clear();
        let Range { start, end } = category.positions;
        let position = start + random.below(end - start);
        let family = category.rank / SIBLINGS;

        let (mut name, name_position) = self.draw_phrase(0, position, random);
        let brand = zipf(name.next(), BRANDS, 6);
        let (brand, _) = near(brand, name_position, BRANDS_AT_A_POSITION, &mut name);
        spelling::push_brand(text, brand);
        push_phrase(text, 1..4, name, name_position, random);
        if !random.chance(unqualified_percent) {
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

        product.brand.clear();
        if !random.chance(MISSING_PERCENT) {
            spelling::push_brand(&mut product.brand, brand);
        }
        product.cents = (!random.chance(MISSING_PERCENT)).then(|| {
            let typical = 4 + zipf(mix(self.seed ^ family), 400, 2);
            let whole = typical * (16 + zipf(random.next(), 48, 4)) / 32;
            100 * whole + [99, 95, 50, 0][random.below(4) as usize]
        });
        position
    }

    /// Appends one phrase to the description of the product that `product` draws.
    pub fn push_description(
        &self,
        text: &mut Vec<u8>,
        position: u64,
        product: &mut Random,
        typist: &mut Random,
    ) {
        let (phrase, home) = match product.chance(STOCK_PERCENT) {
            true => {
                let stock = mix(!self.seed ^ mix(zipf(product.next(), STOCK_PHRASES, 4)));
                (Random::new(stock), mix(stock))
            }
            false => self.draw_phrase(1, position, product),
        };
        let is_first = text.is_empty();
        push_phrase(text, 1..6, phrase, home, typist);
        if is_first {
            text.remove(0);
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
pub fn push_sku(text: &mut Vec<u8>, row: u64, is_training_row: bool) {
    // Multiplying by an odd number permutes the numbers below 2^40.
    let scrambled = row.wrapping_mul(0x9e_3779_b97f);
    text.push(if is_training_row { b'A' } else { b'B' });
    text.extend(
        (0..8).map(|at| b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[(scrambled >> (5 * at)) as usize % 32]),
    );
}
