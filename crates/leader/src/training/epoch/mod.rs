//! Runs one epoch on a job's slice replicas. The leader makes a plan, and the replicas carry it out.
//!
//! A **plan** is a set of **legs**, each of which is some consecutive tiles of one lap. The leader deals each
//! leg to a replica on which it can begin. The replicas hand it on between themselves, and the leader hears of
//! it again only when it has ended. It then has split laps combined, and the accumulators merged.
//!
//! A calm epoch has one plan, with a leg for each lap. Whatever goes wrong is mended by a new plan. The leader
//! first makes a **survey**: every replica stops after its present tile, and lists the mass, the class blocks
//! and the results that it has. The new legs are what is missing. A new leader adopts an epoch in the same way,
//! so only a plan's name is written to etcd.
//!
//! | Module | What it does |
//! |---|---|
//! | [`crew`] | Starts the replicas' tasks, and works out who may hand class blocks to whom |
//! | [`survey`] | Turns the replicas' lists into what has to be run |
//! | [`fence`] | Records which plan is the latest |
//! | [`plan`], [`dealer`] | Put legs into batches, deal them out, and know which have not ended |
//! | [`results`] | Accepts one saved result for each lap |
//! | [`tally`] | Knows which slices can be merged before the last laps end |
//! | [`combines`], [`merges`] | Have the split laps combined, and the next normalizers made |
//! | [`decisions`] | Logs what the fault tests need to see |
//!
//! # Why each tile's mass is counted once
//!
//! Mass is added only by a leg that carries the right to count it. A plan gives each tile that none of its
//! accumulators has to exactly one leg. A leg is never copied: a node that may have handed it on does not use
//! it again, even if the hand-off seems to have failed. And a replica answers a survey only when it has
//! stopped every leg of the earlier plan, and it rejects those from then on. So no two accumulators of one plan
//! ever have the same tile, and once all its legs have ended they have every tile.
//!
//! An accumulator that is left out of a plan is never used again, because its tiles are given to new legs. Its
//! own leader has retired its token. A new leader keeps only the accumulators of the latest plan, which the
//! job's record names. As a last check, each merge verifies that it has every tile exactly once.
//!
//! # Why there is no deadlock
//!
//! A stage and a save have their room before they begin, so they wait for no other leg. A leg that is offered to
//! a full replica does hold room while it waits, and full replicas could wait for each other all round the data.
//! That is rare, because the legs that are dealt take only about half of all the buffers. If they grow and it
//! does happen, nothing moves for a failure timeout. A replica then returns a batch to the leader, which halves
//! the room that it deals. At worst one batch travels alone, and that fits in any buffer. A leg that outgrows a
//! buffer is returned too, but at most once, because it comes back with all the room that it can need. A batch that
//! was sent unasked, and finds no room after all, is lost. The next plan begins by asking.

mod combines;
mod crew;
mod dealer;
mod decisions;
mod fence;
mod merges;
mod plan;
mod results;
mod survey;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rotamax_algorithm::{Layout, LossSum};
use rotamax_base::{Failpoint, Result};
use rotamax_wire::{
    EarlierWork, FencingToken, JobId, News, NodeName, NormalizerShard, Object, SavedBlock,
    record::Progress,
};

pub(super) use self::fence::Fence;
use self::{
    combines::Combines,
    crew::{Call, Member, ReplicaId},
    decisions::{DecisionLog, Writer},
    merges::Merges,
    plan::Plan,
    results::Results,
    survey::Survey,
};
use super::{
    costs::{LapCosts, LapTimer},
    placement::SlicePlacement,
    stopwatch::StageTotals,
};
use crate::{
    cluster::Cluster,
    committed_epochs::{Goal, Inputs},
    repair::{DesiredObjects, DesiredReplicas},
    tasks::Fault,
};

/// About this many neighbours share the work of a replica that is lost.
const SHARERS_OF_LOST_WORK: u32 = 3;

