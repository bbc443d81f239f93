//! What a run's state says about its job. Each of these files is written once, by whoever comes first.
//!
//! | File | What it says |
//! |---|---|
//! | `job.json` | The options, which every later command must repeat, and the run's random id. |
//! | `inputs.json` | The version of the inputs. It is withdrawn if, before any job, it turns out to lack files. |
//! | `writing-N.json` | Which leader has begun round N of writing the model. It ends all earlier rounds. |
//! | `result.json` | The model is at `--out`, or the job has failed. |
//!
//! All carry the id. A machine of a deleted run may wake and write one into a state that has been used again. The
//! later run then keeps its own under that name with its id added.

use std::{
    collections::BTreeMap,
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, Mutex},
    thread::sleep,
    time::{Duration, Instant},
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_model::{Folder, Parts};
use rotamax_server::State;
use rotamax_sources::{Location, ReadOptions};
use rotamax_transport::OwnKey;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    Order, Trained,
    bulletin::random,
    decisions::{Presence, TurnToBegin},
    inputs::{Inputs, Parent, doubting_mounts, list_files},
};

const JOB: &str = "job.json";
const INPUTS: &str = "inputs.json";
const RESULT: &str = "result.json";
const ADVICE: &str = "give each run a --state of its own";
/// A machine that cannot reach the state at its start tries again after each of these many seconds.
const PAUSES_AT_START: [u64; 3] = [1, 2, 4];
/// A machine that lacks a path blames the command only if no other has begun the run within this time.
const TIME_FOR_OTHERS: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct PinnedJob {
    id: Digest,
    /// See [`Order::as_given`].
    options: BTreeMap<String, String>,
    /// The [`ReadOptions`], with what they took from stores of models when the run began. They are parsed only once the
    /// release is known to be this one.
    #[serde(default)]
    resolved: Value,
}

#[derive(Serialize, Deserialize)]
struct OfRun<T> {
    run: Digest,
    value: T,
}

/// The device and the inode of a folder.
type FolderId = (u64, u64);

/// A state whose job is the one that this command asks for.
#[derive(Clone)]
pub struct PinnedRun {
    state: State,
    order: Arc<Order>,
    /// A random number, which only those who can read the state know.
    id: Digest,
    /// Whether the state had no job when this process first looked.
    was_new: bool,
    /// The state's folder and those above it, as they were when it was last seen.
    folders: Arc<Mutex<Vec<Option<FolderId>>>>,
}

impl PinnedRun {
    /// Pins the order if the state is new, and fails if the state has another. Few of the `nodes` call `begin`, and only for
    /// a new state. It checks the state, and gives the reading options with what they take from stores.
    pub fn open(
        state: State,
        mut order: Order,
        nodes: u32,
        begin: impl Fn() -> Result<ReadOptions>,
    ) -> Result<Self> {
        let (file, options) = (state.location().join(JOB), order.as_given());
        let (asked_at, mut stored) = (Instant::now(), patiently(|| file.read())?);
        let was_new = stored.is_none();
        if was_new && file.local_path().is_none() {
            await_leader_or_turn(&state, nodes, asked_at.elapsed())?;
            stored = patiently(|| file.read())?;
        }
        let stored = stored.map_or_else(|| pin_job(&state, &order, begin), Ok)?;
        let pinned: PinnedJob = parse(&state, JOB, &stored)?;
        // Another release may have other options too, so it is named first.
        let mut keys = options.keys().rev().chain(pinned.options.keys());
        if let Some(key) = keys.find(|&key| options.get(key) != pinned.options.get(key)) {
            let [then, now] = [&pinned.options, &options]
                .map(|it| it.get(key).filter(|&it| it != "null").map_or("not set", String::as_str));
            return Err(refusal(
                &state,
                format!("in its job {key} is {then}, and here it is {now}"),
            ));
        }
        order.job.options = serde_json::from_value(pinned.resolved).map_err(Error::damaged)?;
        let folders = Arc::new(Mutex::new(folders_down_to(&state)));
        Ok(Self { state, order: order.into(), id: pinned.id, was_new, folders })
    }

    /// Returns false if the state at this place is known to have no job.
    pub fn may_have_begun(state: &Path) -> bool {
        match Location::new(state).and_then(|it| it.join(JOB).read()) {
            Ok(job) => job.is_some(),
            Err(error) => error.kind != ErrorKind::NotFound,
        }
    }

