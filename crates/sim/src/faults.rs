//! The large faults. Each strikes, lasts a while and is undone; several may overlap.

use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use rotamax_base::ErrorKind;
use rotamax_wire::Object;

use crate::{
    Cluster, JobRecords, Moment, promises,
    random::{self, below, chance, pick},
    trace,
    world::{
        disk::{self, Image},
        etcd,
        executor::{sleep, within},
        network::{self, CLIENTS, ETCD},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerLoss,
    Blackout,
    Pause,
    EmptyDisk,
    OldDisk,
    FullDisk,
    FailingDisk,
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
    LostBlock,
    LostNormalizers,
    LostData,
}

/// Each fault, and what it is counted as.
pub const FAULTS: [(Fault, &str); 22] = [
    (Fault::Crash, "fault: crash"),
    (Fault::PowerLoss, "fault: power loss"),
    (Fault::Blackout, "fault: power loss everywhere"),
    (Fault::Pause, "fault: pause"),
    (Fault::EmptyDisk, "fault: return with an empty disk"),
    (Fault::OldDisk, "fault: return with an old disk"),
    (Fault::FullDisk, "fault: full disk"),
    (Fault::FailingDisk, "fault: every write fails"),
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
    (Fault::LostBlock, "fault: every copy of a class block"),
    (Fault::LostNormalizers, "fault: every copy of normalizers"),
    (Fault::LostData, "fault: every copy of some data"),
];

/// Waits for a time or for a moment, and returns the node to aim at.
pub async fn take_aim(cluster: &Cluster) -> usize {
    let anyone = pick(&cluster.nodes());
    let mut aimed = None;
    if chance(0.7) {
        let moment = pick(&Moment::ALL);
        for _ in 0..pick(&[1, 1, 2, 3, 8]) {
            aimed = within(Duration::from_secs(2), moment.comes()).await;
            if aimed.is_none() {
                break;
            }
        }
        if aimed.is_some() {
            trace::count("faults aimed at a moment");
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

/// Faults of one node or one link, which a cluster with a node to spare must work round.
pub const LASTING: [Fault; 10] = [
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::FullDisk,
    Fault::FailingDisk,
    Fault::Isolation,
    Fault::OneWay,
    Fault::LinkBetweenSlices,
    Fault::CutFromEtcd,
    Fault::EmptyDisk,
];

/// Both sides of every time-out are met often.
pub fn any_duration() -> Duration {
    Duration::from_millis(pick(&[200, 4000, 8000, 14_000])).mul_f64(random::fraction())
}

impl Fault {
    /// It lasts until `mended` is done. `duration` sets the pace of its smaller parts.
    pub async fn strike(
        self,
        cluster: &Cluster,
        node: usize,
        duration: Duration,
        mended: impl Future<Output = ()>,
    ) {
        trace::note(format_args!("FAULT {self:?} of node{node} for {duration:.3?}"));
        match self {
            Self::Crash | Self::PowerLoss | Self::EmptyDisk | Self::OldDisk => {
                self.restart(cluster, node, mended).await
            }
            Self::Blackout => {
                let restart =
                    |node| Self::PowerLoss.restart(cluster, node, sleep(random::up_to(duration)));
                let restarts = join_all(cluster.nodes().into_iter().map(restart));
                futures::join!(restarts, etcd::outage(random::up_to(duration)));
            }
            Self::Pause => cluster.pause(node, mended).await,
            Self::FullDisk | Self::FailingDisk => {
                let kind =
                    if self == Self::FullDisk { ErrorKind::NoCapacity } else { ErrorKind::Io };
                disk::fail_writes(node, Some(kind));
                mended.await;
                disk::fail_writes(node, None);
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
                mended.await;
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
                let strike: LocalBoxFuture<()> =
                    Box::pin(then.strike(cluster, node, duration, sleep(duration)));
                strike.await;
            }
            Self::EarlyExpiry => etcd::expire_leases(),
            Self::LostBlock | Self::LostNormalizers | Self::LostData => self.destroy(cluster).await,
        }
    }

    async fn restart(self, cluster: &Cluster, node: usize, mended: impl Future<Output = ()>) {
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
        mended.await;
        cluster.boot(node);
    }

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

fn any_job() -> Option<JobRecords> {
    let jobs = promises::job_ids();
    promises::records(*jobs.get(below(jobs.len()))?)
}

/// The link from `node` to a replica of the slice after its own, or to any node if it holds none.
fn link_between_slices(cluster: &Cluster, node: usize) -> (Vec<usize>, Vec<usize>) {
    let slices = any_job().map(|records| records.slices).unwrap_or_default();
    let from_its_own =
        slices.iter().cycle().take(2 * slices.len()).skip_while(|it| !it.contains(&node));
    let after_its_own = from_its_own.clone().find(|replicas| !replicas.contains(&node));
    let mut next = after_its_own.or(from_its_own.last()).cloned().unwrap_or_default();
    next.retain(|&other| other != node);
    (vec![node], vec![pick(&if next.is_empty() { cluster.others(&[node]) } else { next })])
}
