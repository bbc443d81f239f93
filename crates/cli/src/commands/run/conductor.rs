//! What the leader's process does for a run: it submits the job, follows it, and writes its model.
//!
//! It keeps nothing that the next leader's would need. Each step is decided from the cluster's jobs and the
//! state, and does no harm if two processes take it at once.

use std::{
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_client::{Blocking, Data, NewJob, outcome};
use rotamax_model::Folder;
use rotamax_server::RunningNode;
use rotamax_wire::{JobId, JobState, JobView, Source};

use super::{
    pins::{Parent, PinnedRun, Trained},
    publisher::Publisher,
    share_writer::ShareWriter,
};
use crate::job_view::{headline, warnings};

const POLL: Duration = Duration::from_millis(200);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(2);
/// While nodes come at least this often, the job waits for the rest, which will share its ingest.
const ARRIVAL_GAP: Duration = Duration::from_secs(2);
/// A job that does not fit is refused once no missing node has come for this long.
const LONGEST_WAIT_TO_FIT: Duration = Duration::from_secs(15 * 60);
/// The inputs of a job that lacks some object are listed this often, to see whether they are the cause.
const RELISTING: Duration = Duration::from_secs(30);
/// An error of this process's own becomes the run's result when it has lasted this long.
const PATIENCE: Duration = Duration::from_secs(5 * 60);
/// So does bad input after this long, unless there is a trained model to lose.
const PATIENCE_WITH_BAD_INPUT: Duration = Duration::from_secs(15);

pub struct Conductor<'a> {
    run: &'a PinnedRun,
    node: &'a RunningNode,
    nodes: usize,
    publisher: Publisher<'a>,
    /// When the attempts that have failed one after the other began to.
    failing_since: Option<Instant>,
}

/// How the following of a job has ended.
enum Ending {
    Over(Box<JobView>),
    /// The parent that was uploaded with it has gone with the machines, so it has been cancelled.
    Abandoned,
}

impl<'a> Conductor<'a> {
    pub fn new(run: &'a PinnedRun, node: &'a RunningNode, nodes: u32) -> Self {
        let publisher = Publisher::new(run, node);
        Self { run, node, nodes: nodes as usize, publisher, failing_since: None }
    }

    /// Returns what writes this process's share of the model, whether or not it leads.
    pub fn own_share(&mut self) -> &mut ShareWriter {
        &mut self.publisher.own_share
    }

    /// Works until the run has a result, this node no longer leads, or something fails.
    pub fn take_turn(&mut self) {
        let (began, mut is_trained) = (Instant::now(), false);
        let result = match self.conduct(&mut is_trained) {
            Ok(result) => result,
            Err(error) => {
                let is_bad_input = error.kind.blames_input() && error.kind != ErrorKind::Lapsed;
                let patience =
                    if is_bad_input && !is_trained { PATIENCE_WITH_BAD_INPUT } else { PATIENCE };
                let may_pass = error.kind == ErrorKind::Unavailable || !self.node.is_leading();
                // A turn that has trained for long has not been failing all that time.
                self.failing_since.take_if(|_| may_pass || began.elapsed() > PATIENCE);
                if may_pass
                    || self.failing_since.get_or_insert_with(Instant::now).elapsed() < patience
                {
                    tracing::warn!("{error}");
                    return sleep(PAUSE_AFTER_ERROR);
                }
                Err(error)
            }
        };
        if let Err(error) = self.run.finish(result) {
            tracing::warn!("cannot write the result to the state: {error}");
        }
    }

