//! Cuts a cell into terms. Each function appends a cleaned copy of the cell to `out`, and reports
//! its terms as ranges of `out`, so that no term needs an allocation of its own.

use std::{ops::Range, sync::LazyLock};

use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup,
};
use rotamax_sources::CharNgrams;

/// Text is searched this many bytes at a time, with a bit for each.
const BLOCK_BYTES: usize = 64;
/// A word is copied and hashed this many bytes at a time, so that most take no branch on their length.
pub(super) const WORD_STEP_BYTES: usize = 16;
/// A long text is cleaned in stretches of about this length, so that its working memory stays small.
const STRETCH_BYTES: usize = 1024;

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

    /// Overwrites one character with its lower case, or with spaces if it parts words. Returns `None`
    /// if the bytes are no character, or if cleaning it takes more than that.
    fn lower_in_place(self, bytes: &mut [u8]) -> Option<()> {
        let letter = str::from_utf8(bytes).ok()?.chars().next()?;
        let mut lower = letter.to_lowercase();
        match (self.role_of(letter), lower.next(), lower.next()) {
            (Role::Separator, ..) => bytes.fill(b' '),
            (Role::Letter, Some(lower), None) if lower.len_utf8() == bytes.len() => {
                lower.encode_utf8(bytes);
            }
            _ => return None,
        }
        Some(())
    }

    /// What [`Self::lower_in_place`] makes of each character of two bytes, or zeros if it fails.
    fn two_byte_table(self) -> &'static [[u8; 2]; 0x800] {
        fn table(rule: WordRule) -> [[u8; 2]; 0x800] {
            std::array::from_fn(|code| {
                let mut bytes = [0xc0 | (code >> 6) as u8, 0x80 | code as u8 & 0x3f];
                rule.lower_in_place(&mut bytes).map_or([0; 2], |()| bytes)
            })
        }
        static PRESENT: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::Present));
        static OLD: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::Old));
        match self {
            Self::Present => &PRESENT,
            Self::Old => &OLD,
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
    /// A stretch of text in lower case, with spaces in place of whatever parts its words.
    lowered: Vec<u8>,
    /// Where each word starts in `lowered`, and where it ends.
    edges: Vec<usize>,
}

impl Tokeniser {
    pub fn new(rule: WordRule) -> Self {
        Self { rule, starts: Vec::new(), lowered: Vec::new(), edges: Vec::new() }
    }

    pub fn rule(&self) -> WordRule {
        self.rule
    }

    /// Appends each word to `out` with a space after it. Returns where each starts, and then where a
    /// further one would. A word is a sequence of letters, digits and marks, in lower case.
    #[inline]
    pub fn words(&mut self, mut text: &[u8], out: &mut Vec<u8>) -> &[usize] {
        self.starts.clear();
        self.starts.push(out.len());
        while !text.is_empty() {
            let further = text.get(STRETCH_BYTES..).unwrap_or_default();
            let end = further.iter().position(|it| it.is_ascii() && !it.is_ascii_alphanumeric());
            let stretch;
            (stretch, text) = text.split_at(end.map_or(text.len(), |end| STRETCH_BYTES + end));
            match (stretch.len() <= 2 * STRETCH_BYTES).then(|| self.lower(stretch)).flatten() {
                Some(()) => self.copy_lowered_words(out),
                None => clean_words(self.rule, stretch, out, &mut self.starts),
            }
        }
        &self.starts
    }

