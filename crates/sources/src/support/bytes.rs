//! Searches the bytes of a short text.

/// Whether `test` holds for any byte. It tests 16 bytes at a time, and lets the last 16 overlap the
/// others, because a loop over the few that are left would take most of the time.
#[inline(always)]
pub fn any_byte(bytes: &[u8], test: impl Fn(u8) -> bool) -> bool {
    let any_in = |block: &[u8]| block.iter().fold(0, |any, &byte| any | u8::from(test(byte))) != 0;
    match bytes.last_chunk::<16>() {
        Some(last) => any_in(last) || bytes.as_chunks::<16>().0.iter().any(|block| any_in(block)),
        None => any_in(bytes),
    }
}
