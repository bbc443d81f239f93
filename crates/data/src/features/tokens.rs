//! Cuts a cell into terms. Each function appends a cleaned copy of the cell to `out`, and reports
//! its terms as ranges of `out`, so that no term needs an allocation of its own.

use std::ops::Range;

use crate::CharNgrams;

/// Reports every run of one to `longest` words. A word is a run of letters and digits, in lower
/// case. `words` is scratch space.
pub fn words(
    text: &[u8],
    longest: usize,
    out: &mut String,
    words: &mut Vec<Range<usize>>,
    mut report: impl FnMut(&str, Range<usize>),
) {
    words.clear();
    let mut start = out.len();
    let mut end_word = |out: &mut String| {
        if out.len() > start {
            words.push(start..out.len());
            out.push(' ');
            start = out.len();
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
    for (i, first) in words.iter().enumerate() {
        for last in words[i..].iter().take(longest) {
            report(out, first.start..last.end);
        }
    }
}

/// Combining accents, and the signs of Indic scripts, are not letters but belong to words.
fn is_part_of_word(letter: char) -> bool {
    letter.is_alphanumeric()
        || matches!(letter, '\u{300}'..='\u{36f}' | '\u{900}'..='\u{963}' | '\u{980}'..='\u{dff}')
}

/// Chinese and Japanese have no spaces, so each of these is a word, and n-grams join them.
fn is_ideograph(letter: char) -> bool {
    matches!(letter, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}')
}

/// Reports the runs of characters that scikit-learn's `char_wb` analyser finds. The text is cut at
/// white space only, and each part is put in lower case with a space on either side. A part that
/// is too short for any run is reported whole. `letters` is scratch space.
pub fn characters(
    text: &[u8],
    lengths: CharNgrams,
    out: &mut String,
    letters: &mut Vec<Range<usize>>,
    mut report: impl FnMut(&str, Range<usize>),
) {
    for part in text.utf8_chunks().flat_map(|stretch| stretch.valid().split_whitespace()) {
        letters.clear();
        for letter in " ".chars().chain(part.chars().flat_map(char::to_lowercase)).chain([' ']) {
            letters.push(out.len()..out.len() + letter.len_utf8());
            out.push(letter);
        }
        for length in lengths.lengths() {
            let length = length.min(letters.len());
            for run in letters.windows(length) {
                report(out, run[0].start..run[length - 1].end);
            }
            if length == letters.len() {
                break;
            }
        }
    }
}

/// The cell as the name of a category, unless it is blank. White space becomes one space.
pub fn category(text: &[u8], out: &mut String) -> Option<Range<usize>> {
    let start = out.len();
    for word in String::from_utf8_lossy(text).split_whitespace() {
        out.push_str(if out.len() > start { " " } else { "" });
        out.push_str(word);
    }
    (out.len() > start).then_some(start..out.len())
}
