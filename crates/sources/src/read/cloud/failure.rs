//! Sorts the failures of requests into those that may pass and those that last, by the clouds' lists of error codes.
//!
//! A lasting failure [blames the input](ErrorKind::blames_input), because only other settings or rights can mend it,
//! and so it ends a cluster's job. Every other is [`ErrorKind::Unavailable`].

use std::iter;

use object_store::{
    RetryError,
    client::{HttpError, HttpErrorKind},
};
use rotamax_base::{Error, ErrorKind};

use super::{answers::text_in, credentials::NoCredentials, flaw::Flaw};

/// The codes with which a store asks for the request again, under whatever status.
const PASSING_CODES: [&str; 14] = [
    "BadDigest",
    "ConditionalRequestConflict",
    "IDPCommunicationError",
    "IncompleteBody",
    "InternalError",
    "KMS.ThrottlingException",
    "OperationAborted",
    "OperationTimedOut",
    "RequestTimeout",
    "ServerBusy",
    "ServiceUnavailable",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
];
/// Only these words of the library's errors show that an answer cannot be parsed, lacks a header or ignores
/// the range.
const FAULTY_ANSWERS: [&str; 5] = [
    "invalid list response",
    "invalid multipart response",
    "Header missing",
    "non-partial response",
    "Content-Range header",
];
/// The codes with which a store refuses credentials that may be renewed.
const EXPIRED_CODES: [&str; 2] = ["ExpiredToken", "TokenRefreshRequired"];

/// Why a request has failed.
pub(super) struct Failure {
    pub error: Error,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// There is no such object.
    Missing,
    /// The store will not answer this request, though it may answer others.
    Refused,
    /// The store asks for fewer requests or is out of service, or the connection has broken.
    Passing,
    /// The credentials have expired. Their source may have new ones.
    Expired,
    /// The bucket is in another region, where the next attempt goes if the store has named it.
    Moved,
    /// The answer is not what the protocol demands.
    Faulty,
    Other,
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let (error, cause) = match (source_of::<Flaw>(&error), status_of(&error)) {
            (Some(flaw @ Flaw::Moved(_)), _) => (Error::bad_input(flaw), Cause::Moved),
            (Some(flaw @ Flaw::NoAuthorities), _) => (Error::bad_input(flaw), Cause::Other),
            (Some(Flaw::Faulty(_)), _) => (Error::unavailable(error), Cause::Faulty),
            (Some(Flaw::NotTheStore { has_served: true }), _) => {
                (Error::unavailable(error), Cause::Passing)
            }
            (Some(_), _) => (Error::unavailable(error), Cause::Other),
            (None, Some(status)) => sort_answer(status, &error),
            (None, None) => (Error::unavailable(&error), sort_lack_of_answer(&error)),
        };
        Self { error, cause }
    }
}

fn sort_answer(status: u16, error: &object_store::Error) -> (Error, Cause) {
    let body = source_of(error).and_then(RetryError::body).unwrap_or_default().as_bytes();
    let [code, message] = ["Code", "Message"]
        .map(|name| String::from_utf8_lossy(text_in(body, name).unwrap_or_default()));
    let (refusal, trouble) = (refusal(status, &code, &message), Error::unavailable(error));
    match (status, &*code) {
        (_, code) if PASSING_CODES.contains(&code) => (trouble, Cause::Passing),
        (..=407 | 410..=428, _) if source_of::<NoCredentials>(error).is_some() => {
            let problem = format!(
                "the service that gives out the credentials refuses, with status {status} {code}"
            );
            (Error::new(ErrorKind::Lapsed, problem.trim_end()), Cause::Expired)
        }
        (_, "NoSuchBucket" | "ContainerNotFound") => {
            (Error::bad_input("no such bucket"), Cause::Other)
        }
        (_, code) if EXPIRED_CODES.contains(&code) => (refusal, Cause::Expired),
        (404, _) | (_, "NoSuchKey" | "NoSuchUpload") => {
            (Error::bad_input("no such object"), Cause::Missing)
        }
        (412 | 416, _) => (changed(), Cause::Other),
        // A copy, and the end of an upload, have their errors inside a 200.
        (200 | 400 | 401 | 403 | 405 | 501, _) => (refusal, Cause::Refused),
        (408 | 409 | 429 | 499.., _) => (trouble, Cause::Passing),
        _ => (refusal, Cause::Other),
    }
}

fn sort_lack_of_answer(error: &object_store::Error) -> Cause {
    match source_of(error).map(HttpError::kind) {
        Some(HttpErrorKind::InvalidRequest) => Cause::Other,
        Some(_) => Cause::Passing,
        None if FAULTY_ANSWERS.iter().any(|it| error.to_string().contains(it)) => Cause::Faulty,
        None => Cause::Other,
    }
}

/// Returns the first of an error's sources that has this type.
pub(super) fn source_of<T: std::error::Error + 'static>(error: &object_store::Error) -> Option<&T> {
    iter::successors(Some(error as &dyn std::error::Error), |it| it.source())
        .find_map(|it| it.downcast_ref())
}

/// Returns the status with which the store has answered, if it has.
pub(super) fn status_of(error: &object_store::Error) -> Option<u16> {
    source_of(error).and_then(RetryError::status).map(|status| status.as_u16())
}

/// Whether the store has answered with this code.
pub(super) fn has_code(error: &object_store::Error, code: &str) -> bool {
    let body = source_of(error).and_then(RetryError::body).unwrap_or_default();
    text_in(body.as_bytes(), "Code") == Some(code.as_bytes())
}

/// Whether the store itself has said that the object is missing.
pub(super) fn is_no_such_key(error: &object_store::Error) -> bool {
    has_code(error, "NoSuchKey") || has_code(error, "BlobNotFound")
}

/// Gives the store's own reason, if it has given one.
fn refusal(status: u16, code: &str, message: &str) -> Error {
    let advice = match code {
        "InvalidObjectState" => "; restore the object from its archive first",
        code if EXPIRED_CODES.contains(&code) => "; renew the credentials",
        "" | "AccessDenied" => "; check the credentials, and what their policy allows",
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" => {
            "; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        }
        "AuthenticationFailed" | "AuthorizationFailure" => "; check the AZURE_* variables",
        _ => "",
    };
    let kind = match status {
        _ if EXPIRED_CODES.contains(&code) => ErrorKind::Lapsed,
        // Google and Azure answer so to a token that has expired.
        401 => ErrorKind::Lapsed,
        403 => ErrorKind::Inaccessible,
        _ => ErrorKind::BadInput,
    };
    Error::new(
        kind,
        match (status, code) {
            (400 | 401 | 403, "") => format!("access denied{advice}"),
            (_, "") => format!("the store refuses, with status {status}"),
            _ => format!(
                "the store refuses, with {code} ({}){advice}",
                message.trim_end_matches('.')
            ),
        },
    )
}

pub(super) fn changed() -> Error {
    Error::bad_input("the object changed while it was being read")
}
