//! Passes an exchange's sections on in two hops, so that no node calls more than a few dozen others.
//!
//! The nodes that have sources are divided into *groups*, and the sections into *bands*. For each group
//! and band, a [`Regroup`] step joins that band of the group's sources into one object. A reader then
//! needs only its band's object from each group. With 1,000 nodes there are about 32 groups and 32
//! bands, so each node runs one such step, and calls 64 nodes in place of 1,000.

use std::{collections::BTreeMap, ops::Range};

use rotamax_base::Result;
use rotamax_wire::{NodeName, Regroup, Sources};

use super::source_list::{Entry, SourceList};
use crate::{
    cluster::Cluster,
    ingest::{Context, input::chunk_bytes, reach::has_at_hand, steps::Slot},
    repair::{DesiredObjects, DesiredReplicas},
};

/// Some consecutive sections that must be in one band, because one step reads them all.
#[derive(Clone, Copy)]
pub(in crate::ingest) struct Unit {
    /// The section after its last. It begins where the one before it ends.
    pub end: u32,
    /// About how much its sections take in all the sources.
    pub bytes: u64,
}

struct Band {
    sections: Range<u32>,
    bytes: u64,
    /// The step of each group.
    slots: Vec<Slot<Regroup>>,
    outputs: SourceList,
    /// Whether it has turned out too large to regroup, so that its readers go to the sources.
    is_bypassed: bool,
}

pub(super) struct Grid {
    groups: Vec<SourceList>,
    /// The group of the source at each position. A source that moves stays in its group.
    group_of: Vec<usize>,
    bands: Vec<Band>,
}

impl Grid {
    /// Makes about one step for each of the `readers`, or more if their outputs would be large.
    pub fn new(cluster: &Cluster, sources: &SourceList, readers: usize, units: &[Unit]) -> Self {
        // In the order of the ring, the exchanges have much the same groups, and reuse connections.
        let mut writers = sources.by_node().to_vec();
        writers.sort_by_cached_key(|at| cluster.members.place_in_hash_ring(&at.peer.name));
        let mut groups = Vec::from_iter((0..writers.len().isqrt()).map(|_| SourceList::default()));
        let mut group_of = vec![0; sources.len()];
        for (place, at) in writers.iter().enumerate() {
            let group = place * groups.len() / writers.len();
            at.objects.iter().for_each(|&(position, _)| group_of[position as usize] = group);
            groups[group].extend(at.objects.iter().map(|it| (it.0, it.1, at.peer.clone())));
        }
        let bytes: u64 = units.iter().map(|unit| unit.bytes).sum();
        let steps = bytes.div_ceil(chunk_bytes(cluster)).max(1).next_multiple_of(readers as u64);
        let band = |(sections, bytes)| Band {
            sections,
            bytes,
            slots: groups.iter().map(|_| Slot::default()).collect(),
            outputs: SourceList::default(),
            is_bypassed: false,
        };
        let bands = cut_bands(units, steps / groups.len() as u64).into_iter().map(band).collect();
        Self { groups, group_of, bands }
    }

    /// Tells the steps where some of the exchange's sources are now.
    pub fn note_moves(&mut self, cluster: &mut Cluster, moved: Vec<Entry>) {
        let mut by_group: BTreeMap<usize, Vec<Entry>> = BTreeMap::new();
        for entry in moved {
            by_group.entry(self.group_of[entry.0 as usize]).or_default().push(entry);
        }
        by_group.iter().for_each(|(&group, moved)| self.groups[group].update(cluster, moved));
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for Band { slots, outputs, is_bypassed, .. } in &mut self.bands {
            for slot in slots.iter_mut() {
                if slot.has_run_out_of_memory(cx.cluster) {
                    slot.cancel();
                    *is_bypassed = true;
                }
                cx.steps.collect(cx.cluster, slot)?;
                slot.keep_output_if(|object| has_at_hand(cx.cluster, [object]));
            }
            let made = (0..).zip(&*slots).filter_map(|(group, slot)| Some((group, slot.output()?)));
            outputs.follow(cx.cluster, slots.len(), made);
        }
        Ok(())
    }