    /// Returns whether the state is missing under an empty folder, which may be a mount point. Ask before it is opened.
    pub fn may_lack_its_volume(state: &Path) -> bool {
        let Ok(job) = std::path::absolute(state.join(JOB)) else { return false };
        let error = doubting_mounts(Error::inaccessible(""), &[job.display().to_string()]);
        !rotamax_base::address::is_address(state) && error.kind == ErrorKind::Lapsed
    }

    /// Returns where the run's machines meet.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Returns what was asked for, with the options that were pinned.
    pub fn order(&self) -> &Order {
        &self.order
    }

    /// Returns what stands for the run in names that others may see.
    pub(crate) fn public_id(&self) -> Digest {
        Digest::of(&self.id.0)
    }

    pub(crate) fn inputs(&self) -> Result<Option<Inputs>> {
        self.read(INPUTS)
    }

    /// Returns the inputs that are pinned, which are these unless another leader came first.
    pub(crate) fn pin_inputs(&self, inputs: Inputs) -> Result<Inputs> {
        self.check_exists()?;
        self.pin(INPUTS, inputs)
    }

    /// Withdraws inputs that no job has been given.
    pub(crate) fn unpin_inputs(&self) -> Result<()> {
        self.check_exists()?;
        [self.own_name(INPUTS), INPUTS.to_owned()]
            .iter()
            .try_for_each(|it| self.state.location().join(it).delete())
    }

    /// For a machine that is starting, returns how the run has ended, if it has.
    pub fn result_at_start(&self) -> Result<Option<Result<Trained>>> {
        if self.was_new { Ok(None) } else { patiently(|| self.result()) }
    }

    /// Makes a key for this process, which admits it to the run.
    pub fn enrol(&self) -> Result<OwnKey> {
        patiently(|| self.state.enrol(self.id))
    }

    pub(crate) fn result(&self) -> Result<Option<Result<Trained>>> {
        self.read(RESULT)
    }

    /// Sees whether the state is still this run's.
    pub(crate) fn presence(&self) -> Result<Presence> {
        let stored = match self.state.location().join(JOB).read() {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            stored => stored?,
        };
        let (now, mut then) = (folders_down_to(&self.state), self.folders.lock().unwrap());
        let Some(stored) = stored else {
            // The nearest folder that is left is another one if a volume has gone from over it.
            let nearest = now.iter().zip(&*then).find(|it| it.0.is_some());
            let is_same_volume = nearest.is_none_or(|(now, then)| now == then);
            return Ok(if is_same_volume { Presence::Missing } else { Presence::Unmounted });
        };
        if parse::<PinnedJob>(&self.state, JOB, &stored)?.id != self.id {
            let is_same_volume = now.iter().zip(&*then).skip(1).all(|(now, then)| now == then);
            return Ok(if is_same_volume { Presence::AnotherRun } else { Presence::AnotherVolume });
        }
        if now.iter().all(Option::is_some) {
            *then = now;
        }
        Ok(Presence::There)
    }

    fn check_exists(&self) -> Result<()> {
        let gone = || Error::unavailable("the run's job.json is gone").at(self.state.location());
        (self.presence()? == Presence::There).then_some(()).ok_or_else(gone)
    }

    /// Fails once the run has ended. `--out` may then hold a later run's model.
    pub(crate) fn check_is_going_on(&self) -> Result<()> {
        match self.result()? {
            Some(_) => Err(Error::unavailable("another node has ended the run")),
            None => self.check_exists(),
        }
    }

    /// Ends the run, unless it has a result already. Returns the one that it has.
    pub(crate) fn finish(&self, result: Result<Trained>) -> Result<Result<Trained>> {
        self.check_exists()?;
        self.pin(RESULT, result)
    }

    /// Takes the first round from `number` on that no leader has, and returns it.
    pub(crate) fn begin_round(&self, number: u32, leader: u64) -> Result<u32> {
        self.check_exists()?;
        let mut number = number;
        while self.pin(&round_name(number), leader)? != leader {
            number += 1;
        }
        Ok(number)
    }

    /// Returns whether some leader has begun the round with this number.
    pub(crate) fn has_round(&self, number: u32) -> Result<bool> {
        Ok(self.read::<u64>(&round_name(number))?.is_some())
    }

