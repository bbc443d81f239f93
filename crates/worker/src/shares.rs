//! Shares something scarce, such as bytes of memory or places for uploads, between users.
//!
//! Each user may hold only a part, but a few users together can hold it all, and a client decides
//! how long its request lasts. So a user who holds nothing goes first, and if that user still has to
//! wait, someone else's slow request gives way. Its client then asks again. Whoever has had to give
//! way loses both privileges for a while, so that slow users cannot keep ending each other's requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::Error;
use rotamax_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::call::{CallError, Served};

/// A request that has waited for its client for less than this never gives way. It is also how long
/// a user waits before anyone gives way for the first time.
const GRACE: Duration = Duration::from_secs(1);
/// How long a user who has had to give way counts as slow.
const SLOW_FOR: Duration = Duration::from_secs(30);

/// An amount of which each user may hold only a part. A user's requests wait in turn for that
/// user's part, so however many they make, only that part stands in anyone else's way.
pub(crate) struct Shares {
    pool: Arc<Mutex<Pool>>,
    each: u32,
    by_user: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

/// The whole amount, and the requests that hold some of it or are waiting for that.
struct Pool {
    runtime: Arc<dyn Runtime>,
    free: u64,
    next_number: u64,
    claims: BTreeMap<u64, Claim>,
    /// The users who count as slow, and until when.
    slow: BTreeMap<String, Duration>,
}

struct Claim {
    user: String,
    amount: u64,
    state: State,
}

enum State {
    /// It has been waiting since this time, and is told through the channel when it need not.
    Waiting(Duration, oneshot::Sender<()>),
    Held,
    /// It is held, and since this time for as long as its client likes.
    HeldByClient(Duration),
}

/// What one request has taken, which is given back when this is dropped.
pub(crate) struct Share {
    pool: Arc<Mutex<Pool>>,
    number: u64,
    _own: OwnedSemaphorePermit,
}

/// See [`Share::excuse`].
pub(crate) struct Excuse<'a> {
    share: &'a Share,
    /// How long the client had kept the share before.
    kept_for: Option<Duration>,
}

impl Shares {
    /// One user may hold `each`, and there is enough for so many `users` to hold that much.
    pub fn new(runtime: &Arc<dyn Runtime>, each: u64, users: usize) -> Self {
        let each = u32::try_from(each).unwrap_or(u32::MAX);
        let (free, claims, slow) =
            (u64::from(each) * users as u64, BTreeMap::new(), BTreeMap::new());
        let pool = Pool { runtime: runtime.clone(), free, next_number: 0, claims, slow };
        Self { pool: Arc::new(Mutex::new(pool)), each, by_user: Mutex::default() }
    }

    /// Waits until the user may have `amount` more. An amount that is larger than a user's part
    /// takes all of that part.
    pub async fn take(&self, user: &str, amount: u64) -> Share {
        let amount = amount.min(self.each.into()) as u32;
        let own = self.part_of(user).acquire_many_owned(amount).await;
        let (share, granted) = self.claim(user, own.expect("the semaphores are never closed"));
        granted.await.expect("a claim lasts as long as its share");
        share
    }

    /// Takes one unit if that needs no waiting.
    pub fn try_take_one(&self, user: &str) -> Option<Share> {
        let (share, mut granted) = self.claim(user, self.part_of(user).try_acquire_owned().ok()?);
        granted.try_recv().ok().map(|()| share)
    }

    /// Whether anyone holds some of it.
    pub fn is_in_use(&self) -> bool {
        !self.pool.lock().unwrap().claims.is_empty()
    }

    fn claim(&self, user: &str, own: OwnedSemaphorePermit) -> (Share, oneshot::Receiver<()>) {
        let (mut pool, (grant, granted)) = (self.pool.lock().unwrap(), oneshot::channel());
        let (number, state) = (pool.next_number, State::Waiting(pool.runtime.now(), grant));
        let claim = Claim { user: user.to_owned(), amount: own.num_permits() as u64, state };
        pool.next_number += 1;
        pool.claims.insert(number, claim);
        pool.grant();
        (Share { pool: self.pool.clone(), number, _own: own }, granted)
    }

    fn part_of(&self, user: &str) -> Arc<Semaphore> {
        let mut by_user = self.by_user.lock().unwrap();
        by_user.retain(|_, part| Arc::strong_count(part) > 1);
        let new_part = || Arc::new(Semaphore::new(self.each as usize));
        by_user.entry(user.to_owned()).or_insert_with(new_part).clone()
    }
}

impl Claim {
    fn is_held(&self) -> bool {
        !matches!(self.state, State::Waiting(..))
    }
}

impl Pool {
    fn is_slow(&self, user: &str) -> bool {
        self.slow.get(user).is_some_and(|&until| self.runtime.now() < until)
    }

    /// Returns the oldest waiting claim of a user who holds nothing and is not slow.
    fn first_privileged(&self) -> Option<(&u64, &Claim)> {
        let held = self.claims.values().filter(|claim| claim.is_held());
        let holders = BTreeSet::from_iter(held.map(|claim| &claim.user));
        self.claims.iter().find(|(_, it)| !holders.contains(&it.user) && !self.is_slow(&it.user))
    }

    /// Lets waiting claims have what is free, in their turn.
    fn grant(&mut self) {
        while let Some(oldest) = self.claims.iter().find(|(_, claim)| !claim.is_held()) {
            let (&number, claim) = self.first_privileged().unwrap_or(oldest);
            let Some(free) = self.free.checked_sub(claim.amount) else { return };
            self.free = free;
            if let State::Waiting(_, grant) = self.set_state(number, State::Held) {
                // If nobody listens, the share is about to be dropped.
                let _ = grant.send(());
            }
        }
    }

