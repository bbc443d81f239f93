//! Decides which nodes may list a job's `--shared` files for all.
//!
//! Machines may have their own copies, so one node's listing does not speak for the others. Every node
//! describes what it sees. Nodes that see the very same files agree at once. Copies must also have the same
//! hash of all their bytes. A node that finds nothing, as when its volume is not mounted, has no say.
//! One that sees the files and refuses them refuses the job.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_sources::Survey;
use rotamax_wire::{ListParts, NodeName};

use super::{Context, surveys::Surveys};
use crate::cluster::Cluster;

/// Once half of the nodes have answered, the others get this many times as long as that took, and as
/// many failure timeouts. One whose file system hangs is then treated as one that is down.
const PATIENCE_FOR_STRAGGLERS: u32 = 4;
/// If no node sees an admitted job's files and nothing points to an outage, machines still get this many
/// failure timeouts to return or to mount them.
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
    /// The same, for the hashes of the copies' contents.
    hashes_due_at: Option<Duration>,
    outage_seen_at: Option<Duration>,
    /// What each node saw at first, if they did not all see the same.
    first_looks: Option<BTreeMap<NodeName, Digest>>,
    /// Whether the files kept changing, so that the nodes have yet to agree on those of one listing.
    pub is_provisional: bool,
    /// Whether the wanted files are only one machine's word, so that copies which look like them must have their bytes too.
    pub is_of_a_new_pin: bool,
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

    /// The most files that any node has found.
    pub fn most_files(&self) -> u64 {
        self.surveys.found().map(|(_, it)| it.files).max().unwrap_or(0)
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
        let mut found = Vec::from_iter(found.map(|(node, survey)| (node.clone(), survey)));
        let proven = found.iter().filter(|(_, it)| is_fixed(it) == Some(true));
        let proven = Vec::from_iter(proven.map(|(node, _)| node.clone()));
        if !proven.is_empty() && !self.is_of_a_new_pin {
            return Ok(Verdict::ListOn(proven));
        } else if !has_heard_enough {
            return Ok(Verdict::Pending);
        }
        let hashed = found.iter().filter(|(_, it)| it.contents.is_some()).count();
        if hashed > 0
            && is_wait_over(cx.cluster, self.began_at, &mut self.hashes_due_at, hashed, found.len())
        {
            found.retain(|(_, it)| it.contents.is_some());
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
        if fixed.is_none() && Self::are_too_few(cx.cluster, &found) {
            let down = cx.cluster.members.note_on_those_down();
            cx.waiting_for =
                Some(format!("more machines, whose copies of its files may differ{down}"));
            // The machines that return need their time to answer.
            (self.began_at, self.stragglers_due_at, self.hashes_due_at) = (None, None, None);
            return Ok(Verdict::Pending);
        }
        let found = found.into_iter().map(|(node, _)| node);
        Ok(Verdict::ListOn(if proven.is_empty() { found.collect() } else { proven }))
    }

    /// The first node that sees the files and refuses them, with its reason.
    fn refusal(&self) -> Option<(&NodeName, Error)> {
        let mut failures = self.surveys.answers().filter_map(|(node, it)| Some((node, it?.err()?)));
        failures.find(|(_, error)| error.kind == ErrorKind::BadInput)
    }

    fn has_heard_enough(&mut self, cluster: &Cluster) -> bool {
        self.began_at.get_or_insert(cluster.now);
        let heard = self.surveys.answers().filter(|(_, answer)| answer.is_some()).count();
        is_wait_over(
            cluster,
            self.began_at,
            &mut self.stragglers_due_at,
            heard,
            cluster.members.up_count(),
        )
    }

    /// Whether too many machines are down for the copies that were `found` to speak for all, as when the first
    /// is back from a power cut. Files that two machines share are nobody's own copy.
    fn are_too_few(cluster: &Cluster, found: &[(NodeName, Survey)]) -> bool {
        let members = &cluster.members;
        let hosts_up = BTreeSet::from_iter(members.up().map(|it| &it.spec.host));
        let unheard = members.iter().filter(|it| !hosts_up.contains(&it.spec.host));
        let copies = BTreeSet::from_iter(found.iter().map(|(_, it)| it.stamps));
        let views = BTreeSet::from_iter(
            found.iter().map(|(node, it)| (it.stamps, &members[node].spec.host)),
        );
        2 * unheard.count() >= members.len() && views.len() == copies.len()
    }

    /// No node that is up has an admitted job's files.
    fn await_files(&mut self, cx: &mut Context) -> Verdict {
        let (now, timeout) = (cx.cluster.now, cx.cluster.timeouts.failure_timeout);
        let have_all_looked = self.surveys.found().count() == cx.cluster.members.len();
        if self.surveys.show_an_outage(cx) {
            self.outage_seen_at = Some(now);
        }
        let since = self.outage_seen_at.or(self.began_at);
        if have_all_looked || since.is_some_and(|it| now >= it + TIMEOUTS_FOR_A_MOUNT * timeout) {
            return Verdict::Changed;
        }
        self.surveys.forget(|_, answered_at| now >= answered_at + timeout);
        cx.waiting_for = Some("a node that sees its files".to_owned());
        Verdict::Pending
    }

    /// No node has found any files. Unless the input is bad, the listing tries again as any step does.
    fn judge_failures(&self) -> Result<Verdict> {
        let failures = self.surveys.answers().filter_map(|(node, it)| Some((node, it?.err()?)));
        let (refusals, others): (Vec<_>, Vec<_>) =
            failures.partition(|(_, it)| it.kind.blames_input() || it.kind == ErrorKind::NotFound);
        match self.refusal().or(refusals.into_iter().next()).filter(|_| others.is_empty()) {
            Some((_, unseen)) if unseen.kind != ErrorKind::BadInput => {
                Err(Error::inaccessible(unseen))
            }
            Some((_, refusal)) => Err(refusal),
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

/// Whether all `nodes` have been `heard`, or the rest have had their time. It sets `due_at` once half have.
fn is_wait_over(
    cluster: &Cluster,
    began_at: Option<Duration>,
    due_at: &mut Option<Duration>,
    heard: usize,
    nodes: usize,
) -> bool {
    let taken = began_at.map_or(Duration::ZERO, |it| cluster.now - it);
    let patience = PATIENCE_FOR_STRAGGLERS * (taken + cluster.timeouts.failure_timeout);
    heard == nodes
        || (2 * heard >= nodes && cluster.now >= *due_at.get_or_insert(cluster.now + patience))
}
