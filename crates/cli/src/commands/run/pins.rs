//! What a run's state says about its job. Each of these files is written once, by whoever comes first.
//!
//! | File | What it says |
//! |---|---|
//! | `job.json` | The options, which every later command must repeat, and the run's random id. |
//! | `inputs.json` | The version of the inputs. |
//! | `read-by-job-N` | The inputs still had that version after job N had read them. |
//! | `result.json` | The model is at `--out`, or the job has failed. |

use std::{
    collections::BTreeMap,
    fmt,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{Findings, Shape};
use rotamax_base::{Digest, Error, Hasher, RELEASE, Result};
use rotamax_client::NewJob;
use rotamax_model::Folder;
use rotamax_server::State;
use rotamax_sources::{Location, list_training_parts};
use rotamax_wire::JobId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

const JOB: &str = "job.json";
const INPUTS: &str = "inputs.json";
const RESULT: &str = "result.json";
const ADVICE: &str = "give each run a --state of its own";

/// What the command asks for. Its paths are absolute.
#[derive(Clone)]
pub struct Order {
    pub data: Vec<String>,
    pub out: String,
    pub warm_start: Option<String>,
    pub job: NewJob,
}

/// The result of a run that has written its model.
#[derive(Serialize, Deserialize)]
pub struct Trained {
    pub fingerprint: Digest,
    pub committed_epoch: u32,
    pub shape: Option<Shape>,
    pub dialect: Option<String>,
    pub chosen_features: Option<String>,
    pub findings: Findings,
    pub bad_rows: u64,
    pub warnings: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct PinnedJob {
    id: Digest,
    /// By the names that users know them by.
    options: BTreeMap<String, Value>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Inputs {
    files: usize,
    bytes: u64,
    /// A hash of each file's name, size and version.
    versions: Digest,
    parent: Option<Parent>,
}

/// The model of `--warm-start`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Parent {
    /// For a store of models, it is the folder of the one that was live when the run began.
    pub folder: PathBuf,
    pub fingerprint: Digest,
}

impl Parent {
    fn at(path: &Path) -> Result<Self> {
        let folder = Folder::open(path)?;
        Ok(Self {
            folder: folder.path().to_owned(),
            fingerprint: folder.manifest().provenance.fingerprint,
        })
    }
}

/// A state whose job is the one that this command asks for.
#[derive(Clone)]
pub struct PinnedRun {
    state: State,
    order: Order,
    id: Digest,
}

impl Order {
    fn options(&self) -> BTreeMap<String, Value> {
        let mut options = BTreeMap::from([
            ("the release".to_owned(), json!(RELEASE)),
            ("DATA".to_owned(), json!(self.data)),
            ("--out".to_owned(), json!(self.out)),
            ("--warm-start".to_owned(), json!(self.warm_start)),
        ]);
        for group in [json!(self.job.config), json!(self.job.options), json!(self.job.bounds)] {
            let fields = group.as_object().into_iter().flatten();
            options.extend(fields.map(|(key, it)| (format!("the option `{key}`"), it.clone())));
        }
        // As text, so that no number has to come back from JSON with its exact bits.
        options.into_iter().map(|(key, value)| (key, value.to_string().into())).collect()
    }

    fn inputs(&self, parent: Option<Parent>) -> Result<Inputs> {
        let (parts, mut versions) =
            (list_training_parts(&self.data, &self.job.options)?, Hasher::default());
        for part in &parts {
            // The rest of a stamp is the inode and its time, which differ between machines' copies.
            let stamp = part.version.map(|it| it.stamp()[..2].concat());
            let facts = json!([part.name, part.bytes, stamp, part.partition_values]);
            versions.update(facts.to_string().as_bytes());
        }
        Ok(Inputs {
            files: parts.len(),
            bytes: parts.iter().map(|part| part.bytes).sum(),
            versions: versions.finish(),
            parent,
        })
    }
}

fn fingerprint_at(model: &str) -> Result<Digest> {
    Ok(Folder::open(Path::new(model))?.manifest().provenance.fingerprint)
}

impl PinnedRun {
    /// Pins the order if the state is new and `check` passes. Fails if the state has another.
    pub fn open(state: State, order: Order, check: impl FnOnce() -> Result<()>) -> Result<Self> {
        let mut run = Self { state, order, id: Digest::of(&[]) };
        let options = run.order.options();
        // A run's first record is written after its job.
        let has_records = run.state.has_records()?;
        let pinned = match run.read::<PinnedJob>(JOB)? {
            Some(pinned) => pinned,
            None if has_records => return Err(run.refusal("it has a standing cluster's records")),
            None => {
                check()?;
                let mut id = Digest::of(&[]);
                getrandom::fill(&mut id.0).map_err(Error::unavailable)?;
                run.pin(JOB, PinnedJob { id, options: options.clone() })?
            }
        };
        // Another release may have other options too, so it is named first.
        let mut keys = options.keys().rev().chain(pinned.options.keys());
        if let Some(key) = keys.find(|&key| options.get(key) != pinned.options.get(key)) {
            let [then, now] = [&pinned.options, &options].map(|it| {
                it.get(key).and_then(Value::as_str).filter(|&it| it != "null").unwrap_or("not set")
            });
            return Err(run.refusal(format!("in its job {key} is {then}, and here it is {now}")));
        }
        run.id = pinned.id;
        Ok(run)
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn order(&self) -> &Order {
        &self.order
    }

    /// A random number, which only those who can read the state know.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// Pins the inputs' present version, and fails if another is pinned. Returns the parent.
    pub fn pin_inputs(&self) -> Result<Option<Parent>> {
        let resolved = self.read::<Inputs>(INPUTS)?.and_then(|it| it.parent).map(|it| it.folder);
        let folder = resolved.or(self.order.warm_start.as_ref().map(PathBuf::from));
        let present = self.order.inputs(folder.as_deref().map(Parent::at).transpose()?)?;
        let pinned = self.pin(INPUTS, json!(present))?;
        self.compare(&serde_json::from_value(pinned).map_err(Error::damaged)?, &present)?;
        Ok(present.parent)
    }

    /// Makes sure that a job which has been admitted has read the pinned version. The inputs may then change.
    pub fn confirm_read_by(&self, job: JobId) -> Result<()> {
        let name = format!("read-by-job-{job}");
        if self.read::<bool>(&name)?.is_none() {
            self.pin_inputs()?;
            self.pin(&name, true)?;
        }
        Ok(())
    }

    pub fn result(&self) -> Result<Option<Result<Trained>>> {
        self.read(RESULT)
    }

    /// Fails with the kind `NotFound` if the state has been deleted, or has been given to another run.
    pub fn check_exists(&self) -> Result<()> {
        match self.read::<PinnedJob>(JOB)? {
            Some(pinned) if pinned.id == self.id => Ok(()),
            _ => Err(Error::not_found(format!(
                "the run's state at {} has been deleted",
                self.state.location()
            ))),
        }
    }

    /// Fails once the run has ended. `--out` may then hold a later run's model.
    pub fn check_is_going_on(&self) -> Result<()> {
        match self.result()? {
            Some(_) => Err(Error::unavailable("another node has ended the run")),
            None => self.check_exists(),
        }
    }

    /// Ends the run, unless it has a result already.
    pub fn finish(&self, result: Result<Trained>) -> Result<()> {
        self.check_exists()?;
        self.pin(RESULT, result).map(drop)
    }

    /// For a command that comes after the end. Fails if the inputs have changed, or the model has.
    pub fn check_still_holds(&self, result: &Result<Trained>) -> Result<()> {
        let Ok(Trained { fingerprint, .. }) = *result else { return Ok(()) };
        let (pinned, mut parent) = (self.expect::<Inputs>(INPUTS)?, None);
        if let Some((then, named)) = pinned.parent.as_ref().zip(self.order.warm_start.as_ref()) {
            // A store has moved on by now, and a plain parent may have been replaced by this run's model.
            let now =
                (then.folder == Path::new(named)).then(|| Parent::at(&then.folder)).transpose()?;
            parent = Some(now.filter(|it| it.fingerprint != fingerprint).unwrap_or(then.clone()));
        }
        self.compare(&pinned, &self.order.inputs(parent)?)?;
        let found = match fingerprint_at(&self.order.out) {
            Ok(found) if found == fingerprint => return Ok(()),
            Ok(other) => format!("{} is now model {}", self.order.out, other.short()),
            Err(error) => error.to_string(),
        };
        Err(self
            .refusal(format!("its run has ended with model {}, but {found}", fingerprint.short())))
    }

    fn compare(&self, pinned: &Inputs, present: &Inputs) -> Result<()> {
        if pinned.parent != present.parent {
            return Err(self.refusal("the model of --warm-start has changed since its run began"));
        }
        let how = match [pinned, present].map(|it| (it.files, it.bytes)) {
            _ if pinned == present => return Ok(()),
            [then, now] if then == now => "a file has been rewritten or renamed".to_owned(),
            [then, now] => {
                format!(
                    "it had {} files of {} bytes, and has {} of {}",
                    then.0, then.1, now.0, now.1
                )
            }
        };
        Err(self.refusal(format!("the data has changed since its run began: {how}")))
    }

    fn refusal(&self, why: impl fmt::Display) -> Error {
        Error::bad_input(format!("--state {}: {why}; {ADVICE}", self.state.location()))
    }

    pub fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.read_all(&[name.to_owned()])?.remove(0))
    }

    /// Reads several files side by side.
    pub fn read_all<T: DeserializeOwned>(&self, names: &[String]) -> Result<Vec<Option<T>>> {
        let files = Vec::from_iter(names.iter().map(|it| self.state.location().join(it)));
        let parse = |(name, bytes): (&String, Option<Vec<u8>>)| {
            let read = bytes.map(|it| serde_json::from_slice(&it)).transpose();
            read.map_err(|error| self.refusal(format!("its {name} is not a run's ({error})")))
        };
        names.iter().zip(Location::read_all(&files)?).map(parse).collect()
    }

    fn expect<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read(name)?.ok_or_else(|| self.refusal(format!("its {name} is missing")))
    }

    /// Writes a file unless it exists, and returns what it holds.
    pub fn pin<T: Serialize + DeserializeOwned>(&self, name: &str, value: T) -> Result<T> {
        let bytes = serde_json::to_vec_pretty(&value).expect("it is plain data");
        if self.state.location().join(name).claim(&bytes)? { Ok(value) } else { self.expect(name) }
    }
}

impl fmt::Display for Trained {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(dialect) = &self.dialect {
            writeln!(f, "read as      {dialect}")?;
        }
        if let Some(flags) = &self.chosen_features {
            writeln!(f, "features     {flags} (chosen from the data)")?;
        }
        write!(f, "{}", self.findings)?;
        writeln!(f, "fingerprint  {}", self.fingerprint)
    }
}
