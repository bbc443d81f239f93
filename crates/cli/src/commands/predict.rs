use std::{io::Write, path::PathBuf};

use rotamax_base::Result;
use rotamax_model::{Answer, Answers, Batches, Scorer};
use serde::Serialize;

use crate::{Global, models::ScoreArgs, output};

const FLUSH_BYTES: usize = 64 << 10;

/// Print each row's likeliest labels
///
/// Prints one line for each row, in order: a label and its probability, then the next best, all
/// separated by tabs. Ties go to the earlier class. Rows need no labels.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// How many labels to give for each row
    #[arg(long, default_value_t = 5, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    top: u32,
    #[command(flatten)]
    scoring: ScoreArgs,
}

#[derive(Serialize)]
struct Prediction<'a> {
    label: &'a str,
    probability: f32,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    args.scoring.with_models([&args.model], global, |[model]| {
        let batches = Batches::open(&args.data, args.scoring.format, model.catalogue())?;
        let answers = Answers::new(model, batches, args.top);
        if global.json { print_json(model, answers) } else { print_lines(model, answers) }
    })
}

fn print_lines(model: &dyn Scorer, mut answers: Answers) -> Result<()> {
    let mut text = Vec::new();
    while let Some(answer) = answers.next_answer()? {
        for (rank, Prediction { label, probability }) in predictions(model, &answer).enumerate() {
            write!(text, "{}{label}\t{probability:.6}", if rank == 0 { "" } else { "\t" })?;
        }
        text.push(b'\n');
        flush_if_long(&mut text)?;
    }
    output::print_bytes(&text)
}

/// One object, written a row at a time because the rows may not fit in memory.
fn print_json(model: &dyn Scorer, mut answers: Answers) -> Result<()> {
    let (mut text, mut separator, of) = (Vec::new(), "", model.provenance());
    write!(
        text,
        r#"{{"fingerprint": "{}", "epoch": {}, "predictions": ["#,
        of.fingerprint, of.epoch
    )?;
    while let Some(answer) = answers.next_answer()? {
        writeln!(text, "{}", std::mem::replace(&mut separator, ","))?;
        let row: Vec<_> = predictions(model, &answer).collect();
        serde_json::to_writer(&mut text, &row).expect("memory can be written");
        flush_if_long(&mut text)?;
    }
    text.extend(b"\n]}\n");
    output::print_bytes(&text)
}

fn predictions<'a>(model: &'a dyn Scorer, answer: &Answer) -> impl Iterator<Item = Prediction<'a>> {
    answer.partial.best().iter().map(move |&best| Prediction {
        label: &model.catalogue().labels()[best.class as usize],
        probability: answer.partial.probability(best) as f32,
    })
}

fn flush_if_long(text: &mut Vec<u8>) -> Result<()> {
    if text.len() >= FLUSH_BYTES {
        output::print_bytes(text)?;
        text.clear();
    }
    Ok(())
}
