//! Cuts a cell into terms. Each function appends a cleaned copy of the cell to `out`, and reports
//! its terms as ranges of `out`, so that no term needs an allocation of its own.

use std::{ops::Range, sync::LazyLock};

use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup,
};
use rotamax_sources::{CharNgrams, TextSize};

/// Text is searched this many bytes at a time, with a bit for each.
const BLOCK_BYTES: usize = 64;
/// A word is copied and hashed this many bytes at a time, so that most take no branch on their length.
pub(super) const WORD_STEP_BYTES: usize = 16;
/// A long text is cleaned in stretches of about this length, so that its working memory stays small.
const STRETCH_BYTES: usize = 1024;

/// It is invisible, but scripts without spaces use it to part words.
const ZERO_WIDTH_SPACE: char = '\u{200b}';

/// What a decoder puts in place of bytes that are no character. Those part words, and so does this.
const REPLACEMENT: char = char::REPLACEMENT_CHARACTER;

/// Which characters make up words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WordRule {
    /// A word has only letters, only digits, or only punctuation and symbols, with the marks that
    /// follow them.
    Fine,
    /// What [`Self::Fine`] becomes without runs of words. It leaves digits with their letters, as no pair could
    /// join them again: `a5 b7` would be the same text as `a7 b5`.
    FineSingly,
    /// A word has letters and digits, with the marks that follow them.
    Plain,
    /// The rule of a model that has [`rotamax_sources::ReadOptions::uncomposed_text`]. It knows only
    /// Latin accents and the signs of Indic scripts as marks.
    Old,
}

/// What one character does to the word that is being read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It continues a word of letters, or starts one.
    Letter,
    /// The same for digits, which are letters except in [`WordRule::Fine`].
    Digit,
    /// The same for punctuation and symbols, which are separators except in [`WordRule::Fine`].
    Symbol,
    /// It continues the word, if there is one, as an accent or a tone mark does.
    Mark,
    /// It is a word by itself.
    Ideograph,
    /// It is left out without ending the word, as a soft hyphen or a joiner is.
    Invisible,
    /// It ends the word.
    Separator,
}

impl Role {
    /// Whether a character of this role starts a word, after one of the role `before`.
    fn starts_word_after(self, before: Self) -> bool {
        match self {
            Self::Letter | Self::Digit | Self::Symbol => self != before,
            Self::Ideograph => true,
            Self::Mark | Self::Invisible | Self::Separator => false,
        }
    }

    /// Its role in [`WordRule::Plain`].
    fn plain(self) -> Self {
        match self {
            Self::Digit => Self::Letter,
            Self::Symbol => Self::Separator,
            _ => self,
        }
    }
}

impl WordRule {
    #[inline]
    fn role_of(self, letter: char) -> Role {
        let role = self.fine_role_of(letter);
        match (self, role) {
            (Self::Fine, _) | (Self::FineSingly, Role::Symbol) => role,
            _ => role.plain(),
        }
    }

    /// The rule for a text whose terms have up to `longest` words.
    fn for_runs_of(self, longest: usize) -> Self {
        if self == Self::Fine && longest < 2 { Self::FineSingly } else { self }
    }

