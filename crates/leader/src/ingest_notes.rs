//! What the nodes keep about each job's ingest: which of them keep anything, and what they have
//! remembered from earlier sessions.
//!
//! A job's ingest [takes](IngestNotes::take) the receipts that it can use. Until it has decided, it
//! desires their objects, so that those are not collected as garbage first.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Digest, JobScope, Variant};
use rotamax_wire::{
    Command, IngestNote, IngestStep, JobId, ListParts, ReadingPlan, Receipt, Remembered, StepName,
};

use crate::{Action, SessionId, membership::Membership};

/// Each note that is handed on goes to this many nodes, because they keep it only in memory.
const HEIRS: usize = 2;

#[derive(Default)]
struct JobNotes {
    /// The sessions whose nodes may have notes on the job.
    sessions: BTreeSet<SessionId>,
    /// Whether the job has been ingesting since the last review.
    is_ingesting: bool,
    /// The latest plan that a node has remembered.
    plan: Option<Box<ReadingPlan>>,
    receipts: Vec<Receipt>,
    /// What nodes that are leaving have remembered, until the next review gives it to others.
    handed_on: Vec<Remembered>,
    /// The sessions that have been given some of that.
    heirs: BTreeSet<SessionId>,
}

/// The methods that name no job are about that of the current [`JobScope`].
#[derive(Default)]
pub(crate) struct IngestNotes {
    jobs: BTreeMap<JobId, JobNotes>,
    /// What nodes have remembered whose copies are not listed yet.
    held_back: BTreeMap<SessionId, Vec<(JobId, Remembered)>>,
    has_ingest_ended: bool,
    /// The nodes take turns at keeping what is handed on.
    last_heir: usize,
}

fn current_job() -> JobId {
    JobScope::current().job().unwrap_or_default()
}

/// Only a node that leaves hands on its listing, because only it hands on all that it has made of the files.
fn is_listing(remembered: &Remembered) -> bool {
    matches!(remembered, Remembered::Receipt(it) if it.name.kind == ListParts::NAME)
}

impl IngestNotes {
    fn current(&mut self) -> &mut JobNotes {
        self.jobs.entry(current_job()).or_default()
    }

    /// Keeps what a node has remembered until the node [is up](Self::mark_up).
    pub fn add(&mut self, session: SessionId, job: JobId, remembered: Remembered) {
        self.held_back.entry(session).or_default().push((job, remembered));
    }

    /// Takes what a node that is leaving remembers, for a node that stays.
    pub fn hand_on(&mut self, job: JobId, remembered: Remembered) {
        self.jobs.entry(job).or_default().handed_on.push(remembered);
    }

    /// Takes the receipt of a step that the leader's own node has run, for another node.
    pub fn hand_on_receipt(&mut self, receipt: Receipt) {
        let remembered = Remembered::Receipt(Box::new(receipt));
        if !is_listing(&remembered) {
            self.hand_on(current_job(), remembered);
        }
    }

    /// Offers the jobs what a node has remembered, now that it has reported all its copies. If the node
    /// `leads`, that is handed on too, because the next leader is elected when this one has gone.
    pub fn mark_up(&mut self, session: SessionId, leads: bool) {
        for (job, remembered) in self.held_back.remove(&session).unwrap_or_default() {
            let notes = self.jobs.entry(job).or_default();
            notes.sessions.insert(session);
            notes.handed_on.extend((leads && !is_listing(&remembered)).then(|| remembered.clone()));
            match remembered {
                Remembered::Plan(plan) => {
                    notes.plan =
                        notes.plan.take().into_iter().chain([plan]).max_by_key(|it| it.made_at)
                }
                Remembered::Receipt(receipt) => notes.receipts.push(*receipt),
            }
        }
    }

    /// Returns whether notes that had been handed on may have gone with the session.
    pub fn end_session(&mut self, session: SessionId) -> bool {
        self.held_back.remove(&session);
        self.jobs.values_mut().for_each(|notes| _ = notes.sessions.remove(&session));
        self.jobs.values_mut().filter_map(|notes| notes.heirs.take(&session)).count() > 0
    }

