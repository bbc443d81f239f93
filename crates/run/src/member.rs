//! What every process of a run does beside its node, until the run ends.
//!
//! This thread makes no call to a store or a file system, so it hears the leader whatever hangs.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle, sleep},
    time::{Duration, Instant},
};

use rotamax_base::{Error, Result};
use rotamax_server::RunningNode;

use crate::{
    Ending, PinnedRun, Trained,
    bulletin::{Bulletin, Post, random},
    conductor::Conductor,
    context::Context,
    decisions::{Absence, Fate, Looks, Presence, Solitude, Standing, Trouble},
    errands::Errands,
    watchdog::Watchdog,
};

const TICK: Duration = Duration::from_millis(25);
/// The leader stays this long at most for the others to hear of the end. They would elect another if it went first.
const FAREWELL: Duration = Duration::from_secs(3);
const LAST_WAIT: Duration = Duration::from_secs(8);

/// What one look at the state has shown.
enum Sight {
    Ended(Box<Result<Trained>>),
    GoingOn(Presence),
}

struct Member {
    run: PinnedRun,
    post: Post,
    context: Arc<Context>,
    errands: Errands,
    looks: Looks,
    absence: Absence,
    looking: Option<JoinHandle<Result<Sight>>>,
    conducting: Option<JoinHandle<Option<Ending>>>,
}

/// Works towards the run's end whenever `node` leads, and runs the leader's errands. `nodes` is the number of machines
/// that were started, and `scratch` a folder of this process's own. If the state is in doubt, because it was made where a
/// volume may be missing, the process ends unless another machine shows that it is shared.
pub fn take_part(
    run: &PinnedRun,
    node: &RunningNode,
    nodes: u32,
    scratch: &Path,
    state_is_in_doubt: bool,
) -> Result<Ending> {
    let post = Post(node.clone());
    let context = Context {
        run: run.clone(),
        post: post.clone(),
        nodes: nodes as usize,
        scratch: scratch.to_owned(),
        started: Instant::now(),
        watchdog: Watchdog::default(),
        trouble: Mutex::new(Trouble::default()),
        next_round: Mutex::new(0),
    };
    let mut member = Member {
        run: run.clone(),
        post: post.clone(),
        context: context.into(),
        errands: Errands::new(run.clone(), post.clone()),
        looks: Looks::new(nodes),
        absence: Absence::default(),
        looking: None,
        conducting: None,
    };
    let mut solitude = Solitude::new(state_is_in_doubt);
    loop {
        let has_company = post.listeners() > 1
            || (post.listeners() == 0 && node.bulletins().is_in_session() && !node.is_leading());
        if solitude.is_too_long(member.context.now(), has_company) {
            let problem =
                "no other machine has come in 15 minutes, so its volume may not be mounted here";
            return Err(Error::unavailable(problem).at(run.state().location()));
        }
        if let Some(ending) = member.advance()? {
            member.take_leave(&ending);
            return Ok(ending);
        }
        sleep(TICK);
    }
}

impl Member {
    fn advance(&mut self) -> Result<Option<Ending>> {
        let (node, now) = (self.post.0.clone(), self.context.now());
        match self.post.take_news() {
            Some(Bulletin::End(ending)) => return Ok(Some(ending)),
            Some(Bulletin::Errand(id, errand)) => self.errands.want(Some((id, errand))),
            Some(Bulletin::Idle(streak)) => {
                self.errands.want(None);
                if !node.is_leading() {
                    self.context.trouble().hear_of(now, streak);
                }
            }
            None => {}
        }
        let hang = self.context.watchdog.is_hung().then(|| {
            Error::unavailable("a file system with the data or with --out hangs on this machine")
        });
        if let Some(hang) = &hang {
            node.give_way(hang);
        }
        self.errands.advance(hang);
        if let Some(ending) = finished(&mut self.conducting).flatten() {
            return Ok(Some(ending));
        }
        if node.is_leading() && self.conducting.is_none() {
            let conductor = Conductor(self.context.clone());
            let thread = thread::Builder::new().name("conductor".into());
            self.conducting = Some(thread.spawn(move || conductor.lead())?);
        }
        self.watch_state(&node, now)
    }

    fn watch_state(&mut self, node: &RunningNode, now: Duration) -> Result<Option<Ending>> {
        match finished(&mut self.looking) {
            Some(Ok(Sight::Ended(result))) => return Ok(Some(Ending::Result(*result))),
            Some(Ok(Sight::GoingOn(presence))) => match self.absence.judge(now, presence) {
                Fate::GoesOn => {}
                Fate::Deleted => return Ok(Some(Ending::Deleted)),
                Fate::OutOfReach => {
                    let state = self.run.state().location();
                    return Err(Error::unavailable("it has been unmounted here, or was not yet mounted when this machine started").at(state));
                }
            },
            Some(Err(error)) => tracing::warn!("cannot read the state: {error}"),
            None => {}
        }
        let standing = match (node.is_leading(), node.bulletins().is_in_session()) {
            (true, _) => Standing::Leads,
            (false, true) => Standing::Follows,
            (false, false) => Standing::Alone,
        };
        if self.looking.is_none() && self.looks.is_due(now, standing, random) {
            let (run, thread) = (self.run.clone(), thread::Builder::new().name("look".into()));
            self.looking = Some(thread.stack_size(1 << 20).spawn(move || look(&run))?);
        }
        Ok(None)
    }

    fn take_leave(&self, ending: &Ending) {
        let (node, began) = (&self.post.0, Instant::now());
        node.abstain();
        self.post.tell_of_end(ending.clone());
        while node.is_leading() && self.post.listeners() > 1 && began.elapsed() < FAREWELL {
            sleep(TICK);
        }
        // A former leader that has just woken has a draft to take back.
        while self.conducting.as_ref().is_some_and(|it| !it.is_finished())
            && !self.context.watchdog.is_hung()
            && began.elapsed() < LAST_WAIT
        {
            sleep(TICK);
        }
    }
}

fn look(run: &PinnedRun) -> Result<Sight> {
    match run.result() {
        Ok(Some(result)) => Ok(Sight::Ended(result.into())),
        // A folder that has gone gives an error.
        _ => run.presence().map(Sight::GoingOn),
    }
}

/// Returns the result of a thread that has ended.
fn finished<T>(thread: &mut Option<JoinHandle<T>>) -> Option<T> {
    let ended = thread.take_if(|it| it.is_finished())?.join();
    Some(ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
