//! Asks the nodes which of a job's `--shared` files they see, and keeps their answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Digest, ErrorKind, Result};
use rotamax_sources::{ListingRules, Survey};
use rotamax_wire::{ListParts, NodeName, SurveyFiles};

use super::{Context, steps::Slot};
use crate::SessionId;

/// What one node that is up has been asked, and has answered.
#[derive(Default)]
struct Inquiry {
    session: Option<SessionId>,
    slot: Slot<SurveyFiles>,
    /// Its latest answer, and when that came.
    answer: Option<(Result<Survey>, Duration)>,
    /// The memory that its next step gets.
    memory_bytes: u64,
}

/// The surveys of one job's files.
#[derive(Default)]
pub(super) struct Surveys {
    nodes: BTreeMap<NodeName, Inquiry>,
    /// The hash of the contents of each copy that has been read, by that copy's stamps.
    contents: BTreeMap<Digest, Digest>,
}

impl Surveys {
    /// Takes in the new answers. A node that has restarted may see other files, so its answer is dropped.
    pub fn collect(&mut self, cx: &mut Context) {
        let members = &cx.cluster.members;
        self.nodes.retain(|node, it| members.is_up(node) && members[node].session == it.session);
        if self.nodes.len() < members.up_count() {
            for member in members.up() {
                self.nodes.entry(member.name().clone()).or_default().session = member.session;
            }
        }
        for (node, inquiry) in &mut self.nodes {
            let Some(result) = cx.steps.collect_aside(cx.cluster, &mut inquiry.slot) else {
                continue;
            };
            let room_bytes = cx.cluster.tasks.ingest_memory_bytes(&cx.cluster.members[node]);
            let wanted_bytes = result.as_ref().err().and_then(|failure| failure.memory_bytes);
            if let Some(bytes) =
                wanted_bytes.filter(|&it| it.max(inquiry.memory_bytes) < room_bytes)
            {
                inquiry.memory_bytes = 2 * bytes.max(inquiry.memory_bytes);
                continue;
            }
            self.contents.extend(result.iter().filter_map(|it| Some((it.stamps, it.contents?))));
            inquiry.answer = Some((result.map_err(|failure| failure.error), cx.cluster.now));
        }
    }

    /// Asks each node that has no answer. It also has one node read each copy whose contents are
    /// unknown and `wanted`.
    pub fn ask(&mut self, cx: &mut Context, listing: &ListParts, wanted: impl Fn(&Survey) -> bool) {
        let running = self.nodes.values().filter(|it| !it.slot.is_idle());
        let mut being_read =
            BTreeSet::from_iter(running.filter_map(|it| Some(it.survey()?.stamps)));
        for (node, inquiry) in self.nodes.iter_mut().filter(|(_, it)| it.slot.is_idle()) {
            let reads_contents = inquiry.survey().is_some_and(|it| {
                wanted(it)
                    && !self.contents.contains_key(&it.stamps)
                    && being_read.insert(it.stamps)
            });
            if inquiry.answer.is_none() || reads_contents {
                let step = || {
                    let rules = ListingRules { reads_contents, ..listing.rules.clone() };
                    SurveyFiles { listing: ListParts { rules, ..listing.clone() } }
                };
                cx.steps.start_aside(
                    cx.cluster,
                    &mut inquiry.slot,
                    (node, inquiry.memory_bytes),
                    step,
                );
            }
        }
    }

    /// Each node that is up, with its answer if it has one. A survey has its contents if they are known.
    pub fn answers(&self) -> impl Iterator<Item = (&NodeName, Option<Result<Survey>>)> + Clone {
        let complete = |it: Survey| Survey { contents: self.contents_of(&it), ..it };
        let answer = move |it: &Inquiry| it.answer.as_ref().map(|it| it.0.clone().map(complete));
        self.nodes.iter().map(move |(node, inquiry)| (node, answer(inquiry)))
    }

    /// The nodes that have found files, with their surveys.
    pub fn found(&self) -> impl Iterator<Item = (&NodeName, Survey)> + Clone {
        self.answers().filter_map(|(node, answer)| Some((node, answer?.ok()?)))
    }

    /// The hash of the contents of these very files, if it is known.
    pub fn contents_of(&self, survey: &Survey) -> Option<Digest> {
        survey.contents.or_else(|| self.contents.get(&survey.stamps).copied())
    }

    /// Drops some answers, by their nodes and their times, so that those nodes are asked again.
    pub fn forget(&mut self, is_outdated: impl Fn(&NodeName, Duration) -> bool) {
        for (node, inquiry) in self.nodes.iter_mut().filter(|(_, it)| it.slot.is_idle()) {
            inquiry.answer.take_if(|(_, at)| is_outdated(node, *at));
        }
    }

    /// Has these nodes asked afresh.
    pub fn cancel(&mut self, nodes: &[NodeName]) {
        for (_, inquiry) in self.nodes.iter_mut().filter(|(node, _)| nodes.contains(node)) {
            (inquiry.slot, inquiry.answer) = Default::default();
        }
    }

    /// Takes a node's listing for its answer, which is older.
    pub fn note_listing(&mut self, node: &NodeName, listed: Survey, now: Duration) {
        if let Some(inquiry) = self.nodes.get_mut(node) {
            (inquiry.slot, inquiry.answer) = (Slot::default(), Some((Ok(listed), now)));
        }
    }

    /// Whether no node sees any of the files, and an outage can explain that. A machine may be down, a
    /// volume not mounted, or a file server failing.
    pub fn show_an_outage(&self, cx: &Context) -> bool {
        let mut errors = self.nodes.values().filter_map(|it| it.answer.as_ref()?.0.as_ref().err());
        let is_volume_away = errors.any(|it| {
            !matches!(it.kind, ErrorKind::BadInput | ErrorKind::NotFound | ErrorKind::NoCapacity)
        });
        cx.steps.awaits_files
            && self.found().next().is_none()
            && (is_volume_away || !cx.cluster.members.are_all_up())
    }

    /// Whether a node is still to answer.
    pub fn are_under_way(&self) -> bool {
        self.nodes.values().any(|it| it.answer.is_none() || !it.slot.is_idle())
    }
}

impl Inquiry {
    fn survey(&self) -> Option<&Survey> {
        self.answer.as_ref()?.0.as_ref().ok()
    }
}
