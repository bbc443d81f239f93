//! Decides which nodes may list a job's `--shared` files for all.
//!
//! Machines may have their own copies, so one node's listing does not speak for the others. Every node
//! describes what it sees. Nodes that see the very same files agree at once. Copies must also have the same
//! hash of all their bytes. A node that finds nothing, as when its volume is not mounted, has no say.
//! One that sees the files and refuses them refuses the job.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_sources::Survey;
use rotamax_wire::{ListParts, NodeName};

use super::{Context, surveys::Surveys};
use crate::cluster::Cluster;

/// Once half of the nodes have answered, the others get this many times as long as that took, and as
/// many failure timeouts. One whose file system hangs is then treated as one that is down.
const PATIENCE_FOR_STRAGGLERS: u32 = 4;
/// If no node sees an admitted job's files, machines get this many failure timeouts to return or to mount them.
pub(super) const TIMEOUTS_FOR_A_MOUNT: u32 = 10;

/// What the nodes' answers so far allow.
pub(super) enum Verdict {
    Pending,
    /// Any of these nodes may list the files.
    ListOn(Vec<NodeName>),
    /// No node has the files with which the job was admitted.
    Changed,
}

/// One search for nodes that agree.
#[derive(Default)]
pub(super) struct Agreement {
    surveys: Surveys,
    began_at: Option<Duration>,
    stragglers_due_at: Option<Duration>,
    /// What each node saw at first, if they did not all see the same.
    first_looks: Option<BTreeMap<NodeName, Digest>>,
    /// Whether the files kept changing, so that the nodes have yet to agree on those of one listing.
    pub is_provisional: bool,
    /// Whether the nodes look only at the files of one listing.
    is_of_listed_files: bool,
}

impl Agreement {
    /// The search that follows a provisional one.
    pub fn on_listed_files() -> Self {
        Self { is_of_listed_files: true, ..Self::default() }
    }

