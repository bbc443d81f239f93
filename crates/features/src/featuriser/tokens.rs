//! Cuts a cell into terms. Each function appends a cleaned copy of the cell to `out`, and reports
//! its terms as ranges of `out`, so that no term needs an allocation of its own.

use std::ops::Range;

use rotamax_sources::CharNgrams;

/// Maps each ASCII letter or digit to its lower case, and every other byte to a space.
const WORD_BYTES: [u8; 256] = {
    let (mut table, mut byte) = ([b' '; 256], 0_u8);
    while byte.is_ascii() {
        if byte.is_ascii_alphanumeric() {
            table[byte as usize] = byte.to_ascii_lowercase();
        }
        byte += 1;
    }
    table
};

/// ASCII text is cleaned this many bytes at a time.
const BLOCK_BYTES: usize = 128;

/// What it takes to cut one text.
pub(super) struct CuttingSize {
    /// An upper bound on the occurrences of terms, which is nearly exact for a long text.
    pub terms: usize,
    /// The memory for the cleaned text and for the [`Tokeniser`], whose vectors may have twice the
    /// capacity that they need.
    pub working_bytes: usize,
}

impl CuttingSize {
    /// The size for [`Tokeniser::words`].
    pub fn of_words(text: &[u8], longest: usize) -> Self {
        let mut words = 0;
        for stretch in text.utf8_chunks() {
            let mut is_in_word = false;
            for letter in stretch.valid().chars() {
                let is_part = match letter.is_ascii() {
                    true => letter.is_ascii_alphanumeric(),
                    false => is_part_of_word(letter),
                };
                let is_alone = !letter.is_ascii() && is_ideograph(letter);
                words += usize::from(is_part && (is_alone || !is_in_word));
                is_in_word = is_part && !is_alone;
            }
        }
        Self::new(words * longest, text.len() + words, words)
    }

    /// The size for [`Tokeniser::characters`].
    pub fn of_characters(text: &[u8], lengths: CharNgrams) -> Self {
        let (mut terms, mut cleaned_bytes, mut longest_part) = (0, 0, 0);
        for part in text.utf8_chunks().flat_map(|stretch| stretch.valid().split_whitespace()) {
            let characters = 2 + part.chars().flat_map(char::to_lowercase).count();
            terms += lengths.lengths().map(|it| 1 + characters.saturating_sub(it)).sum::<usize>();
            cleaned_bytes += 2 + part.len();
            longest_part = longest_part.max(characters);
        }
        Self::new(terms, cleaned_bytes, longest_part)
    }

    /// The size for a cell that is one term. A byte that is not UTF-8 becomes three.
    pub fn of_whole(text: &[u8]) -> Self {
        Self::new(1, text.len() * if str::from_utf8(text).is_ok() { 1 } else { 3 }, 0)
    }

    fn new(terms: usize, cleaned_bytes: usize, starts: usize) -> Self {
        Self { terms, working_bytes: 2 * (cleaned_bytes + starts * size_of::<usize>()) }
    }
}

/// Cuts texts into word or character n-grams. It keeps its memory from one text to the next.
#[derive(Clone, Debug, Default)]
pub(super) struct Tokeniser {
    /// Where each word or character starts in the cleaned text, and then where a further one would
    /// start.
    starts: Vec<usize>,
}

impl Tokeniser {
    /// Reports every n-gram of one to `longest` words, and returns the number of words. A word is a
    /// sequence of letters and digits, in lower case. Each is appended to `out` with a space after
    /// it.
    #[inline]
    pub fn words(
        &mut self,
        text: &[u8],
        longest: usize,
        out: &mut String,
        mut report: impl FnMut(&str, Range<usize>),
    ) -> usize {
        self.starts.clear();
        self.starts.push(out.len());
        match text.is_ascii() {
            true => clean_ascii_words(text, out, &mut self.starts),
            false => clean_words(text, out, &mut self.starts),
        }
        for length in 1..=longest {
            for run in self.starts.windows(length + 1) {
                report(out, run[0]..run[length] - 1);
            }
        }
        self.starts.len() - 1
    }