    fn set_state(&mut self, number: u64, state: State) -> State {
        let claim = self.claims.get_mut(&number).expect("a claim lasts as long as its share");
        std::mem::replace(&mut claim.state, state)
    }

    /// Returns the claim that must give way now, if one must. It is the newest of a slow user, or
    /// else of the user who holds most.
    fn loser(&self) -> Option<u64> {
        let State::Waiting(waiting_since, _) = self.first_privileged()?.1.state else {
            return None;
        };
        let is_past = |since: Duration| self.runtime.now() >= since + GRACE;
        let may_lose = |(_, claim): &(&u64, &Claim)| {
            matches!(claim.state, State::HeldByClient(since) if is_past(since))
                && (is_past(waiting_since) || self.is_slow(&claim.user))
        };
        let mut amounts = BTreeMap::<&str, u64>::new();
        for claim in self.claims.values().filter(|claim| claim.is_held()) {
            *amounts.entry(&claim.user).or_default() += claim.amount;
        }
        let losers = self.claims.iter().filter(may_lose);
        let loser = losers.max_by_key(|(_, it)| (self.is_slow(&it.user), amounts[&*it.user]));
        loser.map(|(&number, _)| number)
    }

    fn note_slow(&mut self, number: u64) {
        let now = self.runtime.now();
        self.slow.retain(|_, until| now < *until);
        self.slow.insert(self.claims[&number].user.clone(), now + SLOW_FOR);
    }
}

impl Share {
    /// Runs a part of a call whose length the client decides. It fails if the call must give way.
    pub async fn unless_wanted<T>(&self, work: impl Future<Output = Served<T>>) -> Served<T> {
        self.unless_wanted_or(|| false, work).await
    }

    /// Like [`unless_wanted`](Self::unless_wanted), for a call that also holds something else, for
    /// which `is_wanted` says whether others are waiting.
    pub async fn unless_wanted_or<T>(
        &self,
        is_wanted: impl Fn() -> bool,
        work: impl Future<Output = Served<T>>,
    ) -> Served<T> {
        let (pool, number) = (|| self.pool.lock().unwrap(), self.number);
        let runtime = pool().runtime.clone();
        pool().set_state(number, State::HeldByClient(runtime.now()));
        let give_way = async {
            runtime.sleep(GRACE).await;
            while pool().loser() != Some(number) && !is_wanted() {
                runtime.sleep(GRACE / 8).await;
            }
            pool().note_slow(number);
        };
        let result = tokio::select! {
            biased;
            result = work => result,
            () = give_way => {
                Err(CallError::Broken(Error::unavailable("a slow request has given way to others")))
            }
        };
        pool().set_state(number, State::Held);
        result
    }

    /// Until the result is dropped, the call does not give way, and the time does not count against it.
    pub fn excuse(&self) -> Excuse<'_> {
        let mut pool = self.pool.lock().unwrap();
        let kept_for = match pool.set_state(self.number, State::Held) {
            State::HeldByClient(since) => Some(pool.runtime.now().saturating_sub(since)),
            _ => None,
        };
        Excuse { share: self, kept_for }
    }

    /// Whether this is all that its user holds, and that user is not slow.
    pub fn is_privileged(&self) -> bool {
        let pool = self.pool.lock().unwrap();
        let user = &pool.claims[&self.number].user;
        let held = pool.claims.values().filter(|claim| claim.user == *user && claim.is_held());
        held.count() == 1 && !pool.is_slow(user)
    }
}

impl Drop for Excuse<'_> {
    fn drop(&mut self) {
        let mut pool = self.share.pool.lock().unwrap();
        if let Some(since) = self.kept_for.map(|it| pool.runtime.now().saturating_sub(it)) {
            pool.set_state(self.share.number, State::HeldByClient(since));
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut pool = self.pool.lock().unwrap();
        if let Some(claim) = pool.claims.remove(&self.number).filter(Claim::is_held) {
            pool.free += claim.amount;
        }
        pool.grant();
    }
}

/// Runs [`Share::unless_wanted`] if there is a share. What a node asks for has none.
pub(crate) async fn unless_wanted<T>(
    share: Option<&Share>,
    work: impl Future<Output = Served<T>>,
) -> Served<T> {
    match share {
        Some(share) => Box::pin(share.unless_wanted(work)).await,
        None => work.await,
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;
    use crate::testing::World;

    #[test]
    fn only_time_that_is_not_excused_makes_a_request_give_way() {
        World::run(async |world| {
            let (runtime, shares) = (&world.runtime, Shares::new(&world.runtime, 1, 1));
            for (unexcused, gives_way) in [(GRACE / 20, false), (GRACE / 2, true)] {
                let share = shares.take("a", 1).await;
                let turns = async {
                    for _ in 0..10 {
                        runtime.sleep(unexcused).await;
                        let _excuse = share.excuse();
                        runtime.sleep(GRACE).await;
                    }
                    Ok(())
                };
                tokio::select! {
                    sent = share.unless_wanted(turns) => assert_eq!(sent.is_err(), gives_way),
                    _ = shares.take("b", 1) => panic!("the share is still held"),
                }
            }
        });
    }

    #[test]
    fn users_who_are_all_slow_do_not_keep_ending_each_others_requests() {
        World::run(async |world| {
            let shares = Shares::new(&world.runtime, 1, 2);
            let send = async |user: &str| {
                let slowly = || async {
                    world.runtime.sleep(5 * GRACE).await;
                    Ok(())
                };
                let mut attempts = 1;
                while shares.take(user, 1).await.unless_wanted(slowly()).await.is_err() {
                    attempts += 1;
                }
                attempts
            };
            let attempts = join_all(["a", "b", "c", "d", "e"].map(send)).await;
            assert_eq!(attempts.into_iter().max(), Some(2));
        });
    }
}
