//! Version numbers for the formats that one build writes and another may read.

use crate::{Error, Result};

/// The release of this program, as `rotamax --version` prints it.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The one version of a format that this build reads and writes.
#[derive(Clone, Copy, Debug)]
pub struct FormatVersion {
    name: &'static str,
    number: u32,
    revision: u32,
}

impl FormatVersion {
    /// How a node begins to tell a caller that their protocols differ.
    pub const REFUSED: &str = "the node refuses this program";
    /// A handshake gives the revision in the thousands of the version, because that is the one part of
    /// it which every build checks.
    const REVISION_STEP: u32 = 1000;

    /// Declares a format's version. `name` is used in messages, as in "version 2 of the network
    /// protocol".
    pub const fn new(name: &'static str, number: u32) -> Self {
        Self { name, number, revision: 0 }
    }

    /// Declares a protocol's revision, which tells apart the unreleased forms of one version.
    pub const fn revised(self, revision: u32) -> Self {
        Self { revision, ..self }
    }

    /// The version and the revision, as one number to send in a handshake.
    pub const fn offer(self) -> u32 {
        self.revision * Self::REVISION_STEP + self.number
    }

    /// Refuses a handshake that offers another version or another revision.
    pub fn check_offer(self, found: u32) -> Result<()> {
        self.check(found % Self::REVISION_STEP).map_err(|it| it.at(Self::REFUSED))?;
        if found == self.offer() { Ok(()) } else { Err(self.other_build()) }
    }

    /// The number to store or send.
    pub const fn number(self) -> u32 {
        self.number
    }

    /// Refuses any other version, with a message that names both.
    pub fn check(self, found: u32) -> Result<()> {
        let Self { name, number, .. } = self;
        if found == number {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "found version {found} of {name}, but rotamax {RELEASE} uses version {number}; \
             see docs/recovery.md#upgrading"
        )))
    }

    /// Returns the refusal of a format that has this version's number, but that changed again before
    /// it was released.
    pub fn older_form(self) -> Error {
        let Self { name, number, .. } = self;
        Error::bad_input(format!(
            "found an older, unreleased form of version {number} of {name}, which rotamax {RELEASE} \
             cannot read; see docs/recovery.md#upgrading"
        ))
    }

    /// Returns the refusal of a program that has this version of a protocol, but in another form.
    pub fn other_build(self) -> Error {
        let Self { name, number, .. } = self;
        Error::bad_input(format!(
            "it is of another build, which has another form of version {number} of {name}. Install \
             the same build on every node and client; see docs/recovery.md#upgrading"
        ))
        .at(Self::REFUSED)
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
}
