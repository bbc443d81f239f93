//! The large faults, which affect a whole node, link or object.
//!
//! Each is injected, lasts for a while and is then healed. Several may overlap. The small faults,
//! which affect one message or file, are in [`FaultRates`](crate::FaultRates).

use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use rotamax_base::ErrorKind;
use rotamax_wire::{Object, record::Key};

use crate::{
    Cluster, Files, JobRecords, Trigger, promises,
    random::{self, below, chance, pick},
    trace::{self, require},
    world::{
        archive,
        disk::{self, Image, ReadFault},
        etcd,
        executor::{sleep, within},
        network::{self, CLIENTS, ETCD},
        record_store,
    },
};

/// A kind of large fault. [`FAULTS`] describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`inject` shows what each does")]
pub enum Fault {
    Crash,
    PowerLoss,
    Blackout,
    Pause,
    EmptyDisk,
    OldDisk,
    FullDisk,
    FailingDisk,
    UnreadableDisk,
    UnreadableDisks,
    UnreadableCopies,
    WrongBytes,
    FlippedBit,
    ResetConnections,
    Isolation,
    Minority,
    OneWay,
    LinkBetweenSlices,
    Flapping,
    CutFromEtcd,
    EtcdOutage,
    LateTransaction,
    EarlyExpiry,
    FlippedBitInEtcd,
    LostBlock,
    LostNormalizers,
    LostData,
    HoldersAway,
    StaggeredStart,
    ChangedFiles,
    DamagedRecord,
    Notice,
    Drain,
    ArchiveFails,
    Slowdown,
}

/// Every fault, with the name under which a run counts it.
pub const FAULTS: [(Fault, &str); 35] = [
    (Fault::Crash, "fault: crash"),
    (Fault::PowerLoss, "fault: power loss"),
    (Fault::Blackout, "fault: power loss everywhere"),
    (Fault::Pause, "fault: pause"),
    (Fault::EmptyDisk, "fault: return with an empty disk"),
    (Fault::OldDisk, "fault: return with an old disk"),
    (Fault::FullDisk, "fault: full disk"),
    (Fault::FailingDisk, "fault: every write fails"),
    (Fault::UnreadableDisk, "fault: every read of a disk fails"),
    (Fault::UnreadableDisks, "fault: every read of every disk fails"),
    (Fault::UnreadableCopies, "fault: reads of some copies fail"),
    (Fault::WrongBytes, "fault: disks give wrong bytes for a while"),
    (Fault::FlippedBit, "fault: flipped bit on disk"),
    (Fault::ResetConnections, "fault: all connections reset"),
    (Fault::Isolation, "fault: node cut off"),
    (Fault::Minority, "fault: minority cut off"),
    (Fault::OneWay, "fault: one-way cut"),
    (Fault::LinkBetweenSlices, "fault: link cut between slices"),
    (Fault::Flapping, "fault: flapping link"),
    (Fault::CutFromEtcd, "fault: node cut from etcd"),
    (Fault::EtcdOutage, "fault: etcd without quorum"),
    (Fault::LateTransaction, "fault: transaction held up"),
    (Fault::EarlyExpiry, "fault: lease expired early"),
    (Fault::FlippedBitInEtcd, "fault: flipped bit in an etcd member"),
    (Fault::LostBlock, "fault: every copy of a class block"),
    (Fault::LostNormalizers, "fault: every copy of normalizers"),
    (Fault::LostData, "fault: every copy of some data"),
    (Fault::HoldersAway, "fault: every holder of some objects away"),
    (Fault::StaggeredStart, "fault: staggered start"),
    (Fault::ChangedFiles, "fault: files change or go"),
    (Fault::DamagedRecord, "fault: damaged record of a job"),
    (Fault::Notice, "fault: machines taken with notice"),
    (Fault::Drain, "fault: nodes drained"),
    (Fault::ArchiveFails, "fault: the archive fails"),
    (Fault::Slowdown, "fault: slow processor"),
];

