//! Shares something scarce, such as bytes of memory or places for uploads, between users.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An amount of which each user may hold only a part. A user's requests wait in turn for that
/// user's part, so however many they make, only that part stands in anyone else's way.
pub(crate) struct Shares {
    all: Arc<Semaphore>,
    each: u32,
    by_user: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

/// What one request has taken, which is given back when this is dropped.
pub(crate) struct Share {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Shares {
    /// One user may hold `each`, and there is enough for so many `users` to hold that much.
    pub fn new(each: u64, users: usize) -> Self {
        let each = u32::try_from(each).unwrap_or(u32::MAX);
        let all = Arc::new(Semaphore::new(each as usize * users));
        Self { all, each, by_user: Mutex::default() }
    }

    /// Waits until the user may have `amount` more. An amount that is larger than a user's part
    /// takes all of that part.
    pub async fn take(&self, user: &str, amount: u64) -> Share {
        let amount = amount.min(self.each.into()) as u32;
        let own = self.part_of(user).acquire_many_owned(amount).await;
        let common = self.all.clone().acquire_many_owned(amount).await;
        Share { _permits: [own, common].map(|it| it.expect("the semaphores are never closed")) }
    }

    /// Takes one unit if that needs no waiting.
    pub fn try_take_one(&self, user: &str) -> Option<Share> {
        let own = self.part_of(user).try_acquire_owned().ok()?;
        Some(Share { _permits: [own, self.all.clone().try_acquire_owned().ok()?] })
    }

    fn part_of(&self, user: &str) -> Arc<Semaphore> {
        let mut by_user = self.by_user.lock().unwrap();
        by_user.retain(|_, part| Arc::strong_count(part) > 1);
        let new_part = || Arc::new(Semaphore::new(self.each as usize));
        by_user.entry(user.to_owned()).or_insert_with(new_part).clone()
    }
}
