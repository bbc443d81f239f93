//! Frees the space that etcd's history takes, once etcd has refused a write for lack of it.
//!
//! etcd keeps every former value until it is told to compact them, and an operator's own etcd may
//! never be. Compaction applies to all its keys, and another program may rely on their history. So
//! a node does it only if etcd has no keys but rotamax's, and otherwise says what is needed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use etcd_client::{AlarmAction, AlarmOptions, AlarmType, Client, CompactionOptions, GetOptions};
use rotamax_base::Error;
use rotamax_worker::KEY_PREFIX;
use tokio::time::{sleep, timeout};

/// The pause after an attempt, and the time that another node's attempt is given to succeed.
const PAUSE: Duration = Duration::from_secs(5);
/// The time limit of each step that rewrites a member's database.
const STEP_TIME: Duration = Duration::from_secs(300);
const CALL_TIME: Duration = Duration::from_secs(5);

type EtcdResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Whether this is the error with which an etcd that has reached its quota refuses a write.
pub(crate) fn is_full(error: &etcd_client::Error) -> bool {
    error.to_string().contains("database space exceeded")
}

/// Makes one attempt at a time to free space in etcd, and remembers how the last one went.
#[derive(Default)]
pub(crate) struct SpaceReclaimer {
    is_busy: AtomicBool,
    needs_operator: AtomicBool,
}

impl SpaceReclaimer {
    /// Starts an attempt in the background, unless one is under way. `refuser` has just refused a
    /// write, and `members` has a client of every member. Returns the error for that write.
    pub fn reclaim(self: &Arc<Self>, refuser: Client, members: Vec<Client>) -> Error {
        if !self.is_busy.swap(true, Relaxed) {
            let this = self.clone();
            tokio::spawn(async move {
                let outcome = free_space(refuser, members).await;
                if let Err(error) = &outcome {
                    tracing::warn!("etcd is full, and this node cannot free it: {error}");
                }
                this.needs_operator.store(outcome.is_err(), Relaxed);
                sleep(PAUSE).await;
                this.is_busy.store(false, Relaxed);
            });
        }
        match self.needs_operator.load(Relaxed) {
            true => Error::no_capacity(
                "etcd is full, and rotamax has not compacted it, because other programs use it too \
                 or the attempt failed. Run `etcdctl compact REVISION`, `etcdctl defrag --cluster` and `etcdctl alarm \
                 disarm`, and give etcd --auto-compaction-retention so that it does not fill again",
            ),
            false => Error::unavailable(
                "etcd is full, and its history is being compacted. If it stays full, give it a \
                 larger --quota-backend-bytes",
            ),
        }
    }
}

async fn free_space(mut client: Client, members: Vec<Client>) -> EtcdResult<()> {
    let revision = timeout(CALL_TIME, revision_unless_shared(&mut client)).await??;
    let physical = Some(CompactionOptions::new().with_physical());
    if timeout(STEP_TIME, client.compact(revision, physical)).await?.is_err() {
        // Another node has compacted up to this revision. It may not live to do the rest.
        sleep(PAUSE).await;
    }
    let alarms =
        timeout(CALL_TIME, client.alarm(AlarmAction::Get, AlarmType::None, None)).await??;
    let alarms =
        Vec::from_iter(alarms.alarms().iter().filter(|it| it.alarm() == AlarmType::Nospace));
    if alarms.is_empty() {
        return Ok(());
    }
    // A member that is down raises the alarm again when it returns.
    for mut member in members {
        if let Ok(Ok(status)) = timeout(CALL_TIME, member.status()).await
            && status.raft_used_db_size() < status.db_size() / 10 * 9
        {
            timeout(STEP_TIME, member.defragment()).await??;
        }
    }
    for alarm in alarms {
        let mut options = AlarmOptions::new();
        options.with_member(alarm.member_id());
        let disarm = client.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options));
        timeout(CALL_TIME, disarm).await??;
    }
    tracing::warn!("etcd was full, so its history has been compacted up to revision {revision}");
    Ok(())
}

/// Returns etcd's present revision. Fails if it has keys of another program, or will not say.
async fn revision_unless_shared(client: &mut Client) -> EtcdResult<i64> {
    let counting = || GetOptions::new().with_count_only();
    let all = client.get("", Some(counting().with_all_keys())).await?;
    let revision = all.header().map_or(0, |header| header.revision());
    let own =
        client.get(KEY_PREFIX, Some(counting().with_prefix().with_revision(revision))).await?;
    match all.count() - own.count() {
        0 => Ok(revision),
        others => Err(format!("{others} of its keys are not rotamax's").into()),
    }
}