    /// Starts the steps whose outputs are missing. A group's run on the nodes of the next group, so
    /// that a lost node does not take both a step's output and its sources with it.
    pub fn start_steps(&mut self, cx: &mut Context) {
        let (groups, bands) = (self.groups.len(), self.bands.len());
        for (number, band) in self.bands.iter_mut().enumerate().filter(|it| !it.1.is_bypassed) {
            for (group, slot) in band.slots.iter_mut().enumerate().filter(|it| it.1.is_idle()) {
                let list = &mut self.groups[group];
                let bytes = band.bytes * list.len() as u64 / self.group_of.len() as u64;
                let place = (group + 1) % groups * bands + number;
                let Some(on) = cx.steps.pick_at(cx.cluster, (place, groups * bands), bytes * 5 / 2)
                else {
                    return;
                };
                let sources = Sources {
                    list: list.give_to(cx.cluster, &on.node),
                    positions: 0..self.group_of.len() as u32,
                    band_start: None,
                    may_wait: true,
                };
                let (sections, to) =
                    (band.sections.clone(), cx.steps.scratch(cx.cluster, &on.node));
                cx.steps.start(cx.cluster, slot, on, Regroup { sections, sources, to });
            }
        }
    }

    fn band_of(&self, section: u32) -> usize {
        self.bands.partition_point(|band| band.sections.end <= section)
    }

    pub fn sections_of_band(&self, section: u32) -> Range<u32> {
        self.bands[self.band_of(section)].sections.clone()
    }

    /// Whether each object of this section's band exists, or is being made again.
    pub fn can_read(&self, section: u32) -> bool {
        let Band { slots, outputs, is_bypassed, .. } = &self.bands[self.band_of(section)];
        *is_bypassed || (outputs.len() == slots.len() && !slots.iter().any(Slot::is_idle))
    }

    /// Where a step on `node` finds this section's band, unless the band is bypassed.
    pub fn sources(
        &mut self,
        cluster: &mut Cluster,
        node: &NodeName,
        section: u32,
    ) -> Option<Sources> {
        let band = self.band_of(section);
        let band = Some(&mut self.bands[band]).filter(|band| !band.is_bypassed)?;
        Some(Sources {
            list: band.outputs.give_to(cluster, node),
            positions: 0..self.group_of.len() as u32,
            band_start: Some(band.sections.start),
            may_wait: true,
        })
    }

    pub fn add_desired(&self, desired: &mut DesiredObjects) {
        let slots = self.bands.iter().flat_map(|band| &band.slots);
        desired.add(slots.flat_map(Slot::output), DesiredReplicas::KEPT);
    }
}

/// Joins the units into at most `count` bands of about equal size, and gives each with its bytes.
fn cut_bands(units: &[Unit], count: u64) -> Vec<(Range<u32>, u64)> {
    let all_bytes = units.iter().map(|unit| u128::from(unit.bytes)).sum::<u128>() + 1;
    let (mut bands, mut start, mut bytes_before) = (BTreeMap::new(), 0, 0);
    for unit in units {
        let middle = u128::from(bytes_before + unit.bytes / 2);
        let band = bands.entry(middle * u128::from(count) / all_bytes).or_insert((start..start, 0));
        (band.0.end, band.1) = (unit.end, band.1 + unit.bytes);
        (start, bytes_before) = (unit.end, bytes_before + unit.bytes);
    }
    bands.into_values().filter(|(sections, _)| !sections.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bands_are_even_and_cut_no_unit() {
        let units = [(2, 10), (2, 0), (3, 10), (7, 60), (8, 5), (9, 15)];
        let units = units.map(|(end, bytes)| Unit { end, bytes });
        assert_eq!(cut_bands(&units, 5), [(0..3, 20), (3..7, 60), (7..9, 20)]);
        assert_eq!(cut_bands(&units, 0), [(0..9, 100)]);
    }
}
