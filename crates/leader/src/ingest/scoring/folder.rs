//! Runs the steps that tend the folder of a job's answers.

use rotamax_base::Result;
use rotamax_wire::{FolderAction, TendAnswers};

use super::{
    ScoringJob,
    plan::{Site, members_of},
    writers::Writers,
};
use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// Some steps that are still to succeed, each of which any node of its site can run.
pub(super) struct Errands(Vec<(Site, FolderAction, Slot<TendAnswers>)>);

impl FromIterator<(Site, FolderAction)> for Errands {
    fn from_iter<I: IntoIterator<Item = (Site, FolderAction)>>(steps: I) -> Self {
        Self(steps.into_iter().map(|(site, action)| (site, action, Slot::default())).collect())
    }
}

impl Errands {
    /// One step at each of these sites. Their machines may share the folder, or each have their own.
    pub fn everywhere(sites: Vec<Site>, action: &FolderAction) -> Self {
        sites.into_iter().map(|site| (site, action.clone())).collect()
    }

    /// Starts the steps that can start, and returns whether all have succeeded. A job that writes no
    /// answers needs none of them.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        (job, writers): (ScoringJob, &Writers),
        waiting_for: &mut Option<String>,
    ) -> Result<bool> {
        for (site, action, mut slot) in std::mem::take(&mut self.0) {
            let Some(place) = job.place() else { break };
            if steps.collect(cluster, &mut slot)? {
                continue;
            }
            let mut nodes =
                Vec::from_iter(members_of(cluster, &site).into_iter().map(|it| it.name()));
            if let Some(site) = site.as_ref().filter(|_| nodes.is_empty()) {
                *waiting_for =
                    Some(format!("{}, which is down and has some of the files", site[0]));
            }
            nodes.retain(|it| !steps.has_output_faults() && writers.may_write(cluster, &site, it));
            if let Some(on) = slot.is_idle().then(|| steps.pick(cluster, nodes, 0)).flatten() {
                steps.start(cluster, &mut slot, on, TendAnswers { place, action: action.clone() });
            }
            self.0.push((site, action, slot));
        }
        Ok(self.0.is_empty())
    }
}