    /// Returns the run's result. The outer error is this process's, and another attempt may not meet it.
    fn conduct(&mut self, is_trained: &mut bool) -> Result<Result<Trained>> {
        let node = self.node.clone();
        let check_leads = move || match node.is_leading() {
            true => Ok(()),
            false => Err(Error::unavailable("another node will carry the run on")),
        };
        let own = [self.node.address().to_owned()];
        let cluster = &Blocking::over(&own, self.node.network(), &self.run.order().job.user)?
            .interrupted_by(check_leads);
        // The last refusal for lack of capacity, and how many nodes were up before that job.
        let mut refusal: Option<(Error, usize)> = None;
        loop {
            let jobs = cluster.run(cluster.jobs())?;
            let shown = jobs.iter().map(|it| it.committed_epoch).max().unwrap_or(0);
            let last = jobs.iter().max_by_key(|it| it.job).filter(|it| !is_superseded(it));
            let (job, up) = match last {
                Some(last) => (last.job, 0),
                None => {
                    let parent = self.run.pin_inputs()?;
                    let too_few = refusal.as_ref().map(|(_, up)| *up);
                    let Some(up) = self.await_nodes(cluster, too_few)? else {
                        return Ok(Err(refusal.expect("only then does the wait end").0));
                    };
                    (self.submit(cluster, jobs.len() as u64, parent)?, up)
                }
            };
            let Ending::Over(view) = self.follow(cluster, job, shown)? else { continue };
            match outcome(&view) {
                Ok(()) => {
                    *is_trained = true;
                    return self.publish(cluster, &view).map(Ok);
                }
                Err(error) if is_superseded(&view) && up < self.nodes => {
                    tracing::info!("the job does not fit yet: {error}");
                    refusal = Some((error, up));
                }
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    /// Waits for most of the nodes, and for more than `too_few`. Returns how many are up, or `None` if it
    /// seems that no more than `too_few` will be.
    fn await_nodes(&self, cluster: &Blocking, too_few: Option<usize>) -> Result<Option<usize>> {
        let least = (self.nodes / 2).max(too_few.unwrap_or(0)) + 1;
        let (mut most, mut grew_at) = (0, Instant::now());
        loop {
            self.run.check_exists()?;
            let nodes = cluster.run(cluster.cluster())?.nodes;
            let up = nodes.iter().filter(|it| it.up && it.drain.is_none()).count();
            if up > most {
                tracing::info!("{up} of {} nodes have come, and the job needs {least}", self.nodes);
                (most, grew_at) = (up, Instant::now());
            }
            if up >= self.nodes || (up >= least && grew_at.elapsed() >= ARRIVAL_GAP) {
                return Ok(Some(up));
            }
            if too_few.is_some() && grew_at.elapsed() >= LONGEST_WAIT_TO_FIT {
                return Ok(None);
            }
            sleep(POLL);
        }
    }

    /// `earlier_jobs` is the key, so two processes that submit at once get one job.
    fn submit(
        &self,
        cluster: &Blocking,
        earlier_jobs: u64,
        parent: Option<Parent>,
    ) -> Result<JobId> {
        let order = self.run.order();
        let folder = parent.as_ref().map(|it| Folder::open(&it.folder)).transpose()?;
        let mut job = NewJob {
            key: Some(earlier_jobs),
            parent_folder: folder.map(Arc::new),
            ..order.job.clone()
        };
        job.config.parent = job.config.parent.or(parent.map(|it| it.fingerprint));
        cluster.run(cluster.inherit_options(&mut job))?;
        let data = Data::InPlace(Source::Shared(order.data.clone()));
        Ok(cluster.run(cluster.submit(&job, &data, &|_| {}))?.job)
    }

    /// Follows a job until it has failed, or its model is whole. It logs no epoch below `shown`.
    fn follow(&self, cluster: &Blocking, job: JobId, shown: u32) -> Result<Ending> {
        let (mut said, mut is_confirmed, mut listed_at) = (String::new(), false, None::<Instant>);
        loop {
            self.run.check_exists()?;
            let view = cluster.run(cluster.job(job))?;
            if view.admitted && !is_confirmed {
                self.run.confirm_read_by(job)?;
                is_confirmed = true;
            }
            let news = headline(&view);
            if news != said && view.committed_epoch >= shown {
                tracing::info!("the job is {news}");
                said = news;
            }
            match (view.state, &view.error) {
                (JobState::Cancelled, _) => return Ok(Ending::Abandoned),
                (JobState::Failed | JobState::Damaged, _) => return Ok(Ending::Over(view.into())),
                (JobState::Done, None) if !view.awaits_model => {
                    return Ok(Ending::Over(view.into()));
                }
                (_, Some(error)) if listed_at.is_none_or(|at| at.elapsed() > RELISTING) => {
                    tracing::warn!("{error}");
                    if self.run.pin_inputs()?.is_some() {
                        return self.start_again(cluster, job);
                    }
                    listed_at = Some(Instant::now());
                }
                _ => {}
            }
            sleep(POLL);
        }
    }

    /// Lost data is read again, but a lost parent was an upload, which only a new job can make again.
    fn start_again(&self, cluster: &Blocking, lacking: JobId) -> Result<Ending> {
        tracing::info!("starting the job again, with its parent");
        cluster.run(cluster.cancel(lacking))?;
        // A job that was done stays so, and only a later one supersedes it.
        let jobs = cluster.run(cluster.jobs())?;
        if jobs.iter().any(|it| it.job == lacking && it.state == JobState::Done)
            && jobs.iter().all(|it| it.job <= lacking)
        {
            self.submit(cluster, jobs.len() as u64, self.run.pin_inputs()?)?;
        }
        Ok(Ending::Abandoned)
    }

    fn publish(&mut self, cluster: &Blocking, view: &JobView) -> Result<Trained> {
        let manifest = self.publisher.publish(cluster, view.job)?;
        Ok(Trained {
            fingerprint: manifest.provenance.fingerprint,
            committed_epoch: view.committed_epoch,
            shape: view.shape,
            dialect: view.dialect.clone(),
            chosen_features: view.chosen_features.clone(),
            findings: view.findings,
            bad_rows: view.bad_rows,
            warnings: warnings(view).collect(),
        })
    }
}

/// Returns whether another job is to take this one's place: it was abandoned, or more nodes may hold it.
fn is_superseded(job: &JobView) -> bool {
    let lacks_room = job.error.as_ref().is_some_and(|it| it.kind == ErrorKind::NoCapacity);
    job.state == JobState::Cancelled
        || (job.state == JobState::Failed && lacks_room && !job.admitted)
}
