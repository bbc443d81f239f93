//! Has each staged part read back, and its hash compared with the one that its writer has reported.
//!
//! Another machine than the writer does that, which shows that the part has reached the shared folder whole. A
//! part that fails is scored again. Local answers can only be read back on their own machine.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_model::AnswerFolder;
use rotamax_wire::{AnswerPlace, CheckAnswers, NodeName};

use super::{
    ScoringJob,
    parts::Parts,
    plan::{Site, members_of},
    writers::{Writers, needs_witness},
};
use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler, is_spared},
};

/// One step reads at most this many parts.
const MOST_PARTS_AT_ONCE: usize = 64;
/// A step's buffers take at most this much.
const MEMORY_BYTES: u64 = 4 << 20;
/// The job fails once one part has failed this many checks.
const MOST_FAILURES: u32 = 8;

/// Staged files, each with its number and its hash.
type Files = Vec<(u32, Digest)>;

/// One node's step, and the folder and the writer's machine of its files.
struct Check {
    slot: Slot<CheckAnswers>,
    folder: Site,
    host: String,
    files: Files,
}

/// The checks of one job's parts.
#[derive(Default)]
pub(super) struct Checks {
    /// The files that no step has, by their folders and their writers' machines. No entry is empty.
    waiting: BTreeMap<Site, BTreeMap<String, Files>>,
    running: BTreeMap<NodeName, Check>,
    /// The parts that have failed, and are scored again once no check is left.
    spoilt: Vec<u32>,
    failures: BTreeMap<u32, u32>,
}

impl Checks {
    /// Returns whether every part has passed. Call it only while all the parts are done.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        (job, place): (ScoringJob, &AnswerPlace),
        (parts, writers): (&mut Parts, &mut Writers),
    ) -> Result<bool> {
        for (folder, number, file) in parts.take_unchecked(job) {
            self.files_of(folder, file.host).push((number, file.digest));
        }
        self.collect(cluster, steps, place, writers)?;
        if !steps.has_output_faults() {
            for folder in Vec::from_iter(self.waiting.keys().cloned()) {
                self.start(cluster, steps, (place, &folder), writers);
            }
        }
        if !self.waiting.is_empty() || !self.running.is_empty() {
            return Ok(false);
        }
        self.spoilt.drain(..).for_each(|part| parts.replace_file(part));
        Ok(parts.are_done())
    }

    pub fn are_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// What keeps any check from running, in words that follow "waiting for".
    pub fn waiting_for(&self, cluster: &Cluster, writers: &Writers) -> Option<String> {
        let (folder, by_host) = self.waiting.first_key_value().filter(|_| !self.are_running())?;
        let members = members_of(cluster, folder);
        if let (Some(nodes), []) = (folder, &members[..]) {
            return Some(format!("{}, which is down and has some of the files", nodes[0]));
        }
        let (host, _) = by_host.first_key_value()?;
        let mut others = members.iter().filter(|it| it.spec.host != *host);
        (needs_witness(cluster, folder)
            && !others.any(|it| writers.sees(cluster, folder, it.name())))
        .then(|| format!("another machine than {host} that sees its answers, to check them"))
    }

    fn files_of(&mut self, folder: Site, host: String) -> &mut Files {
        self.waiting.entry(folder).or_default().entry(host).or_default()
    }

    fn collect(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        place: &AnswerPlace,
        writers: &mut Writers,
    ) -> Result<()> {
        for check in self.running.values_mut() {
            steps.collect(cluster, &mut check.slot)?;
        }
        let ended = Vec::from_iter(self.running.extract_if(.., |_, it| it.slot.task().is_none()));
        for (node, Check { mut slot, folder, host, files }) in ended {
            let Some(spoilt) = slot.take_output() else {
                self.files_of(folder, host).extend(files);
                continue;
            };
            for part in spoilt.into_iter().map(|number| number % AnswerFolder::RETYPED) {
                let problem = format!("{node} does not find part {part} as {host} has written it");
                let error = Error::new(ErrorKind::Io, problem).at(&place.name);
                let failures = self.failures.entry(part).or_default();
                *failures += 1;
                if *failures == MOST_FAILURES {
                    return Err(error.at(format_args!("{MOST_FAILURES} checks have failed")));
                }
                // The reader may be at fault, so another gets the next check.
                writers.note_fault(cluster, &node, error);
                self.spoilt.push(part);
            }
        }
        Ok(())
    }

    /// Gives each node that is free its share of one folder's files.
    fn start(
        &mut self,
        cluster: &mut Cluster,
        steps: &StepScheduler,
        (place, folder): (&AnswerPlace, &Site),
        writers: &Writers,
    ) {
        let mut members = members_of(cluster, folder);
        members.retain(|it| writers.may_write(cluster, folder, it.name()));
        let sound = members.iter().filter(|it| !is_spared(cluster, it));
        if BTreeSet::from_iter(sound.map(|it| &it.spec.host)).len() > 1 {
            members.retain(|it| !is_spared(cluster, it));
        }
        let nodes = Vec::from_iter(members.into_iter().map(|it| it.name().clone()));
        let (by_host, needs_witness) =
            (self.waiting.get_mut(folder).expect("it has files"), needs_witness(cluster, folder));
        let count: usize = by_host.values().map(Vec::len).sum();
        let share = count.div_ceil(nodes.len().max(1)).min(MOST_PARTS_AT_ONCE);
        for node in nodes {
            let own_host = &cluster.members[&node].spec.host;
            let mut others = by_host.iter_mut().filter(|it| !needs_witness || it.0 != own_host);
            if !self.running.contains_key(&node)
                && let Some((host, files)) = others.next()
                && let Some(on) = steps.pick(cluster, [&node], MEMORY_BYTES)
            {
                let (host, taken) =
                    (host.clone(), files.split_off(files.len().saturating_sub(share)));
                if files.is_empty() {
                    by_host.remove(&host);
                }
                let (mut slot, parts) = (Slot::default(), taken.clone());
                steps.start(cluster, &mut slot, on, CheckAnswers { place: place.clone(), parts });
                self.running
                    .insert(node, Check { slot, folder: folder.clone(), host, files: taken });
            }
        }
        if by_host.is_empty() {
            self.waiting.remove(folder);
        }
    }
}
