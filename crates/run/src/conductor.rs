//! What the leader's process does for a run: it submits the job, follows it, and has its model written.
//!
//! It keeps nothing that the next leader's would need. Each step is decided from the cluster's jobs and the
//! state, and does no harm if two processes take it at once.

use std::{ops::Deref, sync::Arc, thread::sleep, time::Duration};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_client::{Blocking, Data, NewJob, headline, outcome};
use rotamax_model::ParentFolder;
use rotamax_wire::{JobId, JobState, JobView, Source, Until, WaitForJob};

use crate::{
    Ending, Trained,
    bulletin::{Answer, Errand, random},
    context::Context,
    decisions::{
        Call, Course, Fault, Following, JobFacts, Opinion, PinsFate, Remedy, RollCall, Step,
        weigh_opinions, weigh_views,
    },
    errands::connect,
    inputs::{Inputs, Parent},
    publisher::Publisher,
};

const POLL: Duration = Duration::from_millis(200);
/// In the last epoch a look takes two requests, of which one is answered as soon as the job ends.
const LAST_EPOCHS_POLL: Duration = Duration::from_millis(500);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(2);
/// A file system that has not listed the data or opened the parent in this time is taken to hang.
const LONGEST_SURVEY: Duration = Duration::from_secs(5 * 60);
const LEAST_WAIT_FOR_VIEWS: Duration = Duration::from_secs(20);
/// So many other machines are asked whether they reach paths that the leader does not, and see the same files.
const OPINIONS: usize = 8;

pub(crate) struct Conductor(pub Arc<Context>);

impl Deref for Conductor {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.0
    }
}

impl Conductor {
    /// Works until the run has ended, or this node no longer leads.
    pub fn lead(&self) -> Option<Ending> {
        let node = &self.post.0;
        self.recall();
        while node.is_leading() {
            let fault = match self.conduct() {
                Ok(ending) => return Some(ending),
                Err(fault) => fault,
            };
            tracing::warn!("{}", fault.error());
            if !node.is_leading() {
                break;
            }
            let remedy = self.trouble().note(self.now(), &fault);
            self.recall();
            let pause = match remedy {
                Remedy::GiveUp => return Some(Ending::GivenUp(fault.error().clone())),
                Remedy::Refuse => return Some(Ending::Refused(fault.error().clone())),
                Remedy::Retry(pause) => pause,
                Remedy::GiveWay => {
                    if self.post.listeners() > 1 {
                        // The others must first hear how long this has been going on.
                        sleep(POLL);
                        node.give_way(fault.error());
                    }
                    PAUSE_AFTER_ERROR
                }
            };
            let until = self.now() + pause;
            while node.is_leading() && self.now() < until {
                sleep(POLL);
            }
        }
        None
    }

    fn conduct(&self) -> Result<Ending, Fault> {
        if let Some(result) = self.run.result()? {
            return Ok(Ending::Result(result));
        }
        let node = self.post.0.clone();
        let check_leads = move || match node.is_leading() {
            true => Ok(()),
            false => Err(Error::unavailable("another node will carry the run on")),
        };
        let cluster = &connect(&self.run, &self.post.0)?.interrupted_by(check_leads);
        let inputs = match self.run.inputs()? {
            Some(inputs) => inputs,
            None => match self.survey(cluster)? {
                Ok(inputs) => self.run.pin_inputs(inputs)?,
                Err(refusal) => return Ok(Ending::Refused(refusal)),
            },
        };
        let mut publisher = Publisher::new(self, cluster);
        let trained = self.train((cluster, &mut publisher), &inputs);
        // What it has written ahead is removed before any other ending.
        let result = match trained.map(|it| it.map(move |job| (job, publisher))) {
            Ok(Ok((job, publisher))) => Ok(Trained::new(publisher.publish(job.job)?, &job)),
            Ok(Err(verdict)) => Err(verdict),
            Err(changed @ Fault::Changed(_)) => Ok(self.find_own_model(cluster)?.ok_or(changed)?),
            Err(fault) => return Err(fault),
        };
        loop {
            // A model that is in place is not written again for a moment's trouble with the state.
            match self.run.finish(result.clone()) {
                Ok(result) => return Ok(Ending::Result(result)),
                Err(error) if !self.post.0.is_leading() => return Err(error.into()),
                Err(error) => tracing::warn!("cannot write the result to the state: {error}"),
            }
            sleep(PAUSE_AFTER_ERROR);
        }
    }