    /// Call it whenever the job's ingest is advanced.
    pub fn note_ingesting(&mut self) {
        self.current().is_ingesting = true;
    }

    /// Call it when a data set has been stored.
    pub fn note_end_of_ingest(&mut self) {
        self.has_ingest_ended = true;
    }

    /// Whether a data set has been stored since the last call.
    pub fn take_end_of_ingest(&mut self) -> bool {
        std::mem::take(&mut self.has_ingest_ended)
    }

    /// Notes that a node will keep something about the job.
    pub fn note_keeper(&mut self, session: SessionId) {
        self.current().sessions.insert(session);
    }

    /// Returns the action that gives a node this note on the job.
    pub fn tell(&mut self, session: SessionId, note: IngestNote) -> Action {
        self.note_keeper(session);
        Action::Command(session, Command::Ingest(current_job(), note))
    }

    /// The latest plan for the job that any node has remembered.
    pub fn plan(&self) -> Option<&ReadingPlan> {
        self.jobs.get(&current_job())?.plan.as_deref()
    }

    /// The job's receipts that have been neither taken nor dropped.
    pub fn receipts(&self) -> &[Receipt] {
        self.jobs.get(&current_job()).map_or(&[], |notes| &notes.receipts)
    }

    /// Those receipts of all the jobs.
    pub fn all_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.jobs.values().flat_map(|notes| &notes.receipts)
    }

    /// Removes the job's receipts for steps of the kind `S`, and returns those with these inputs.
    pub fn take<S: Variant<Of = IngestStep>>(
        &mut self,
        inputs: Digest,
    ) -> Vec<(StepName, S::Reply)> {
        let of_kind = self.current().receipts.extract_if(.., |it| it.name.kind == S::NAME);
        let matching = of_kind.filter(|it| it.name.inputs == inputs);
        matching.filter_map(|it| Some((it.name, S::unwrap(it.output).ok()?))).collect()
    }

    /// Returns the output of one of the job's steps of the kind `S` with these inputs, and keeps its receipt.
    pub fn find<S: Variant<Of = IngestStep>>(&self, inputs: Digest) -> Option<S::Reply> {
        let is_it = |it: &&Receipt| it.name.inputs == inputs && it.name.kind == S::NAME;
        S::unwrap(self.receipts().iter().find(is_it)?.output.clone()).ok()
    }

    /// Drops the job's remaining receipts.
    pub fn drop_receipts(&mut self) {
        self.current().receipts = Vec::new();
    }

    /// Has the nodes forget the jobs that have not been ingesting since the last call. What has been handed
    /// on about the other jobs is shared out among the nodes that stay.
    pub fn review(&mut self, members: &Membership, actions: &mut Vec<Action>) {
        let has_ended = |_: &_, notes: &mut JobNotes| !std::mem::take(&mut notes.is_ingesting);
        for (job, notes) in self.jobs.extract_if(.., has_ended) {
            let end = |session| Action::Command(session, Command::Ingest(job, IngestNote::Ended));
            actions.extend(notes.sessions.into_iter().map(end));
        }
        for (&job, notes) in self.jobs.iter_mut().filter(|it| !it.1.handed_on.is_empty()) {
            // The notes are needed only once this leader has gone, and its node's memory with it.
            let heirs = members.staying().filter(|it| it.name() != members.leader());
            let heirs = Vec::from_iter(heirs.filter_map(|it| it.session));
            for remembered in notes.handed_on.extract_if(.., |_| !heirs.is_empty()) {
                self.last_heir = (self.last_heir + 1) % heirs.len();
                let chosen = heirs.iter().cycle().skip(self.last_heir);
                for &heir in chosen.take(HEIRS.min(heirs.len())) {
                    notes.sessions.insert(heir);
                    notes.heirs.insert(heir);
                    let note = IngestNote::HandedOn(remembered.clone());
                    actions.push(Action::Command(heir, Command::Ingest(job, note)));
                }
            }
        }
    }
}
