//! Cuts a cell into terms. Each function appends a cleaned copy of the cell to `out`, and reports
//! its terms as ranges of `out`, so that no term needs an allocation of its own.

use std::ops::Range;

use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup,
};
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

/// It is invisible, but scripts without spaces use it to part words.
const ZERO_WIDTH_SPACE: char = '\u{200b}';

/// Which characters outside ASCII make up words.
#[derive(Clone, Copy, Debug)]
pub(super) enum WordRule {
    /// Letters and digits, with the marks that follow them.
    Present,
    /// The rule of a model that has [`rotamax_sources::ReadOptions::uncomposed_text`]. It knows only
    /// Latin accents and the signs of Indic scripts as marks.
    Old,
}

/// What one character does to the word that is being read.
#[derive(Clone, Copy)]
enum Role {
    /// It continues the word, or starts one.
    Letter,
    /// It continues the word, if there is one, as an accent or a tone mark does.
    Mark,
    /// It is a word by itself.
    Ideograph,
    /// It is left out without ending the word, as a soft hyphen or a joiner is.
    Invisible,
    /// It ends the word.
    Separator,
}

impl WordRule {
    #[inline]
    fn role_of(self, letter: char) -> Role {
        if letter.is_ascii() {
            return if letter.is_ascii_alphanumeric() { Role::Letter } else { Role::Separator };
        }
        if letter.is_alphanumeric() {
            return if is_ideograph(letter) { Role::Ideograph } else { Role::Letter };
        }
        match (self, letter) {
            (Self::Old, '\u{300}'..='\u{36f}' | '\u{900}'..='\u{963}' | '\u{980}'..='\u{dff}') => {
                Role::Letter
            }
            (Self::Old, _) | (_, ZERO_WIDTH_SPACE) => Role::Separator,
            _ if DefaultIgnorableCodePoint::for_char(letter) => Role::Invisible,
            _ if GeneralCategoryGroup::Mark.contains(GeneralCategory::for_char(letter)) => {
                Role::Mark
            }
            _ => Role::Separator,
        }
    }
}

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
    pub fn of_words(text: &[u8], longest: usize, rule: WordRule) -> Self {
        let mut words = 0;
        for stretch in text.utf8_chunks() {
            let mut is_in_word = false;
            for letter in stretch.valid().chars() {
                match rule.role_of(letter) {
                    Role::Letter => words += usize::from(!std::mem::replace(&mut is_in_word, true)),
                    Role::Ideograph => (words, is_in_word) = (words + 1, false),
                    Role::Separator => is_in_word = false,
                    Role::Mark | Role::Invisible => {}
                }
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
#[derive(Clone, Debug)]
pub(super) struct Tokeniser {
    rule: WordRule,
    /// Where each word or character starts in the cleaned text, and then where a further one would
    /// start.
    starts: Vec<usize>,
}

impl Tokeniser {
    pub fn new(rule: WordRule) -> Self {
        Self { rule, starts: Vec::new() }
    }

    pub fn rule(&self) -> WordRule {
        self.rule
    }

    /// Reports every n-gram of one to `longest` words, and returns the number of words. A word is a
    /// sequence of letters, digits and marks, in lower case. Each is appended to `out` with a space after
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
            false => clean_words(self.rule, text, out, &mut self.starts),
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
fn clean_words(rule: WordRule, text: &[u8], out: &mut String, starts: &mut Vec<usize>) {
    let mut start = out.len();
    let mut end_word = |out: &mut String, start: &mut usize| {
        if out.len() > *start {
            out.push(' ');
            *start = out.len();
            starts.push(*start);
        }
    };
    for stretch in text.utf8_chunks() {
        for letter in stretch.valid().chars() {
            match rule.role_of(letter) {
                Role::Letter if letter.is_ascii() => out.push(letter.to_ascii_lowercase()),
                Role::Letter if letter.is_lowercase() => out.push(letter),
                Role::Letter => out.extend(letter.to_lowercase()),
                Role::Mark if out.len() > start => out.push(letter),
                Role::Mark | Role::Invisible => {}
                Role::Separator => end_word(out, &mut start),
                Role::Ideograph => {
                    end_word(out, &mut start);
                    out.push(letter);
                    end_word(out, &mut start);
                }
            }
        }
        end_word(out, &mut start);
    }
}

/// Returns the term that [`WordRule::Old`] makes of a word n-gram's text.
pub fn cut_as_before(term: &[u8]) -> String {
    let mut words = String::new();
    clean_words(WordRule::Old, term, &mut words, &mut Vec::new());
    words.pop();
    words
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

    fn words(rule: WordRule, text: &str) -> Vec<String> {
        let mut words = Vec::new();
        let report = |all: &str, span: Range<usize>| words.push(all[span].to_owned());
        let count = Tokeniser::new(rule).words(text.as_bytes(), 1, &mut String::new(), report);
        assert_eq!(count, CuttingSize::of_words(text.as_bytes(), 1, rule).terms);
        words
    }

    #[test]
    fn a_mark_belongs_to_its_word_in_every_script() {
        // Thai, Lao, Burmese, Khmer, Tibetan, Hindi, Hebrew, Yoruba, Russian and Ainu.
        let text = "น้ำ ເຂົ້າ မြန်မာ ខ្មែរ ཞེ༹ས हिन्दी אֶ֑רֶץ ẹ́ja за́мок セ゚カ";
        assert_eq!(words(WordRule::Present, text), Vec::from_iter(text.split(' ')));
        assert_eq!(words(WordRule::Old, "น้ำ हिन्दी"), ["น", "ำ", "हिन्दी"]);
    }

    #[test]
    fn an_invisible_character_neither_ends_a_word_nor_makes_one() {
        let text = "Tea\u{ad}pot ❤\u{fe0f} #\u{20e3} می\u{200c}روم น้ำ\u{200b}ชา 葛\u{e0100}城";
        assert_eq!(words(WordRule::Present, text), ["teapot", "میروم", "น้ำ", "ชา", "葛", "城"]);
    }

    proptest! {
        #[test]
        fn ascii_is_cleaned_as_any_text_is(text in "[aZ9]{0,140}[\\x00-\\x7f]{0,300}") {
            let clean_any: fn(&[u8], &mut String, &mut Vec<usize>) =
                |text, out, starts| clean_words(WordRule::Present, text, out, starts);
            let [quick, general] = [clean_ascii_words, clean_any].map(|clean| {
                let (mut out, mut starts) = ("earlier ".to_owned(), Vec::new());
                clean(text.as_bytes(), &mut out, &mut starts);
                (out, starts)
            });
            prop_assert_eq!(quick, general);
        }
    }
}
