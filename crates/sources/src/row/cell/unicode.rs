//! Gives a text one Unicode spelling. `é` may be one character, or `e` and an accent, and both look the
//! same. The *composed* spelling is Unicode's normal form NFC.

use std::borrow::Cow;

use icu_normalizer::ComposingNormalizerBorrowed;

use crate::support::bytes::any_byte;

const NFC: ComposingNormalizerBorrowed = ComposingNormalizerBorrowed::new_nfc();

/// Returns the bytes as text, if they are UTF-8.
#[inline]
pub fn as_utf8(bytes: &[u8]) -> Option<&str> {
    // Unless it is called in this way, the library leaves a short text to the standard one, which is
    // several times as slow on any letters but ASCII.
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        unsafe { simdutf8::basic::imp::x86::avx2::validate_utf8(bytes) }.ok()?;
        // SAFETY: the bytes have just been checked.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    simdutf8::basic::from_utf8(bytes).ok()
}

/// Returns the composed spelling of a text.
#[inline]
pub fn composed(text: &str) -> Cow<'_, str> {
    if has_only_plain_letters(text) { text.into() } else { NFC.normalize(text) }
}

/// Returns a label without the invisible characters at its ends, and with a plain space for each
/// no-break space, if that changes it. Text that is copied from a web page has both.
pub(super) fn with_plain_spaces(label: &str) -> Option<String> {
    const NO_BREAK_SPACES: [char; 3] = ['\u{a0}', '\u{2007}', '\u{202f}'];
    let is_invisible = |it: char| it.is_whitespace() || matches!(it, '\u{200b}' | '\u{feff}');
    let trimmed = label.trim_matches(is_invisible);
    let may_have_one = memchr::memchr2(0xc2, 0xe2, trimmed.as_bytes()).is_some();
    (trimmed.len() < label.len() || (may_have_one && trimmed.contains(NO_BREAK_SPACES)))
        .then(|| trimmed.replace(NO_BREAK_SPACES, " "))
}

/// Whether [`composed`] would leave the text as it is. It copies nothing, so a caller can reserve the
/// memory first.
pub fn is_composed(text: &str) -> bool {
    has_only_plain_letters(text) || NFC.is_normalized(text)
}

/// Whether every character is below the accents at U+0300, or is one of the usual Cyrillic letters up
/// to U+047F. Composing changes no such text.
#[inline]
fn has_only_plain_letters(text: &str) -> bool {
    !any_byte(text.as_bytes(), |byte| (byte >= 0xcc) & (byte & !1 != 0xd0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_letters_are_composed_in_any_order() {
        let all = ('\0'..'\u{900}').filter(|it| has_only_plain_letters(&it.to_string()));
        for first in all.clone() {
            assert!(NFC.is_normalized(&String::from_iter(all.clone().flat_map(|it| [first, it]))));
        }
    }
}