/// All that an epoch has made, which is what its commit records.
pub(super) struct EpochResult {
    pub blocks: Vec<SavedBlock>,
    pub normalizers: Vec<NormalizerShard>,
    pub loss: LossSum,
}

/// How far the present plan has got.
enum Phase {
    /// The leader is waiting to hear what each replica has.
    Surveying,
    Running(Box<Plan>),
    /// The plan can no longer finish the epoch. The replicas go on with it until the next survey.
    Broken,
}

/// Runs one epoch, or some laps of one. Call [`Self::collect`] and then [`Self::dispatch`] until
/// [`Self::result`] gives something. Dropping the driver stops all its tasks.
pub(super) struct EpochDriver {
    job: JobId,
    goal: Goal,
    layout: Arc<Layout>,
    /// The name of the present plan, and the end of the tokens of the tasks that were started with it.
    tokens: Range<FencingToken>,
    phase: Phase,
    fence: Fence,
    members: BTreeMap<ReplicaId, Member>,
    /// The nodes that have this epoch from an earlier leader, and have not been asked for it yet.
    to_adopt: BTreeSet<NodeName>,
    /// The first plan waits for them until this time.
    adopts_until: Duration,
    /// The replicas that have been lost since the last plan was made.
    lost: Vec<NodeName>,
    /// With [`Failpoint::FencedReplicaKept`], the replicas whose results are wrongly still accepted.
    fenced: Vec<(ReplicaId, Member)>,
    /// Whether some slice has no replica, so that the legs in flight cannot end.
    is_stranded: bool,
    results: Results,
    combines: Combines,
    merges: Merges,
    /// See [`rotamax_wire::Rotate::counting_interval`].
    counting_interval: Option<Duration>,
    timer: LapTimer,
    log: DecisionLog,
    /// The cluster's count of lost copies when the results were last checked for having a copy.
    /// They are checked again when that count changes.
    copies_lost: u64,
    /// They are also checked at this time, because a result may be reported after its last copy was
    /// lost.
    next_check: Duration,
}

impl EpochDriver {
    /// `to_adopt` are the nodes that have worked on this epoch under an earlier leader.
    pub fn new(
        cluster: &mut Cluster,
        (job, goal): (JobId, Goal),
        layout: Arc<Layout>,
        costs: &LapCosts,
        placement: &SlicePlacement,
        to_adopt: BTreeSet<NodeName>,
        fence: Fence,
    ) -> Self {
        let log =
            DecisionLog::start(job, goal.epoch, goal.class_blocks.len(), placement.cut().len());
        let plan = cluster.tasks.new_token();
        Self {
            counting_interval: tally::counting_interval(cluster, &layout, placement)
                .filter(|_| goal.merge),
            job,
            goal,
            tokens: plan..plan,
            phase: Phase::Surveying,
            fence,
            members: BTreeMap::new(),
            to_adopt,
            adopts_until: cluster.now + 2 * cluster.timeouts.heartbeat(),
            lost: Vec::new(),
            fenced: Vec::new(),
            is_stranded: false,
            results: Results::new(log, 2 * cluster.timeouts.heartbeat()),
            combines: Combines::default(),
            merges: Merges::new(layout.shape.example_blocks),
            timer: LapTimer::new(costs.clone()),
            log,
            layout,
            copies_lost: 0,
            next_check: Duration::ZERO,
        }
    }

    /// Whether it will make all that `goal` asks for.
    pub fn covers(&self, goal: &Goal) -> bool {
        (self.goal.epoch, self.goal.merge) == (goal.epoch, goal.merge)
            && goal.class_blocks.is_subset(&self.goal.class_blocks)
    }

    pub fn epoch(&self) -> u32 {
        self.goal.epoch
    }

    /// Whether it has made no plan yet, so that it does not know what the replicas have saved.
    pub fn is_adopting(&self) -> bool {
        self.adopts_until > Duration::ZERO
    }

    pub fn totals(&self) -> StageTotals {
        StageTotals { bytes_per_link: self.merges.most_output_bytes(), ..self.timer.totals() }
    }