    /// Asks the nodes, and judges their answers. `fixed` describes an admitted job's files.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        listing: &ListParts,
        fixed: Option<&Survey>,
    ) -> Result<Verdict> {
        self.surveys.collect(cx);
        let mut unproven = None;
        let verdict = self.judge(cx, fixed, &mut unproven)?;
        self.surveys.ask(cx, listing, |it| Some(it.looks) == unproven);
        Ok(verdict)
    }

    pub fn into_surveys(self) -> Surveys {
        self.surveys
    }

    /// Sets `unproven` to the looks of any copies whose contents must be read.
    fn judge(
        &mut self,
        cx: &mut Context,
        fixed: Option<&Survey>,
        unproven: &mut Option<Digest>,
    ) -> Result<Verdict> {
        let has_heard_enough = self.has_heard_enough(cx.cluster);
        let is_fixed = |survey: &Survey| fixed.and_then(|fixed| fixed.has_same_bytes_as(survey));
        let found = self.surveys.found().filter(|(_, it)| is_fixed(it) != Some(false));
        let found = Vec::from_iter(found.map(|(node, survey)| (node.clone(), survey)));
        let proven = found.iter().filter(|(_, it)| is_fixed(it) == Some(true));
        if proven.clone().next().is_some() {
            return Ok(Verdict::ListOn(proven.map(|(node, _)| node.clone()).collect()));
        } else if !has_heard_enough {
            return Ok(Verdict::Pending);
        }
        let Some(fullest) = found.iter().max_by_key(|(_, it)| it.files) else {
            return if fixed.is_some() { Ok(self.await_files(cx)) } else { self.judge_failures() };
        };
        if let Some((node, refusal)) = self.refusal().filter(|_| fixed.is_none()) {
            return Err(refusal.at(format_args!(
                "the machines' copies of the --shared files differ, as {} accepts its own and {node} does not",
                fullest.0
            )));
        }
        let is_same = |(_, survey): &(_, Survey)| survey.has_same_bytes_as(&fullest.1);
        if let Some(other) = found.iter().find(|it| is_same(it) == Some(false)) {
            return self.judge_difference(fullest, other);
        } else if found.iter().any(|it| is_same(it).is_none())
            || fixed.is_some_and(|it| it.contents.is_some())
        {
            *unproven = Some(fullest.1.looks);
            return Ok(Verdict::Pending);
        }
        Ok(Verdict::ListOn(found.into_iter().map(|(node, _)| node).collect()))
    }

    /// The first node that sees the files and refuses them, with its reason.
    fn refusal(&self) -> Option<(&NodeName, Error)> {
        let mut failures = self.surveys.answers().filter_map(|(node, it)| Some((node, it?.err()?)));
        failures.find(|(_, error)| error.kind == ErrorKind::BadInput)
    }

    fn has_heard_enough(&mut self, cluster: &Cluster) -> bool {
        let (now, nodes) = (cluster.now, cluster.members.up_count());
        let taken = now - *self.began_at.get_or_insert(now);
        let heard = self.surveys.answers().filter(|(_, answer)| answer.is_some()).count();
        let due_at = now + PATIENCE_FOR_STRAGGLERS * (taken + cluster.timeouts.failure_timeout);
        heard == nodes
            || (2 * heard >= nodes && now >= *self.stragglers_due_at.get_or_insert(due_at))
    }

    /// No node that is up has an admitted job's files.
    fn await_files(&mut self, cx: &mut Context) -> Verdict {
        let (now, timeout) = (cx.cluster.now, cx.cluster.timeouts.failure_timeout);
        let have_all_looked = self.surveys.found().count() == cx.cluster.members.len();
        if have_all_looked
            || self.began_at.is_some_and(|it| now >= it + TIMEOUTS_FOR_A_MOUNT * timeout)
        {
            return Verdict::Changed;
        }
        self.surveys.forget(|_, answered_at| now >= answered_at + timeout);
        cx.waiting_for = Some("a node that sees its files".to_owned());
        Verdict::Pending
    }

    /// No node has found any files. Unless the input is bad, the listing tries again as any step does.
    fn judge_failures(&self) -> Result<Verdict> {
        let failures = self.surveys.answers().filter_map(|(node, it)| Some((node, it?.err()?)));
        let (refusals, others): (Vec<_>, Vec<_>) = failures
            .partition(|(_, it)| matches!(it.kind, ErrorKind::BadInput | ErrorKind::NotFound));
        match self.refusal().or(refusals.into_iter().next()).filter(|_| others.is_empty()) {
            Some((_, refusal)) => Err(Error::bad_input(refusal)),
            None => Ok(Verdict::ListOn(others.into_iter().map(|(node, _)| node.clone()).collect())),
        }
    }

    /// Two nodes see different files. They have looked at different times, so all are asked once more.
    /// If any then sees something new, the folder is being written to, and one listing chooses the files
    /// on which they must agree.
    fn judge_difference(
        &mut self,
        fullest: &(NodeName, Survey),
        other: &(NodeName, Survey),
    ) -> Result<Verdict> {
        let ((one, ours), (another, theirs)) = (fullest, other);
        if ours.looks != theirs.looks {
            let looks = BTreeMap::from_iter(
                self.surveys.found().map(|(node, it)| (node.clone(), it.looks)),
            );
            let Some(first) = &self.first_looks else {
                (self.first_looks, self.stragglers_due_at) = (Some(looks), None);
                self.surveys.forget(|_, _| true);
                return Ok(Verdict::Pending);
            };
            if !self.is_of_listed_files
                && first.iter().any(|(node, was)| looks.get(node).is_some_and(|is| is != was))
            {
                self.is_provisional = true;
                return Ok(Verdict::ListOn(vec![one.clone()]));
            }
        }
        let how = match ours.files == theirs.files {
            true => format!("{one} and {another} do not see the same names and bytes"),
            false => {
                format!("{one} sees {} files, and {another} sees {}", ours.files, theirs.files)
            }
        };
        Err(Error::bad_input(format!(
            "the machines' copies of the --shared files differ: {how}. Make the copies the same, and try \
             again once nothing is writing to them"
        )))
    }
}
