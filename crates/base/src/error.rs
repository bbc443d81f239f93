//! The error type for failures that are not bugs in the calling code, such as bad input or a lost
//! peer. An error keeps its kind when it crosses the network, and the kind decides the exit status
//! and the Python exception.

use std::{fmt::Display, io};

use serde::{Deserialize, Serialize};

/// A result whose error is an [`Error`], unless another type is given.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The category of an error, from which a caller decides whether to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The options or the data are wrong. Trying again cannot help.
    BadInput,
    /// There is not enough memory or disk.
    NoCapacity,
    /// An audit found that a model is not the one that its data and options produce.
    AuditFailed,
    /// Stored or received bytes do not match their checksum.
    Damaged,
    /// The job, object or file does not exist.
    NotFound,
    /// A peer is down, cut off or not ready. Trying again may help.
    Unavailable,
    /// The sender has been replaced, and what it sent was rejected.
    Fenced,
    /// The user cancelled the work, or its result is no longer needed.
    Cancelled,
    /// The operating system reported a failure that has no more specific kind.
    Io,
    /// There is a bug in rotamax: some work panicked, or crashed its node. Trying again is unlikely
    /// to help.
    Internal,
    /// etcd has lost changes, and the cluster waits for `rotamax cluster recover`.
    NeedsRecovery,
    /// The user may not do that, or their certificate has been revoked or has expired.
    Denied,
    /// The user's disk quota does not allow it, though the cluster may have room.
    OverQuota,
    /// A file, a folder or a bucket is missing on this machine, or is closed to it. Another machine may reach it.
    Inaccessible,
    /// Access to a place has lapsed, and may return by itself: its volume is not mounted, or the credentials have
    /// expired.
    Lapsed,
}

impl ErrorKind {
    /// Whether the fault lies with what the user has named, as far as the machine that met it can tell.
    pub fn blames_input(self) -> bool {
        self == Self::BadInput || self.is_about_access()
    }

    /// Whether it says only that a place could not be reached from one machine, and nothing of what is there.
    pub fn is_about_access(self) -> bool {
        matches!(self, Self::Inaccessible | Self::Lapsed)
    }
}

/// A failure, with a kind for programs and a message for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The category of the failure.
    pub kind: ErrorKind,
    /// Says what happened and, where possible, what to do next.
    pub message: String,
}

macro_rules! constructors {
    ($($name:ident => $kind:ident),*) => {$(
        #[doc = concat!("Makes an error of the kind [`ErrorKind::", stringify!($kind), "`].")]
        pub fn $name(message: impl Display) -> Self {
            Self::new(ErrorKind::$kind, message)
        }
    )*};
}

impl Error {
    /// Makes an error of any kind. The common kinds also have constructors of their own.
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    constructors!(
        bad_input => BadInput, no_capacity => NoCapacity, damaged => Damaged, not_found => NotFound,
        unavailable => Unavailable, fenced => Fenced, cancelled => Cancelled, internal => Internal,
        denied => Denied, over_quota => OverQuota, inaccessible => Inaccessible
    );

    /// Prefixes the message with the place where the error happened, such as a file, a line or a
    /// node.
    #[must_use]
    pub fn at(self, place: impl Display) -> Self {
        Self::new(self.kind, format!("{place}: {}", self.message))
    }

    /// Returns it as users see it, to whom a place that they have named in vain is bad input like any other.
    #[must_use]
    pub fn for_user(self) -> Self {
        if self.kind.blames_input() { Self { kind: ErrorKind::BadInput, ..self } } else { self }
    }

    /// The status with which the command-line program exits after this error.
    pub fn exit_status(&self) -> u8 {
        match self.kind {
            kind if kind.blames_input() => 2,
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