    /// What the laps have been found to cost.
    pub fn costs(&self) -> LapCosts {
        self.timer.costs()
    }

    /// Whether to keep a node that has been suspected since this time, for the work that it holds. It is
    /// kept for as long as doing that work again would take, so a wrong guess at most doubles the time lost.
    pub fn is_worth_waiting_for(
        &self,
        cluster: &Cluster,
        node: &NodeName,
        since: Duration,
    ) -> bool {
        let heard_at = cluster.members[node].metrics.map_or(Duration::ZERO, |(_, at)| at);
        let mut held = self.members.values().filter(|it| it.peer.name == *node);
        // While the others have much to do, the wait holds up only the node's own share of the work.
        let others_are_busy = !matches!(self.phase, Phase::Surveying)
            && 2 * self.blocks().len() < self.goal.class_blocks.len();
        let waited = (cluster.now - since) * if others_are_busy { 1 } else { SHARERS_OF_LOST_WORK };
        self.goal.merge
            && !self.merges.is_complete()
            && held.any(|it| waited < heard_at.saturating_sub(it.joined_at))
    }

    /// The class blocks that have been saved so far.
    pub fn blocks(&self) -> impl ExactSizeIterator<Item = (u32, &SavedBlock)> {
        self.results.blocks()
    }

    fn plan(&self) -> Option<&Plan> {
        if let Phase::Running(plan) = &self.phase { Some(plan) } else { None }
    }

    pub fn has_queued_laps(&self) -> bool {
        self.plan().is_none_or(|plan| plan.dealer.has_queued())
    }

    pub fn laps_in_flight(&self) -> usize {
        self.plan().map_or(0, |plan| plan.dealer.in_flight())
    }

    fn has_all_holdings(&self) -> bool {
        self.members.values().all(|member| member.holdings.is_some())
    }

    /// Whether no replica has a leg, and no combination or merge is under way.
    pub fn has_stopped(&self) -> bool {
        let has_no_legs = match &self.phase {
            Phase::Surveying => self.has_all_holdings(),
            Phase::Running(plan) => plan.dealer.in_flight() == 0,
            Phase::Broken => self.members.is_empty(),
        };
        has_no_legs && self.combines.is_idle() && self.merges.is_idle()
    }

    /// Whether nothing is under way that could bring it nearer to its end.
    pub fn is_idle(&self) -> bool {
        self.is_stranded || self.has_stopped()
    }

    /// Whether it can do no more until some of last epoch's objects can be reached again.
    pub fn is_blocked(&self, cluster: &Cluster, inputs: Inputs) -> bool {
        let lacks = |object: &Object| !cluster.replicas.has(object);
        let lacks_block = |&at: &u32| !inputs.blocks.is_ready(at, |block| !lacks(block));
        let is_done = self.has_all_blocks() && self.merges.is_complete();
        self.is_idle()
            && !is_done
            && (self.goal.class_blocks.iter().any(lacks_block)
                || inputs.normalizers.iter().any(|shard| lacks(&shard.object)))
    }

    fn has_all_blocks(&self) -> bool {
        self.blocks().len() == self.goal.class_blocks.len()
    }

    /// The epoch's result, once every class block and every shard of normalizers has at least one
    /// copy.
    pub fn result(&self) -> Option<EpochResult> {
        if self.blocks().len() < self.layout.class_blocks() as usize {
            return None;
        }
        let (normalizers, loss) = self.merges.result()?;
        Some(EpochResult { blocks: self.blocks().map(|(_, it)| *it).collect(), normalizers, loss })
    }

    /// Says how many copies its results should have, so that they are repaired and not deleted.
    pub fn add_desired(&self, now: Duration, desired: &mut DesiredObjects, copies: u8) {
        let needed = DesiredReplicas::urgently(copies);
        for (_, SavedBlock { object, .. }) in self.blocks() {
            // A busy node may have a copy that it has not reported yet.
            let is_early = !self.has_all_blocks() && self.results.is_awaited(object, now);
            desired.add([object], if is_early { DesiredReplicas::KEPT } else { needed });
        }
        desired.add(self.merges.objects(), needed);
        desired.add(self.results.part_objects(), DesiredReplicas::KEPT);
    }

