use std::{
    fs::Permissions,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use rotamax_base::{Error, Result};
use rotamax_data::Format;
use rotamax_model::compare::{Comparison, compare};

use crate::{Global, models::ScoreArgs};

/// Say whether two models are the same, why not, and which does better
///
/// Names the inputs that differ: data, configuration, seed or recipe. Given labelled rows, it adds
/// metrics with confidence intervals, and the classes that gained and lost most.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    old: String,
    /// Another
    new: String,
    /// Files or folders of test rows
    data: Vec<PathBuf>,
    /// Also write the report as one self-contained web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    scoring: ScoreArgs,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    if args.data.is_empty() && args.scoring.format != Format::Auto {
        return Err(Error::bad_input("--format applies to test rows, and none were given"));
    }
    let comparison = args.scoring.with_models([&args.old, &args.new], global, |[old, new]| {
        compare((&args.old, old), (&args.new, new), &args.data, args.scoring.format)
    })?;
    if let Some(path) = &args.html {
        replace(path, &comparison.to_html()).map_err(|e| Error::from(e).at(path.display()))?;
    }
    global.report(&comparison, Comparison::to_string)
}

/// Leaves the old file or the new one, never half of either. A device is just written to.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    if path.is_symlink() || (path.exists() && !path.is_file()) {
        return std::fs::write(path, text);
    }
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(path))?;
    file.write_all(text.as_bytes())?;
    file.persist(path).map(drop).map_err(|failure| failure.error)
}