    #[inline]
    fn fine_role_of(self, letter: char) -> Role {
        match (self, letter) {
            (_, 'a'..='z' | 'A'..='Z') => Role::Letter,
            (_, '0'..='9') => Role::Digit,
            _ if letter.is_ascii_punctuation() => Role::Symbol,
            _ if letter.is_ascii() => Role::Separator,
            _ if letter.is_alphabetic() && is_ideograph(letter) => Role::Ideograph,
            _ if letter.is_alphabetic() => Role::Letter,
            _ if letter.is_numeric() => Role::Digit,
            (Self::Old, '\u{300}'..='\u{36f}' | '\u{900}'..='\u{963}' | '\u{980}'..='\u{dff}') => {
                Role::Letter
            }
            (Self::Old, _) | (_, ZERO_WIDTH_SPACE | REPLACEMENT) => Role::Separator,
            _ if DefaultIgnorableCodePoint::for_char(letter) => Role::Invisible,
            _ => match GeneralCategory::for_char(letter) {
                it if GeneralCategoryGroup::Mark.contains(it) => Role::Mark,
                it if GeneralCategoryGroup::Punctuation.contains(it) => Role::Symbol,
                it if GeneralCategoryGroup::Symbol.contains(it) => Role::Symbol,
                _ => Role::Separator,
            },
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
        static FINE: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::Fine));
        static SINGLY: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::FineSingly));
        static PLAIN: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::Plain));
        static OLD: LazyLock<[[u8; 2]; 0x800]> = LazyLock::new(|| table(WordRule::Old));
        match self {
            Self::Fine => &FINE,
            Self::FineSingly => &SINGLY,
            Self::Plain => &PLAIN,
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
        let (rule, mut words) = (rule.for_runs_of(longest), 0);
        for stretch in text.utf8_chunks() {
            let mut before = Role::Separator;
            for role in stretch.valid().chars().map(|letter| rule.role_of(letter)) {
                words += usize::from(role.starts_word_after(before));
                if !matches!(role, Role::Mark | Role::Invisible) {
                    before = role;
                }
            }
        }
        Self::new(words * longest + 2 * usize::from(longest > 1), text.len() + words, words)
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
    /// A stretch of text in lower case, with spaces in place of the separators.
    lowered: Vec<u8>,
    /// Where each word starts in `lowered`, and where it ends.
    edges: [Vec<usize>; 2],
    size: TextSize,
}

impl Tokeniser {
    pub fn new(rule: WordRule) -> Self {
        Self {
            rule,
            starts: Vec::new(),
            lowered: Vec::new(),
            edges: Default::default(),
            size: TextSize::default(),
        }
    }

    pub fn rule(&self) -> WordRule {
        self.rule
    }

    /// The size of the last text that was cut into words. Only its runs of letters and digits count
    /// as words here, so the size does not depend on the rule.
    pub fn size(&self) -> TextSize {
        TextSize { texts: (self.size.words > 0).into(), ..self.size }
    }

    /// Appends each word to `out` with a space after it. Returns where each starts, and then where a
    /// further one would. The words are in lower case, and are for terms of up to `longest` of them.
    #[inline(always)]
    pub fn words(&mut self, mut text: &[u8], longest: usize, out: &mut Vec<u8>) -> &[usize] {
        let rule = self.rule.for_runs_of(longest);
        self.starts.clear();
        self.starts.push(out.len());
        self.size = TextSize::default();
        while !text.is_empty() {
            let further = text.get(STRETCH_BYTES..).unwrap_or_default();
            let end = further.iter().position(u8::is_ascii_whitespace);
            let stretch;
            (stretch, text) = text.split_at(end.map_or(text.len(), |end| STRETCH_BYTES + end));
            match (stretch.len() <= 2 * STRETCH_BYTES).then(|| self.lower(rule, stretch)).flatten()
            {
                Some(()) => self.copy_lowered_words(rule, out),
                None => self.size.add(clean_words(rule, stretch, out, &mut self.starts)),
            }
        }
        &self.starts
    }

