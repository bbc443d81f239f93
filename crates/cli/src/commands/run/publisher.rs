//! How the leader's process gets a run's model to `--out`.
//!
//! It deals the large files out to the nodes, and then the reading back of the largest. It commits the model when
//! every share has been reported. If one fails, it drops the whole draft and begins another without that node. In the end it writes the model alone.
//! `journal/shared-publishing.md` has the reasons.

use std::{
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use rotamax_base::{Error, Result};
use rotamax_client::{Blocking, ModelName, StoredModel};
use rotamax_model::{LastCheck, Manifest, ModelDraft, ModelWriter, Parts, SharedWriter};
use rotamax_server::RunningNode;
use rotamax_wire::{JobId, NodeSpec, NodeView};

use super::{
    pins::PinnedRun,
    share_writer::{ShareWriter, export_bytes},
    shares::{Report, Round, Share, deal, deal_stretches, report_name, round_name},
};

const POLL: Duration = Duration::from_millis(50);
/// How often the leader sees whether the nodes that it waits for are up.
const CHECK: Duration = Duration::from_millis(500);
/// After so many of its drafts have failed, a process writes the model alone.
const MOST_DRAFTS: u32 = 3;
/// The nodes take half a second to hear of a draft. So work that one link carries in this time is not shared.
const LEAST_SHARED_SECONDS: f64 = 0.25;
const USUAL_BYTES_PER_SECOND: f64 = 125e6;
/// A node that is up but does not report is given this long, and a second for each file, and the time that the whole
/// model would take at this part of one link's rate. The store may be what is slow.
const LEAST_PATIENCE_SECONDS: f64 = 20.0;
const SLOWEST_PART: f64 = 0.1;

pub struct Publisher<'a> {
    run: &'a PinnedRun,
    node: &'a RunningNode,
    pub own_share: ShareWriter,
    failed_drafts: u32,
    /// The incarnations of the processes whose shares have failed.
    avoided: Vec<u64>,
}

impl<'a> Publisher<'a> {
    pub fn new(run: &'a PinnedRun, node: &'a RunningNode) -> Self {
        let own_share = ShareWriter::new(run.clone(), node.clone());
        Self { run, node, own_share, failed_drafts: 0, avoided: Vec::new() }
    }

    /// Writes the model of a job that is done.
    pub fn publish(&mut self, cluster: &Blocking, job: JobId) -> Result<Manifest> {
        let out = Path::new(&self.run.order().out);
        tracing::info!("writing the model to {}", out.display());
        let model = cluster.run(cluster.stored_model(ModelName { job, epoch: None }))?;
        let files = cluster.run(model.large_files())?;
        let is_large = files.iter().map(|it| it.1).sum::<u64>() >= self.least_shared_bytes();
        while is_large && self.failed_drafts < MOST_DRAFTS {
            let nodes = self.choose_nodes(cluster)?;
            if nodes.len() < 2 {
                break;
            }
            self.take_over(out)?;
            match self.write_together(cluster, (job, &model), deal(files.clone(), &nodes)) {
                // One that has been overtaken may not yet know that it no longer leads, so it must pause.
                Err(error) if self.node.is_leading() && error != overtaken() => {
                    tracing::warn!("the model must be written again: {error}");
                    self.failed_drafts += 1;
                }
                ended => return ended,
            }
        }
        if is_large {
            self.announce(job, None, &[])?;
            while !self.own_share.is_idle() {
                self.run.check_is_going_on()?;
                sleep(POLL);
            }
        }
        self.take_over(out)?;
        let bytes = export_bytes(self.node);
        cluster.run(model.export_if(self.last_check(), bytes, out, Parts::All, &|| ()))
    }

    /// A former leader may be paused while it writes. It must neither hold this one up, nor wake to replace a
    /// later run's model. This process may be that leader too.
    fn take_over(&self, out: &Path) -> Result<()> {
        self.run.check_is_going_on()?;
        ModelWriter::unseat_other_writer(out)
    }

    fn last_check(&self) -> LastCheck {
        let run = self.run.clone();
        Box::new(move || run.check_is_going_on())
    }

    fn bytes_per_second(&self) -> f64 {
        self.node.link_rate().map_or(USUAL_BYTES_PER_SECOND, |it| it.bytes_per_second())
    }

    fn least_shared_bytes(&self) -> u64 {
        (LEAST_SHARED_SECONDS * self.bytes_per_second()) as u64
    }

    /// This node comes last, because it has the small files too. One with much less memory may have no room for
    /// the catalogue's header.
    fn choose_nodes(&self, cluster: &Blocking) -> Result<Vec<NodeSpec>> {
        let own = self.node.spec();
        let is_fit = |it: &NodeView| {
            it.up
                && it.drain.is_none()
                && it.spec.memory_bytes >= own.memory_bytes / 4 * 3
                && !self.avoided.contains(&it.spec.incarnation)
        };
        let nodes = cluster.run(cluster.cluster())?.nodes.into_iter();
        let mut nodes = Vec::from_iter(nodes.filter(is_fit).map(|it| it.spec));
        nodes.sort_by_key(|it| it.incarnation == own.incarnation);
        Ok(nodes)
    }

