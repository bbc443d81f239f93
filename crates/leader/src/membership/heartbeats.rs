//! Suspects the members whose heartbeats have stopped, and tells their peers.

use std::{sync::Arc, time::Duration};

use rotamax_wire::{Command, NodeMetrics, NodeName};

use super::{Member, Membership};
use crate::{
    Action,
    throughput::{median, slow_links},
};

const SUSPECTED_AFTER_HEARTBEATS: u32 = 3;
/// Announcements of the nodes that are back are spaced this far apart for each session. Hundreds of
/// nodes that return together then cost each session a few messages, and not one for each.
const ANNOUNCEMENT_INTERVAL_PER_SESSION: Duration = Duration::from_micros(100);

impl Membership {
    /// Records what a node's clock shows now.
    pub fn note_clock(&mut self, node: &NodeName, unix_time: Duration) {
        self.get_mut(node).clock_origin = Some(unix_time.saturating_sub(self.now));
    }

    /// Records a heartbeat, and returns whether it has cleared a suspicion.
    pub fn heartbeat(&mut self, node: &NodeName, metrics: NodeMetrics) -> bool {
        let (now, usual_share) = (self.now, self.usual_processor_share);
        let member = self.get_mut(node);
        if let Some((before, then)) = member.metrics.replace((metrics, now)) {
            member.moving_average.observe(&before, &metrics, (now - then).as_secs_f64());
            let work = [before.processor, metrics.processor];
            member.processor_share.observe(work, member.spec.threads, then..now, usual_share);
        }
        let was_suspected = member.suspected_since.take().is_some();
        if was_suspected {
            member.cleared_at = Some(now);
        }
        self.note_return(node);
        was_suspected
    }

    /// Says that heartbeats which were sent after this time may still be waiting for the leader. With `None`, none is.
    pub fn set_heard_until(&mut self, time: Option<Duration>) {
        self.heard_until = time;
    }

    /// Suspects the nodes that have missed several heartbeats, and tells the other nodes to give up
    /// their transfers with them. It also tells them which nodes are back. Returns whether there is
    /// a new suspect.
    ///
    /// Call it after each batch of events. It looks at the members four times a heartbeat.
    pub fn find_suspected_nodes(&mut self, actions: &mut Vec<Action>) -> bool {
        let (now, limit) = (self.now, self.silence_limit());
        if now >= self.next_announcement_of_returns {
            self.announce_returns(actions);
        }
        if now < self.next_heartbeat_check {
            return false;
        }
        self.next_heartbeat_check = now + self.timeouts.heartbeat() / 4;
        let heard_until = self.heard_until.unwrap_or(now);
        let silent = self.up().filter(|member| member.is_silent(heard_until, limit));
        // If most nodes seem silent, it is more likely that the leader itself has been held up.
        if 2 * silent.clone().count() > self.up_count() {
            return false;
        }
        let new_suspects: Arc<[NodeName]> =
            silent.filter(|it| !it.is_suspected()).map(Member::name).cloned().collect();
        if new_suspects.is_empty() {
            return false;
        }
        // A node's earlier return must not be announced after this suspicion.
        self.announce_returns(actions);
        for node in new_suspects.iter() {
            tracing::warn!("{node} has missed its heartbeats");
            self.get_mut(node).suspected_since = Some(now);
            self.announced_suspects.insert(node.clone());
        }
        let sessions = self.iter().filter(|it| !it.is_suspected()).filter_map(|it| it.session);
        let warning = Command::PeersAreSuspected(new_suspects);
        actions.extend(sessions.map(|session| Action::Command(session, warning.clone())));
        true
    }

    pub(super) fn silence_limit(&self) -> Duration {
        SUSPECTED_AFTER_HEARTBEATS * self.timeouts.heartbeat()
    }

    /// Notes that the nodes must hear that `node` is back, if they were told that it was suspected.
    pub(super) fn note_return(&mut self, node: &NodeName) {
        self.unannounced_returns.extend(self.announced_suspects.take(node));
    }

    /// Sends every session one list, which they all share, of the nodes that are back.
    fn announce_returns(&mut self, actions: &mut Vec<Action>) {
        if self.unannounced_returns.is_empty() {
            return;
        }
        let news = Command::PeersAreBack(self.unannounced_returns.drain(..).collect());
        actions.extend(self.sessions().map(|session| Action::Command(session, news.clone())));
        self.next_announcement_of_returns =
            self.now + ANNOUNCEMENT_INTERVAL_PER_SESSION * self.sessions.len() as u32;
    }

    /// Finds the usual share of a processor, and has the slowed members that are idle measured again.
    pub fn review_processor_shares(&mut self, actions: &mut Vec<Action>) {
        let shares = self.up().filter_map(|member| member.processor_share.roughly());
        self.usual_processor_share = median(shares.collect()).unwrap_or(0.0);
        for member in self.members.values_mut() {
            let probe = member.processor_share.take_probe(self.now, self.timeouts.heartbeat());
            let command = member.session.zip(probe.map(Command::ProbeProcessor));
            actions.extend(command.map(|(session, command)| Action::Command(session, command)));
        }
    }

    /// Marks the members whose links have lately been much slower than the others', or are known to be.
    pub fn find_slow_links(&mut self, is_known: impl Fn(&NodeName) -> bool) {
        let averages = Vec::from_iter(self.iter().map(|it| (&it.moving_average, it.spec.threads)));
        let are_slow = slow_links(&averages);
        for (member, is_slow) in self.members.values_mut().zip(are_slow) {
            member.has_slow_link = is_slow || is_known(member.name());
        }
    }
}
