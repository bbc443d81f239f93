//! `rotamax compare`.

use std::{io::Write, path::PathBuf};

use rotamax_base::{Error, Result};
use rotamax_model::compare::{Comparison, compare};
use rotamax_sources::Format;

use crate::{Global, models::ScoreArgs, output};

/// The exit status when `--fail-if-worse` finds the new model worse.
const WORSE_STATUS: u8 = 5;
/// With fewer test rows than this, even a useless model is unlikely to be found worse.
const FEWEST_ROWS_TO_PASS: u64 = 10;

/// Say whether two models are the same, why not, and which does better
///
/// It names the inputs that differ: data, configuration, seed or recipe. Given labelled rows, it
/// adds metrics with confidence intervals, and the classes that gained and lost most.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    old: String,
    /// The model to compare with OLD, named in any of the same ways
    new: String,
    /// Files or folders of test rows
    data: Vec<PathBuf>,
    /// Also write the report as one self-contained web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Exit with status 5 if top-1, macro recall or log-loss is worse beyond its confidence interval
    // It makes the comparison a gate that can stop a release. It is off because a report of a worse
    // model is not a failure of the command. Turn it on in a pipeline that deploys the new model.
    // Its gain was not measured. See journal/bugs/gate-passes-on-unknown-test-labels.md.
    #[arg(long, requires = "data")]
    fail_if_worse: bool,
    #[command(flatten)]
    scoring: ScoreArgs,
}

/// Returns the exit status.
pub fn run(args: Args, global: &Global) -> Result<u8> {
    if args.data.is_empty() && args.scoring.format != Format::Auto {
        return Err(Error::bad_input("--format applies to test rows, and none were given"));
    }
    if args.data.is_empty() && args.scoring.max_bad_rows.is_some() {
        return Err(Error::bad_input("--max-bad-rows applies to test rows, and none were given"));
    }
    let comparison = args.scoring.with_models([&args.old, &args.new], global, |[old, new]| {
        if let Some(path) = &args.html {
            global.check_output(path, &args.data, &[old, new])?;
        }
        compare((&args.old, old), (&args.new, new), &args.data, args.scoring.reading())
    })?;
    if let Some(path) = &args.html {
        output::replace_file(path, |mut file| {
            let page = comparison.to_html();
            file.write_all(page.as_bytes()).map_err(|e| Error::from(e).at(path.display()))
        })?;
    }
    let printed = global.report(&comparison, Comparison::to_string);
    output::warn(comparison.warnings());
    // The verdict stands even if nobody reads the report, as with `| head`.
    match comparison.why_worse().filter(|_| args.fail_if_worse) {
        Some(reason) => {
            let _ = writeln!(std::io::stderr(), "error: {reason}");
            Ok(WORSE_STATUS)
        }
        None if args.fail_if_worse && comparison.why_no_verdict().is_some() => {
            Err(Error::bad_input("--fail-if-worse needs test rows on which a model beats chance"))
        }
        None => match comparison.test.filter(|_| args.fail_if_worse).map(|test| test.rows) {
            Some(rows @ ..FEWEST_ROWS_TO_PASS) => Err(Error::bad_input(format!(
                "--fail-if-worse needs at least {FEWEST_ROWS_TO_PASS} test rows, and has {rows}"
            ))),
            _ => printed.map(|()| 0),
        },
    }
}