    /// Fills `self.lowered`, unless some character [needs more](WordRule::lower_in_place).
    #[inline]
    fn lower(&mut self, text: &[u8]) -> Option<()> {
        let (lowered, blocks) = (&mut self.lowered, text.len() / BLOCK_BYTES + 1);
        lowered.clear();
        lowered.extend_from_slice(text);
        lowered.extend_from_slice(&[b' '; BLOCK_BYTES + WORD_STEP_BYTES]);
        lowered.truncate(blocks * BLOCK_BYTES + WORD_STEP_BYTES);
        let mut all_bits = 0;
        for block in lowered.as_chunks_mut::<BLOCK_BYTES>().0 {
            all_bits |= lower_ascii(block);
        }
        if all_bits.is_ascii() {
            return Some(());
        }
        let table = self.rule.two_byte_table();
        // If every lead byte starts a whole character, these are equal unless a byte has strayed.
        let (mut high_bytes, mut lowered_bytes) = (0, 0);
        for start in (0..blocks).map(|block| block * BLOCK_BYTES) {
            let block = &mut [0; BLOCK_BYTES];
            let given = &text[start..text.len().min(start + BLOCK_BYTES)];
            block[..given.len()].copy_from_slice(given);
            high_bytes += top_bits(block, |bytes| bytes).count_ones() as usize;
            let mut leads = top_bits(block, |bytes| bytes & bytes << 1);
            while leads != 0 {
                let at = start + leads.trailing_zeros() as usize;
                leads &= leads - 1;
                if let [lead @ ..0xe0, next @ 0x80..0xc0] = *text[at..].first_chunk()? {
                    let lower = table[usize::from(lead & 0x1f) << 6 | usize::from(next & 0x3f)];
                    *lowered[at..].first_chunk_mut()? = Some(lower).filter(|&it| it != [0; 2])?;
                    lowered_bytes += 2;
                } else {
                    let bytes = text[at].leading_ones() as usize;
                    self.rule.lower_in_place(&mut lowered[at..at + bytes])?;
                    lowered_bytes += bytes;
                }
            }
        }
        (high_bytes == lowered_bytes).then_some(())
    }

    /// Does for `self.lowered` what [`clean_words`] does, with no branch for each byte.
    #[inline]
    fn copy_lowered_words(&mut self, out: &mut Vec<u8>) {
        let Self { lowered, edges, starts, .. } = self;
        edges.clear();
        let mut carry = 0;
        for (number, block) in lowered.as_chunks().0.iter().enumerate() {
            // Of the bytes that are left, only a space has none of these three bits.
            let in_word = top_bits(block, |bytes| bytes | bytes << 1 | bytes << 3);
            let mut changes = in_word ^ (in_word << 1 | carry);
            carry = in_word >> 63;
            edges.extend((0..changes.count_ones()).map(|_| {
                let edge = number * BLOCK_BYTES + changes.trailing_zeros() as usize;
                changes &= changes - 1;
                edge
            }));
        }
        let mut end = out.len();
        out.resize(end + lowered.len(), 0);
        let (from, to) = (&lowered[..], &mut out[..]);
        starts.extend(edges.as_chunks().0.iter().map(|&[start, stop]| {
            match stop - start {
                ..WORD_STEP_BYTES => {
                    to[end..][..WORD_STEP_BYTES].copy_from_slice(&from[start..][..WORD_STEP_BYTES]);
                }
                bytes => copy_long_word(&from[start..=stop], &mut to[end..=end + bytes]),
            }
            end += stop - start + 1;
            end
        }));
        out.truncate(end);
    }

