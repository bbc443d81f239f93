//! Judges callers by what the latest leader has said, and passes their requests on to the leader.

use std::sync::Arc;

use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_wire::{
    Ask, ChargeUpload, ClientRequest, ClientResponse, FencingToken, Object, Report, Users,
    Withdrawal,
};

use super::{Follower, State};
use crate::reports::Reports;

/// A piece whose owner has a quota waits this many failure timeouts for a slow leader to count it.
const TIMEOUTS_TO_CHARGE: u32 = 5;

impl Follower {
    /// Returns whether a leader has told this process who the users are.
    pub fn knows_users(&self) -> bool {
        self.state().users.is_some()
    }

    /// Fails if the caller is a user whose certificate is not valid now.
    pub fn admit(&self, caller: &Caller) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let (state, now) = (self.state(), self.runtime.unix_time().as_secs());
        match state.users.as_ref().map(|users| users.admit(certificate, now)) {
            Some(Ok(())) => Ok(()),
            Some(Err(denied)) if state.leader.is_some() => Err(denied),
            // Without a leader the list may lack a new user, so the client should try another node.
            _ => Err(Error::unavailable(format!(
                "{} cannot check the certificate, because it has no leader at the moment",
                self.spec.peer.name
            ))),
        }
    }

    /// Fails if this node has been without a leader for so long that it must serve no user's data,
    /// because it would not have heard of a revocation.
    pub fn check_users_are_recent(&self) -> Result<()> {
        let limit = self.timeouts.users_trusted_for();
        match self.state().users_confirmed_at {
            Some(since) if self.runtime.now() > since + limit => Err(Error::unavailable(format!(
                "{} cannot check the certificate, because it has had no leader for over {} s",
                self.spec.peer.name,
                limit.as_secs()
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether a leader has said that the caller's certificate is revoked.
    pub fn is_revoked(&self, caller: &Caller) -> bool {
        let Caller::User(certificate) = caller else { return false };
        self.state().users.as_ref().is_some_and(|users| users.has_revoked(certificate))
    }

    /// Fails if the task that wants to write here was started by an earlier leader.
    pub fn check_writer(&self, token: FencingToken) -> Result<()> {
        let term = self.state().term;
        match token.term < term {
            true => Err(self.counters.reject(format!("a write under token {token}"))),
            false => Ok(()),
        }
    }

    /// Passes a client's request to the leader, on whichever node that is.
    pub async fn ask_leader(
        &self,
        caller: Caller,
        request: ClientRequest,
    ) -> Result<ClientResponse> {
        Ok(self.ask_leader_with_progress(caller, Ask::new(request), || ()).await?.0)
    }

    /// Like [`Self::ask_leader`], and runs `on_coming` if a long response is on its way from another node.
    /// The response comes with the cluster that has given it.
    pub async fn ask_leader_with_progress(
        &self,
        caller: Caller,
        ask: Ask,
        on_coming: impl Fn() + Sync,
    ) -> Result<(ClientResponse, Option<u64>)> {
        let leader = self.state().leader.clone();
        match leader.filter(|_| !self.driver.is_leading()) {
            Some(leader) => {
                let ask = ask.passed_on_for(caller);
                let reply = self.peers.dialer().call_with_progress(&leader, ask, on_coming).await?;
                Ok((reply.response?, reply.cluster))
            }
            None => self.ask_own_leader(caller, ask).await,
        }
    }

    /// Passes a request to the leader if it runs on this node, and otherwise fails. Use it for a
    /// request that another node has passed on, so that no request can go round in a circle.
    pub async fn ask_own_leader(
        &self,
        caller: Caller,
        ask: Ask,
    ) -> Result<(ClientResponse, Option<u64>)> {
        self.state().requests_for_own_leader += 1;
        let Some(handle) = self.driver.handle() else { return Err(self.why_no_leader().await) };
        // The client goes on to its other nodes, one of which may be in its own cluster.
        if ask.cluster.is_some_and(|meant| meant != handle.cluster()) {
            return Err(Error::unavailable(
                "a node that this client knows is now in another cluster, whose jobs have other \
                 numbers. If that is the cluster that you mean, connect again",
            ));
        }
        self.driver.check_state_answers()?;
        Ok((handle.ask(caller, ask.client_request).await?, Some(handle.cluster())))
    }

    /// Fails if the leader says that `bytes` more would exceed the caller's quota. If no leader
    /// answers, the upload goes on only if the caller is known to have no quota. Otherwise their
    /// client tries another node, or waits for a leader.
    pub async fn charge_upload(
        &self,
        caller: Caller,
        upload: u64,
        piece: Object,
        begun_bytes: u64,
    ) -> Result<()> {
        let needs_answer = self.may_have_quota(&caller);
        let timeouts = if needs_answer { TIMEOUTS_TO_CHARGE } else { 1 };
        let (node, bytes) = (self.spec.peer.name.clone(), piece.file_bytes());
        let response =
            self.ask_leader(caller, ChargeUpload { upload, node, bytes, begun_bytes }.into());
        match self.runtime.within(timeouts * self.timeouts.failure_timeout, response).await {
            Err(error) if needs_answer || error.kind != ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        }
    }

    fn may_have_quota(&self, caller: &Caller) -> bool {
        let is_recent = self.check_users_are_recent().is_ok();
        let state = self.state();
        let Some(users) = state.users.as_ref().filter(|_| is_recent) else { return true };
        state.has_default_quota
            || users.get(caller.name()).is_some_and(|user| user.quota_bytes.is_some())
    }

    pub(super) fn set_users(&self, users: Arc<Users>, has_default_quota: bool, reports: &Reports) {
        self.note_withdrawals(&users);
        let mut state = self.state();
        (state.users, state.has_default_quota) = (Some(users), has_default_quota);
        state.users_confirmed_at.get_or_insert(self.runtime.now());
        state.reports = Some(reports.clone());
        self.apply_withdrawals(&mut state);
        reports.send(Report::UsersTaken);
    }

    /// Takes the withdrawals that an operator has noted, which count even if etcd needs no recovery.
    pub fn learn_withdrawals(&self, withdrawals: &[Withdrawal]) {
        let mut state = self.state();
        let new = Vec::from_iter(
            withdrawals.iter().filter(|it| !state.withdrawals.contains(it)).cloned(),
        );
        state.withdrawals.extend(new);
        self.apply_withdrawals(&mut state);
    }

    /// Refuses each withdrawn certificate that the leader's list accepts, and tells the leader. Its records may
    /// be from a backup, which nothing else shows if etcd was restored together with the nodes.
    fn apply_withdrawals(&self, state: &mut State) {
        let State { users: Some(users), reports: Some(reports), withdrawals, .. } = state else {
            return;
        };
        let mut missing = Vec::new();
        for withdrawal in withdrawals.iter().filter(|it| Some(it.cluster) == self.store.cluster()) {
            if let Some(revoked) = withdrawal.missing_from(users) {
                Arc::make_mut(users).insert(revoked);
                missing.push(withdrawal.clone());
            }
        }
        if !missing.is_empty() {
            reports.send(Report::Withdrawn(missing));
        }
    }

    /// See [`rotamax_wire::AskReply::contacts`].
    pub fn contacts(&self) -> Arc<[Arc<str>]> {
        self.state().contacts.clone()
    }

    /// Has the machine note those withdrawals in a new list of users that the last list did not show.
    fn note_withdrawals(&self, users: &Users) {
        let Some(cluster) = self.store.cluster() else { return };
        let last = self.state().users.clone().unwrap_or_default();
        let changed = users.iter().filter(|&it| last.get(&it.certificate.name) != Some(it));
        let news = Vec::from_iter(changed.flat_map(|it| Withdrawal::of_user(cluster, users, it)));
        if !news.is_empty() {
            let machine = self.machine.clone();
            self.runtime.spawn_blocking(Box::new(move || {
                if let Err(error) = machine.note_withdrawals(&news) {
                    tracing::warn!("cannot note a revocation among the credentials: {error}");
                }
            }));
        }
    }

    /// Answers [`rotamax_wire::NoteWithdrawals`]. The caller gives only a name, so it can have nothing noted
    /// that the leader has not decided.
    pub async fn note_withdrawals_of(&self, name: &str) -> Result<Vec<Withdrawal>> {
        let users = self.state().users.clone().unwrap_or_default();
        let user = self.store.cluster().zip(users.get(name));
        let made = user.map_or(Vec::new(), |(id, user)| Withdrawal::of_user(id, &users, user));
        let machine = self.machine.clone();
        self.runtime.blocking(move || machine.note_withdrawals(&made).map(|()| made)).await
    }

    async fn why_no_leader(&self) -> Error {
        let mut obstacle = self.state().obstacle.clone();
        // A recovery may have ended since this node last looked, and the client would not try
        // again.
        if obstacle.as_ref().is_some_and(|it| it.kind == ErrorKind::NeedsRecovery) {
            obstacle = self.records.check_alarm().await.err();
        }
        let name = &self.spec.peer.name;
        match obstacle {
            // Nothing is wrong with the client's request, and it succeeds once etcd has space again.
            Some(full) if full.kind == ErrorKind::NoCapacity => Error::unavailable(full),
            // Nor with this. Another node may lead, so the client must go on to the others.
            Some(stray) if stray.message == crate::leader_driver::OTHER_CLUSTERS_DISK => {
                Error::unavailable(stray).at(name)
            }
            Some(obstacle) => obstacle,
            None => {
                let why = self.state().trouble_with_state.as_ref().map(|it| format!(": {it}"));
                Error::unavailable(format!(
                    "{name} has no leader at the moment{}",
                    why.unwrap_or_default()
                ))
            }
        }
    }
}
