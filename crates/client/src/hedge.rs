//! Retries and hedged requests.
//!
//! To *hedge* is to ask a second node while the first has not yet answered. Until a call times out,
//! a paused node looks just like a busy one, and that is too long to wait when another could
//! answer.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::Runtime;

/// Whether another node, or the same node later, might succeed where this error came.
pub fn is_transient(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Fenced | ErrorKind::Damaged)
}

/// Returns the first result of any attempt that is not a transient error. Each attempt is started
/// when the one before it has failed, or has been silent until `delay` has ended.
pub async fn first_response<T, F: Future<Output = Result<T>>, D: Future<Output = ()>>(
    delay: impl Fn() -> D,
    attempts: Vec<F>,
) -> Result<T> {
    let mut waiting = attempts.into_iter();
    let mut running = FuturesUnordered::new();
    let mut failure = Error::unavailable("there is no node to ask");
    loop {
        running.extend(waiting.next());
        tokio::select! {
            biased;
            finished = running.next() => match finished {
                Some(Err(error)) if is_transient(&error) => failure = error,
                Some(answer) => return answer,
                None => return Err(failure),
            },
            () = async { delay().await }, if waiting.len() > 0 => {}
        }
    }
}

/// The pauses between retries. They are short at first, because most outages are short.
pub struct Backoff(Duration);

impl Backoff {
    const LONGEST: Duration = Duration::from_millis(250);

    pub fn new() -> Self {
        Self(Duration::from_millis(20))
    }

    pub async fn pause(&mut self, runtime: &dyn Runtime) {
        runtime.sleep(self.0).await;
        self.0 = (self.0 * 2).min(Self::LONGEST);
    }
}