/// Waits for a random time or for a random trigger, and returns the node to inject a fault into.
pub async fn await_target(cluster: &Cluster) -> usize {
    let anyone = pick(&cluster.nodes());
    let mut aimed = None;
    if chance(0.7) {
        let trigger = pick(&Trigger::RANDOM);
        for _ in 0..pick(&[1, 1, 2, 3, 8]) {
            aimed = within(Duration::from_secs(2), trigger.wait()).await;
            if aimed.is_none() {
                break;
            }
        }
        if aimed.is_some() {
            trace::count("faults aimed at a trigger");
        }
    } else {
        sleep(random::up_to_seconds(3)).await;
    }
    match below(4) {
        0 => anyone,
        1 => etcd::leader().map_or(anyone, |(leader, _)| leader),
        _ => aimed.unwrap_or(anyone),
    }
}

/// The faults that affect only one node or link. A cluster with a node to spare must finish its
/// jobs while one of them lasts.
pub const LASTING: [Fault; 11] = [
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::FullDisk,
    Fault::FailingDisk,
    Fault::UnreadableDisk,
    Fault::Isolation,
    Fault::OneWay,
    Fault::LinkBetweenSlices,
    Fault::CutFromEtcd,
    Fault::EmptyDisk,
];

/// Draws the length of a fault, so that faults both shorter and longer than each timeout are
/// common.
pub fn any_duration() -> Duration {
    Duration::from_millis(pick(&[200, 4000, 8000, 14_000])).mul_f64(random::fraction())
}

