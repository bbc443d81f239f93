//! Made-up *whole* listings, which add a description and an embedding to those of
//! [`crate::listings`], and have the flaws of a real catalogue.
//!
//! A *product* decides a row's words, brand, price and embedding. Most rows have a product of their
//! own, and the rest list another row's product again, with small differences. The text of many
//! products names only their family. The embedding stands for a photograph, and so tells the classes
//! of a family apart where the text does not.

use rotamax_kernel::mix;

use crate::{
    listings::{Category, Listings, Product, SIBLINGS, push_sku},
    random::{Random, zipf},
};

/// The length of an embedding.
pub const DIMENSIONS: usize = 64;

/// The percentage of training rows that list another row's product again.
const RELISTED_PERCENT: u64 = 30;
/// The percentage of rows whose label is wrong.
const MISLABELLED_PERCENT: u64 = 10;
/// The percentage of wrong labels that are of the right family. The rest may be any class.
const NEAR_MISS_PERCENT: u64 = 70;
/// The percentage of products whose text lacks their class's qualifier.
const UNQUALIFIED_PERCENT: u64 = 25;
/// A description has about this many phrases, of three words on average.
const PHRASES: u64 = 10;

/// The parts of an embedding, as standard deviations: what all products share, and what belongs to
/// the family, the class, the product and the one listing.
const SPREADS: [f32; 5] = [1.0, 0.9, 0.32, 1.0, 0.15];

/// One row. Its buffers are used again for the next.
#[derive(Default)]
pub struct WholeRow<'a> {
    pub sku: Vec<u8>,
    pub product: Product,
    pub description: Vec<u8>,
    pub embedding: Vec<f32>,
    pub category: &'a [u8],
}

/// Makes the rows of one table of whole listings.
pub struct Whole(pub Listings);

impl Whole {
    /// Makes the row with this number. A number past the last training row gives a new product of
    /// a random category.
    pub fn make_row<'a>(&'a self, number: u64, row: &mut WholeRow<'a>) {
        let Self(listings) = self;
        let mut seller = listings.random_of_row(number);
        let category = listings.category_of_row(number, &mut seller);
        let first = self.first_listing(number, category, &mut seller);
        let product_seed = mix(listings.random_of_row(first).next());
        let mut product = Random::new(product_seed);

        row.sku.clear();
        push_sku(&mut row.sku, number, listings.is_training_row(number));
        // Text that does not name its class must not betray it by its rare words either.
        let (unqualified_percent, like) = match product.chance(UNQUALIFIED_PERCENT) {
            true => (100, listings.random_sibling(category, &mut product)),
            false => (0, category),
        };
        let position =
            listings.make_product(like, unqualified_percent, &mut product, &mut row.product);
        row.description.clear();
        for _ in 0..PHRASES / 2 + product.below(PHRASES + 1) {
            listings.push_description(&mut row.description, position, &mut product, &mut seller);
        }
        if first != number {
            row.product.relist(position, &mut seller);
        }

        let seed = listings.seed();
        let family = mix(seed ^ mix(2 * (category.rank / SIBLINGS) + 1));
        let class = mix(seed ^ mix(2 * category.rank + 2));
        embed([seed, family, class, product.next(), seller.next()], &mut row.embedding);
        row.category = &self.label(category, &mut seller).path;
    }

    /// The row whose product the row `number` has. A few products are listed very many times.
    fn first_listing(&self, number: u64, category: &Category, seller: &mut Random) -> u64 {
        let Self(listings) = self;
        let is_relisted = |row| Random::new(mix(!listings.seed() ^ row)).chance(RELISTED_PERCENT);
        if !listings.is_training_row(number) || !is_relisted(number) {
            return number;
        }
        let rows = &category.rows;
        let mut others =
            (0..8).map(|_| rows.start + zipf(seller.next(), rows.end - rows.start, 10));
        others.find(|&row| !is_relisted(row)).unwrap_or(number)
    }

    /// The category under which a product of `category` is filed.
    fn label<'a>(&'a self, category: &'a Category, seller: &mut Random) -> &'a Category {
        let Self(listings) = self;
        if !seller.chance(MISLABELLED_PERCENT) {
            return category;
        }
        let mut others = (0..16).map(|_| match seller.chance(NEAR_MISS_PERCENT) {
            true => listings.random_sibling(category, seller),
            false => listings.random_category(seller),
        });
        others.find(|other| other.rank != category.rank).unwrap_or(category)
    }
}

/// Makes a vector of length 1, from one random direction for each of [`SPREADS`]. Its later numbers
/// vary less than its first, as the principal components of a real embedding do.
fn embed(seeds: [u64; 5], embedding: &mut Vec<f32>) {
    let mut sums = [0.0; DIMENSIONS];
    for (seed, spread) in seeds.into_iter().zip(SPREADS) {
        let mut random = Random::new(seed);
        sums.iter_mut().for_each(|sum| *sum += spread * random.bell());
    }
    (8..).zip(&mut sums).for_each(|(place, sum)| *sum /= (place as f32).sqrt());
    let length = sums.iter().map(|sum| sum * sum).sum::<f32>().sqrt();
    embedding.clear();
    embedding.extend(sums.map(|sum| sum / length));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flaws_have_their_stated_shares() {
        let (rows, whole) = (20_000, Whole(Listings::new(20_000, 100, 3)));
        let (mut wrong, mut relisted, mut words) = (0, 0, 0);
        let (mut row, mut original) = (WholeRow::default(), WholeRow::default());
        for number in 0..rows {
            whole.make_row(number, &mut row);
            let mut seller = whole.0.random_of_row(number);
            let category = whole.0.category_of_row(number, &mut seller);
            let first = whole.first_listing(number, category, &mut seller);
            wrong += u32::from(row.category != category.path);
            words += row.description.split(|&byte| byte == b' ').count() as u64;
            if first != number {
                relisted += 1;
                whole.make_row(first, &mut original);
                let pairs = row.embedding.iter().zip(&original.embedding);
                let cosine: f32 = pairs.map(|(a, b)| a * b).sum();
                assert!((0.95..0.9999).contains(&cosine), "{cosine}");
                assert!(row.product.title.starts_with(&original.product.title));
            }
        }
        assert!((1850..2150).contains(&wrong), "{wrong}");
        assert!((5700..6300).contains(&relisted), "{relisted}");
        assert!((28..=32).contains(&(words / rows)), "{words}");
    }
}
