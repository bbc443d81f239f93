//! An *exchange* is a set of objects, its *sources*, from which each of several steps reads its own
//! sections.
//!
//! Ingest has three: the chunks' term lists, the shards' ranks, and the runs. A source that is lost
//! has the same bytes when it is made again. So in a large cluster, a step that cannot reach one
//! keeps the sections that it has, and the leader tells its node where the source can be read now.
//!
//! Steps read straight from the nodes that have the sources, unless those are so many that calling
//! them would cost more than sending every byte twice. The sections then go through a `grid`.

mod grid;
mod source_list;

use std::ops::Range;

use rotamax_base::Result;
use rotamax_wire::{NodeName, Object, Sources};

pub(super) use self::grid::Unit;
use self::{grid::Grid, source_list::SourceList};
use super::{Context, reach::is_large};
use crate::{cluster::Cluster, repair::DesiredObjects};

/// Connecting to a node and calling it costs about as much as moving this many bytes.
const BYTES_WORTH_A_CONNECTION: u64 = 512 << 10;
/// However much they exchange, nodes do not call more than this many times their usual number of peers.
pub(super) const MOST_PEERS_FACTOR: usize = 4;

#[derive(Default)]
enum Route {
    #[default]
    Undecided,
    Direct,
    Grid(Grid),
}

/// In each round, call [`collect`](Self::collect) and [`follow`](Self::follow). If steps may start,
/// call [`open`](Self::open), and give [`sources`](Self::sources) to each that
/// [`can_read`](Self::can_read). Call [`close`](Self::close) once all have read.
#[derive(Default)]
pub(super) struct Exchange {
    list: SourceList,
    count: usize,
    route: Route,
}

impl Exchange {
    /// Collects the grid's steps that have ended.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        let Route::Grid(grid) = &mut self.route else { return Ok(()) };
        grid.collect(cx)?;
        // No job reserves disk for a grid.
        if cx.cluster.members.disks().unreserved_bytes() == 0 {
            self.close();
        }
        Ok(())
    }

    /// Notes where these sources are now, each at its position. There are `count` in all. Returns
    /// whether each of those has been seen at some time.
    pub fn follow<'a>(
        &mut self,
        cluster: &mut Cluster,
        count: usize,
        objects: impl IntoIterator<Item = (u32, &'a Object)>,
    ) -> bool {
        self.count = count;
        let moved = self.list.follow(cluster, count, objects);
        if let Route::Grid(grid) = &mut self.route {
            grid.note_moves(cluster, moved);
        }
        self.list.len() == count
    }

    /// Starts the grid's steps, if there is to be one. About `readers` steps are still to read, and
    /// `units` describes all the sections that any of them may read.
    pub fn open(&mut self, cx: &mut Context, readers: usize, units: impl FnOnce() -> Vec<Unit>) {
        if matches!(self.route, Route::Undecided) {
            self.route = self.choose_route(cx.cluster, readers, &units());
        }
        if let Route::Grid(grid) = &mut self.route {
            grid.start_steps(cx);
        }
    }

    fn choose_route(&self, cluster: &Cluster, readers: usize, units: &[Unit]) -> Route {
        let (writers, readers) =
            (self.list.by_node().len(), readers.min(cluster.members.up_count()));
        let bytes: u64 = units.iter().map(|unit| unit.bytes).sum();
        let are_calls_dear = bytes < (writers * readers) as u64 * BYTES_WORTH_A_CONNECTION;
        let most_peers =
            cluster.scale.most_peers * if are_calls_dear { 1 } else { MOST_PEERS_FACTOR };
        match writers.min(readers) > most_peers
            && bytes < cluster.members.disks().unreserved_bytes()
        {
            true => Route::Grid(Grid::new(cluster, &self.list, readers, units)),
            false => Route::Direct,
        }
    }

    /// How many sources there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Drops the grid. The few steps that must later be run again read from the sources themselves.
    pub fn close(&mut self) {
        self.route = Route::Direct;
    }

    fn grid(&self) -> Option<&Grid> {
        if let Route::Grid(grid) = &self.route { Some(grid) } else { None }
    }

    /// Whether steps of the grid may be reading the sources.
    pub fn has_grid(&self) -> bool {
        self.grid().is_some()
    }

    /// Whether a step that reads from this section on may start.
    pub fn can_read(&self, section: u32) -> bool {
        self.grid().is_none_or(|grid| grid.can_read(section))
    }

    /// The sections that one step may read together with this one.
    pub fn neighbours(&self, section: u32) -> Range<u32> {
        self.grid().map_or(0..u32::MAX, |grid| grid.sections_of_band(section))
    }

    /// Where a step on `node` finds this section and its [neighbours](Self::neighbours).
    pub fn sources(&mut self, cluster: &mut Cluster, node: &NodeName, section: u32) -> Sources {
        if let Route::Grid(grid) = &mut self.route
            && let Some(sources) = grid.sources(cluster, node, section)
        {
            return sources;
        }
        self.direct_sources(cluster, node)
    }

    /// Where a step on `node` finds any section, without the grid.
    pub fn direct_sources(&mut self, cluster: &mut Cluster, node: &NodeName) -> Sources {
        Sources {
            list: self.list.give_to(cluster, node),
            positions: 0..self.count as u32,
            band_start: None,
            may_wait: is_large(cluster),
        }
    }

    /// Adds the grid's objects to those that must be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects) {
        self.grid().into_iter().for_each(|grid| grid.add_desired(desired));
    }
}
