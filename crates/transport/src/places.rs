//! Shares a listener's places for clients between the users.
//!
//! One user may have every place while nobody else wants one, because an honest program with many
//! threads opens many connections. When all are taken, a newcomer gets a place from whoever has the
//! most.

use std::collections::{BTreeMap, VecDeque};

use tokio::task::JoinHandle;

/// The callers that are not known users have at most this many places between them. They need one
/// only for as long as it takes to tell them so.
const MAX_STRANGERS: usize = 64;

/// The tasks that serve clients' connections, by user and oldest first. All strangers count as the
/// one user `None`, because whoever has the clients' authority's key can make up any number of
/// names.
pub(crate) struct Places {
    most: usize,
    tasks: BTreeMap<Option<String>, VecDeque<JoinHandle<()>>>,
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: BTreeMap::new() }
    }

    /// Spawns `serve` if the user can be given a place, and returns whether they could.
    pub fn spawn(
        &mut self,
        user: Option<String>,
        serve: impl Future<Output = ()> + Send + 'static,
    ) -> bool {
        self.tasks.retain(|_, tasks| {
            tasks.retain(|task| !task.is_finished());
            !tasks.is_empty()
        });
        let own = self.tasks.get(&user).map_or(0, VecDeque::len);
        let is_full = self.tasks.values().map(VecDeque::len).sum::<usize>() >= self.most;
        if is_full || (user.is_none() && own >= MAX_STRANGERS) {
            // Strangers give way to everyone, including newer strangers, and nobody gives way to
            // them.
            let may_lose = |(owner, tasks): &(&Option<String>, &mut VecDeque<_>)| {
                owner.is_none() || (user.is_some() && tasks.len() > own + 1)
            };
            let losers = self.tasks.iter_mut().filter(may_lose);
            let loser = losers.max_by_key(|(owner, tasks)| (owner.is_none(), tasks.len()));
            let Some(oldest) = loser.and_then(|(_, tasks)| tasks.pop_front()) else { return false };
            oldest.abort();
        }
        self.tasks.entry(user).or_default().push_back(tokio::spawn(serve));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(places: &mut Places, user: Option<&str>, count: usize) -> usize {
        let mut spawn = || places.spawn(user.map(str::to_owned), std::future::pending());
        (0..count).filter(|_| spawn()).count()
    }

    #[tokio::test]
    async fn strangers_have_few_places_and_users_end_up_with_equal_shares() {
        let places = &mut Places::new(120);
        assert_eq!(take(places, None, 500), 500);
        assert_eq!(places.tasks[&None].len(), MAX_STRANGERS);
        assert_eq!(take(places, Some("ann"), 500), 120);
        assert_eq!(take(places, None, 1), 0);
        assert_eq!(take(places, Some("bob"), 500), 60);
        assert_eq!(take(places, Some("cy"), 500), 40);
        assert!(places.tasks.values().all(|tasks| tasks.len() == 40));
    }
}
