//! `rotamax export`.

use std::path::{Path, PathBuf};

use rotamax_base::Result;
use rotamax_client::{FoundModel, ModelName};
use rotamax_model::{Folder, ModelWriter, Parts, Provenance};
use serde_json::json;

use crate::{Global, job_view::progress_bar};

/// Copy a job's committed model to a folder, byte for byte as `train` would write it
#[derive(clap::Args)]
pub struct Args {
    /// JOB for its latest committed epoch, or JOB@EPOCH. JOB is a number or a name
    job: String,
    /// The folder to write. A model that is there already is replaced once the new one is complete
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
    /// Leave out the normalizers, which are most of the bytes and which only `audit` reads
    // It makes the folder smaller and the export shorter, by about 2 bytes for each row and epoch
    // with the default recipe on sparse rows, and more otherwise. The time that it saves was not
    // measured. It is off because the job may be deleted after its export, and could then never be
    // audited. Turn it on for a copy that is only to predict. See journal/normalizers.md.
    #[arg(long)]
    no_normalizers: bool,
}

pub fn run(Args { job, out, no_normalizers }: Args, global: &Global) -> Result<()> {
    let model = global.connect()?.find_model(&job)?;
    let parts = if no_normalizers { Parts::WithoutNormalizers } else { Parts::All };
    let (job, Provenance { epoch, fingerprint, .. }) = match &model {
        FoundModel::Job(name) => (Some(name.job), export(global, *name, &out, parts)?),
        FoundModel::Folder { path, job } => {
            let folder = Folder::open(path).map_err(rotamax_client::unreadable_archive)?;
            folder.copy_to(&out, parts)?;
            (*job, folder.manifest().provenance.clone())
        }
    };
    let name = job.map_or(model, |job| FoundModel::Job(ModelName { job, epoch: Some(epoch) }));
    let out = out.display().to_string();
    let report = json!({ "job": job, "epoch": epoch, "fingerprint": fingerprint, "out": out });
    global.report(&report, |_| format!("wrote {name} to {out}\nfingerprint {fingerprint}"))
}

/// Writes a job's model to a folder, with a progress bar.
pub fn export(global: &Global, job: ModelName, out: &Path, parts: Parts) -> Result<Provenance> {
    ModelWriter::check_destination(out)?;
    let cluster = global.connect()?;
    let model = cluster.run(cluster.stored_model(job))?;
    let template = "exporting [{bar:30}] {pos} of {len} parts (left: {eta})";
    let epochs = if parts == Parts::All { model.provenance().epoch } else { 0 };
    let bar = progress_bar((model.layout().class_blocks() + epochs).into(), template);
    cluster.export(&model, out, parts, &|| bar.inc(1)).map(|()| model.provenance().clone())
}
