//! `rotamax compact`.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use rotamax_base::{ByteSize, Digest, Result};
use rotamax_model::{
    CompactModel, CompactSource, Compaction, DEFAULT_PRUNE, Scorer, UnloadedFolder, compact,
};
use serde::Serialize;

use crate::{Global, models};

/// Write a model as one small file, for serving
///
/// The smallest weights are dropped, and the rest are rounded to 8 bits. The file can be the MODEL
/// of predict, evaluate, compare and serve. To see how much accuracy was lost, run `compare MODEL
/// FILE DATA`.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// The file to write. A compact model that is there already is replaced once the new one is
    /// complete
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Drop the smallest weights until their squares add up to this share of all the squared weights
    #[arg(long, value_name = "SHARE", default_value_t = DEFAULT_PRUNE)]
    prune: f64,
}

#[derive(Serialize)]
struct Report {
    out: String,
    fingerprint: Digest,
    epoch: u32,
    #[serde(flatten)]
    compaction: Compaction,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let write = |source: &dyn CompactSource| {
        let compaction = compact(source, args.prune, &args.out)?;
        let (fingerprint, epoch) = (source.provenance().fingerprint, source.provenance().epoch);
        let report = Report { out: args.out.display().to_string(), fingerprint, epoch, compaction };
        global.report(&report, Report::to_string)
    };
    let place = global.find_model(Path::new(&args.model))?;
    let path = match &place {
        models::Place::Path(path) | models::Place::Archived(path) => path,
        models::Place::Cluster(cluster, job) => {
            let model = cluster.open_to_compact(*job)?;
            models::say_which_epoch(*job, model.provenance().epoch, global);
            return write(&model);
        }
    };
    match (!CompactModel::is_at(path)?).then(|| UnloadedFolder::open(path)).transpose()?.flatten() {
        Some(folder) => write(&folder),
        None => write(&(&*place.open(None, global)? as &dyn Scorer)),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Compaction { checksum, bytes, source_weights, kept_weights, .. } = self.compaction;
        let (out, size) = (&self.out, ByteSize(bytes));
        writeln!(f, "wrote {out}: {size}, with {kept_weights} of {source_weights} weights")?;
        writeln!(f, "fingerprint {}", self.fingerprint)?;
        writeln!(f, "checksum    {checksum}")
    }
}
