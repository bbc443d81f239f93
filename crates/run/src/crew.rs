//! The errands about the model that the leader's process has handed out, and is waiting for.

use std::{thread::sleep, time::Duration};

use rotamax_base::Error;

use crate::{
    bulletin::{Answer, Done, Errand, ErrandId, random},
    context::Context,
    decisions::{Fault, Helper, Silence},
};

const POLL: Duration = Duration::from_millis(10);

/// Why a draft is dropped.
pub(crate) enum Setback {
    /// A helper has gone, or something else has happened that is no machine's fault.
    Left(Error),
    /// This one's errand has failed or hangs. The cause may yet be the leader's.
    Failed(u64, Error),
    Leader(Fault),
}

impl From<Fault> for Setback {
    fn from(fault: Fault) -> Self {
        Self::Leader(fault)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Leader(error.into())
    }
}

impl Setback {
    pub fn error(&self) -> &Error {
        match self {
            Self::Left(error) | Self::Failed(_, error) => error,
            Self::Leader(fault) => fault.error(),
        }
    }
}

/// Only one may have errands at a time. Dropping it ends them.
pub(crate) struct Crew<'a> {
    context: &'a Context,
    busy: Vec<Busy>,
}

struct Busy {
    helper: Helper,
    id: ErrandId,
    errand: Errand,
    silence: Silence,
}

impl<'a> Crew<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, busy: Vec::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    /// Returns those of these helpers who have no errand.
    pub fn idle_among<'h>(&self, helpers: &'h [Helper]) -> Vec<&'h Helper> {
        let is_busy =
            |helper: &Helper| self.busy.iter().any(|it| it.helper.process == helper.process);
        helpers.iter().filter(|it| !is_busy(it)).collect()
    }

    /// Returns whether at least half of these helpers are idle, so that more files may be dealt.
    pub fn has_room(&self, helpers: &[Helper]) -> bool {
        2 * self.idle_among(helpers).len() >= helpers.len()
    }

    /// Gives errands to helpers who have none. Each may show no progress for the `longest_silence`.
    pub fn hand_out<'h>(
        &mut self,
        errands: impl IntoIterator<Item = (&'h Helper, Errand)>,
        longest_silence: Duration,
    ) {
        let (id, silence) = (random(), Silence::new(self.context.now(), longest_silence));
        let busy =
            |(helper, errand): (&Helper, _)| Busy { helper: helper.clone(), id, errand, silence };
        self.busy.extend(errands.into_iter().map(busy));
        self.post();
    }

    /// Tells everyone their errands again, or else whether the run is in trouble.
    pub fn post(&self) {
        let errands = self.busy.iter().map(|it| (it.helper.process, it.id, it.errand.clone()));
        self.context.hand_out_each(errands);
    }

    /// Returns the errands that have ended since the last call, and fails if any has failed.
    pub fn collect(&mut self) -> Result<Vec<(Errand, Done)>, Setback> {
        self.context.check_leads()?;
        let (mut ended, mut place) = (Vec::new(), 0);
        while let Some(Busy { helper, id, silence, .. }) = self.busy.get_mut(place) {
            let failed = |error: Error| Setback::Failed(helper.process, error.at(&helper.name));
            let progress = match self.context.post.answer_of(helper.process, *id) {
                None => {
                    return Err(Setback::Left(Error::unavailable("it is down").at(&helper.name)));
                }
                Some(Some(Answer::Ended(done))) => {
                    let done = done.map_err(failed)?;
                    ended.push((self.busy.swap_remove(place).errand, done));
                    continue;
                }
                Some(Some(Answer::Working(progress))) => progress,
                Some(None) => 0,
            };
            if silence.is_too_long(self.context.now(), progress) {
                return Err(failed(Error::unavailable("its share does not move")));
            }
            place += 1;
        }
        Ok(ended)
    }

    /// Collects errands until the crew `is_ready`.
    pub fn collect_until(
        &mut self,
        is_ready: impl Fn(&Self) -> bool,
    ) -> Result<Vec<(Errand, Done)>, Setback> {
        let mut ended = self.collect()?;
        while !is_ready(self) {
            sleep(POLL);
            ended.extend(self.collect()?);
        }
        Ok(ended)
    }
}

impl Drop for Crew<'_> {
    fn drop(&mut self) {
        if !self.is_idle() {
            self.context.recall();
        }
    }
}
