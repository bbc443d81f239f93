//! Keeps the objects that are costly to make again in a store that outlasts the nodes, and restores those that lose
//! every copy.
//!
//! No record names a backup, and nothing waits for one but a node that leaves with all the others. A backup is named
//! by its object's hash, which the node that restores it checks. So a stale leader's removal, a late write and a
//! damaged store can only cause an object to be computed again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rotamax_base::ErrorKind;
use rotamax_planner::side_bytes;
use rotamax_wire::{
    BACKUP_PART_BYTES, BackUp, ListBackups, NodeName, Object, RemoveBackups, RestoreBackup,
};

use crate::{cluster::Cluster, membership::Member, tasks::TaskHandle};

/// A node moves at most this many objects at once, and only as many as fit beside its slices.
const MOST_MOVES_OF_A_NODE: u64 = 8;
/// The store also has the records, whose requests would wait behind a flood of backups. So only this many are under way,
/// unless a node is leaving. They still keep a store busy, as a loss before they end costs a rebuild.
const MOST_BACKUPS_AT_ONCE: usize = 512;
/// After this many failures to restore an object, it is computed again instead.
const MOST_FAILURES: u32 = 8;
/// A new leader takes nothing for lost for up to this many failure timeouts, while it has no listing.
const TIMEOUTS_FOR_THE_LISTING: u32 = 3;
const MOST_REMOVED_AT_ONCE: usize = 256;

#[derive(Clone, Copy)]
enum Direction {
    BackUp,
    Restore,
}

enum Move {
    BackUp(TaskHandle<BackUp>),
    Restore(TaskHandle<RestoreBackup>),
}

#[derive(Default)]
enum Listing {
    #[default]
    NotBegun,
    Due,
    Running(TaskHandle<ListBackups>),
    /// It has come, but the jobs have yet to say what they want in the light of it.
    New,
    Known,
}

/// Call [`review`](Self::review) at each review, and [`advance`](Self::advance) in between.
#[derive(Default)]
pub(crate) struct Backups {
    listing: Listing,
    /// The objects that are not known to be whole in the store, but may have parts there.
    partial: BTreeSet<Object>,
    /// What each node is to move next. A move that fails is planned again by the next review.
    queues: BTreeMap<NodeName, VecDeque<(Direction, Object)>>,
    moves: BTreeMap<Object, (NodeName, Move)>,
    failed_restores: BTreeMap<Object, u32>,
    /// Whether the last move to end has failed.
    is_failing: bool,
    removal: Option<(Vec<Object>, TaskHandle<RemoveBackups>)>,
    /// Whether the store has refused a backup for lack of room. This leader then keeps none, because the records
    /// need that room.
    is_full: bool,
}

impl Backups {
    /// Whether the store may lack something that the nodes could still send.
    pub fn is_behind(&self) -> bool {
        matches!(self.listing, Listing::Due | Listing::Running(_) | Listing::New)
            || !(self.moves.is_empty() && self.queues.is_empty())
    }

    /// Whether objects are on their way, and nothing says that they will not arrive. A move that falls silent fails by itself.
    pub fn is_moving(&self) -> bool {
        !self.moves.is_empty() && !self.is_failing
    }

    /// Plans the moves that make the store have what is `wanted`, most urgent first, and removes the rest.
    pub fn review(&mut self, cluster: &mut Cluster, wanted: &[Object]) {
        if !cluster.replicas.backed_up().is_on {
            return;
        }
        let wanted = if self.is_full { &[] } else { wanted };
        self.list(cluster);
        if matches!(self.listing, Listing::Known) {
            self.collect(cluster);
            self.queues.clear();
            self.plan_restores(cluster);
            self.plan_backups(cluster, wanted);
            self.remove_all_but(cluster, wanted);
            self.start_moves(cluster);
        }
    }

