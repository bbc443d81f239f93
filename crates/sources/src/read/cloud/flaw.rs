//! The errors that this crate puts inside the client library's own.

use object_store::client::{HttpError, HttpErrorKind};

/// What is wrong with a request or its answer, where the library itself would not say.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("the store's answer is faulty: {0}")]
    Faulty(&'static str),
    /// It has the bucket's region, if the store names that.
    #[error("the bucket is in another region; set AWS_REGION to {}", .0.as_deref().unwrap_or("that"))]
    Moved(Option<String>),
    #[error(
        "this machine has no certificate authorities, by which to know the store; install the package \
         ca-certificates, or set AWS_CA_BUNDLE"
    )]
    NoAuthorities,
    /// The store has never answered this process, so its address may be wrong.
    #[error(transparent)]
    NeverReached(HttpError),
    /// A gateway answers so while the store behind it restarts.
    #[error("the endpoint has answered 404, and not as an S3 store does")]
    NotTheStore { has_served: bool },
    /// It has the status of the only attempt's answer, if there was one.
    #[error("the store has {}", .0.map_or("not answered".to_owned(), |it| format!("answered {it}")))]
    NotRepeated(Option<u16>),
}

impl From<Flaw> for HttpError {
    /// The library does not retry this kind of error, which is left to [`super::client::ask`].
    fn from(flaw: Flaw) -> Self {
        Self::new(HttpErrorKind::Unknown, flaw)
    }
}