impl Fault {
    /// Injects the fault into `node`. Most faults last until `healed` completes. Those that have
    /// several phases, or that affect etcd, take their timing from `duration` instead.
    pub async fn inject(
        self,
        cluster: &Cluster,
        node: usize,
        duration: Duration,
        healed: impl Future<Output = ()>,
    ) {
        trace::note(format_args!("FAULT {self:?} of node{node} for {duration:.3?}"));
        match self {
            // These reach into etcd. A store's own fault is a write that lands after its number is free again.
            Self::EarlyExpiry | Self::FlippedBitInEtcd | Self::DamagedRecord
                if record_store::is_chosen() =>
            {
                record_store::stall_next_append(duration)
            }
            Self::Crash | Self::PowerLoss | Self::EmptyDisk | Self::OldDisk => {
                self.restart(cluster, node, healed).await
            }
            Self::Blackout => {
                let restart =
                    |node| Self::PowerLoss.restart(cluster, node, sleep(random::up_to(duration)));
                let restarts = join_all(cluster.nodes().into_iter().map(restart));
                futures::join!(restarts, etcd::outage(random::up_to(duration)));
            }
            Self::Pause => cluster.pause(node, healed).await,
            Self::Slowdown => {
                cluster.set_slowness(node, pick(&[3, 10]));
                healed.await;
                cluster.set_slowness(node, 1);
            }
            Self::FullDisk | Self::FailingDisk => {
                let kind =
                    if self == Self::FullDisk { ErrorKind::NoCapacity } else { ErrorKind::Io };
                disk::fail_writes(node, Some(kind));
                healed.await;
                disk::fail_writes(node, None);
            }
            Self::UnreadableDisk | Self::UnreadableDisks => {
                use ReadFault::{EverythingFails, FilesAreMissing, ReadsFail};
                let fault = pick(&[ReadsFail, EverythingFails, FilesAreMissing]);
                let nodes = if self == Self::UnreadableDisk { vec![node] } else { cluster.nodes() };
                nodes.iter().for_each(|&node| disk::fail_reads(node, Some(fault)));
                healed.await;
                nodes.iter().for_each(|&node| disk::fail_reads(node, None));
            }
            Self::WrongBytes => {
                let nodes = if chance(0.5) { vec![node] } else { cluster.nodes() };
                nodes.iter().for_each(|&node| disk::fail_reads(node, Some(ReadFault::WrongBytes)));
                healed.await;
                nodes.iter().for_each(|&node| disk::fail_reads(node, None));
            }
            Self::UnreadableCopies => {
                let mut copies = disk::all_copies();
                copies.retain(|&(holder, _)| chance(if holder == node { 0.7 } else { 0.2 }));
                let set = |unreadable| {
                    for (holder, copy) in &copies {
                        disk::set_unreadable(*holder, *copy, unreadable);
                    }
                };
                set(true);
                healed.await;
                set(false);
            }
            Self::FlippedBit => {
                let copies = disk::all_copies().into_iter();
                let doomed = copies.filter(|&(replica, _)| replica == node && chance(0.2));
                doomed.for_each(|(_, copy)| disk::flip_bit(node, copy.object.digest));
            }
            Self::ResetConnections => network::reset_connections(node, duration),
            Self::Isolation
            | Self::Minority
            | Self::OneWay
            | Self::LinkBetweenSlices
            | Self::CutFromEtcd => {
                let _cut = self.cut(cluster, node);
                healed.await;
            }
            Self::Flapping => {
                let kind = pick(&[
                    Self::Isolation,
                    Self::OneWay,
                    Self::LinkBetweenSlices,
                    Self::CutFromEtcd,
                ]);
                for _ in 0..4 {
                    let cut = kind.cut(cluster, node);
                    sleep(random::up_to(duration)).await;
                    drop(cut);
                    sleep(random::up_to_seconds(1)).await;
                }
            }
            Self::EtcdOutage => etcd::outage(duration).await,
            Self::LateTransaction => {
                etcd::hold_next(duration);
                let then = pick(&[Self::Crash, Self::Pause, Self::CutFromEtcd]);
                let duration = any_duration();
                let inject: LocalBoxFuture<()> =
                    Box::pin(then.inject(cluster, node, duration, sleep(duration)));
                inject.await;
            }
            Self::EarlyExpiry => etcd::expire_leases(),
            Self::FlippedBitInEtcd => {
                etcd::flip_any_bit();
                // Only an election reads the records.
                etcd::expire_leases();
            }
            Self::LostBlock | Self::LostNormalizers | Self::LostData => self.destroy(cluster).await,
            Self::HoldersAway | Self::StaggeredStart => self.keep_holders_away(cluster).await,
            Self::ChangedFiles => change_files(cluster),
            Self::DamagedRecord => damage_a_record(healed).await,
            Self::Notice | Self::Drain => self.take_away(cluster, node, healed).await,
            Self::ArchiveFails => {
                use archive::ArchiveFault::{Hangs, LosesReplies, Refuses};
                archive::set_fault(Some(pick(&[Refuses, Hangs, LosesReplies])));
                healed.await;
                archive::set_fault(None);
            }
        }
    }

    /// Stops the node in this fault's way, and starts it again when `healed` completes.
    async fn restart(self, cluster: &Cluster, node: usize, healed: impl Future<Output = ()>) {
        let image = if self == Self::OldDisk { disk::image(node) } else { Image::default() };
        if self == Self::OldDisk {
            sleep(random::up_to_seconds(4)).await;
        }
        match self {
            Self::Crash => cluster.crash(node),
            Self::PowerLoss => cluster.lose_power(node),
            _ => {
                cluster.lose_power(node);
                disk::replace(node, image);
            }
        }
        healed.await;
        cluster.boot(node);
    }

