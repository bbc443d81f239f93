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

/// Returns the bytes as text if [`composed`] would change them. It copies nothing, so a caller can
/// reserve the memory first. Bytes that are not UTF-8 stay as they are.
#[inline]
pub fn as_uncomposed(bytes: &[u8]) -> Option<&str> {
    if bytes.is_ascii() {
        return None;
    }
    str::from_utf8(bytes).ok().filter(|text| !NFC.is_normalized(text))
}
