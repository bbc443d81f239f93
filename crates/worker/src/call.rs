//! Helpers for the serving side of a call.
//!
//! A component that serves a request sends only its successful replies. If it returns
//! [`CallError::Refused`], `Node::serve` sends that error to the caller.

use rotamax_base::{Error, Result, Variant};
use rotamax_runtime::{Connection, Responder};

/// Why a call was not served to its end.
#[derive(Debug)]
pub(crate) enum CallError {
    /// The caller is waiting for a reply, and gets this error. The connection stays usable.
    Refused(Error),
    /// The connection has failed, or is in the middle of a message, and must be closed.
    Broken(Error),
}

/// Closing the connection is always safe, so that is what `?` does with a plain error.
impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        Self::Broken(error)
    }
}

/// The result of serving a call, or a part of one.
pub(crate) type Served<T = ()> = Result<T, CallError>;

/// Runs `work` while telling the caller to go on waiting. If the work fails, the call is refused.
pub(crate) async fn wait_for<T>(
    connection: &mut Connection,
    work: impl Future<Output = Result<T>>,
) -> Served<T> {
    connection.keep_waiting(work).await?.map_err(CallError::Refused)
}

/// Does what [`wait_for`] does, and then sends the result of `work` as the reply.
pub(crate) async fn reply_with<R: Variant>(
    connection: &mut Responder<'_, R>,
    work: impl Future<Output = Result<R::Reply>>,
) -> Served {
    let reply = wait_for(connection, work).await?;
    Ok(connection.reply(Ok(reply)).await?)
}
