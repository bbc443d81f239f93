//! What a slice replica has made in one epoch. It passes from each plan's task to the next, and so
//! outlives the loss of another replica, and a change of leader.

use std::sync::Arc;

use rotamax_base::{Error, Result};
use rotamax_wire::{FencingToken, Holdings, LapResult};

use super::{accumulator::Accumulator, slice::HeldSlice, watched::Watched};

/// One epoch on one replica: its accumulator, and the results that it has saved.
pub(super) struct OpenEpoch {
    /// The task that opened it.
    id: FencingToken,
    number: u32,
    slice: Arc<HeldSlice>,
    state: Watched<State>,
}

#[derive(Default)]
struct State {
    /// It is `None` until the normalizers have been loaded.
    accumulator: Option<Arc<Accumulator>>,
    /// The latest task that has asked for a [`Turn`].
    latest_task: Option<FencingToken>,
    is_turn_taken: bool,
    /// See [`Holdings::plan`].
    plan: Option<FencingToken>,
    saved: Vec<LapResult>,
    output_bytes: u64,
}

/// The right to run stages of an epoch. Only one task has it at a time.
pub(super) struct Turn(Arc<OpenEpoch>);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.state.change(|state| state.is_turn_taken = false);
    }
}

impl OpenEpoch {
    pub fn new(id: FencingToken, number: u32, slice: Arc<HeldSlice>) -> Arc<Self> {
        let epoch = Self { id, number, slice, state: Watched::default() };
        Arc::new(epoch)
    }

    pub fn id(&self) -> FencingToken {
        self.id
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn slice(&self) -> &Arc<HeldSlice> {
        &self.slice
    }

    /// Tells the earlier task that it has been [replaced](Self::replaced), and waits until all its stages
    /// have stopped.
    pub async fn take_turn(self: &Arc<Self>, task: FencingToken) -> Turn {
        self.state.change(|state| state.latest_task = state.latest_task.max(Some(task)));
        let take = |state: &mut State| {
            (!std::mem::replace(&mut state.is_turn_taken, true)).then(|| Turn(self.clone()))
        };
        self.state.until(take).await
    }

    /// Returns once a later task than this one has asked for the turn.
    pub async fn replaced(&self, task: FencingToken) {
        self.state.until(|state| (state.latest_task > Some(task)).then_some(())).await
    }

    pub fn has_accumulator(&self) -> bool {
        self.state.lock().accumulator.is_some()
    }

    pub fn set_accumulator(&self, accumulator: Accumulator) {
        self.state.change(|state| state.accumulator = Some(Arc::new(accumulator)));
    }

    /// Waits for the accumulator. It fails if the task that was making it has ended.
    pub async fn accumulator(&self) -> Result<Arc<Accumulator>> {
        let get = |state: &mut State| match &state.accumulator {
            Some(accumulator) => Some(Ok(accumulator.clone())),
            None if state.is_turn_taken || state.latest_task.is_none() => None,
            None => Some(Err(Error::fenced("the epoch was given up before it had been opened"))),
        };
        self.state.until(get).await
    }

    pub fn note_plan(&self, plan: FencingToken) {
        self.state.lock().plan = Some(plan);
    }

    pub fn note_saved(&self, result: LapResult) {
        self.state.lock().saved.push(result);
    }

    pub fn note_output(&self, bytes: u64) {
        self.state.lock().output_bytes += bytes;
    }

    /// The bytes of all the class blocks that its stages have made.
    pub fn output_bytes(&self) -> u64 {
        self.state.lock().output_bytes
    }

    /// Lists all that it has. The caller's turn shows that no earlier task can still add to that.
    pub fn holdings(&self, _: &Turn) -> Result<Holdings> {
        let state = self.state.lock();
        let counted = state.accumulator.as_ref().map(|it| it.counted()).transpose()?;
        Ok(Holdings {
            plan: state.plan,
            counted: counted.unwrap_or_default(),
            checkpoints: self.slice.buffer().checkpoints_of(self.id),
            saved: state.saved.clone(),
        })
    }
}

impl Drop for OpenEpoch {
    fn drop(&mut self) {
        self.slice.buffer().forget(self.id);
    }
}
