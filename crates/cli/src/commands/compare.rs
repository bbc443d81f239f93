//! `rotamax compare`.

use std::{io::Write, path::PathBuf};

use rotamax_base::{Error, Result};
use rotamax_model::compare::{Comparison, compare};
use rotamax_sources::Format;

use crate::{
    Global,
    gate_args::{GateArgs, WORSE_STATUS},
    models::ScoreArgs,
    on_nodes::NodeArgs,
    output,
    read_args::read_earlier_maps,
};

/// Say whether two models are the same, why not, and which does better
///
/// It names the inputs that differ: data, configuration, seed or recipe. Given labelled rows, it
/// adds metrics with confidence intervals, and the classes that gained and lost most.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file, a store or, with a cluster, JOB or JOB@EPOCH
    old: String,
    /// The model to compare with OLD, named in any of the same ways
    new: String,
    /// Files or folders of labelled test rows
    data: Vec<PathBuf>,
    /// Also write the report as one self-contained web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Exit with status 5 if top-1, macro recall or log-loss is worse by more than the tolerance,
    /// or a large class or a segment is lost, and with status 2 if the rows cannot tell
    // It makes the comparison a gate that can stop a release. It is off because a report of a worse
    // model is not a failure of the command. Turn it on in a pipeline that deploys the new model.
    // journal/weekly-gate.md says which models it stops.
    #[arg(long, requires = "data")]
    fail_if_worse: bool,
    /// A CSV file of old,new: labels that were renamed, merged or split. It applies to the rows and to both models
    /// [default: those that the models were trained with, which rename no class of NEW]
    #[arg(long, value_name = "FILE")]
    label_map: Option<PathBuf>,
    /// An earlier --label-map, to which the later ones are added as in training. Repeat it, oldest first,
    /// or give a store of models for all of its maps
    #[arg(long, value_name = "FILE")]
    earlier_label_map: Vec<PathBuf>,
    #[command(flatten)]
    gate: GateArgs,
    #[command(flatten)]
    scoring: ScoreArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

/// Returns the exit status.
pub fn run(args: Args, global: &Global) -> Result<u8> {
    let has_no_rows = args.data.is_empty() && args.gate.unlabelled.is_empty();
    if has_no_rows && args.scoring.format != Format::Auto {
        return Err(Error::bad_input("--format applies to test rows, and none were given"));
    }
    if args.data.is_empty() && args.scoring.reading().table_version.is_some() {
        return Err(Error::bad_input("--table-version applies to test rows, and none were given"));
    }
    if has_no_rows && args.scoring.max_bad_rows.is_some() {
        return Err(Error::bad_input("--max-bad-rows applies to test rows, and none were given"));
    }
    let maps = [&args.earlier_label_map, args.label_map.as_slice()].concat();
    let options =
        args.gate.options(args.scoring.reading(), read_earlier_maps(&maps)?.into_map())?;
    let check_page = |models: &[&dyn rotamax_model::Scorer]| {
        let inputs = [&args.data[..], &args.gate.old_data, &args.gate.unlabelled, &maps].concat();
        args.html.iter().try_for_each(|path| {
            global.check_output(path, &inputs, models).and_then(|()| output::check_store(path))
        })
    };
    let comparison = match args.nodes.prepare(
        &args.data,
        options.reading.clone(),
        options.label_map.clone(),
        global,
    )? {
        Some(on) => {
            check_page(&[])?;
            let models = [
                (&*args.old, on.model(&args.old, global)?),
                (&*args.new, on.model(&args.new, global)?),
            ];
            on.cluster.compare_on_nodes(models, &on.job, &options, &|job| on.follow(job))?
        }
        None => args.scoring.with_models([&args.old, &args.new], global, |[old, new]| {
            check_page(&[old, new])?;
            compare((&args.old, old), (&args.new, new), &args.data, options)
        })?,
    };
    if let Some(path) = &args.html {
        output::replace_file(path, |mut file| {
            let page = comparison.to_html();
            file.write_all(page.as_bytes()).map_err(|e| Error::from(e).at(path.display()))
        })?;
    }
    let printed = global.report(&comparison, Comparison::to_string);
    output::warn(comparison.warnings());
    let is_gate = args.fail_if_worse || args.gate.max_churn.is_some();
    let test = comparison.test.as_ref().filter(|_| is_gate);
    // The verdict stands even if nobody reads the report, as with `| head`.
    let why_worse = test.and_then(|it| it.why_worse()).filter(|_| args.fail_if_worse);
    if let Some(reason) = why_worse.or_else(|| comparison.why_too_changed()) {
        let _ = writeln!(std::io::stderr(), "error: {reason}");
        return Ok(WORSE_STATUS);
    }
    match test.and_then(|it| it.cannot_tell.as_ref()) {
        Some(reason) => {
            Err(Error::bad_input(format!("cannot tell whether the new model may pass: {reason}")))
        }
        None => printed.map(|()| 0),
    }
}
