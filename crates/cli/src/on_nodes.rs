//! The options with which `predict`, `evaluate` and `compare` become jobs of a cluster.

use std::path::{Path, PathBuf};

use rotamax_base::{Error, Result};
use rotamax_client::{Blocking, FoundModel, NewScoring};
use rotamax_features::QueryOptions;
use rotamax_model::CompactModel;
use rotamax_sources::LabelMap;
use rotamax_wire::{JobId, JobView, Priority, Source, Until};

use crate::{Global, job_view, models::find_model, output};

/// Says whether the nodes read the rows.
#[derive(clap::Args)]
#[command(next_help_heading = "Scoring on a cluster's nodes")]
pub struct NodeArgs {
    /// Make it a job, in which the nodes read and score DATA. Every node must have all of it under its
    /// data roots
    // It scores on every core of the cluster, and sends no row through this client. It is off because it
    // needs the files on the nodes. Turn it on for large data. See journal/scoring-jobs.md.
    #[arg(long, group = "on_nodes", conflicts_with_all = ["threads", "memory"])]
    shared: bool,
    /// The same, if DATA has N parts and each machine has some of them on its own disk
    #[arg(long, group = "on_nodes", value_name = "N", conflicts_with_all = ["threads", "memory"])]
    local_parts: Option<u32>,
    /// That job's priority. Only an admin may ask for high [default: normal]
    #[arg(long, requires = "on_nodes", value_name = "low|normal|high")]
    priority: Option<Priority>,
}

/// A scoring job that is ready to be submitted.
pub struct OnNodes {
    pub cluster: Blocking,
    pub job: NewScoring,
}

impl NodeArgs {
    /// Connects to the cluster, if the nodes are to read `data`.
    pub fn prepare(
        &self,
        data: &[PathBuf],
        reading: QueryOptions,
        label_map: Option<LabelMap>,
        global: &Global,
    ) -> Result<Option<OnNodes>> {
        let paths = || data.iter().map(|path| for_nodes(path)).collect::<Result<Vec<_>>>();
        let source = match self.local_parts {
            Some(parts) => Source::Local { paths: paths()?, parts },
            None if self.shared => Source::Shared(paths()?),
            None => return Ok(None),
        };
        let cluster = global.connect()?;
        let (user, priority) = (cluster.user().to_owned(), self.priority.unwrap_or_default());
        Ok(Some(OnNodes {
            cluster,
            job: NewScoring {
                user,
                priority,
                source,
                reading,
                label_map,
                local_answers: false,
                by: Vec::new(),
            },
        }))
    }
}

impl OnNodes {
    /// Finds the model that a MODEL argument names.
    pub fn model(&self, name: &str, global: &Global) -> Result<FoundModel> {
        match Path::new(name) {
            job if global.names_job(job) => find_model(&self.cluster, job),
            path if CompactModel::is_at(path)? => {
                let problem =
                    "the nodes do not score with a compact file; give a job, or a model's folder";
                Err(Error::bad_input(problem).at(name))
            }
            path => Ok(FoundModel::Folder { path: path.to_owned(), job: None }),
        }
    }

    /// Shows a job's progress until it has ended, and then its warnings.
    pub fn follow(&self, job: JobId) -> Result<JobView> {
        job_view::follow(&self.cluster, job, Until::Ended)
            .inspect(|view| output::warn(rotamax_client::warnings(view)))
    }
}

/// Makes a path absolute, because the nodes do not share this process's working folder.
pub fn for_nodes(path: &Path) -> Result<String> {
    let is_address = rotamax_base::address::is_address(path);
    let path =
        if is_address { path.to_owned() } else { without_climbs(&std::path::absolute(path)?) };
    let not_text = || Error::bad_input("the name is not UTF-8").at(path.display());
    path.to_str().map(str::to_owned).ok_or_else(not_text)
}

/// Removes each `folder/..`, because a node lets no path climb out of a folder outside its roots.
/// After a link, or a name that only the nodes have, `..` is left for them to follow.
fn without_climbs(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for name in path {
        let is_in_folder = || plain.symlink_metadata().is_ok_and(|it| it.is_dir());
        if name == ".." && !plain.ends_with("..") && is_in_folder() {
            plain.pop();
        } else {
            plain.push(name);
        }
    }
    plain
}
