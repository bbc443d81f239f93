//! Decides whether a job fits in the nodes' memory and on their disks.
//!
//! This keeps promise 5: a job that cannot fit is refused when it is submitted, and so a job that is
//! admitted never fails for lack of capacity.

use std::{cmp::Reverse, collections::BTreeSet};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::NodeSpec;

use crate::{
    Concessions, Metadata, Needs, Overhead, Reservation, capacity_bytes, estimated_workload,
    footprint::{memory_for_task, rounded_up},
    lack::{CANNOT_FIT, Lack},
    slice_budget_bytes, task_budget_bytes,
};

/// Advice allows for this much more in records, because the refused job stays until it is deleted.
const REFUSED_JOB_BYTES: u64 = 64 << 10;
/// Advice is at most one part in this many above the least that is enough.
const ADVICE_PRECISION: u64 = 128;

/// The disk that the other jobs take, and their metadata.
#[derive(Clone, Copy, Debug, Default)]
pub struct Taken {
    /// What has been promised to them. It is the most that they can come to need.
    pub reserved: Reservation,
    /// What they would keep if they all ended now. Their models are usually far smaller than
    /// their reservations.
    pub stored: Reservation,
    /// What they may be using at this moment. Each job that has started counts with a working
    /// space of its own, and each queued job only with what it has on disk.
    pub now_bytes: u64,
    /// The most working space that any of them would need to read its files again, and has not reserved. A
    /// job may do without that, but no later job is admitted into it.
    pub reading_bytes: u64,
    /// The most metadata that they can come to keep.
    pub reserved_metadata: Metadata,
    /// The most that any one of them has on top of that while it works.
    pub working_metadata: Metadata,
    /// What they may come to have before another job starts. Every job that has started counts with
    /// its working metadata.
    pub metadata_now: Metadata,
}

/// What admission has decided about a job. Each text follows the words "waiting for".
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// It is admitted, and may start now.
    Fits,
    /// It is admitted, but may start only when other jobs have finished.
    Later(String),
    /// It fits only if the running jobs keep less than they have reserved. It is not admitted yet,
    /// and must be judged again when they have finished.
    Undecided(String),
    /// It is refused.
    Never(Error),
}

impl Needs {
    /// The verdict of `judge` on a cluster of this many nodes. Rather than be refused, the job makes
    /// concessions, which are returned too.
    pub fn verdict_with_concessions(
        &self,
        nodes: usize,
        judge: impl Fn(&Self) -> Verdict,
    ) -> (Verdict, Concessions) {
        let judged = |needs: &Self| (judge(needs), needs.concessions());
        let is_refusal = |judged: &(Verdict, _)| matches!(judged.0, Verdict::Never(_));
        let on_all = judged(self);
        if !is_refusal(&on_all) {
            return on_all;
        }
        let on_fewer = self.on_fewer_nodes(nodes).map(|it| judged(&it)).find(|it| !is_refusal(it));
        match on_fewer {
            None if self.may_read_again() => {
                Self { reads_once: true, ..self.clone() }.verdict_with_concessions(nodes, judge)
            }
            _ => on_fewer.unwrap_or(on_all),
        }
    }

    /// Refuses the job unless the nodes can hold its data and run each of its steps, in the memory
    /// that the metadata leaves them.
    pub fn check_memory(&self, nodes: &[&NodeSpec], overhead: Overhead) -> Result<()> {
        Ok(self.check_slices_and_steps(nodes, overhead)?)
    }

    fn check_slices_and_steps(&self, nodes: &[&NodeSpec], overhead: Overhead) -> Result<(), Lack> {
        let for_slices = self.memory_shortage(nodes, overhead);
        let largest = overhead.memories(nodes).first().copied().unwrap_or(0);
        match self.steps.check(task_budget_bytes(largest), overhead.leader_bytes) {
            Ok(()) => for_slices.map_or(Ok(()), Err),
            Err(lack) => Err(Lack { is_for_one_node: for_slices.is_none(), ..lack }),
        }
    }

