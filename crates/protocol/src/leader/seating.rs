//! Forming a job's rings from the nodes that it is given, and re-cutting them between epochs.

use rotamax_base::Digest;

use super::{
    cluster::Cluster,
    history::History,
    members::Member,
    pace::{Horizon, paces},
    ring::{Place, Ring},
    training::Training,
};
use crate::{
    NodeName, Seat, Task,
    plan::{
        Candidate, Footprint, Pace, Placement, Problem, RingPlan, SeatPlan, USUAL_PACKED_SHARE,
    },
    record::{JobKey, Key, RingRecord},
};

/// New rings must promise to finish the job in this share of the time, or the old ones stay.
const WORTH_RECUTTING: f64 = 0.95;

impl Training {
    pub fn nodes(&self) -> impl Iterator<Item = &NodeName> {
        self.rings.iter().flat_map(|ring| &ring.places).map(Place::node)
    }

    /// A job that was only just admitted may not fit once its example blocks' sizes are known.
    /// `memories` are those of all the nodes, smallest first.
    pub fn squeeze_into(&mut self, memories: &[u64]) {
        let fits = |it: &Footprint| it.ring_length(memories.iter().rev().copied()).is_some();
        if self.rings.is_empty()
            && !fits(&self.footprint)
            && let Some(even) = self.footprint.evened().filter(fits)
        {
            self.footprint = even;
        }
    }

