//! Keeps a job's first slices where ingest has left their example blocks.
//!
//! Ingest stores and indexes an even share of the data on each of its *homes*, and the share before that too. If a
//! few of those cannot be used, a cut among the others would shift every bound, and most nodes would
//! fetch much of their runs. It is often quicker to cut as if all were there. See journal/cutting-at-home.md.

use rotamax_wire::BlockRun;

use crate::{Candidate, Placement, Problem};

/// A placement in which the homes have the runs that they would have if none of them were absent.
#[derive(Clone, Debug)]
pub struct AtHome {
    /// The nodes that are used.
    pub placement: Placement,
    /// The runs of the absent homes that no other node has taken. Each is made of whole slices of the placement.
    pub vacancies: Vec<BlockRun>,
}

impl Problem<'_> {
    /// The placement at the homes, if it should end the first epoch sooner than `plain`, which was made for the same
    /// `nodes`. `homes` has each home in order, as an index into the `nodes` unless it is absent.
    ///
    /// Later epochs do not count. Most absences are over by then, and otherwise the data can still be cut again.
    pub fn at_home(
        &self,
        nodes: &[Candidate],
        homes: &[Option<usize>],
        plain: &Placement,
    ) -> Option<AtHome> {
        let present = Vec::from_iter(homes.iter().flatten().copied());
        let are_as_they_were = present.len() == homes.len() && present.len() == nodes.len();
        if are_as_they_were || nodes.iter().any(|it| it.held.is_some()) {
            return None;
        }
        let stand_in = *present.first()?;
        let all_homes = homes.iter().map(|it| nodes[it.unwrap_or(stand_in)].unmeasured());
        let undisturbed = self.best_new_placement(&Vec::from_iter(all_homes))?;

        let mut others = (0..nodes.len()).filter(|node| !present.contains(node));
        let (mut placed, mut vacancies) = (nodes.to_vec(), Vec::new());
        for (home, run) in undisturbed.runs {
            match homes[home].or_else(|| others.next()) {
                Some(node) => placed[node].held = Some(run),
                None => vacancies.push(run),
            }
        }
        let runs = self.placement_as_held(&placed, plain.nodes())?.runs;

        let mut preloaded = nodes.to_vec();
        let all = self.footprint.example_blocks();
        let start = |share: usize| (share * all as usize).div_ceil(homes.len()) as u32;
        for (share, node) in homes.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))) {
            preloaded[node].held = Some(BlockRun::new(start(share)..start(share + 2), all));
        }
        let placement = self.assess(runs, &preloaded);
        if self.replicas_per_slice.is_some() && placement.copies() < plain.copies() {
            return None;
        }
        let cut = Vec::from_iter(placement.slices.iter().map(|(blocks, _)| blocks.clone()));
        vacancies.retain(|run| run.slices(&cut).is_some());
        let plain = self.assess(plain.runs.clone(), &preloaded);
        let first_epoch = |it: &Placement| self.with_risk(it, it.load_seconds + it.epoch_seconds);
        (first_epoch(&placement) < first_epoch(&plain)).then_some(AtHome { placement, vacancies })
    }
}