    /// A parent may have changed because an earlier leader has put the run's model in its place, and has then been lost.
    fn find_own_model(&self, cluster: &Blocking) -> Result<Option<Trained>, Fault> {
        let jobs = cluster.run(cluster.jobs())?;
        let Some(done) = jobs.iter().find(|it| it.state == JobState::Done) else { return Ok(None) };
        let job = cluster.run(cluster.job(done.job))?;
        let Some(model) = job.fingerprint else { return Ok(None) };
        Ok(Publisher::new(self, cluster).find_in_place(model)?.then(|| Trained::new(model, &job)))
    }

    /// Checks the command's paths, and lists the inputs. The inner error is the command's, and not only this machine's.
    fn survey(&self, cluster: &Blocking) -> Result<Result<Inputs>, Fault> {
        let (began, errand, mut asked) = (self.now(), random(), Vec::<u64>::new());
        loop {
            let error = match self
                .watchdog
                .watch(LONGEST_SURVEY, || Inputs::survey(self.run.order(), &self.post.0))
            {
                Ok(inputs) => return Ok(Ok(inputs)),
                Err(error) if !error.kind.blames_input() => return Err(Fault::Own(error)),
                Err(error) => error,
            };
            tracing::warn!("{error}");
            let others = self.other_machines(cluster)?.into_iter().map(|it| it.incarnation);
            let new = Vec::from_iter(others.filter(|it| !asked.contains(it)));
            asked.retain(|&it| self.post.answer_of(it, errand).is_some());
            asked.extend(new.into_iter().take(OPINIONS - asked.len()));
            self.hand_out(errand, asked.iter().map(|&it| (it, Errand::Survey)));
            sleep(PAUSE_AFTER_ERROR);
            let opinion = |&process: &u64| match self.post.answer_of(process, errand)? {
                Some(Answer::Ended(ended)) => Some(Some(ended.is_ok())),
                _ => Some(None),
            };
            let opinions = Vec::from_iter(asked.iter().filter_map(opinion));
            let have_most_come = 2 * self.post.listeners() > self.nodes;
            match weigh_opinions(error.kind, self.now() - began, &opinions, have_most_come) {
                Opinion::Undecided => {}
                Opinion::CommandsFault => return Ok(Err(error)),
                Opinion::OwnFault => return Err(Fault::Proven(error)),
                Opinion::Unproven => return Ok(Err(Error::unavailable(error))),
            }
        }
    }

    /// Makes sure that the pinned files are not only what one machine saw.
    fn confirm(&self, cluster: &Blocking, inputs: &Inputs) -> Result<(), Fault> {
        let (errand, began, mut asked) = (random(), self.now(), self.other_machines(cluster)?);
        asked.truncate(OPINIONS);
        self.hand_out(errand, asked.iter().map(|it| (it.incarnation, Errand::View)));
        let own = self.watchdog.watch(LONGEST_SURVEY, || inputs.view(self.run.order()));
        let mut views = vec![(self.post.0.spec().peer.name.to_string(), own)];
        // A machine whose file system hangs has no say.
        let due_at = self.now() + LEAST_WAIT_FOR_VIEWS + 4 * (self.now() - began);
        while !asked.is_empty() && self.now() < due_at {
            sleep(POLL / 10);
            asked.retain(|node| match self.post.answer_of(node.incarnation, errand) {
                Some(Some(Answer::Ended(done))) => {
                    views.extend(
                        done.map(|it| it.view)
                            .transpose()
                            .map(|it| (node.peer.name.to_string(), it)),
                    );
                    false
                }
                answer => answer.is_some(),
            });
        }
        if !self.post.0.is_leading() {
            return Err(Error::unavailable("another node will carry the run on").into());
        }
        match weigh_views(&views) {
            PinsFate::Stands => Ok(()),
            PinsFate::Disputed(error) => Err(Fault::Changed(error)),
            PinsFate::Incomplete(error) => {
                self.run.unpin_inputs()?;
                Err(Fault::Changed(error))
            }
        }
    }