    /// Reports the character n-grams that scikit-learn's `char_wb` analyser finds. The text is cut
    /// at white space only, and each part is put in lower case with a space on either side. A part
    /// that is too short for any n-gram is reported whole.
    #[inline]
    pub fn characters(
        &mut self,
        text: &[u8],
        lengths: CharNgrams,
        out: &mut String,
        mut report: impl FnMut(&str, Range<usize>),
    ) {
        for part in text.utf8_chunks().flat_map(|stretch| stretch.valid().split_whitespace()) {
            let start = out.len();
            out.push(' ');
            self.starts.clear();
            if part.is_ascii() {
                out.push_str(part);
                out[start..].make_ascii_lowercase();
                self.starts.extend(start..out.len());
            } else {
                out.extend(part.chars().flat_map(char::to_lowercase));
                self.starts.extend(out[start..].char_indices().map(|(at, _)| start + at));
            }
            self.starts.extend([out.len(), out.len() + 1]);
            out.push(' ');
            let characters = self.starts.len() - 1;
            for length in lengths.lengths() {
                let length = length.min(characters);
                for run in self.starts.windows(length + 1) {
                    report(out, run[0]..run[length]);
                }
                if length == characters {
                    break;
                }
            }
        }
    }
}

/// Does what [`clean_words`] does, without a branch that depends on the text. Each byte is written
/// out, and is then overwritten by the next unless it is wanted.
fn clean_ascii_words(text: &[u8], out: &mut String, starts: &mut Vec<usize>) {
    let (mut cleaned, mut ends) = ([0; BLOCK_BYTES], [0_u8; BLOCK_BYTES]);
    let mut is_in_word = false;
    for block in text.chunks(BLOCK_BYTES) {
        let (mut bytes, mut words) = (0, 0);
        for &byte in block {
            let byte = WORD_BYTES[usize::from(byte)];
            let was_in_word = std::mem::replace(&mut is_in_word, byte != b' ');
            cleaned[bytes % BLOCK_BYTES] = byte;
            bytes += usize::from(is_in_word | was_in_word);
            ends[words % BLOCK_BYTES] = bytes as u8;
            words += usize::from(was_in_word & !is_in_word);
        }
        starts.extend(ends[..words].iter().map(|&end| out.len() + usize::from(end)));
        out.push_str(str::from_utf8(&cleaned[..bytes]).expect("it is ASCII"));
    }
    if is_in_word {
        out.push(' ');
        starts.push(out.len());
    }
}

/// Appends each word to `out` with one space after it, and the position after that space to
/// `starts`.
fn clean_words(text: &[u8], out: &mut String, starts: &mut Vec<usize>) {
    let mut start = out.len();
    let mut end_word = |out: &mut String| {
        if out.len() > start {
            out.push(' ');
            start = out.len();
            starts.push(start);
        }
    };
    for stretch in text.utf8_chunks() {
        for letter in stretch.valid().chars() {
            if letter.is_ascii_alphanumeric() {
                out.push(letter.to_ascii_lowercase());
            } else if letter.is_ascii() || !is_part_of_word(letter) {
                end_word(out);
            } else if is_ideograph(letter) {
                end_word(out);
                out.push(letter);
                end_word(out);
            } else {
                out.extend(letter.to_lowercase());
            }
        }
        end_word(out);
    }
}

/// Combining accents, and the signs of Indic scripts, are not letters but belong to words.
fn is_part_of_word(letter: char) -> bool {
    letter.is_alphanumeric()
        || matches!(letter, '\u{300}'..='\u{36f}' | '\u{900}'..='\u{963}' | '\u{980}'..='\u{dff}')
}

/// Whether the character is a CJK ideograph. Chinese and Japanese have no spaces, so each ideograph
/// is a word, and word n-grams join them.
fn is_ideograph(letter: char) -> bool {
    matches!(letter, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}')
}

/// Appends the cell to `out` as the name of a category, and returns its range, or `None` if it is
/// blank. Each stretch of white space becomes one space.
pub fn category(text: &[u8], out: &mut String) -> Option<Range<usize>> {
    let start = out.len();
    for word in String::from_utf8_lossy(text).split_whitespace() {
        out.push_str(if out.len() > start { " " } else { "" });
        out.push_str(word);
    }
    (out.len() > start).then_some(start..out.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ascii_is_cleaned_as_any_text_is(text in "[aZ9]{0,140}[\\x00-\\x7f]{0,300}") {
            let [quick, general] = [clean_ascii_words, clean_words].map(|clean| {
                let (mut out, mut starts) = ("earlier ".to_owned(), Vec::new());
                clean(text.as_bytes(), &mut out, &mut starts);
                (out, starts)
            });
            prop_assert_eq!(quick, general);
        }
    }
}
