//! Gives a text one Unicode spelling. `é` may be one character, or `e` and an accent, and both look the
//! same. The *composed* spelling is Unicode's normal form NFC.

use std::borrow::Cow;

use icu_normalizer::ComposingNormalizerBorrowed;

const NFC: ComposingNormalizerBorrowed = ComposingNormalizerBorrowed::new_nfc();

/// Returns the composed spelling of a text.
#[inline]
pub fn composed(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { NFC.normalize(text) }
}

/// Returns a label without the invisible characters at its ends, and with a plain space for each
/// no-break space, if that changes it. Text that is copied from a web page has both.
pub(super) fn with_plain_spaces(label: &str) -> Option<String> {
    const NO_BREAK_SPACES: [char; 3] = ['\u{a0}', '\u{2007}', '\u{202f}'];
    let is_invisible = |it: char| it.is_whitespace() || matches!(it, '\u{200b}' | '\u{feff}');
    let trimmed = label.trim_matches(is_invisible);
    (trimmed.len() < label.len() || trimmed.contains(NO_BREAK_SPACES))
        .then(|| trimmed.replace(NO_BREAK_SPACES, " "))
}

/// Whether [`composed`] would leave the text as it is. It copies nothing, so a caller can reserve the
/// memory first.
pub fn is_composed(text: &str) -> bool {
    NFC.is_normalized(text)
}