    /// Fills `self.lowered`, unless some character [needs more](WordRule::lower_in_place).
    #[inline(always)]
    fn lower(&mut self, rule: WordRule, text: &[u8]) -> Option<()> {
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
        let table = rule.two_byte_table();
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
                    rule.lower_in_place(&mut lowered[at..at + bytes])?;
                    lowered_bytes += bytes;
                }
            }
        }
        (high_bytes == lowered_bytes).then_some(())
    }

    /// Does for `self.lowered` what [`clean_words`] does, with no branch for each byte.
    #[inline(always)]
    fn copy_lowered_words(&mut self, rule: WordRule, out: &mut Vec<u8>) {
        let Self { lowered, edges: [firsts, stops], starts, size, .. } = self;
        firsts.clear();
        stops.clear();
        let mut earlier = [0; 3];
        for (number, block) in lowered.as_chunks().0.iter().enumerate() {
            let ByteKinds { letters, digits, symbols, continuing } = ByteKinds::of(block);
            let kinds = match rule {
                WordRule::Fine => [letters, digits, symbols],
                WordRule::FineSingly => [letters | digits, 0, symbols],
                WordRule::Plain | WordRule::Old => [letters | digits, 0, 0],
            };
            // Each kind of the byte before.
            let before: [u64; 3] = std::array::from_fn(|it| kinds[it] << 1 | earlier[it] >> 63);
            let any_kind = |bits: fn(u64, u64) -> u64| {
                kinds.iter().zip(before).fold(0, |all, (&now, before)| all | bits(now, before))
            };
            push_places(firsts, number, any_kind(|now, before| now & !before));
            push_places(stops, number, any_kind(|now, before| before & !now));
            size.words += u64::from(((letters | digits) & !(before[0] | before[1])).count_ones());
            size.characters += u64::from(((letters | digits) & !continuing).count_ones());
            earlier = kinds;
        }
        let mut end = out.len();
        out.resize(end + lowered.len() + firsts.len(), 0);
        let (from, to) = (&lowered[..], &mut out[..]);
        starts.extend(firsts.iter().zip(&*stops).map(|(&start, &stop)| {
            let bytes = stop - start;
            match bytes {
                ..=WORD_STEP_BYTES => {
                    to[end..][..WORD_STEP_BYTES].copy_from_slice(&from[start..][..WORD_STEP_BYTES]);
                }
                _ => copy_long_word(&from[start..stop], &mut to[end..end + bytes]),
            }
            to[end + bytes] = b' ';
            end += bytes + 1;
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

/// Puts ASCII letters in lower case, and turns control characters into spaces. Returns the bits that
/// any of the bytes has. By itself, it compiles to vector code.
#[inline(never)]
fn lower_ascii(block: &mut [u8; BLOCK_BYTES]) -> u8 {
    let mut all_bits = 0;
    for byte in block {
        let other = if byte.is_ascii_control() { b' ' } else { *byte };
        all_bits |= *byte;
        *byte = if (*byte | 0x20).is_ascii_lowercase() { *byte | 0x20 } else { other };
    }
    all_bits
}

/// Which bytes of a block of [`Tokeniser::lowered`] are of each kind, with a bit for each byte.
struct ByteKinds {
    /// Outside ASCII, only letters are left.
    letters: u64,
    digits: u64,
    symbols: u64,
    /// They are not the first of their characters.
    continuing: u64,
}

impl ByteKinds {
    #[inline(always)]
    fn of(block: &[u8; BLOCK_BYTES]) -> Self {
        let letters = bits_where(block, |byte| byte.is_ascii_lowercase() | !byte.is_ascii());
        let digits = bits_where(block, |byte| byte.is_ascii_digit());
        let symbols = !(letters | digits | bits_where(block, |byte| byte == b' '));
        Self { letters, digits, symbols, continuing: bits_where(block, |byte| byte & 0xc0 == 0x80) }
    }
}

/// Has a bit for each byte that passes `test`.
#[inline(always)]
fn bits_where(block: &[u8; BLOCK_BYTES], test: impl Fn(u8) -> bool) -> u64 {
    let passed = block.map(|byte| if test(byte) { u8::MAX } else { 0 });
    #[cfg(target_arch = "x86_64")]
    return passed.as_chunks::<16>().0.iter().rfold(0, |bits, &bytes| {
        // SAFETY: SSE2 is part of x86-64.
        bits << 16 | unsafe { std::arch::x86_64::_mm_movemask_epi8(pulp::cast(bytes)) } as u64
    });
    #[cfg(not(target_arch = "x86_64"))]
    top_bits(&passed, |bytes| bytes)
}

/// Appends the place in the text of each of the `bits` of the block with this number.
#[inline(always)]
fn push_places(places: &mut Vec<usize>, block: usize, mut bits: u64) {
    // Sixteen are written at a time, so that the processor can mostly predict the loop.
    let end = places.len() + bits.count_ones() as usize;
    while places.len() < end {
        places.extend_from_slice(&std::array::from_fn::<_, 16, _>(|_| {
            let place = block * BLOCK_BYTES + bits.trailing_zeros() as usize;
            bits &= bits.wrapping_sub(1);
            place
        }));
    }
    places.truncate(end);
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
/// `starts`. Returns the text's [size](Tokeniser::size).
fn clean_words(
    rule: WordRule,
    text: &[u8],
    out: &mut Vec<u8>,
    starts: &mut Vec<usize>,
) -> TextSize {
    let (mut start, mut size) = (out.len(), TextSize::default());
    let mut end_word = |out: &mut Vec<u8>| {
        if out.len() > start {
            out.push(b' ');
            start = out.len();
            starts.push(start);
        }
    };
    for stretch in text.utf8_chunks() {
        let mut before = Role::Separator;
        for letter in stretch.valid().chars() {
            let role = rule.role_of(letter);
            match role {
                Role::Mark if !matches!(before, Role::Separator | Role::Ideograph) => {
                    push(out, letter);
                    size.characters += u64::from(before != Role::Symbol);
                    continue;
                }
                Role::Mark | Role::Invisible => continue,
                _ if role != before || role == Role::Ideograph => end_word(out),
                _ => {}
            }
            size.words += u64::from(role.plain().starts_word_after(before.plain()));
            size.characters += u64::from(role.plain() != Role::Separator);
            before = role;
            match role {
                Role::Separator => {}
                _ if letter.is_ascii() => push(out, letter.to_ascii_lowercase()),
                _ if letter.is_lowercase() => push(out, letter),
                _ => letter.to_lowercase().for_each(|it| push(out, it)),
            }
        }
        end_word(out);
    }
    size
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
        let count = Tokeniser::new(rule).words(text.as_bytes(), 2, &mut out).len() - 1;
        assert_eq!(2 * count + 2, CuttingSize::of_words(text.as_bytes(), 2, rule).terms);
        str::from_utf8(&out).unwrap().split_terminator(' ').map(str::to_owned).collect()
    }

    #[test]
    fn a_mark_belongs_to_its_word_in_every_script() {
        // Thai, Lao, Burmese, Khmer, Tibetan, Hindi, Hebrew, Yoruba, Russian and Ainu.
        let text = "น้ำ ເຂົ້າ မြန်မာ ខ្មែរ ཞེ༹ས हिन्दी אֶ֑רֶץ ẹ́ja за́мок セ゚カ";
        assert_eq!(words(WordRule::Plain, text), Vec::from_iter(text.split(' ')));
        assert_eq!(words(WordRule::Old, "น้ำ हिन्दी"), ["น", "ำ", "हिन्दी"]);
    }

    #[test]
    fn an_invisible_character_neither_ends_a_word_nor_makes_one() {
        let text = "Tea\u{ad}pot ❤\u{fe0f} #\u{20e3} می\u{200c}روم น้ำ\u{200b}ชา 葛\u{e0100}城";
        assert_eq!(words(WordRule::Plain, text), ["teapot", "میروم", "น้ำ", "ชา", "葛", "城"]);
    }

    #[test]
    fn the_fine_rule_parts_letters_digits_and_punctuation() {
        let expected = "mug , 350 ml ( no . 7 b )-- 5 % off";
        assert_eq!(words(WordRule::Fine, "Mug, 350ml (No.7B)-- 5% off").join(" "), expected);
        let expected = "« чай » № ٣ м ² 茶 。❤ café a b";
        assert_eq!(
            words(WordRule::Fine, "«Чай» №٣ м² 茶。❤\u{fe0f}Café a\u{fffd}b").join(" "),
            expected
        );
        assert_eq!(words(WordRule::Plain, "Mug, 350ml (No.7B)"), ["mug", "350ml", "no", "7b"]);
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
            let mut sizes = Vec::new();
            for rule in [WordRule::Fine, WordRule::Plain, WordRule::FineSingly, WordRule::Old] {
                let (mut quick, mut general, mut starts) = (vec![7], vec![7], vec![1]);
                let (size, mut tokeniser) = (clean_words(rule, &text, &mut general, &mut starts), Tokeniser::new(rule));
                prop_assert_eq!(tokeniser.words(&text, 2, &mut quick).to_vec(), starts);
                prop_assert_eq!((quick, tokeniser.size), (general, size));
                sizes.push(size);
            }
            prop_assert_eq!(sizes[0], sizes[1]);
        }
    }
}
