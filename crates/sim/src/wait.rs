//! Waits for conditions in simulated time. A wait that takes too long is reported as a hang.

use std::time::Duration;

use crate::{
    trace,
    world::executor::{now, sleep},
};

/// Without faults, anything that a tiny job needs is done well within this time.
pub const TIMEOUT: Duration = Duration::from_secs(300);

/// Waits until `holds` returns true. It is a violation if that takes more than five minutes.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    until_resolved(TIMEOUT, async || {
        (!holds().await).then(|| format!("it never happened that {what}"))
    })
    .await;
}

/// Waits until `problem` returns `None`. After `limit`, records the problem as a violation.
pub async fn until_resolved(limit: Duration, problem: impl AsyncFnMut() -> Option<String>) {
    if let Some(problem) = problem_after(limit, problem).await {
        trace::violate(format_args!("hang: {problem}"));
        std::future::pending().await
    }
}

/// Polls `problem`, less and less often, until it returns `None`. Returns the problem if it is
/// still there after `limit`.
pub async fn problem_after<T>(
    limit: Duration,
    mut problem: impl AsyncFnMut() -> Option<T>,
) -> Option<T> {
    let began = now();
    loop {
        let problem = problem().await?;
        if now() > began + limit {
            return Some(problem);
        }
        sleep(Duration::from_millis(50) + (now() - began) / 8).await;
    }
}