    /// Refuses the job if the nodes cannot have its metadata beside `others`, or could then not run
    /// it. `working` is the others' working metadata, whose place the job's own shares.
    fn check_metadata(
        &self,
        nodes: &[&NodeSpec],
        others: Metadata,
        working: Metadata,
    ) -> Result<(), Lack> {
        let own = self.final_metadata(nodes.len()) + self.working_metadata().max(working);
        own.lack(others, nodes).map_or(Ok(()), Err)?;
        let overhead = (own + others).overhead(nodes.len());
        self.check_slices_and_steps(nodes, overhead).map_err(|lack| match overhead.leader_bytes {
            0 => lack,
            bytes => {
                let after = format!(
                    ". The figures leave out {} on the leader, which are for its sessions and for all \
                     the jobs' records and lists of copies",
                    ByteSize(bytes)
                );
                Lack { after, ..lack }
            }
        })
    }

    /// The least memory that passes every check if it is given to one node, or to each that has less.
    /// A check that fails knows only its own need, and hides the checks that follow it.
    fn enough_memory(
        &self,
        nodes: &[&NodeSpec],
        others: Metadata,
        is_for_one_node: bool,
    ) -> Option<ByteSize> {
        let others = others + Metadata::of_records(REFUSED_JOB_BYTES, 0);
        let mut nodes = nodes.to_vec();
        nodes.sort_by_key(|node| Reverse(node.memory_bytes));
        let mut raised = Vec::from_iter(nodes.iter().copied().cloned());
        let count = if is_for_one_node { 1 } else { nodes.len() };
        let mut is_enough = |bytes: u64| {
            for (raised, node) in raised.iter_mut().zip(&nodes).take(count) {
                raised.memory_bytes = node.memory_bytes.max(bytes);
            }
            self.check_metadata(&Vec::from_iter(&raised), others, Metadata::default()).is_ok()
        };
        let mut too_little = nodes.get(count.checked_sub(1)?)?.memory_bytes.max(1);
        let mut doublings = std::iter::successors(Some(too_little), |it| Some(2 * it))
            .take_while(|&it| it < 1 << 56);
        let mut enough = doublings.find(|&bytes| is_enough(bytes))?;
        while enough - too_little > enough.div_ceil(ADVICE_PRECISION) {
            let middle = too_little.midpoint(enough);
            (too_little, enough) =
                if is_enough(middle) { (too_little, middle) } else { (middle, enough) };
        }
        Some(rounded_up(enough))
    }

    /// The `--memory` that is enough if each node has it, unless the nodes have enough already or no
    /// amount would do.
    pub fn lacking_memory(&self, nodes: &[&NodeSpec], taken: Taken) -> Option<ByteSize> {
        self.check_metadata(nodes, taken.reserved_metadata, Metadata::default()).err()?;
        self.enough_memory(nodes, taken.reserved_metadata, false)
    }

    /// Says all that a job needs whose memory has this `lack`, so that it is not refused twice.
    fn refusal_for(&self, mut lack: Lack, nodes: &[&NodeSpec], taken: Taken) -> Error {
        let enough =
            |is_for_one_node| self.enough_memory(nodes, taken.reserved_metadata, is_for_one_node);
        if lack.memory.is_some() {
            let for_one = lack.is_for_one_node.then(|| enough(true)).flatten();
            lack.is_for_one_node = for_one.is_some();
            lack.memory = for_one.or_else(|| enough(false)).or(lack.memory);
        }
        if let Verdict::Never(error) = admit_to_disks(self, nodes, taken) {
            let why = error.message.trim_start_matches(CANNOT_FIT);
            lack.after.push_str(&format!(". It lacks disk too: {why}"));
        }
        lack.into()
    }

