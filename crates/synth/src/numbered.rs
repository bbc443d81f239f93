//! Made-up rows of numbered features, in LIBSVM format.
//!
//! Class sizes and background words follow Zipf's law. Classes come in families of siblings that
//! share a theme, and each has a few telling words of its own. Some rows bear a sibling's label.
//! Values are tf-idf at unit length.

use std::ops::Range;

use rotamax_kernel::{mix, scale_hash};

use super::{
    Spec, push_number,
    random::{Random, zipf},
};

/// The number of classes in a family.
const SIBLINGS: u64 = 8;
const OWN_WORDS: u64 = 24;
const FAMILY_WORDS: u64 = 64;
/// Out of 256 words in a row, how many are the class's own, and how many its family's.
const OWN_SHARE: u64 = 32;
const FAMILY_SHARE: u64 = 72;
/// One row in this many has a label drawn afresh from its family.
const NOISE_ONE_IN: u64 = 25;

/// Writes the rows of one data set of numbered features.
pub struct Numbered {
    spec: Spec,
    idf_by_rank: Vec<f32>,
    /// A number that is coprime to the number of features. Ranks are multiplied by it, which
    /// spreads frequent words over the indices as in real files.
    stride: u64,
}

impl Numbered {
    /// Prepares the rows of `spec`, which must have at least one feature.
    pub fn new(spec: Spec) -> Self {
        let features = u64::from(spec.features);
        let idf = |rank| rotamax_kernel::ln(2.0 + rank as f64).min(7.0) as f32 + 1.0;
        Self {
            spec: Spec { nonzeros: spec.nonzeros.min(spec.features), ..spec },
            idf_by_rank: (0..features.min(2048)).map(idf).collect(),
            stride: (features * 5 / 8..).find(|&n| gcd(n, features) == 1).expect("one exists"),
        }
    }

    /// The non-zeros in every row.
    pub fn nonzeros(&self) -> u32 {
        self.spec.nonzeros
    }

    /// Appends `rows` as LIBSVM text.
    pub fn write_rows(&self, rows: Range<u64>, text: &mut Vec<u8>) {
        let mut words = Vec::new();
        for row in rows {
            let mut random = Random::new(mix(mix(self.spec.seed) ^ row));
            let classes = u64::from(self.spec.classes);
            // The first rows give every class an example.
            let class = if row < classes { row } else { zipf(random.next(), classes, 2) };
            self.draw_words(class, &mut random, &mut words);
            let noisy = row >= classes && random.below(NOISE_ONE_IN) == 0;
            let sibling = class - class % SIBLINGS + random.below(SIBLINGS);
            push_number(text, if noisy && sibling < classes { sibling } else { class });
            let value = |word: &u64| f32::from_bits(*word as u32);
            let length = words.iter().map(|word| value(word) * value(word)).sum::<f32>().sqrt();
            for word in &words {
                text.push(b' ');
                push_number(text, (word >> 32) + 1);
                push_value(text, value(word) / length);
            }
            text.push(b'\n');
        }
    }

    /// Fills `words` with a row's distinct features in ascending order. Each has its index in the
    /// upper 32 bits, and the bits of its tf-idf value in the lower.
    fn draw_words(&self, class: u64, random: &mut Random, words: &mut Vec<u64>) {
        let (features, wanted) = (u64::from(self.spec.features), self.spec.nonzeros as usize);
        words.clear();
        let mut first_round = true;
        while words.len() < wanted {
            for _ in words.len()..wanted {
                let bits = random.next();
                let rank = match first_round {
                    true => self.draw_rank(class, bits),
                    false => scale_hash(bits, features),
                };
                let idf = self.idf_by_rank[(rank as usize).min(self.idf_by_rank.len() - 1)];
                let tf = 1.0 + (bits >> 8 & 0xff) as f32 / 512.0;
                words.push((rank * self.stride % features) << 32 | u64::from((tf * idf).to_bits()));
            }
            words.sort_unstable();
            words.dedup_by_key(|word| *word >> 32);
            first_round = false;
        }
    }

    /// One word of a row, as its rank by frequency.
    fn draw_rank(&self, class: u64, bits: u64) -> u64 {
        let features = u64::from(self.spec.features);
        let topic_word = |topic: u64, count| {
            scale_hash(mix(mix(self.spec.seed) ^ (topic << 8 | scale_hash(bits, count))), features)
        };
        // All three are computed, since a branch on a random draw costs more.
        let ranks = [
            topic_word(2 * class, OWN_WORDS),
            topic_word(2 * (class / SIBLINGS) + 1, FAMILY_WORDS),
            zipf(bits, features, 3),
        ];
        let kind = bits & 0xff;
        ranks[usize::from(kind >= OWN_SHARE) + usize::from(kind >= OWN_SHARE + FAMILY_SHARE)]
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// Appends a colon and a value between 0 and 1, such as `:0.1234`.
fn push_value(text: &mut Vec<u8>, value: f32) {
    let units = ((value * 1e4 + 0.5) as u32).max(1);
    let digit = |place: u32| b'0' + (units / place % 10) as u8;
    text.extend_from_slice(&[
        b':',
        digit(10_000),
        b'.',
        digit(1000),
        digit(100),
        digit(10),
        digit(1),
    ]);
}