    /// For a command that comes after the end. Fails if the inputs have changed, or `--out` lacks any of the model.
    pub fn check_still_holds(&self, result: &Result<Trained>) -> Result<()> {
        let (Ok(trained), order) = (result, self.order()) else { return Ok(()) };
        let (fingerprint, refusal) = (trained.fingerprint(), |why| refusal(&self.state, why));
        let pinned = self.inputs()?.ok_or_else(|| refusal(format!("its {INPUTS} is missing")))?;
        // A store has moved on by now, and a plain parent may have been replaced by this run's model.
        if let Some((then, named)) = pinned.parent.zip(order.warm_start.as_ref())
            && then.folder == Path::new(named)
            && ![then.fingerprint, fingerprint].contains(&Parent::at(&then.folder)?.fingerprint)
        {
            return Err(refusal(
                "the model of --warm-start has changed since its run began".into(),
            ));
        }
        pinned
            .files
            .check_same(&rotamax_wire::PinnedFiles::of(&list_files(order)?))
            .map_err(|it| refusal(it.message))?;
        let check_model = || match Folder::fingerprint_at(order.out())? {
            found if found == fingerprint => Folder::check_whole(order.out(), Parts::All),
            other => Err(Error::bad_input(format!("{} is now model {}", order.out, other.short()))),
        };
        check_model().map_err(|error| match error.kind {
            ErrorKind::BadInput | ErrorKind::Damaged => {
                let why =
                    format!("its run has ended with model {}, but {error}", fingerprint.short());
                refusal(why)
            }
            _ => doubting_mounts(error, std::slice::from_ref(&order.out)),
        })
    }

    fn own_name(&self, name: &str) -> String {
        format!("{name}-{}", self.public_id().short())
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let Some(stored) = self.state.location().join(name).read()? else { return Ok(None) };
        match parse::<OfRun<Value>>(&self.state, name, &stored)?.run == self.id {
            true => Ok(Some(parse::<OfRun<T>>(&self.state, name, &stored)?.value)),
            false => self.read(&self.own_name(name)),
        }
    }

    /// Writes a file unless the run has it, and returns what it holds.
    fn pin<T: Serialize + DeserializeOwned>(&self, name: &str, value: T) -> Result<T> {
        let stored = OfRun { run: self.id, value };
        if self.state.location().join(name).claim(&to_json(&stored))? {
            return Ok(stored.value);
        }
        self.read(name)?.map_or_else(|| self.pin(&self.own_name(name), stored.value), Ok)
    }
}

/// Waits until another machine has pinned the job and stood for election, or it is this one's turn.
///
/// It lists the log, and does not ask for the job. MinIO writes no object for as long as a crowd keeps asking for it.
fn await_leader_or_turn(state: &State, nodes: u32, mut last_look: Duration) -> Result<()> {
    let (turn, began) = (TurnToBegin::new(nodes, random()), Instant::now());
    while let Some(pause) = turn.pause(began.elapsed(), last_look, random()) {
        sleep(pause);
        let asked_at = Instant::now();
        if turn.has_come(began.elapsed(), last_look) || patiently(|| state.has_records())? {
            break;
        }
        last_look = asked_at.elapsed();
    }
    Ok(())
}

/// Writes the job of a state that had none, and returns the one that it then has.
fn pin_job(
    state: &State,
    order: &Order,
    begin: impl Fn() -> Result<ReadOptions>,
) -> Result<Vec<u8>> {
    let file = state.location().join(JOB);
    // A run's first record is written after its job.
    if patiently(|| state.has_records())? {
        return patiently(|| file.read())?
            .ok_or_else(|| refusal(state, "it has a standing cluster's records"));
    }
    let checked = order.check_local_paths().or_else(|error| match error.kind {
        ErrorKind::Lapsed => Ok(()),
        _ => Err(error),
    });
    let resolved = match checked.and_then(|()| patiently(begin)) {
        Ok(resolved) => {
            let mut json = serde_json::to_value(&resolved).expect("it is plain data");
            // A map's stored form lacks the pairs that undo a rename, and the parent's map is yet to be added.
            json["label_map"] = resolved.label_map.pairs().collect();
            json
        }
        Err(error) => {
            sleep(TIME_FOR_OTHERS);
            return patiently(|| file.read())?.ok_or(error);
        }
    };
    let mut id = Digest::of(&[]);
    getrandom::fill(&mut id.0).map_err(Error::unavailable)?;
    let own = to_json(&PinnedJob { id, options: order.as_given(), resolved });
    if patiently(|| file.claim(&own))? {
        return Ok(own);
    }
    patiently(|| file.read())?
        .ok_or_else(|| Error::unavailable("the file exists, but cannot be read").at(&file))
}

