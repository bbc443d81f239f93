//! Keeps a job's first slices where ingest has left their example blocks.
//!
//! Ingest stores and indexes an even share of the data on each of its *homes*, and the share before that too. If a
//! few of those cannot be used, a cut among the others would shift every bound, and most nodes would
//! fetch much of their runs. So would a cut on fewer nodes. It is often quicker to leave each home what it has.
//! See journal/cutting-at-home.md.

use rotamax_wire::BlockRun;

use crate::{Candidate, Placement, Problem};

/// Runs, each with the index of its node or of its home.
type Runs = Vec<(usize, BlockRun)>;

/// A placement in which the homes have the runs that they would have if none of them were absent.
#[derive(Clone, Debug)]
pub struct AtHome {
    /// The nodes that are used.
    pub placement: Placement,
    /// The runs of the absent homes that no other node has taken. Each is made of whole slices of the placement.
    pub vacancies: Vec<BlockRun>,
}

impl Problem<'_> {
    /// A placement at the homes, if it is better than `plain`, which was made for the same `nodes` without regard to
    /// what they have indexed. `homes` has each home in order, as an index into the `nodes` unless it is absent.
    pub fn at_home(
        &self,
        nodes: &[Candidate],
        homes: &[Option<usize>],
        plain: &Placement,
    ) -> Option<AtHome> {
        if nodes.iter().any(|it| it.held.is_some()) {
            return None;
        }
        let all = self.footprint.example_blocks();
        let start = |share: usize| (share * all as usize).div_ceil(homes.len()) as u32;
        let shares = |home: usize| BlockRun::new(start(home)..start(home + 2), all);
        let mut preloaded = nodes.to_vec();
        for (home, node) in homes.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))) {
            preloaded[node].held = Some(shares(home));
        }

        // Each option is a run for each home that has one.
        let mut options = Vec::new();
        if self.replicas_per_slice.is_none_or(|it| it == 2) && homes.len() <= all as usize {
            options.push(Vec::from_iter((0..homes.len()).map(|home| (home, shares(home)))));
        }
        let has_absences = homes.contains(&None);
        if has_absences || homes.len() < nodes.len() {
            let stand_in = *homes.iter().flatten().next()?;
            // The homes are in lanes already, and have to keep their order.
            let usual = |it: &Option<usize>| Candidate {
                machine: None,
                ..nodes[it.unwrap_or(stand_in)].unmeasured()
            };
            let undisturbed = self.best_new_placement(&Vec::from_iter(homes.iter().map(usual)));
            options.extend(undisturbed.map(|it| it.runs));
        }

        // While a home is absent, later epochs do not count. Most absences are over by then, and otherwise the
        // data can still be cut again.
        let epochs = if has_absences { 1.0 } else { f64::from(self.epochs_left) };
        let seconds =
            |it: &Placement| self.with_risk(it, it.load_seconds + epochs * it.epoch_seconds);
        let plain_seconds = seconds(&self.assess(plain.runs.clone(), &preloaded));
        let options = options.into_iter().filter_map(|runs| {
            let (runs, mut vacancies) = self.give_to_nodes(runs, (nodes, homes), plain.nodes())?;
            let placement = self.assess(runs, &preloaded);
            let cut = Vec::from_iter(placement.slices.iter().map(|(blocks, _)| blocks.clone()));
            vacancies.retain(|run| run.slices(&cut).is_some());
            (self.replicas_per_slice.is_none() || placement.copies() >= plain.copies())
                .then_some(AtHome { placement, vacancies })
        });
        let best = options.min_by(|a, b| seconds(&a.placement).total_cmp(&seconds(&b.placement)));
        best.filter(|it| seconds(&it.placement) < plain_seconds)
    }

    /// Gives each home's run to its node, or else to a node that is no home. Returns the nodes' runs, and those that
    /// are left vacant, if the former cover the data.
    fn give_to_nodes(
        &self,
        runs_of_homes: Runs,
        (nodes, homes): (&[Candidate], &[Option<usize>]),
        most_nodes: usize,
    ) -> Option<(Runs, Vec<BlockRun>)> {
        let mut others = (0..nodes.len()).filter(|&node| !homes.contains(&Some(node)));
        let (mut placed, mut vacancies) = (nodes.to_vec(), Vec::new());
        for (home, run) in runs_of_homes {
            match homes[home].or_else(|| others.next()) {
                Some(node) => placed[node].held = Some(run),
                None => vacancies.push(run),
            }
        }
        Some((self.placement_as_held(&placed, most_nodes)?.runs, vacancies))
    }
}