    /// Returns the job once it is done. The inner error is its verdict.
    fn train(
        &self,
        (cluster, publisher): (&Blocking, &mut Publisher),
        inputs: &Inputs,
    ) -> Result<Result<JobView>, Fault> {
        // The last refusal for lack of capacity, and the fewest nodes that were up during that job.
        let mut refusal: Option<(Error, usize)> = None;
        loop {
            let jobs = cluster.run(cluster.jobs())?;
            let shown = jobs.iter().map(|it| it.committed_epoch).max().unwrap_or(0);
            let last = jobs.iter().max_by_key(|it| it.job);
            let (job, up) = match last.filter(|it| !facts_of(it).is_superseded()) {
                Some(last) => (last.job, 0),
                None => {
                    let too_few = refusal.as_ref().map(|it| it.1);
                    let call = RollCall::new(self.now(), self.nodes, last.is_some(), too_few);
                    let Some(up) = self.await_nodes(cluster, call)? else {
                        return Ok(Err(refusal.expect("only then does the wait end").0));
                    };
                    if last.is_none() && self.run.order().has_local_data() {
                        self.confirm(cluster, inputs)?;
                    }
                    match self.submit(cluster, jobs.len() as u64, inputs)? {
                        Ok(job) => (job, up),
                        Err(error) => {
                            let up = up.min(self.post.listeners());
                            if error.kind != ErrorKind::NoCapacity || up >= self.nodes {
                                return Ok(Err(error));
                            }
                            tracing::info!("the job does not fit yet: {error}");
                            refusal = Some((error, up));
                            continue;
                        }
                    }
                }
            };
            let following = Following::new(self.nodes, up, inputs.parent.is_some());
            match self.follow((cluster, publisher), (job, shown), following, inputs)? {
                (Course::Done, view) => return Ok(Ok(view)),
                (Course::Verdict(error), _) => return Ok(Err(error)),
                (Course::Fault(error), _) => return Err(Fault::Job(error)),
                (Course::TooFew(error, up), _) => {
                    tracing::info!("the job does not fit yet: {error}");
                    refusal = Some((error, up));
                }
            }
        }
    }

    /// Returns how many nodes are up once they are enough, or `None` if it seems that they never will be.
    fn await_nodes(&self, cluster: &Blocking, mut call: RollCall) -> Result<Option<usize>> {
        let (mut said, ample) = (0, call.ample());
        let has_ample = || self.post.listeners() >= ample;
        loop {
            let nodes = cluster.run(cluster.cluster())?.nodes;
            let up = nodes.iter().filter(|it| it.up && it.drain.is_none()).count();
            if up > std::mem::replace(&mut said, up) {
                let (nodes, least) = (self.nodes, call.least());
                tracing::info!("{up} of {nodes} nodes have come, and the job needs {least}");
            }
            match call.count(self.now(), up) {
                Call::Enough => return Ok(Some(up)),
                Call::Hopeless => return Ok(None),
                Call::Waiting => {
                    // Each count costs the state a request, and the sessions can be watched for nothing.
                    let (until, had_ample) = (self.now() + POLL, has_ample());
                    while self.now() < until && (had_ample || !has_ample()) {
                        sleep(POLL / 10);
                    }
                }
            }
        }
    }

