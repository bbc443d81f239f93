//! Shows a user's own words in an error message, cut short and without control characters.

const MOST_NAMES_LISTED: usize = 30;

/// Joins names with commas, for a message. A long list is cut short.
pub fn name_list(names: impl Iterator<Item = impl AsRef<str>>) -> String {
    let printable = |name: &str| name.chars().take(60).filter(|it| !it.is_control()).collect();
    let mut shown: Vec<String> =
        names.take(MOST_NAMES_LISTED + 1).map(|name| printable(name.as_ref())).collect();
    if let Some(last) = shown.get_mut(MOST_NAMES_LISTED) {
        "...".clone_into(last);
    }
    shown.join(", ")
}

/// Quotes the start of some input that could not be read, for a message.
pub fn excerpt(bytes: &[u8]) -> String {
    let shown = String::from_utf8_lossy(&bytes[..bytes.len().min(40)]);
    format!("`{}{}`", shown.escape_debug(), if bytes.len() > 40 { "..." } else { "" })
}

/// The end of a warning about text that is not UTF-8.
pub const NOT_UTF8: &str = "has bytes that are not UTF-8; such bytes are left out of words, and \
    categories that differ only in them may become one; convert the data, for example with \
    `iconv -f ENCODING -t utf-8`";
