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

/// Whether [`composed`] would leave the text as it is. It copies nothing, so a caller can reserve the
/// memory first.
pub fn is_composed(text: &str) -> bool {
    NFC.is_normalized(text)
}
