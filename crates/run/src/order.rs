//! What a run is asked for, and what it gives.

use std::{collections::BTreeMap, fmt, fs, path::Path};

use rotamax_algorithm::{Findings, Shape};
use rotamax_base::{Digest, Error, RELEASE, Result, address::is_address, guard};
use rotamax_client::NewJob;
use rotamax_model::ModelWriter;
use rotamax_sources::{any_file, note_if_unmounted};
use rotamax_wire::JobView;
use serde::{Deserialize, Serialize};
use serde_json::json;

/// What the command asks for. Its paths are absolute.
#[derive(Clone)]
pub struct Order {
    /// The files or folders of rows.
    pub data: Vec<String>,
    /// Where the model goes.
    pub out: String,
    /// The model or the store of models to start from.
    pub warm_start: Option<String>,
    /// The job. Until the order is [pinned](crate::PinnedRun), its options lack what they take from `stores`.
    pub job: NewJob,
    /// The stores of models that options name, each with its option. They move on, so only their addresses count.
    pub stores: Vec<(&'static str, String)>,
}

impl Order {
    /// Returns all that a later command must repeat, by the names that users know. The values are JSON as text, so
    /// that no number has to come back with its exact bits.
    pub(crate) fn as_given(&self) -> BTreeMap<String, String> {
        let stores = Some(&self.stores).filter(|it| !it.is_empty());
        let mut options = BTreeMap::from([
            ("the release".to_owned(), json!(RELEASE)),
            ("DATA".to_owned(), json!(self.data)),
            ("--out".to_owned(), json!(self.out)),
            ("--warm-start".to_owned(), json!(self.warm_start)),
            ("the list of stores".to_owned(), json!(stores)),
        ]);
        for group in [json!(self.job.config), json!(self.job.options), json!(self.job.bounds)] {
            let fields = group.as_object().into_iter().flatten();
            options.extend(fields.map(|(key, it)| (format!("the option `{key}`"), it.clone())));
        }
        options.into_iter().map(|(key, value)| (key, value.to_string())).collect()
    }

    /// Finds the mistakes in its paths that show without any request to a bucket.
    pub(crate) fn check_local_paths(&self) -> Result<()> {
        let inputs = Vec::from_iter(self.data.iter().chain(&self.job.options.label_names));
        for path in inputs.iter().copied().chain(&self.warm_start) {
            if !is_address(Path::new(path))
                && let Err(error) = fs::metadata(path)
            {
                return Err(note_if_unmounted(
                    Error::inaccessible(error).at(path),
                    &[path],
                    &any_file,
                ));
            }
        }
        guard::check_not_input(self.out(), &inputs)?;
        if is_address(self.out()) { Ok(()) } else { ModelWriter::check_destination(self.out()) }
    }

    /// Returns whether any of its rows or names are in folders, which machines may see differently.
    pub(crate) fn has_local_data(&self) -> bool {
        self.data.iter().chain(&self.job.options.label_names).any(|it| !is_address(Path::new(it)))
    }

    /// Returns whether one of its paths is missing under an empty folder, which may be a mount point.
    pub fn may_lack_a_volume(&self) -> bool {
        self.check_local_paths().is_err_and(|it| it.kind == rotamax_base::ErrorKind::Lapsed)
    }

    pub(crate) fn out(&self) -> &Path {
        Path::new(&self.out)
    }
}

/// The result of a run that has written its model. The fields are those of the job's status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trained {
    fingerprint: Digest,
    committed_epoch: u32,
    shape: Option<Shape>,
    dialect: Option<String>,
    chosen_features: Option<String>,
    findings: Findings,
    bad_rows: u64,
    warnings: Vec<String>,
}

impl Trained {
    pub(crate) fn new(fingerprint: Digest, job: &JobView) -> Self {
        Self {
            fingerprint,
            committed_epoch: job.committed_epoch,
            shape: job.shape,
            dialect: job.dialect.clone(),
            chosen_features: job.chosen_features.clone(),
            findings: job.findings,
            bad_rows: job.bad_rows,
            warnings: rotamax_client::warnings(job).collect(),
        }
    }

    pub(crate) fn fingerprint(&self) -> Digest {
        self.fingerprint
    }

    /// Returns what the user should be told about the data.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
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