    /// Drains `node` and some others, and stops them. A node that was drained in time loses its disk.
    /// The others keep theirs, or lose them as they would without notice.
    async fn take_away(self, cluster: &Cluster, node: usize, healed: impl Future<Output = ()>) {
        let share = pick(&[0.0, 0.3, 0.5, 1.0]);
        let mut going = cluster.nodes();
        going.retain(|&other| other == node || chance(share));
        let notice = random::up_to_seconds(pick(&[1, 20]));
        let stop = |node, is_drained| {
            trace::count(if is_drained { "drains: finished" } else { "drains: unfinished" });
            cluster.lose_power(node);
            if is_drained {
                check_nothing_is_only_on(node);
            } else if chance(0.1) {
                trace::count(UNDRAINED_DISK);
            } else {
                return;
            }
            disk::replace(node, Image::default());
        };
        if self == Self::Drain {
            let is_drained = within(notice, cluster.drain(&going)).await == Some(Ok(()));
            going.iter().for_each(|&node| stop(node, is_drained));
        } else {
            let give_notice = async |&node: &usize| {
                sleep(random::up_to(notice / 20)).await;
                stop(node, cluster.give_notice(node, notice).await == Some(Ok(())));
            };
            join_all(going.iter().map(give_notice)).await;
        }
        healed.await;
        going.into_iter().for_each(|node| cluster.boot(node));
    }

    /// Stops every node that has a copy of a few of one job's objects, for up to three minutes. In a
    /// staggered start the other nodes are stopped too, and are started again first.
    async fn keep_holders_away(self, cluster: &Cluster) {
        let objects = any_job().map(|records| records.kept()).unwrap_or_default();
        let mut late = Vec::new();
        for _ in (0..=below(3)).filter(|_| !objects.is_empty()) {
            late.extend(disk::saved_copies(pick(&objects).digest).iter().map(|copy| copy.node));
        }
        if chance(0.5) {
            change_files(cluster);
        }
        let away = random::up_to_seconds(pick(&[10, 30, 180]));
        let stopped = cluster.nodes().into_iter();
        let stopped = stopped.filter(|node| self == Self::StaggeredStart || late.contains(node));
        let restart = |node| {
            let time = if late.contains(&node) { away } else { random::up_to_seconds(2) };
            Self::Crash.restart(cluster, node, sleep(time))
        };
        join_all(stopped.map(restart)).await;
    }

    /// Cuts the links that this kind of partition cuts, until the result is dropped.
    fn cut(self, cluster: &Cluster, node: usize) -> network::Partition {
        let mut inside = vec![node];
        if self == Self::Minority {
            inside.extend(cluster.nodes().into_iter().filter(|_| chance(0.3)));
        }
        let mut outside = cluster.others(&inside);
        outside.extend([ETCD, CLIENTS].into_iter().filter(|_| chance(0.6)));
        match self {
            Self::LinkBetweenSlices => (inside, outside) = link_between_slices(cluster, node),
            Self::CutFromEtcd => outside = vec![ETCD],
            _ => {}
        }
        trace::note(format_args!("cutting {inside:?} from {outside:?}"));
        match (self, below(4)) {
            (Self::OneWay, 0 | 1) | (Self::LinkBetweenSlices | Self::CutFromEtcd, 0) => {
                network::cut_one_way(&inside, &outside)
            }
            (Self::OneWay, _) | (Self::LinkBetweenSlices | Self::CutFromEtcd, 1) => {
                network::cut_one_way(&outside, &inside)
            }
            _ => network::cut(&inside, &outside),
        }
    }

    /// Destroys every copy of one object, by flipped bits or by emptying its storage nodes' disks.
    async fn destroy(self, cluster: &Cluster) {
        let Some(records) = any_job() else { return };
        let objects: Vec<Object> = match self {
            Self::LostBlock => {
                records.blocks(records.progress.committed_epoch).map(|it| it.object).collect()
            }
            Self::LostNormalizers => {
                records.normalizers.values().flatten().map(|span| span.object).collect()
            }
            _ => records.inputs(),
        };
        if objects.is_empty() {
            return;
        }
        let digest = pick(&objects).digest;
        trace::note(format_args!("destroying {digest:?}"));
        trace::count("objects destroyed on purpose");
        let replicas = disk::saved_copies(digest).into_iter().map(|copy| copy.node);
        if chance(0.7) {
            return replicas.for_each(|node| disk::flip_bit(node, digest));
        }
        let wipe = |node| Self::EmptyDisk.restart(cluster, node, sleep(random::up_to_seconds(8)));
        join_all(replicas.map(wipe)).await;
    }
}

