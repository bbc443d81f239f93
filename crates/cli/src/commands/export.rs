use std::path::{Path, PathBuf};

use rotamax_base::Result;
use rotamax_client::ModelName;
use rotamax_model::{ModelWriter, Provenance};
use serde_json::json;

use crate::{Global, job_view::progress_bar};

/// Copy a job's committed model to a folder, byte for byte as `train` would write it
#[derive(clap::Args)]
pub struct Args {
    /// JOB for its latest committed epoch, or JOB@EPOCH. JOB is a number or a name
    job: String,
    /// The model's folder. A model that is there already is replaced, once the new one is whole
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
}

pub fn run(Args { job, out }: Args, global: &Global) -> Result<()> {
    let job = global.connect()?.find_model(&job)?;
    let Provenance { epoch, fingerprint, .. } = export(global, job, &out)?;
    let (name, out) = (ModelName { epoch: Some(epoch), ..job }, out.display().to_string());
    let report = json!({ "job": job.job, "epoch": epoch, "fingerprint": fingerprint, "out": out });
    global.report(&report, |_| format!("wrote {name} to {out}\nfingerprint {fingerprint}"))
}

pub fn export(global: &Global, job: ModelName, out: &Path) -> Result<Provenance> {
    ModelWriter::check_destination(out)?;
    let cluster = global.connect()?;
    let model = cluster.run(cluster.model(job))?;
    let template = "exporting [{bar:30}] {pos} of {len} class blocks (left: {eta})";
    let bar = progress_bar(model.layout().class_blocks().into(), template);
    Ok(cluster.run(model.export(out, &|| bar.inc(1)))?.provenance)
}