    /// Takes in the replicas' news, and the tasks that have ended. Failures that a retry may get past are
    /// added to `faults`. An error means that the job must fail.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        faults: &mut Vec<Fault>,
    ) -> Result<()> {
        self.drop_removed_replicas(placement);
        for id in Vec::from_iter(self.members.keys().copied()) {
            for news in cluster.tasks.take_news(&self.members[&id].task) {
                self.take_news(cluster.now, id, news, faults);
            }
            if let Err(fault) = cluster.tasks.poll(&self.members[&id].task) {
                faults.push(fault);
                self.drop_member(id);
            }
        }
        for (hold, Member { task, .. }) in &self.fenced {
            for (_, result) in cluster.tasks.take_news(task).into_iter().flat_map(|it| it.saved) {
                self.results.add(result, Writer { task: task.token, hold: *hold }, cluster.now);
            }
        }
        self.combines.poll(cluster, &mut self.results, faults);
        self.merges.poll(cluster, faults)?;
        if self.copies_lost != cluster.replicas.losses() || cluster.now >= self.next_check {
            self.forget_lost_results(cluster);
        }
        Ok(())
    }

    fn take_news(&mut self, now: Duration, id: ReplicaId, news: News, faults: &mut Vec<Fault>) {
        let member = self.members.get_mut(&id).expect("it has just been asked");
        let node = &member.peer.name;
        faults.extend(news.faults.into_iter().map(|failure| Fault { node: node.clone(), failure }));
        news.holdings.iter().for_each(|holdings| self.fence.note(holdings));
        member.holdings = member.holdings.take().or(news.holdings);
        member.wants_legs |= news.wants_legs;
        member.needs_orders |= !news.unsaved_bytes.is_empty();
        member.unsaved_bytes.extend(news.unsaved_bytes);
        for &(_, result) in &news.saved {
            self.results.add(result, Writer { task: member.task.token, hold: id }, now);
        }
        let Phase::Running(plan) = &mut self.phase else { return };
        plan.tally.iter_mut().for_each(|tally| tally.note_counted(&news.counted));
        for (number, spent) in news.ended {
            self.timer.add_leg(plan.dealer.note_end(number), spent);
        }
        news.saved.iter().for_each(|&(number, _)| plan.dealer.forget(number));
        if !news.returned.is_empty() {
            self.log.returned(news.returned.len(), node);
        }
        news.returned.into_iter().for_each(|leg| plan.take_back(leg));
        if news.is_jammed {
            tracing::warn!(
                "job {}: starting fewer laps at once, because {node} is jammed",
                self.job
            );
            plan.dealer.note_jam();
        }
        if news.has_lost_legs {
            self.break_plan();
        }
    }

    fn break_plan(&mut self) {
        if self.plan().is_some() {
            self.phase = Phase::Broken;
        }
    }

    /// Drops the nodes that are no longer replicas.
    fn drop_removed_replicas(&mut self, placement: &SlicePlacement) {
        let gone = self.members.iter().filter(|&(&id, it)| !placement.holds(&it.peer.name, id));
        for id in Vec::from_iter(gone.map(|(&id, _)| id)) {
            let member = self.drop_member(id);
            self.fenced.extend(Failpoint::FencedReplicaKept.is_on().then_some((id, member)));
        }
    }

    /// Fences off an accumulator, and everything that relies on it. Its tiles will be counted again.
    fn drop_member(&mut self, id: ReplicaId) -> Member {
        let member = self.members.remove(&id).expect("it is a member");
        self.lost.push(member.peer.name.clone());
        self.combines.cancel(id);
        self.merges.cancel();
        self.break_plan();
        member
    }

    /// Forgets the results that have no copy on any node that is up, and the parts that no replica can reach.
    /// Running their laps again is quicker than waiting for a node or a link that may not return.
    fn forget_lost_results(&mut self, cluster: &Cluster) {
        self.copies_lost = cluster.replicas.losses();
        self.next_check = cluster.now + cluster.timeouts.repair_delay();
        let has_lost_blocks = self.results.forget_lost(cluster.now, |it| cluster.replicas.has(it));
        let is_in_reach = |part: &Object| {
            let reaches = |member: &Member| {
                let mut holders = cluster.replicas.storage_nodes(part);
                holders.any(|it| !cluster.members.has_broken_link(&member.peer.name, it))
            };
            self.members.is_empty() || self.members.values().any(reaches)
        };
        let has_lost_parts = self.results.forget_parts_out_of_reach(is_in_reach);
        if self.merges.forget_lost(cluster) || has_lost_blocks || has_lost_parts {
            self.break_plan();
        }
    }

    /// Gives the replicas all the work that they should have now. An error means that the job must fail.
    pub fn dispatch(
        &mut self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        inputs: Inputs,
        progress: &mut Progress,
    ) -> Result<()> {
        self.drop_removed_replicas(placement);
        if self.plan().is_some_and(|plan| plan.cut() != placement.cut()) {
            self.break_plan();
        }
        // A survey stops every replica until the last has answered, so it waits while one is suspected.
        let is_suspected = |it: &Member| cluster.members[&it.peer.name].is_suspected();
        if matches!(self.phase, Phase::Broken) && !self.members.values().any(is_suspected) {
            self.begin_survey(cluster, inputs);
        }
        self.enrol_replicas(cluster, placement, inputs);
        self.to_adopt
            .retain(|it| cluster.now < self.adopts_until && placement.run_of(it).is_some());
        if matches!(self.phase, Phase::Surveying)
            && self.to_adopt.is_empty()
            && self.has_all_holdings()
        {
            self.reject_stale_accumulators(cluster);
            self.enrol_replicas(cluster, placement, inputs);
            if self.fence.record(&mut cluster.log, (self.job, progress), self.tokens.start) {
                self.phase = Phase::Running(Box::new(self.make_plan(cluster, placement)?));
            }
        }
        if let Phase::Running(plan) = &mut self.phase {
            plan.give_orders(cluster, &mut self.members, placement, inputs);
            let replicas = (&self.members, placement);
            self.combines.start(cluster, replicas, (&self.layout, &self.results), inputs);
            if self.goal.merge {
                let data = (&*self.layout, &**plan);
                self.merges.start(cluster, replicas, data, inputs.disk_replicas, self.log);
            }
        }
        self.note_idleness(cluster);
        Ok(())
    }

    /// Stops the replicas' work, so that another epoch can use their buffers. It keeps all that they have made.
    pub fn stop(&mut self, cluster: &mut Cluster, placement: &SlicePlacement, inputs: Inputs) {
        self.drop_removed_replicas(placement);
        if self.laps_in_flight() > 0 || matches!(self.phase, Phase::Broken) {
            self.begin_survey(cluster, inputs);
        }
        self.note_idleness(cluster);
    }

    /// The replicas' tasks run for the whole epoch. This keeps them from hiding that the job has stalled.
    fn note_idleness(&self, cluster: &mut Cluster) {
        let is_idle = self.is_idle();
        self.members.values().for_each(|member| cluster.tasks.set_idle(&member.task, is_idle));
    }

    fn call<'a>(&self, plan: FencingToken, inputs: Inputs<'a>) -> Call<'a> {
        let (epoch, counting_interval) = (self.goal.epoch, self.counting_interval);
        Call { epoch, plan, normalizers: inputs.normalizers, counting_interval }
    }

    /// Moves every replica to a new plan.
    fn begin_survey(&mut self, cluster: &mut Cluster, inputs: Inputs) {
        let plan = cluster.tasks.new_token();
        let call = self.call(plan, inputs);
        self.merges.cancel();
        for (id, member) in std::mem::take(&mut self.members) {
            cluster.tasks.set_idle(&member.task, true);
            self.members.insert(id, member.carry_on(cluster, call, id));
        }
        (self.tokens, self.phase) = (plan..cluster.tasks.new_token(), Phase::Surveying);
    }

    /// Has each replica that has loaded its slices open this epoch, once its normalizers can be read.
    fn enrol_replicas(
        &mut self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        inputs: Inputs,
    ) {
        let (call, mut unable) = (self.call(self.tokens.start, inputs), Vec::new());
        for replica in placement.loaded() {
            if self.members.contains_key(&replica.token) {
                continue;
            }
            if !call.shards_for(replica.run).all(|shard| cluster.can_read(&shard.object)) {
                unable.push(&replica.peer.name);
            } else if !matches!(self.phase, Phase::Broken) {
                let carries_on =
                    self.to_adopt.remove(&replica.peer.name).then_some(EarlierWork::OfLastLeader);
                self.members
                    .insert(replica.token, Member::start(cluster, call, replica, carries_on));
            }
        }
        if self.tokens.is_empty() {
            self.tokens.end = cluster.tasks.new_token();
        }
        let may_have_gap = placement.has_vacancy() || !unable.is_empty();
        self.is_stranded = may_have_gap && !placement.is_complete_without(&unable);
    }

    /// Drops the accumulators that an earlier leader had left out of its latest plan.
    fn reject_stale_accumulators(&mut self, cluster: &mut Cluster) {
        let is_stale = |it: &Member| it.holdings.as_ref().is_some_and(|it| self.fence.excludes(it));
        let stale = self.members.iter().filter(|(_, it)| self.is_adopting() && is_stale(it));
        for id in Vec::from_iter(stale.map(|(&id, _)| id)) {
            let member = self.members.remove(&id).expect("it has just been seen");
            cluster.tasks.reject(&member.peer.name, member.task.token);
        }
    }

    /// Ends a survey. It accepts the results that the replicas have listed, and plans all that is missing.
    fn make_plan(&mut self, cluster: &Cluster, placement: &SlicePlacement) -> Result<Plan> {
        let mut all_holdings = Vec::new();
        for (&hold, member) in &mut self.members {
            let holdings = member.holdings.take().expect("the survey is complete");
            let wanted =
                holdings.saved.iter().filter(|it| self.goal.class_blocks.contains(&it.class_block));
            for &result in wanted.filter(|it| cluster.replicas.has(&it.object)) {
                self.results.add(result, Writer { task: member.task.token, hold }, cluster.now);
            }
            member.former_task = None;
            all_holdings.push((hold, holdings));
        }
        self.results.stop_waiting();
        self.forget_lost_results(cluster);
        let wanted = if self.goal.merge { self.merges.unmerged() } else { Vec::new() };
        let survey = Survey::new(&self.layout, &all_holdings, &wanted)?;
        let mut stretches = Vec::new();
        for &class_block in &self.goal.class_blocks {
            for part in 0..self.layout.block(class_block).parts {
                let needs_result = self.results.lacks(class_block, part);
                stretches.extend(survey.stretches(class_block, part, needs_result));
            }
        }
        let (job, epoch) = (self.job, self.goal.epoch);
        let adopted = all_holdings.iter().filter(|(_, it)| !it.counted.is_empty()).count();
        if std::mem::take(&mut self.adopts_until) > Duration::ZERO && adopted > 0 {
            tracing::info!(
                "job {job}: adopting epoch {epoch}, with the work of {adopted} replicas"
            );
        }
        let lost = std::mem::take(&mut self.lost).join(", ");
        if !lost.is_empty() && !wanted.is_empty() {
            tracing::warn!("job {job}: running the stages again whose mass {lost} had");
        }
        self.log.planned(
            self.tokens.start,
            stretches.iter().map(|it| u64::from(it.end - it.from.tile)).sum(),
        );
        let (layout, cut) = (self.layout.clone(), placement.cut().to_vec());
        let (costs, has_tally) = (self.timer.expected(), self.counting_interval.is_some());
        Ok(Plan::new(layout, cut, self.tokens.clone(), stretches, costs, has_tally))
    }
}
