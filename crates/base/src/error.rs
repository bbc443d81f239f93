//! Operating failures. Their kind survives the network, the exit status and Python.

use std::{fmt::Display, io};

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// Bad usage or bad input. Trying again cannot help.
    BadInput,
    /// Not enough memory or disk.
    NoCapacity,
    AuditFailed,
    /// Stored or received bytes do not match their checksum.
    Damaged,
    NotFound,
    /// A peer is down, cut off or not ready. Trying again may help.
    Unavailable,
    /// The sender has been replaced, and what it sent was rejected.
    Fenced,
    Cancelled,
    Io,
    /// A bug in rotamax: some work panicked, or crashed its node. Trying again is unlikely to help.
    Internal,
    /// etcd has lost changes, and the cluster waits for `rotamax cluster recover`.
    NeedsRecovery,
    /// The user may not do that, or their certificate has been revoked or has expired.
    Denied,
    /// The user's disk quota does not allow it, though the cluster may have room.
    OverQuota,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

macro_rules! constructors {
    ($($name:ident => $kind:ident),*) => {$(
        pub fn $name(message: impl Display) -> Self {
            Self::new(ErrorKind::$kind, message)
        }
    )*};
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    constructors!(
        bad_input => BadInput, no_capacity => NoCapacity, damaged => Damaged, not_found => NotFound,
        unavailable => Unavailable, fenced => Fenced, cancelled => Cancelled, internal => Internal,
        denied => Denied, over_quota => OverQuota
    );

    /// Says where it happened: a file, a line, a node.
    #[must_use]
    pub fn at(self, place: impl Display) -> Self {
        Self::new(self.kind, format!("{place}: {}", self.message))
    }

    pub fn exit_status(&self) -> u8 {
        match self.kind {
            ErrorKind::BadInput => 2,
            ErrorKind::NoCapacity | ErrorKind::OverQuota => 3,
            ErrorKind::AuditFailed => 4,
            _ => 1,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        let kind = match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ErrorKind::NoCapacity,
            io::ErrorKind::NotFound => ErrorKind::NotFound,
            _ => ErrorKind::Io,
        };
        Self::new(kind, error)
    }
}