    /// Explains why the nodes cannot hold the data in memory, if they cannot.
    fn memory_shortage(&self, nodes: &[&NodeSpec], overhead: Overhead) -> Option<Lack> {
        let footprint = &self.footprint;
        let replicas_per_slice = self.replicas_per_slice.unwrap_or(1) as usize;
        let memories = overhead.memories(nodes);
        // The replicas of a slice are nodes of like size, and the smallest of them limits it.
        let smallest_replicas =
            memories.iter().copied().skip(replicas_per_slice - 1).step_by(replicas_per_slice);
        if footprint.slice_count(smallest_replicas).is_some() {
            let most = self.most_nodes? as usize;
            let ascending = Vec::from_iter(memories.into_iter().rev());
            let least = footprint.length_from_any_of(&ascending)? * replicas_per_slice;
            return (least > most).then(|| {
                Lack::beyond_memory(format!("it needs {least} nodes, and may use {most}"))
            });
        }
        let largest = nodes.iter().map(|node| node.memory_bytes).max().unwrap_or(0);
        let buffers = ByteSize(footprint.least_overhead_bytes());
        let data = ByteSize(footprint.all_slices_bytes());
        let usable = ByteSize(memories.iter().copied().map(slice_budget_bytes).sum());
        let enough = std::iter::repeat_n(
            largest.saturating_sub(overhead.node_bytes),
            footprint.example_blocks() as usize,
        );
        let remedy = match footprint.slice_count(enough) {
            Some(length) => {
                let leader = usize::from(overhead.leader_bytes > 0);
                format!("{} nodes of {}", length * replicas_per_slice + leader, ByteSize(largest))
            }
            None => "larger nodes".to_owned(),
        };
        let before = format!(
            "{replicas_per_slice} set(s) of slice replicas must each hold {data} of data and \
             normalizers in memory, and every node needs {buffers} to work in, but the {} nodes \
             have {usable} to spare in all. It would fit with {remedy}, or with",
            nodes.len()
        );
        let alone_bytes = footprint.least_slice_budget_bytes() + footprint.all_slices_bytes();
        Some(Lack::on_each_node(before, memory_for_task(2 * alone_bytes), String::new()))
    }

    /// Suggests `--max-model-size` if much of the reservation is for weights that the job is
    /// unlikely to have.
    fn model_size_advice(&self) -> Option<String> {
        let bound = self.stored_weights_bytes();
        let expected = estimated_workload(self.footprint.layout()).model_bytes as u64;
        let is_worth_it = bound > 4 * expected && 4 * bound > self.final_disk_bytes() / 2;
        let (bound, expected, ample) =
            (ByteSize(bound), ByteSize(expected), ByteSize(2 * expected));
        let reason = match self.footprint.layout().exact {
            true => "a dense model, because --exact drops no weight",
            false => "the largest model that the data allows",
        };
        (is_worth_it && self.max_model_bytes.is_none()).then(|| {
            format!(
                ". Disk is reserved for {reason}. That is {bound}, but about {expected} is usual for \
                 such data. To reserve less, and have the job fail if its model outgrows that, give \
                 --max-model-size '{ample}'"
            )
        })
    }
}

fn refusal(why: String) -> Error {
    Error::no_capacity(format!("{CANNOT_FIT}{why}"))
}

