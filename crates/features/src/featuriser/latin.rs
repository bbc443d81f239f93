//! Spells a text in Latin letters, so that `Москва` shares its runs of characters with `Moskva`.

use any_ascii::any_ascii_char;

/// The spelling has at most this many times the bytes of the text.
pub(super) const MOST_GROWTH: usize = 2;

/// Replaces each character by its spelling in ASCII. An emoji stays, because its spelling is a long name. So do
/// bytes that are not UTF-8.
pub(super) fn spelling(text: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(MOST_GROWTH * text.len());
    for stretch in text.utf8_chunks() {
        for letter in stretch.valid().chars() {
            match any_ascii_char(letter) {
                ascii if ascii.len() <= MOST_GROWTH * letter.len_utf8() => {
                    out.extend_from_slice(ascii.as_bytes());
                }
                _ => out.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes()),
            }
        }
        out.extend_from_slice(stretch.invalid());
    }
    out
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn every_script_gets_latin_letters() {
        let spelt = spelling("Москва Αθήνα 北京 서울 Köln 🫖🤯".as_bytes());
        assert_eq!(str::from_utf8(&spelt).unwrap(), "Moskva Athina BeiJing SeoUl Koln :teapot:🤯");
    }

    /// Saved models read their queries by this table, so another needs an option of its own.
    #[test]
    fn the_table_is_pinned() {
        let all = String::from_iter(char::MIN..=char::MAX);
        assert_eq!(xxh3_64(&spelling(all.as_bytes())), 1_709_788_694_179_886_931);
    }
}
