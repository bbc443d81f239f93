//! A made-up product catalogue that can be learnt, but not perfectly.
//!
//! Class sizes and background words follow Zipf's law. Classes come in families of siblings that
//! share a theme, and each has a few telling words of its own. Some rows bear a sibling's label.
//! Values are tf-idf at unit length. A row is a function of the seed and its number alone, and
//! uses only exactly rounded arithmetic, so any machine can make any part.

use std::{
    fs,
    io::Write,
    ops::Range,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use rotamax_base::{Error, Result};
use rotamax_kernel::mix;

const SIBLINGS: u64 = 8;
const OWN_WORDS: u64 = 24;
const FAMILY_WORDS: u64 = 64;
/// Out of 256 words in a row, how many are the class's own, and how many its family's.
const OWN_SHARE: u64 = 32;
const FAMILY_SHARE: u64 = 72;
/// One row in this many has a label drawn afresh from its family.
const NOISE_ONE_IN: u64 = 25;
const ROWS_PER_PART: u64 = 100_000;
const MOST_TEST_ROWS: u64 = 100_000;
/// Test rows are numbered from here, so they do not depend on the number of training rows.
const FIRST_TEST_ROW: u64 = 1 << 62;

#[derive(Clone, Copy, Debug)]
pub struct Spec {
    pub rows: u64,
    pub features: u32,
    pub classes: u32,
    /// In every row, or all the features if there are fewer.
    pub nonzeros: u32,
    pub seed: u64,
}

pub struct Synth {
    spec: Spec,
    idf_by_rank: Vec<f32>,
    /// Coprime to the number of features: spreads frequent words over the indices, as in real files.
    stride: u64,
}

impl Synth {
    pub fn new(spec: Spec) -> Result<Self> {
        if spec.rows == 0 || spec.features == 0 || spec.nonzeros == 0 || spec.classes < 2 {
            return Err(Error::bad_input("it takes at least a row, a feature and two classes"));
        }
        let features = u64::from(spec.features);
        let idf = |rank| rotamax_kernel::ln(2.0 + rank as f64).min(7.0) as f32 + 1.0;
        Ok(Self {
            spec: Spec { nonzeros: spec.nonzeros.min(spec.features), ..spec },
            idf_by_rank: (0..features.min(2048)).map(idf).collect(),
            stride: (features * 5 / 8..).find(|&n| gcd(n, features) == 1).expect("one exists"),
        })
    }

    pub fn default_parts(&self) -> u64 {
        self.spec.rows.div_ceil(ROWS_PER_PART)
    }

    pub fn test_rows(&self) -> Range<u64> {
        FIRST_TEST_ROW..FIRST_TEST_ROW + self.spec.rows.div_ceil(10).min(MOST_TEST_ROWS)
    }

    /// However many parts there are, together they hold the same rows in the same order.
    pub fn part_rows(&self, part: u64, parts: u64) -> Range<u64> {
        let cut = |i: u64| (u128::from(self.spec.rows) * u128::from(i) / u128::from(parts)) as u64;
        cut(part)..cut(part + 1)
    }

    pub fn part_path(folder: &Path, part: u64) -> PathBuf {
        folder.join(format!("train/part-{part:05}.svm"))
    }

    pub fn test_path(folder: &Path) -> PathBuf {
        folder.join("test.svm")
    }

    /// Writes `rows` to a file, which appears whole or not at all.
    pub fn write_file(&self, rows: Range<u64>, path: &Path) -> Result<()> {
        let write = || -> std::io::Result<()> {
            let folder = path.parent().unwrap_or(Path::new("."));
            fs::create_dir_all(folder)?;
            let create = |path: &Path| fs::File::create_new(path);
            let mut file = tempfile::Builder::new().make_in(folder, create)?;
            let batch_rows = (100_000 / u64::from(self.spec.nonzeros)).max(1);
            let mut text = Vec::new();
            for start in rows.clone().step_by(batch_rows as usize) {
                text.clear();
                self.write_rows(start..rows.end.min(start + batch_rows), &mut text);
                file.as_file_mut().write_all(&text)?;
            }
            file.persist(path)?;
            Ok(())
        };
        write().map_err(|error| Error::from(error).at(path.display()))
    }

    /// Writes `train/part-*.svm` and `test.svm` under `folder`, in parallel.
    pub fn write_all(&self, folder: &Path, parts: u64) -> Result<()> {
        (0..=parts).into_par_iter().try_for_each(|part| match part == parts {
            true => self.write_file(self.test_rows(), &Self::test_path(folder)),
            false => self.write_file(self.part_rows(part, parts), &Self::part_path(folder, part)),
        })
    }

    /// Appends `rows` as LIBSVM text.
    pub fn write_rows(&self, rows: Range<u64>, text: &mut Vec<u8>) {
        let mut words = Vec::new();
        for row in rows {
            let mut random = Random(mix(mix(self.spec.seed) ^ row));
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

    /// Fills `words` with distinct indices, ascending, each above the bits of its tf-idf.
    fn draw_words(&self, class: u64, random: &mut Random, words: &mut Vec<u64>) {
        let (features, wanted) = (u64::from(self.spec.features), self.spec.nonzeros as usize);
        words.clear();
        let mut first_round = true;
        while words.len() < wanted {
            for _ in words.len()..wanted {
                let bits = random.next();
                let rank = match first_round {
                    true => self.draw_rank(class, bits),
                    false => scale(bits, features),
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
            scale(mix(mix(self.spec.seed) ^ (topic << 8 | scale(bits, count))), features)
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

/// A rank below `count`, with a chance of about 1 / (rank + 2^flat_bits).
///
/// Such a rank is uniform in its logarithm, and a float's bits are nearly its logarithm.
fn zipf(bits: u64, count: u64, flat_bits: u32) -> u64 {
    let offset = 1 << flat_bits;
    let (low, high) = ((offset as f64).to_bits(), ((count + offset) as f64).to_bits());
    f64::from_bits(low + scale(bits, high - low)) as u64 - offset
}

/// Uniform below `bound`, from the high bits.
fn scale(bits: u64, bound: u64) -> u64 {
    ((u128::from(bits) * u128::from(bound)) >> 64) as u64
}

/// SplitMix64.
struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    fn below(&mut self, bound: u64) -> u64 {
        scale(self.next(), bound)
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

fn push_number(text: &mut Vec<u8>, number: u64) {
    text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// `:0.1234`, for a value between 0 and 1.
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