/// Judges whether a job fits on `nodes`, beside what other jobs have `taken`.
pub fn admit(needs: &Needs, nodes: &[&NodeSpec], taken: Taken) -> Verdict {
    const WAIT: &str = "other jobs to finish, because their lists of copies take the memory";
    let hosts = nodes.iter().map(|node| &node.host).collect::<BTreeSet<_>>().len();
    let replicas = usize::from(needs.replicas);
    if hosts < replicas {
        return Verdict::Never(refusal(format!(
            "{replicas} copies need {replicas} machines, and there are {hosts}. Add a node on \
             another machine"
        )));
    }
    // The others' working metadata goes when they end, but the rest stays.
    let check = |working| needs.check_metadata(nodes, taken.reserved_metadata, working);
    if let Err(lack) = check(Metadata::default()) {
        return Verdict::Never(needs.refusal_for(lack, nodes, taken));
    }
    let admitted = taken.metadata_now + needs.final_metadata(nodes.len());
    let must_wait = check(taken.working_metadata).is_err() || !admitted.fits(nodes);
    let now = admitted + needs.working_metadata();
    match admit_to_disks(needs, nodes, taken) {
        Verdict::Fits | Verdict::Later(_) if must_wait => Verdict::Undecided(WAIT.to_owned()),
        Verdict::Fits
            if !now.fits(nodes)
                || needs.check_memory(nodes, now.overhead(nodes.len())).is_err() =>
        {
            Verdict::Later(WAIT.to_owned())
        }
        verdict => verdict,
    }
}

/// How much more disk is enough for the job, if it is shared equally among the nodes. It can be more
/// than is `short`, because each disk has a part that cannot be used, and the chunks grow with it.
fn advised_disk(needs: &Needs, nodes: &[&NodeSpec], others: Reservation, short: u64) -> ByteSize {
    let short_with = |more_bytes: u64| {
        let enlarge = |node: &&NodeSpec| NodeSpec {
            disk_bytes: node.disk_bytes + more_bytes.div_ceil(nodes.len() as u64),
            ..(*node).clone()
        };
        let enlarged = Vec::from_iter(nodes.iter().map(enlarge));
        let nodes = Vec::from_iter(&enlarged);
        let need = needs.reservation(&nodes).and(others).bytes();
        need.saturating_sub(capacity_bytes(&nodes, needs.replicas))
    };
    let (mut more_bytes, mut factor) = (short, 1);
    while more_bytes < 1 << 56
        && let short @ 1.. = short_with(more_bytes)
    {
        more_bytes = more_bytes.saturating_add(short.saturating_mul(factor));
        factor *= 2;
    }
    rounded_up(more_bytes.saturating_add(more_bytes / 64))
}

/// Like [`admit`], but looks only at the disks.
pub fn admit_to_disks(needs: &Needs, nodes: &[&NodeSpec], taken: Taken) -> Verdict {
    let replicas = needs.replicas;
    let (capacity, reservation) = (capacity_bytes(nodes, needs.replicas), needs.reservation(nodes));
    let reading = Reservation { retained_bytes: 0, working_bytes: taken.reading_bytes };
    let (reserved, stored) = (taken.reserved.and(reading), taken.stored.and(reading));
    let (need, need_of_all) = (reservation.bytes(), reservation.and(reserved).bytes());
    let figures = |taken: u64| {
        format!(
            "{replicas} copies of its data, weights and normalizers need {} of disk; there is {}, \
             of which other jobs take {}",
            ByteSize(need),
            ByteSize(capacity),
            ByteSize(taken)
        )
    };
    if need_of_all <= capacity {
        return match need.saturating_add(taken.now_bytes) <= capacity {
            true => Verdict::Fits,
            false => Verdict::Later(format!("other jobs to finish: {}", figures(taken.now_bytes))),
        };
    }
    let figures = figures(need_of_all - need);
    let may_fit_later = reservation.and(stored).bytes() <= capacity;
    // Its files would wait on the disks, where they must not take what other jobs were promised.
    let can_wait = taken.reserved.bytes().saturating_add(needs.upload_disk_bytes()) <= capacity;
    if may_fit_later && can_wait {
        return Verdict::Undecided(format!(
            "other jobs to finish, which will show whether it fits: {figures} until they do"
        ));
    }
    let short = advised_disk(needs, nodes, reserved, need_of_all - capacity);
    Verdict::Never(refusal(format!(
        "{figures}. It would fit with {short} more: add disk or nodes, or delete jobs{}{}",
        if may_fit_later { ". It may also fit once the running jobs have finished" } else { "" },
        needs.model_size_advice().unwrap_or_default()
    )))
}