/// Makes a request of a machine that is starting. A state that it cannot reach says nothing of the command.
fn patiently<T>(request: impl Fn() -> Result<T>) -> Result<T> {
    let mut pauses = PAUSES_AT_START.into_iter().map(Duration::from_secs);
    loop {
        match request() {
            Err(error) if error.kind.is_about_access() || error.kind == ErrorKind::Unavailable => {
                tracing::warn!("cannot reach the state: {error}");
                sleep(pauses.next().ok_or(Error::unavailable(error))?);
            }
            answer => return answer,
        }
    }
}

fn round_name(number: u32) -> String {
    format!("writing-{number}.json")
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec_pretty(value).expect("it is plain data")
}

fn parse<T: DeserializeOwned>(state: &State, name: &str, stored: &[u8]) -> Result<T> {
    serde_json::from_slice(stored)
        .map_err(|error| refusal(state, format!("its {name} is not a run's ({error})")))
}

fn refusal(state: &State, why: impl fmt::Display) -> Error {
    Error::bad_input(format!("--state {}: {why}; {ADVICE}", state.location()))
}

/// Identifies the state's folder and then each above it. A bucket has none.
fn folders_down_to(state: &State) -> Vec<Option<FolderId>> {
    let folders = state.location().local_path().into_iter().flat_map(Path::ancestors);
    folders.map(|it| fs::metadata(it).ok().map(|about| (about.dev(), about.ino()))).collect()
}

#[cfg(test)]
mod tests {
    use rotamax_client::NewJob;

    use super::*;

    fn run_in(folder: &Path) -> PinnedRun {
        run_with(folder, ReadOptions::default())
    }

    fn run_with(folder: &Path, options: ReadOptions) -> PinnedRun {
        let order = Order {
            data: vec!["s3://shop/rows".into()],
            out: folder.join("model").display().to_string(),
            warm_start: None,
            job: NewJob::new("run", Default::default()),
            stores: Vec::new(),
        };
        let state = State::open(&folder.join("state"), &[]).unwrap();
        PinnedRun::open(state, order, 2, || Ok(options.clone())).unwrap()
    }

    #[test]
    fn a_pinned_label_map_still_undoes_its_parents_rename() {
        let label_map = rotamax_sources::LabelMap::new([("Jugs".into(), "Jugs".into())]).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let run = run_with(folder.path(), ReadOptions { label_map, ..Default::default() });
        assert!(run.order().job.options.label_map.keeps("Jugs"));
    }

    #[test]
    fn runs_that_have_had_one_state_take_nothing_of_each_other() {
        let folder = tempfile::tempdir().unwrap();
        let first = run_in(folder.path());
        fs::remove_dir_all(folder.path().join("state")).unwrap();
        assert_eq!(first.presence(), Ok(Presence::Missing));
        let second = run_in(folder.path());
        assert_eq!(first.presence(), Ok(Presence::AnotherRun));
        assert!(first.finish(Err(Error::bad_input("first"))).is_err());

        // The first was paused between its check and its write.
        _ = first.pin::<Result<Trained>>(RESULT, Err(Error::bad_input("first"))).unwrap();
        assert!(second.result().unwrap().is_none());
        _ = second.finish(Err(Error::bad_input("second"))).unwrap();
        let said = |run: &PinnedRun| run.result().unwrap().unwrap().unwrap_err().message;
        assert_eq!([said(&first), said(&second)], ["first", "second"]);
    }

    #[test]
    fn a_state_is_not_missing_if_another_folder_has_come_in_the_place_of_one_above_it() {
        let folder = tempfile::tempdir().unwrap();
        let volume = folder.path().join("volume");
        let run = run_in(&volume);
        fs::rename(&volume, folder.path().join("away")).unwrap();
        fs::create_dir(&volume).unwrap();
        assert_eq!(run.presence(), Ok(Presence::Unmounted));
    }
}