    /// Reports the character n-grams that scikit-learn's `char_wb` analyser finds. The text is cut
    /// at white space only, and each part is put in lower case with a space on either side. A part
    /// that is too short for any n-gram is reported whole.
    #[inline]
    pub fn characters(
        &mut self,
        text: &[u8],
        lengths: CharNgrams,
        out: &mut Vec<u8>,
        mut report: impl FnMut(&[u8], Range<usize>),
    ) {
        for part in text.utf8_chunks().flat_map(|stretch| stretch.valid().split_whitespace()) {
            let start = out.len();
            out.push(b' ');
            self.starts.clear();
            if part.is_ascii() {
                out.extend_from_slice(part.as_bytes());
                out[start..].make_ascii_lowercase();
                self.starts.extend(start..out.len());
            } else {
                self.starts.push(start);
                for letter in part.chars().flat_map(char::to_lowercase) {
                    self.starts.push(out.len());
                    push(out, letter);
                }
            }
            self.starts.extend([out.len(), out.len() + 1]);
            out.push(b' ');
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

/// Puts ASCII letters in lower case, and turns all other ASCII but digits into spaces. Returns the
/// bits that any of the bytes has. By itself, it compiles to vector code.
#[inline(never)]
fn lower_ascii(block: &mut [u8; BLOCK_BYTES]) -> u8 {
    let mut all_bits = 0;
    for byte in block {
        let other = if byte.is_ascii_digit() | !byte.is_ascii() { *byte } else { b' ' };
        all_bits |= *byte;
        *byte = if (*byte | 0x20).is_ascii_lowercase() { *byte | 0x20 } else { other };
    }
    all_bits
}

/// Applies `test` to eight bytes at a time, and gathers the top bit of each byte of the results.
#[inline(always)]
fn top_bits(block: &[u8; BLOCK_BYTES], test: impl Fn(u64) -> u64) -> u64 {
    block.as_chunks().0.iter().fold(0, |bits, &bytes| {
        let tops = test(u64::from_le_bytes(bytes)) & 0x8080_8080_8080_8080;
        bits >> 8 | tops.wrapping_mul(0x0002_0408_1020_4081) & 0xff << 56
    })
}

/// It is not inlined, or the compiler would join it with the copy of a short word into one call.
#[inline(never)]
fn copy_long_word(from: &[u8], to: &mut [u8]) {
    to.copy_from_slice(from);
}

#[inline]
fn push(out: &mut Vec<u8>, letter: char) {
    let mut bytes = [0; 4];
    let end = out.len() + letter.encode_utf8(&mut bytes).len();
    out.extend_from_slice(&bytes);
    out.truncate(end);
}

/// Appends each word to `out` with one space after it, and the position after that space to
/// `starts`.
fn clean_words(rule: WordRule, text: &[u8], out: &mut Vec<u8>, starts: &mut Vec<usize>) {
    let mut start = out.len();
    let mut end_word = |out: &mut Vec<u8>, start: &mut usize| {
        if out.len() > *start {
            out.push(b' ');
            *start = out.len();
            starts.push(*start);
        }
    };
    for stretch in text.utf8_chunks() {
        for letter in stretch.valid().chars() {
            match rule.role_of(letter) {
                Role::Letter if letter.is_ascii() => push(out, letter.to_ascii_lowercase()),
                Role::Letter if letter.is_lowercase() => push(out, letter),
                Role::Letter => letter.to_lowercase().for_each(|it| push(out, it)),
                Role::Mark if out.len() > start => push(out, letter),
                Role::Mark | Role::Invisible => {}
                Role::Separator => end_word(out, &mut start),
                Role::Ideograph => {
                    end_word(out, &mut start);
                    push(out, letter);
                    end_word(out, &mut start);
                }
            }
        }
        end_word(out, &mut start);
    }
}

/// Returns the term that [`WordRule::Old`] makes of a word n-gram's text.
pub fn cut_as_before(term: &[u8]) -> String {
    let mut words = Vec::new();
    clean_words(WordRule::Old, term, &mut words, &mut Vec::new());
    words.pop();
    String::from_utf8(words).expect("only whole characters were written")
}

/// Whether the character is a CJK ideograph. Chinese and Japanese have no spaces, so each ideograph
/// is a word, and word n-grams join them.
fn is_ideograph(letter: char) -> bool {
    matches!(letter, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}')
}

/// Appends the cell to `out` as the name of a category, and returns its range, or `None` if it is
/// blank. Each stretch of white space becomes one space.
pub fn category(text: &[u8], out: &mut Vec<u8>) -> Option<Range<usize>> {
    let start = out.len();
    if text.iter().all(u8::is_ascii_graphic) {
        out.extend_from_slice(text);
    } else {
        for word in String::from_utf8_lossy(text).split_whitespace() {
            out.extend((out.len() > start).then_some(b' '));
            out.extend_from_slice(word.as_bytes());
        }
    }
    (out.len() > start).then_some(start..out.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn words(rule: WordRule, text: &str) -> Vec<String> {
        let mut out = Vec::new();
        let count = Tokeniser::new(rule).words(text.as_bytes(), &mut out).len() - 1;
        assert_eq!(count, CuttingSize::of_words(text.as_bytes(), 1, rule).terms);
        str::from_utf8(&out).unwrap().split_terminator(' ').map(str::to_owned).collect()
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
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn the_quick_way_gives_the_words_of_the_general_one(
            plain in "[aZ9]{0,70}([\\x00-\\x7f]{0,9}[À-ſА-я—€]{0,9}){0,9}",
            odd in prop_oneof![
                "[\\u{80}-\\u{7ff}]?|\\PC".prop_map(String::into_bytes),
                prop::collection::vec(any::<u8>(), 0..3),
            ],
            (place, copies) in (any::<prop::sample::Index>(), prop_oneof![Just(1), 1..20_usize]),
        ) {
            let mut text = plain.repeat(copies).into_bytes();
            let place = place.index(text.len() + 1);
            text.splice(place..place, odd);
            for rule in [WordRule::Present, WordRule::Old] {
                let (mut quick, mut general, mut starts) = (vec![7], vec![7], vec![1]);
                clean_words(rule, &text, &mut general, &mut starts);
                prop_assert_eq!(Tokeniser::new(rule).words(&text, &mut quick).to_vec(), starts);
                prop_assert_eq!(quick, general);
            }
        }
    }
}
