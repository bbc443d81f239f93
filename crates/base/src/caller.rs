//! The identity of the peer at the other end of a connection.

use serde::{Deserialize, Serialize};

use crate::{Digest, Error, Result};

const MAX_NAME_BYTES: usize = 64;

/// Who the peer is, according to the certificate that it presented.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// A node, or someone who has the nodes' key. In a cluster without credentials, every peer
    /// counts as a node.
    Node,
    /// A user. The certificate may have been revoked since it was issued, which the leader must
    /// check.
    User(UserCertificate),
}

/// The parts of a user's certificate that a cluster looks at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserCertificate {
    /// The user's name, which is the owner of their jobs.
    pub name: String,
    /// The number by which the audit log names the certificate.
    pub serial: u64,
    /// The time at which the certificate stops being valid, in seconds since 1970.
    pub expires_at: u64,
    /// The hash of the whole certificate, which identifies it. Whoever has the authority's key can
    /// copy the fields above, but not this. It is zero in a record from before hashes were kept.
    #[serde(default)]
    pub digest: Digest,
    /// The hash of the identifier of the authority that signed it.
    #[serde(default)]
    pub authority: Digest,
    /// Whether the node that checked it found it to be the first admin's certificate, which the
    /// nodes' own credentials name.
    #[serde(default)]
    pub is_first_admin: bool,
}

impl Caller {
    /// The name under which the cluster records what someone did with the nodes' key.
    pub const OPERATOR: &str = "operator";

    /// The name to record for this caller.
    pub fn name(&self) -> &str {
        match self {
            Self::Node => Self::OPERATOR,
            Self::User(certificate) => &certificate.name,
        }
    }
}

impl UserCertificate {
    /// The serial number of the first admin's certificate, which is made before the cluster exists.
    pub const FIRST_ADMIN_SERIAL: u64 = 1;

    /// Whether it comes from a record that has no hash yet.
    pub fn lacks_digest(&self) -> bool {
        self.digest == Digest::default()
    }

    /// Whether this certificate on record is the one that a caller has presented.
    pub fn matches(&self, presented: &Self) -> bool {
        if !self.lacks_digest() {
            return self.digest == presented.digest;
        }
        (self.serial, self.expires_at) == (presented.serial, presented.expires_at)
            && (self.serial != Self::FIRST_ADMIN_SERIAL || presented.is_first_admin)
    }

    /// The error for a certificate that is past its expiry.
    pub fn expired(&self) -> Error {
        let name = &self.name;
        Error::denied(format!("the certificate of {name} has expired; ask an admin for a new one"))
    }

    /// Refuses a name that a user may not have. Only ASCII is allowed, so that no two names look
    /// alike.
    pub fn check_name(name: &str) -> Result<()> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-@".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(Error::bad_input(format!(
                "a user's name must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, `.`, `_`, `-` or `@`"
            )));
        }
        if name == Caller::OPERATOR {
            return Err(Error::bad_input(format!("the name `{name}` is reserved; choose another")));
        }
        Ok(())
    }
}