    /// Starts the next moves in place of those that have ended.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        let under_way = self.moves.len();
        self.collect(cluster);
        if self.moves.len() < under_way {
            self.start_moves(cluster);
        }
    }

    fn list(&mut self, cluster: &mut Cluster) {
        match &self.listing {
            Listing::NotBegun => {
                let patience = TIMEOUTS_FOR_THE_LISTING * cluster.timeouts.failure_timeout;
                cluster.replicas.backed_up_mut().unknown_until = cluster.now + patience;
            }
            Listing::Due => {}
            Listing::New | Listing::Known => {
                self.listing = Listing::Known;
                return;
            }
            Listing::Running(task) => match cluster.tasks.poll(task) {
                Ok(None) => return,
                Ok(Some(listed)) => {
                    let backed_up = cluster.replicas.backed_up_mut();
                    for found in listed {
                        match found.is_whole {
                            true => backed_up.add(found.object),
                            false => _ = self.partial.insert(found.object),
                        }
                    }
                    (backed_up.unknown_until, self.listing) = (Default::default(), Listing::New);
                    return;
                }
                Err(fault) => tracing::warn!("cannot list the backups: {}", fault.failure.error),
            },
        }
        let task = any_node(cluster).map(|node| cluster.start(&node, ListBackups, 0));
        self.listing = task.map_or(Listing::Due, Listing::Running);
    }

    fn collect(&mut self, cluster: &mut Cluster) {
        let has_ended = |_: &Object, (_, task): &mut (NodeName, Move)| match task {
            Move::BackUp(task) => cluster.tasks.running_in(task).is_none(),
            Move::Restore(task) => cluster.tasks.running_in(task).is_none(),
        };
        for (object, (node, task)) in Vec::from_iter(self.moves.extract_if(.., has_ended)) {
            let (outcome, is_restore) = match &task {
                Move::BackUp(task) => (cluster.tasks.poll(task).map(|_| true), false),
                Move::Restore(task) => (cluster.tasks.poll(task).map(|it| it == Some(true)), true),
            };
            self.is_failing = outcome.is_err();
            match outcome {
                Ok(true) if is_restore => _ = self.failed_restores.remove(&object),
                Ok(true) => {
                    self.partial.remove(&object);
                    cluster.replicas.backed_up_mut().add(object);
                }
                Ok(false) => self.give_up(cluster, object),
                Err(fault) => {
                    let (digest, error) = (object.digest, &fault.failure.error);
                    tracing::warn!("{node} could not move the backup of {digest:?}: {error}");
                    let lacks_room =
                        error.kind == ErrorKind::NoCapacity && fault.failure.memory_bytes.is_none();
                    if lacks_room && !is_restore && !self.is_full {
                        tracing::warn!("the state is full, so no more epochs are copied to it");
                        self.is_full = true;
                    }
                    // Its other moves would probably fail too, and as quickly.
                    self.queues.remove(&node);
                    if is_restore {
                        self.note_failed_restore(cluster, object);
                    }
                }
            }
        }
    }

    fn note_failed_restore(&mut self, cluster: &mut Cluster, object: Object) {
        let failures = self.failed_restores.entry(object).or_default();
        *failures += 1;
        if *failures >= MOST_FAILURES {
            self.give_up(cluster, object);
        }
    }

    /// Stops relying on an object's backup.
    fn give_up(&mut self, cluster: &mut Cluster, object: Object) {
        tracing::warn!("the backup of {:?} cannot be restored", object.digest);
        self.failed_restores.remove(&object);
        self.partial.insert(object);
        cluster.replicas.backed_up_mut().forget(object);
    }

    /// Deals the objects that are wanted on the nodes, and have had no copy for a while, to the nodes with room.
    fn plan_restores(&mut self, cluster: &mut Cluster) {
        let (turn, replicas) = (cluster.next_hashed_turn(), &cluster.replicas);
        let is_due = |it: &Object| replicas.short_for(it) >= Some(cluster.timeouts.repair_delay());
        let lost = replicas.unavailable().filter_map(|digest| replicas.backed_up().get(digest));
        let lost = Vec::from_iter(lost.filter(|it| is_due(it) && !self.moves.contains_key(it)));
        self.failed_restores.retain(|object, _| !replicas.has(object));
        let receivers = cluster.members.staying().filter(|it| !it.is_suspected());
        let mut receivers =
            VecDeque::from_iter(receivers.map(|it| (it.name(), it.free_disk_bytes())));
        let Some(first) = turn.checked_rem(receivers.len()) else { return };
        receivers.rotate_left(first);
        let mut without_room = Vec::new();
        for object in lost {
            let Some(place) = receivers.iter().position(|it| it.1 >= object.file_bytes()) else {
                without_room.push(object);
                continue;
            };
            receivers[place].1 -= object.file_bytes();
            let queue = self.queues.entry(receivers[place].0.clone()).or_default();
            queue.push_back((Direction::Restore, object));
            receivers.rotate_left(place + 1);
        }
        without_room.into_iter().for_each(|object| self.note_failed_restore(cluster, object));
    }

    /// Gives each object that the store lacks to whichever of its nodes has the least to send.
    fn plan_backups(&mut self, cluster: &mut Cluster, wanted: &[Object]) {
        let (turn, Cluster { members, replicas, .. }) = (cluster.next_hashed_turn(), &*cluster);
        let being_removed = BTreeSet::from_iter(self.removal.iter().flat_map(|it| &it.0));
        let is_due = |it: &&Object| {
            !(replicas.backed_up().has(it)
                || self.moves.contains_key(it)
                || being_removed.contains(it))
        };
        for &object in wanted.iter().filter(is_due) {
            let holders = replicas.storage_nodes(&object).filter(|it| !members[it].is_suspected());
            let load = |node: &NodeName| self.queues.get(node).map_or(0, VecDeque::len);
            // The holders take turns, in case one cannot reach the store.
            let sender =
                holders.enumerate().min_by_key(|&(place, it)| (load(it), (place + turn) % 2));
            if let Some((_, node)) = sender {
                self.queues.entry(node.clone()).or_default().push_back((Direction::BackUp, object));
            }
        }
    }

    fn start_moves(&mut self, cluster: &mut Cluster) {
        let mut running = BTreeMap::<NodeName, u64>::new();
        self.moves.values().for_each(|(node, _)| *running.entry(node.clone()).or_default() += 1);
        let most_backups = most_backups(cluster);
        // The nodes share those places evenly, so that no link has to carry them all.
        let own_backups = most_backups.div_ceil(self.queues.len().max(1)) as u64;
        self.queues.retain(|node, queue| {
            let Some(member) = cluster.members.get(node).filter(|it| it.up) else { return false };
            let (places, mut running) = (most_moves(member), running.get(node).map_or(0, |it| *it));
            while running < places
                && let Some((direction, object)) = queue.pop_front_if(|it| {
                    matches!(it.0, Direction::Restore)
                        || (running < own_backups && self.moves.len() < most_backups)
                })
            {
                let task = match direction {
                    _ if self.moves.contains_key(&object) => continue,
                    Direction::Restore => {
                        Move::Restore(cluster.start(node, RestoreBackup(object), 0))
                    }
                    Direction::BackUp if cluster.replicas.backed_up().has(&object) => continue,
                    Direction::BackUp => {
                        self.partial.insert(object);
                        Move::BackUp(cluster.start(node, BackUp(object), 0))
                    }
                };
                self.moves.insert(object, (node.clone(), task));
                running += 1;
            }
            !queue.is_empty()
        });
    }

    fn remove_all_but(&mut self, cluster: &mut Cluster, wanted: &[Object]) {
        if let Some((objects, task)) = &self.removal {
            match cluster.tasks.poll(task) {
                Ok(None) => return,
                Ok(Some(())) => objects.iter().for_each(|object| _ = self.partial.remove(object)),
                Err(fault) => tracing::warn!("cannot remove old backups: {}", fault.failure.error),
            }
        }
        let (wanted, replicas) = (BTreeSet::from_iter(wanted), &cluster.replicas);
        // An object that no node has is being restored, or is about to be.
        let is_garbage = |it: &Object| {
            !wanted.contains(it)
                && !self.moves.contains_key(it)
                && (replicas.has(it) || replicas.short_for(it).is_none())
        };
        let stored = replicas.backed_up().objects().chain(self.partial.iter().copied());
        let garbage = Vec::from_iter(stored.filter(is_garbage));
        for &object in &garbage {
            cluster.replicas.backed_up_mut().forget(object);
            self.failed_restores.remove(&object);
            self.partial.insert(object);
        }
        let garbage = Vec::from_iter(garbage.into_iter().take(MOST_REMOVED_AT_ONCE));
        self.removal = any_node(cluster).filter(|_| !garbage.is_empty()).map(|node| {
            let task = cluster.start(&node, RemoveBackups(garbage.clone()), 0);
            (garbage, task)
        });
    }
}

fn most_backups(cluster: &Cluster) -> usize {
    match cluster.members.up().any(|it| it.leaving.is_some()) {
        true => usize::MAX,
        false => MOST_BACKUPS_AT_ONCE,
    }
}

fn most_moves(member: &Member) -> u64 {
    (side_bytes(member.spec.memory_bytes) / (2 * BACKUP_PART_BYTES)).clamp(1, MOST_MOVES_OF_A_NODE)
}

/// Returns a node that is answering, and another each time.
fn any_node(cluster: &mut Cluster) -> Option<NodeName> {
    let turn = cluster.next_hashed_turn();
    let nodes = Vec::from_iter(cluster.members.up().filter(|it| !it.is_suspected()));
    Some(nodes[turn.checked_rem(nodes.len())?].name().clone())
}