    /// Writes the next round to the state, begins this process's share of it, and returns its number.
    fn announce(&mut self, job: JobId, draft: Option<ModelDraft>, shares: &[Share]) -> Result<u32> {
        let leader = self.node.spec().incarnation;
        self.own_share.look()?;
        let (number, shares) = (self.own_share.rounds(), shares.to_vec());
        // The writer of a file of half the largest share has read it back by the time that share has been sent.
        let largest = shares.iter().map(Share::bytes).max().unwrap_or(0);
        let most_read_back_bytes = self.least_shared_bytes().max(largest / 2);
        let round = Round { leader, job, draft, shares, most_read_back_bytes };
        let pinned = self.run.pin(&round_name(number), round.clone())?;
        if (pinned.leader, pinned.draft) != (leader, round.draft) {
            return Err(overtaken());
        }
        self.own_share.look().map(|()| number)
    }

    fn write_together(
        &mut self,
        cluster: &Blocking,
        (job, model): (JobId, &StoredModel),
        shares: Vec<Share>,
    ) -> Result<Manifest> {
        let mut writer = model.begin_shared_export(Path::new(&self.run.order().out))?;
        let number = self.announce(job, Some(writer.draft().clone()), &shares)?;
        tracing::info!("{} nodes share the model's files", shares.len());
        cluster.write_small_files(model, &writer)?;
        self.await_round(cluster, &mut writer, number, &shares)?;
        if !writer.unread().is_empty() {
            let mut nodes = self.choose_nodes(cluster)?;
            nodes.extend(nodes.is_empty().then(|| self.node.spec().clone()));
            let shares = deal_stretches(writer.unread(), &nodes);
            let number = self.announce(job, Some(writer.draft().clone()), &shares)?;
            self.await_round(cluster, &mut writer, number, &shares)?;
        }
        writer.commit(&model.losses(), self.last_check())
    }

    /// Gives the writer what each share has done, and fails as soon as one does.
    fn await_round(
        &mut self,
        cluster: &Blocking,
        writer: &mut SharedWriter,
        number: u32,
        shares: &[Share],
    ) -> Result<()> {
        let slowest = SLOWEST_PART * self.bytes_per_second();
        let seconds = |it: &Share| it.files.len() as f64 + it.bytes() as f64 / slowest;
        let patience = LEAST_PATIENCE_SECONDS + shares.iter().map(seconds).sum::<f64>();
        let (due, mut checked_at) =
            (Instant::now() + Duration::from_secs_f64(patience), Instant::now());
        let mut awaited = Vec::from_iter(shares.iter().enumerate());
        while !awaited.is_empty() {
            sleep(POLL);
            self.own_share.begin()?;
            let names = Vec::from_iter(awaited.iter().map(|it| report_name(number, it.0)));
            let reports = self.run.read_all::<Report>(&names)?;
            for (entry @ (_, share), report) in
                std::mem::take(&mut awaited).into_iter().zip(reports)
            {
                match report {
                    Some(Ok(delivered)) => {
                        delivered.iter().try_for_each(|it| writer.accept(it))?;
                        writer.confirm(&share.stretches);
                    }
                    Some(Err(error)) => return Err(self.avoid(share, error)),
                    None => awaited.push(entry),
                }
            }
            if !awaited.is_empty() && checked_at.elapsed() >= CHECK {
                self.check_on(cluster, number, &awaited, due)?;
                checked_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Fails if the round with this number has been ended, or one of its shares is not likely to be reported.
    fn check_on(
        &mut self,
        cluster: &Blocking,
        number: u32,
        awaited: &[(usize, &Share)],
        due: Instant,
    ) -> Result<()> {
        self.run.check_is_going_on()?;
        self.own_share.look()?;
        if !self.node.is_leading() || self.own_share.rounds() > number + 1 {
            return Err(overtaken());
        }
        let (nodes, mut result) = (cluster.run(cluster.cluster())?.nodes, Ok(()));
        for &(_, share) in awaited {
            if !nodes.iter().any(|it| it.up && it.spec.incarnation == share.incarnation) {
                result = Err(self.avoid(share, Error::unavailable("it is down")));
            } else if Instant::now() > due {
                result = Err(self.avoid(share, Error::unavailable("its share is overdue")));
            }
        }
        result
    }

    fn avoid(&mut self, share: &Share, error: Error) -> Error {
        self.avoided.push(share.incarnation);
        error.at(&share.node)
    }
}

fn overtaken() -> Error {
    Error::unavailable("another node has begun to write the model")
}
