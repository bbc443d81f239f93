//! Tells a cluster of another release from one in which a machine has only missed an upgrade.

use std::{collections::BTreeSet, sync::Mutex};

use rotamax_base::{Error, FormatVersion, Result};

/// What the nodes that one request has tried have shown of their releases.
pub(crate) struct Releases(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The turns of the nodes that have been called.
    tried: BTreeSet<usize>,
    refusal: Option<Error>,
    has_own_release: bool,
}

impl Releases {
    /// `has_own_release` says that a node has answered an earlier request.
    pub fn new(has_own_release: bool) -> Self {
        Self(Mutex::new(Seen { has_own_release, ..Seen::default() }))
    }

    /// Makes a call to the node whose turn it is. A node of another release counts as unavailable.
    pub async fn call<T>(
        &self,
        (turn, address): (usize, &str),
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.0.lock().unwrap().tried.insert(turn);
        let result = call.await;
        let mut seen = self.0.lock().unwrap();
        seen.has_own_release |= result.is_ok();
        result.map_err(|error| match error.message.contains(FormatVersion::REFUSED) {
            true => Error::unavailable(seen.refusal.insert(error.at(address))),
            false => error,
        })
    }

    /// A node's refusal, if at least this many nodes have been tried and none has this release.
    pub fn refusal_after(&self, nodes: usize) -> Option<Error> {
        let seen = self.0.lock().unwrap();
        seen.refusal.clone().filter(|_| !seen.has_own_release && seen.tried.len() >= nodes)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::ready};
    use rotamax_base::ErrorKind;

    use super::*;
    use crate::hedge::is_transient;

    #[test]
    fn an_earlier_answer_counts() {
        let releases = Releases::new(true);
        let refused = ready(Err::<(), _>(Error::bad_input(FormatVersion::REFUSED)));
        releases.call((0, "n1"), refused).now_or_never().unwrap().unwrap_err();
        assert_eq!(releases.refusal_after(1), None);
    }

    #[test]
    fn a_refusal_is_final_only_if_no_node_has_this_release() {
        let releases = Releases::new(false);
        let call =
            |turn, result| releases.call((turn, "n1"), ready(result)).now_or_never().unwrap();
        assert!(is_transient(&call(0, Err(Error::bad_input(FormatVersion::REFUSED))).unwrap_err()));
        assert_eq!(releases.refusal_after(2), None);
        call(1, Err(Error::unavailable("it is down"))).unwrap_err();
        let refusal = releases.refusal_after(2).unwrap();
        assert!(refusal.kind == ErrorKind::BadInput && refusal.message.contains("n1"));
        call(1, Ok(())).unwrap();
        assert_eq!(releases.refusal_after(2), None);
    }
}