const UNDRAINED_DISK: &str = "drains: cut short, with the disk lost";

/// Checks that a drained node has no last copy of anything that a job keeps. The leader may have
/// counted on a copy that a fault has destroyed, so a run with such a fault is not checked.
fn check_nothing_is_only_on(node: usize) {
    use Fault::{EmptyDisk, FlippedBit, LostBlock, LostData, LostNormalizers, OldDisk};
    let destroys = |fault| {
        matches!(fault, EmptyDisk | OldDisk | FlippedBit | LostBlock | LostNormalizers | LostData)
    };
    let names = FAULTS.into_iter().filter(|&(fault, _)| destroys(fault)).map(|(_, name)| name);
    if names.chain([UNDRAINED_DISK]).any(|name| trace::count_of(name) > 0) {
        return;
    }
    trace::count("drains: checked for last copies");
    let jobs = promises::job_ids().into_iter().filter_map(promises::records);
    for Object { digest, .. } in jobs.flat_map(|records| records.kept()) {
        let copies = disk::saved_copies(digest);
        require!(
            copies.is_empty() || copies.iter().any(|copy| copy.node != node),
            "node{node} was drained with the last copy of {digest:?}"
        );
    }
}

/// Changes or removes the files that the nodes have read for the jobs whose data is stored.
fn change_files(cluster: &Cluster) {
    for job in promises::job_ids() {
        if cluster.change_files(job, pick(&[Files::Gone, Files::Relabelled, Files::LabelsMoved])) {
            trace::count("files changed after they were read");
        }
    }
}

/// Cuts one of a job's records short, and puts it back when `healed` completes. Each time, another
/// leader is elected to read it.
async fn damage_a_record(healed: impl Future<Output = ()>) {
    let is_sound = |key: &Key| {
        etcd::record(key).is_some_and(|json| json.ends_with(b"}") || json.ends_with(b"]"))
    };
    let mut keys = etcd::record_keys();
    keys.retain(|key| matches!(key, Key::Job(..)) && is_sound(key));
    if keys.is_empty() {
        return;
    }
    let key = keys.swap_remove(below(keys.len()));
    let json = etcd::record(&key).expect("it has just been listed");
    let damaged = [&json[..json.len() / 2], b"?"].concat();
    trace::count("records damaged");
    promises::note_damaged(&key);
    etcd::forge_record(&key, damaged.clone());
    etcd::expire_leases();
    healed.await;
    if etcd::record(&key) == Some(damaged) {
        etcd::forge_record(&key, json);
    }
    etcd::expire_leases();
}

fn any_job() -> Option<JobRecords> {
    let jobs = promises::job_ids();
    promises::records(*jobs.get(below(jobs.len()))?)
}

/// Returns the two ends of a link from `node` to a replica of the slice after its own. If it holds
/// no slice, the other end is any node.
fn link_between_slices(cluster: &Cluster, node: usize) -> (Vec<usize>, Vec<usize>) {
    let slices = any_job().map(|records| records.slices).unwrap_or_default();
    let from_its_own =
        slices.iter().cycle().take(2 * slices.len()).skip_while(|it| !it.contains(&node));
    let after_its_own = from_its_own.clone().find(|replicas| !replicas.contains(&node));
    let mut next = after_its_own.or(from_its_own.last()).cloned().unwrap_or_default();
    next.retain(|&other| other != node);
    (vec![node], vec![pick(&if next.is_empty() { cluster.others(&[node]) } else { next })])
}