    fn problem<'a>(&'a self, history: &History, rings: Option<u32>) -> Problem<'a> {
        let layout = self.footprint.layout;
        let usual_bytes = (layout.block_buffer_bytes as f64 * USUAL_PACKED_SHARE) as u64;
        let block_bytes = history.epochs.last().map_or(usual_bytes, |last| {
            last.blocks.iter().map(|block| block.object.bytes).sum::<u64>()
                / last.blocks.len() as u64
        });
        let epochs_left = self.config.last_epoch().saturating_sub(history.last_epoch()).max(1);
        Problem {
            footprint: &self.footprint,
            block_bytes,
            replicas: history.replicas,
            epochs_left,
            rings,
            largest_braid: 0,
        }
    }

    /// One fault stops a whole braid, so none is made larger than has lately gone without two.
    fn largest_braid(&self, cluster: &Cluster) -> usize {
        cluster.circle.len() / self.rings_broken.iter().sum::<usize>().max(1)
    }

    pub fn candidates(
        &self,
        cluster: &Cluster,
        nodes: &[NodeName],
        horizon: Horizon,
    ) -> Vec<Candidate> {
        let members: Vec<&Member> = nodes.iter().map(|node| &cluster.members[node]).collect();
        let gauges: Vec<_> =
            members.iter().map(|member| (&member.gauge, member.spec.threads)).collect();
        let candidate = |(member, (pace, straggler)): (&&Member, _)| Candidate {
            memory_bytes: member.spec.memory_bytes,
            threads: member.spec.threads,
            pace,
            straggler,
            held: (member.slice.clone())
                .filter(|(data, _)| *data == self.data.stats.digest && !cluster.is_benched(member))
                .map(|(_, slice)| slice),
        };
        members.iter().zip(paces(&gauges, horizon)).map(candidate).collect()
    }

    /// The present rings, as a plan over the list that `nodes` gives.
    fn present_plan(&self) -> Vec<RingPlan> {
        let mut index = 0..;
        let mut seat = |place: &Place| SeatPlan {
            candidate: index.next().expect("endless"),
            ..place.plan.clone()
        };
        self.rings.iter().map(|ring| ring.places.iter().map(&mut seat).collect()).collect()
    }

    pub fn refresh_costs(&mut self, cluster: &Cluster, history: &History) {
        let nodes: Vec<NodeName> = self.nodes().cloned().collect();
        let candidates = self.candidates(cluster, &nodes, Horizon::Recent);
        let problem = self.problem(history, None);
        let costs: Vec<_> =
            self.present_plan().iter().map(|ring| problem.cost(ring, &candidates)).collect();
        self.rings.iter_mut().zip(costs).for_each(|(ring, cost)| ring.cost = cost);
    }

    /// Forms as many more rings as are worth having from `free`.
    pub fn add_rings(&mut self, cluster: &mut Cluster, history: &History, free: &[NodeName]) {
        let room = self.ring_limit.map(|limit| limit.saturating_sub(self.rings.len() as u32));
        let memories = free.iter().map(|node| cluster.members[node].spec.memory_bytes);
        let enough = memories.map(crate::plan::seat_budget_bytes).sum::<u64>()
            >= self.footprint.all_slices_bytes();
        if room == Some(0) || !enough || !self.data.objects().all(|object| cluster.has(object)) {
            return;
        }
        if !self.try_out(cluster, free) {
            return;
        }
        let mut nodes = free.to_vec();
        let has_suspect = nodes.iter().any(|node| cluster.is_benched(&cluster.members[node]));
        if has_suspect {
            // A ring that needs a suspect node tries a new order each time, to avoid the bad link.
            let salt = cluster.next_turn();
            nodes.sort_by_cached_key(|node| Digest::of(format!("{salt}{node}").as_bytes()));
        }
        let mut candidates = self.candidates(cluster, &nodes, Horizon::Lasting);
        if has_suspect {
            // If the others kept their seats, the two ends of the link might always be neighbours.
            let unknown = |threads| (None, Pace::assumed(threads));
            candidates.iter_mut().for_each(|it| (it.held, it.pace) = unknown(it.threads));
        }
        // A braid uses every link between one slice's holders and the next's.
        let largest_braid = if has_suspect { 0 } else { self.largest_braid(cluster) };
        let problem = Problem { largest_braid, ..self.problem(history, room) };
        if let Some(placement) = problem.place(&candidates) {
            self.form(cluster, placement, &nodes);
        }
    }

    /// Between epochs: replaces the rings if their nodes and `free` would do clearly better cut
    /// another way. This is where a straggler gets a smaller slice, or none.
    pub fn recut(&mut self, cluster: &mut Cluster, history: &History, free: &[NodeName]) {
        let nodes: Vec<NodeName> = self.nodes().chain(free).cloned().collect();
        let candidates = self.candidates(cluster, &nodes, Horizon::Lasting);
        let largest_braid = self.largest_braid(cluster);
        let problem = Problem { largest_braid, ..self.problem(history, self.ring_limit) };
        let present = problem.job_seconds(&problem.assess(self.present_plan(), &candidates));
        let better = |new: &Placement| problem.job_seconds(new) < WORTH_RECUTTING * present;
        if let Some(placement) = problem.place(&candidates).filter(better) {
            while !self.rings.is_empty() {
                self.dissolve(cluster, 0, "the slices are being cut again");
            }
            self.form(cluster, placement, &nodes);
        }
    }

    fn form(&mut self, cluster: &mut Cluster, placement: Placement, nodes: &[NodeName]) {
        for plan in placement.rings {
            let place = |plan: SeatPlan| {
                let member = &cluster.members[&nodes[plan.candidate]];
                let session = member.session.expect("only nodes that are up are seated");
                Place { peer: member.spec.peer.clone(), session, plan, seat: None }
            };
            let places = plan.into_iter().map(place).collect();
            let generation = cluster.tickets.issue(None);
            let ring = Ring {
                generation,
                places,
                seated: false,
                batches: Vec::new(),
                retiring: false,
                cost: Default::default(),
            };
            let (generation, members) = (ring.generation.ticket, ring.members());
            tracing::info!("job {}: generation {generation} is {members:?}", self.job);
            cluster.log.put(Key::Job(self.job, JobKey::Ring(generation)), &RingRecord { members });
            self.rings.push(ring);
        }
    }

    /// Tells each member to load its slice, once it has the data set's stats.
    pub fn seat_members(&mut self, cluster: &mut Cluster) {
        for ring in self.rings.iter_mut().filter(|ring| !ring.seated) {
            for index in 0..ring.places.len() {
                let next = ring.next_after(index);
                let place = &mut ring.places[index];
                if place.seat.is_some() || !cluster.spread(self.data.stats, place.node()) {
                    continue;
                }
                let SeatPlan { slice, buffers, .. } = place.plan.clone();
                let bytes =
                    self.footprint.slice_bytes(&slice) + self.footprint.overhead_bytes(buffers);
                let blocks = &self.data.example_blocks[slice.start as usize..slice.end as usize];
                let seat = Seat {
                    job: self.job,
                    generation: ring.generation.ticket,
                    config: self.config.clone(),
                    stats: cluster.locate(self.data.stats),
                    example_blocks: blocks.iter().map(|&block| cluster.locate(block)).collect(),
                    slice: slice.clone(),
                    buffers,
                    next,
                };
                cluster.member_mut(place.node()).slice = Some((self.data.stats.digest, slice));
                place.seat = Some(cluster.start(place.node(), Task::Seat(seat), bytes));
            }
        }
    }
}