    /// `earlier_jobs` is the key, so two processes that submit at once get one job. The inner error is the
    /// cluster's refusal, or says that the options do not suit the parent.
    fn submit(
        &self,
        cluster: &Blocking,
        earlier_jobs: u64,
        inputs: &Inputs,
    ) -> Result<Result<JobId>, Fault> {
        let order = self.run.order();
        let mut job = NewJob {
            key: Some(earlier_jobs),
            parent_folder: inputs.parent.as_ref().map(|it| self.open(it)).transpose()?,
            pinned_files: Some(inputs.files.clone().into()),
            ..self.new_job()
        };
        let data = Data::InPlace(Source::Shared(order.data.clone()));
        let submit = async {
            cluster.inherit_options(&mut job).await?;
            cluster.submit(&job, &data, &|_| {}).await
        };
        match cluster.run(submit) {
            Ok(view) => Ok(Ok(view.job)),
            Err(error) if matches!(error.kind, ErrorKind::BadInput | ErrorKind::NoCapacity) => {
                Ok(Err(error))
            }
            Err(error) => Err(Fault::of_submission(error)),
        }
    }

    /// The node has most of this process's memory.
    fn new_job(&self) -> NewJob {
        NewJob {
            most_sending_bytes: Some(self.post.0.spec().memory_bytes / 8),
            ..self.run.order().job.clone()
        }
    }

    fn open(&self, parent: &Parent) -> Result<ParentFolder, Fault> {
        let open = || ParentFolder::open(&parent.folder);
        let folder = self.watchdog.watch(LONGEST_SURVEY, open).map_err(Fault::Own)?;
        if folder.manifest().provenance.fingerprint != parent.fingerprint {
            let changed = "the model of --warm-start has changed since its run began";
            return Err(Fault::Changed(Error::bad_input(changed)));
        }
        // A lack of room for that must not pass for a lack on the nodes.
        folder.fetch_weights().map_err(Fault::Own)?;
        Ok(folder)
    }

    /// Follows a job until it cannot go on, or its model is whole. It logs no epoch below `shown`.
    fn follow(
        &self,
        (cluster, publisher): (&Blocking, &mut Publisher),
        (job, shown): (JobId, u32),
        mut following: Following,
        inputs: &Inputs,
    ) -> Result<(Course, JobView), Fault> {
        let (mut said, mut committed) = (String::new(), shown);
        loop {
            let view = cluster.run(cluster.job(job))?;
            // The next leader answers too, and a quick call is not interrupted.
            if !self.post.0.is_leading() {
                return Err(Error::unavailable("another node will carry the run on").into());
            }
            let news = headline(&view);
            if news != said && view.committed_epoch >= shown {
                tracing::info!("the job is {news}");
                view.error.iter().for_each(|error| tracing::warn!("{error}"));
                said = news;
            }
            if view.committed_epoch
                > std::mem::replace(&mut committed, view.committed_epoch).max(shown)
            {
                self.trouble().end();
                publisher.post_news();
            }
            match following.advance(self.now(), &facts_of(&view), self.post.listeners()) {
                Step::Wait => {
                    publisher.write_ahead(&view);
                    // The end is heard at once. Any error shows in the next status.
                    let is_ending = view.state == JobState::Training
                        && view.committed_epoch + 1 == view.planned_epochs;
                    let wait =
                        WaitForJob { job, until: Until::Validated, within: LAST_EPOCHS_POLL };
                    if !(is_ending && cluster.run(cluster.ask(wait)).is_ok()) {
                        sleep(POLL);
                    }
                }
                Step::End(course) => return Ok((course, view)),
                Step::SeeToParent => {
                    if let Some(parent) = &inputs.parent
                        && cluster.run(cluster.lacks_parent(job))?
                    {
                        tracing::info!("the nodes have lost the parent, so it is uploaded again");
                        let parent_folder = Some(self.open(parent)?);
                        let like = NewJob { parent_folder, ..self.new_job() };
                        cluster.run(cluster.restore_parent(&like)).map_err(Fault::of_submission)?;
                    }
                }
            }
        }
    }
}

fn facts_of(job: &JobView) -> JobFacts {
    JobFacts {
        state: job.state,
        is_admitted: job.admitted,
        has_commit: job.committed_epoch > 0,
        is_waiting: job.waiting_for.is_some(),
        awaits_model: job.awaits_model,
        error: outcome(job).err().or(job.error.clone()),
    }
}
