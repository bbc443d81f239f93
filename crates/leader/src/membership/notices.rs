//! The order of the members' [notices](Notice), which says whose machines are the likeliest to go.

use rotamax_wire::{Command, NodeName, Notice};

use super::{Member, Membership};
use crate::Action;

impl Membership {
    /// The notice that a node with this one would get if an admin drained it now.
    pub fn notice_after(&self, notice: Notice) -> Notice {
        let number = Notice::next_number(notice.number, self.latest_notice, true);
        Notice { number, is_fresh_for: self.timeouts.forget }
    }

    /// Takes the notice of a node that has just joined, and tells the nodes the latest number if it is news to
    /// them.
    pub fn set_notice(&mut self, node: &NodeName, notice: Notice, actions: &mut Vec<Action>) {
        let Notice { number, is_fresh_for } = notice;
        if !is_fresh_for.is_zero() {
            tracing::info!(
                "{node} is back after a drain, so for {is_fresh_for:.0?} copies avoid it"
            );
        }
        let fresh_until = self.now.saturating_add(is_fresh_for);
        let member = self.get_mut(node);
        (member.notice, member.notice_is_fresh_until) = (number, fresh_until);
        let has_risen = Notice::turn_of(number) > self.latest_notice;
        self.latest_notice = self.latest_notice.max(Notice::turn_of(number));
        if self.latest_notice > 0 {
            let unaware = self.iter().filter(|it| has_risen || it.name() == node);
            let tell =
                |session| Action::Command(session, Command::LatestNotice(self.latest_notice));
            actions.extend(unaware.filter_map(|it| it.session).map(tell));
        }
    }

    /// The number of the member's notice while that is fresh, and otherwise 0. A member gets only the copies
    /// that no machine with a lower such number can take.
    pub fn fresh_notice(&self, member: &Member) -> u64 {
        if member.notice_is_fresh_until > self.now { member.notice } else { 0 }
    }
}
