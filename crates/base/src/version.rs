//! Version numbers for the formats that one build writes and another may read.

use crate::{Error, Result};

/// The release of this program, as `rotamax --version` prints it.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The version of a format that this build writes, and the range of versions that it reads.
#[derive(Clone, Copy, Debug)]
pub struct FormatVersion {
    name: &'static str,
    oldest: u32,
    number: u32,
}

impl FormatVersion {
    /// How a node of any release begins to tell a caller that their protocols differ.
    pub const REFUSED: &str = "the node refuses this program";

    /// Declares a format of which this build reads one version. `name` is used in messages, as in
    /// "version 2 of the network protocol".
    pub const fn new(name: &'static str, number: u32) -> Self {
        Self { name, oldest: number, number }
    }

    /// Declares that this build also reads the earlier versions, from `oldest` on.
    pub const fn reading_from(self, oldest: u32) -> Self {
        Self { oldest, ..self }
    }

    /// The number to store or send.
    pub const fn number(self) -> u32 {
        self.number
    }

    /// The earliest version that this build reads.
    pub const fn oldest(self) -> u32 {
        self.oldest
    }

    /// Refuses a version that this build does not read, with a message that names both.
    pub fn check(self, found: u32) -> Result<()> {
        let Self { name, oldest, number } = self;
        if (oldest..=number).contains(&found) {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "found version {found} of {name}, but rotamax {RELEASE} uses version {number}; \
             see docs/recovery.md#upgrading"
        )))
    }

    /// Checks a file that begins with `prefix` and then its version in decimal digits. Bytes that
    /// do not begin that way pass, because they are some other format and not another version.
    pub fn check_magic(self, prefix: &[u8], bytes: &[u8]) -> Result<()> {
        let Some(rest) = bytes.strip_prefix(prefix) else { return Ok(()) };
        let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).map(|&b| char::from(b));
        digits.collect::<String>().parse().map_or(Ok(()), |found| self.check(found))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_names_both_versions() {
        let format = FormatVersion::new("the format", 2);
        assert_eq!(format.check_magic(b"rows ", b"rows 2\n"), Ok(()));
        assert_eq!(format.check_magic(b"rows ", b"something else"), Ok(()));
        let message = format.check_magic(b"rows ", b"rows 12\n").unwrap_err().message;
        assert!(message.contains("found version 12 of") && message.contains("uses version 2;"));
    }

    #[test]
    fn only_the_declared_range_is_read() {
        let format = FormatVersion::new("the format", 5).reading_from(3);
        assert_eq!(Vec::from_iter((0..9).filter(|&it| format.check(it).is_ok())), [3, 4, 5]);
    }
}
