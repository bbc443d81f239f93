//! Pieces are parsed, their summaries combined up a tree, and the root becomes the catalogue.

use rotamax_base::Result;

use super::{Cluster, Ingest, Slot};
use crate::{
    Catalogued, Durability, IngestStep, Outcome, Submission, Table, plan::SUMMARY_FAN_IN as FAN_IN,
};

impl Ingest {
    pub(super) fn make_catalogue(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
    ) -> Result<Option<Catalogued>> {
        // Even one that is no longer needed, since it takes a core of its node until it is collected.
        for Slot { claim, output } in self.combined.iter_mut().flatten() {
            if let Some(Outcome::Combined(summary)) = self.foreman.collect(cluster, claim)? {
                *output = Some(summary);
            }
        }
        match self.foreman.collect(cluster, &mut self.catalogue.claim)? {
            Some(Outcome::Catalogued(catalogued, report)) => {
                (self.catalogue.output, self.report) = (Some(catalogued), *report);
            }
            Some(Outcome::PassedBounds) => self.excess = Some(Slot::default()),
            _ => {}
        }
        if self.excess.is_some() {
            return self.find_excess(cluster, submission).map(|()| None);
        }
        let present =
            |made: &Catalogued| cluster.has(&made.catalogue.object) && cluster.has(&made.stats);
        self.catalogue.output = self.catalogue.output.filter(present);
        let made = self.catalogue.output;
        if made.is_some() || self.catalogue.claim.is_some() {
            return Ok(made);
        }
        let mut width = self.combined.last().map_or(self.pieces.len(), Vec::len);
        while width > 1 {
            width = width.div_ceil(FAN_IN);
            self.combined.push((0..width).map(|_| Slot::default()).collect());
        }
        let Some(root) = self.summary(cluster, self.combined.len(), 0, submission)? else {
            return Ok(None);
        };
        let memory_bytes = 4 * root.memory_bytes + root.object.bytes;
        let holder = self.foreman.pick(cluster, cluster.holders(&root.object), memory_bytes);
        if let Some(node) =
            holder.or_else(|| self.foreman.pick(cluster, &cluster.circle, memory_bytes))
        {
            let step = IngestStep::Catalogue {
                summary: cluster.locate(root.object),
                options: submission.options.clone(),
                bounds: submission.bounds,
                to: cluster.destination(
                    &node,
                    root.object.bytes,
                    submission.replicas,
                    Durability::Fsynced,
                ),
            };
            self.catalogue.claim = Some(self.foreman.start(cluster, &node, step, memory_bytes));
        }
        Ok(None)
    }

    /// One summary of the tree if it is there. Otherwise whatever can be done towards it is started.
    pub(super) fn summary(
        &mut self,
        cluster: &mut Cluster,
        level: usize,
        index: usize,
        submission: &Submission,
    ) -> Result<Option<Table>> {
        if level == 0 {
            let summary = self.pieces[index].parsed.output.as_ref().map(|parsed| parsed.summary);
            let summary = summary.filter(|summary| cluster.has(&summary.object));
            if summary.is_none() {
                self.parse(cluster, index, submission)?;
            }
            return Ok(summary);
        }
        let slot = &self.combined[level - 1][index];
        let summary = slot.output.filter(|summary| cluster.has(&summary.object));
        if summary.is_some() || slot.claim.is_some() {
            return Ok(summary);
        }
        let below = if level == 1 { self.pieces.len() } else { self.combined[level - 2].len() };
        let children = index * FAN_IN..below.min((index + 1) * FAN_IN);
        let children: Vec<Option<Table>> = children
            .map(|child| self.summary(cluster, level - 1, child, submission))
            .collect::<Result<_>>()?;
        let Some(children): Option<Vec<Table>> = children.into_iter().collect() else {
            return Ok(None);
        };
        let memory_bytes = 6 * children.iter().map(|child| child.memory_bytes).max().unwrap_or(0);
        if let Some(node) = self.foreman.pick(cluster, &cluster.circle, memory_bytes) {
            let summaries = children.iter().map(|child| cluster.locate(child.object)).collect();
            let step = IngestStep::Combine { summaries, to: self.foreman.scratch(cluster, &node) };
            let claim = self.foreman.start(cluster, &node, step, memory_bytes);
            self.combined[level - 1][index].claim = Some(claim);
        }
        Ok(None)
    }
}
