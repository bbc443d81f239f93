use std::{
    io::Write,
    path::{Path, PathBuf},
};

use rotamax_base::Result;
use rotamax_model::{Batches, Contribution, Partial, Query, Scorer, explain, score_all_classes};
use serde::Serialize;

use crate::{Global, arrivals::Arrivals, models::ScoreArgs, output};

const FLUSH_BYTES: usize = 64 << 10;
/// How many features `--explain` gives for a label.
const EXPLAINED_FEATURES: usize = 8;
/// Explanations are much larger than rows, so they are made for this many labels at a time.
const EXPLAINED_AT_ONCE: usize = 1024;

/// Print each row's likeliest labels
///
/// Prints one line for each row, in order: a label and its probability, then the next best, all
/// separated by tabs. Ties go to the earlier class. Rows need no labels. Each line from a pipe is
/// answered as it arrives.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// How many labels to give for each row
    #[arg(long, default_value_t = 5, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    top: u32,
    /// Also give the words and columns that counted most for or against each label, on an indented
    /// line for each
    #[arg(long)]
    explain: bool,
    #[command(flatten)]
    scoring: ScoreArgs,
}

#[derive(Serialize)]
struct Prediction<'a> {
    label: &'a str,
    probability: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    explanation: Option<Vec<Contribution>>,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let is_pipe = |path: &Path| path == "-" || (path.exists() && !path.is_file() && !path.is_dir());
    let from_pipe = args.data.iter().any(|path| is_pipe(path));
    args.scoring.with_models([&args.model], global, |[model]| {
        let (catalogue, format) = (model.catalogue(), args.scoring.format);
        let top = args.top.min(catalogue.shape().classes);
        let style = match (global.json, from_pipe) {
            (false, _) => Style::Lines,
            (true, false) => Style::Json,
            (true, true) => Style::JsonOfWholeLines,
        };
        let mut printer = Printer::new(model, style, top, args.explain)?;
        if from_pipe {
            // One batch is read while another is scored, so each gets half of the memory.
            let bytes = model.batch_bytes() / 2;
            let rows = Arrivals::start(args.data.clone(), format, catalogue.clone(), bytes, top);
            while let Some(queries) = rows.next_batch()? {
                printer.answer(&queries)?;
                printer.flush()?;
            }
        } else {
            let mut batches = Batches::open(&args.data, format, catalogue)?;
            while let Some(batch) = batches.next_batch(model.batch_bytes(), top)? {
                printer.answer(&batch.queries)?;
            }
        }
        printer.finish()
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Lines,
    /// One object, written a row at a time because the rows may not fit in memory.
    Json,
    /// The same object with each comma at the start of the next row's line. A reader of lines then
    /// gets each answer without waiting for the next.
    JsonOfWholeLines,
}

struct Printer<'a> {
    model: &'a dyn Scorer,
    style: Style,
    top: u32,
    explain: bool,
    rows: u64,
    text: Vec<u8>,
}

impl<'a> Printer<'a> {
    fn new(model: &'a dyn Scorer, style: Style, top: u32, explain: bool) -> Result<Self> {
        let (mut text, of) = (Vec::new(), model.provenance());
        if style != Style::Lines {
            let (fingerprint, epoch) = (of.fingerprint, of.epoch);
            writeln!(
                text,
                r#"{{"fingerprint": "{fingerprint}", "epoch": {epoch}, "predictions": ["#
            )?;
        }
        Ok(Self { model, style, top, explain, rows: 0, text })
    }

    fn answer(&mut self, queries: &[Query]) -> Result<()> {
        let (model, partials) = (self.model, score_all_classes(self.model, queries, self.top)?);
        let rows = EXPLAINED_AT_ONCE.div_ceil(self.top as usize);
        for (queries, partials) in queries.chunks(rows).zip(partials.chunks(rows)) {
            let mut explanations = self.explanations(queries, partials)?.into_iter();
            for partial in partials {
                let row = partial.best().iter().map(|&best| Prediction {
                    label: &model.catalogue().labels()[best.class as usize],
                    probability: partial.probability(best) as f32,
                    explanation: explanations.next(),
                });
                self.write_row(&Vec::from_iter(row))?;
            }
        }
        Ok(())
    }

    /// One for each label of each row, or none without `--explain`.
    fn explanations(
        &self,
        queries: &[Query],
        partials: &[Partial],
    ) -> Result<Vec<Vec<Contribution>>> {
        if !self.explain {
            return Ok(Vec::new());
        }
        let rows = queries.iter().zip(partials);
        let labels = rows.flat_map(|(query, it)| it.best().iter().map(move |it| (query, it.class)));
        explain(self.model, &Vec::from_iter(labels), EXPLAINED_FEATURES)
    }

    fn write_row(&mut self, row: &[Prediction]) -> Result<()> {
        let (separator, ending) = match self.style {
            Style::Lines => ("", ""),
            Style::Json => (",\n", ""),
            Style::JsonOfWholeLines => (",", "\n"),
        };
        if self.rows > 0 {
            self.text.extend(separator.as_bytes());
        }
        self.rows += 1;
        match self.style {
            Style::Lines => write_lines(&mut self.text, row)?,
            _ => serde_json::to_writer(&mut self.text, row).expect("memory can be written"),
        }
        self.text.extend(ending.as_bytes());
        if self.text.len() >= FLUSH_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        output::print_bytes(&self.text)?;
        self.text.clear();
        Ok(())
    }

    fn finish(mut self) -> Result<()> {
        self.text.extend(match self.style {
            Style::Lines => &b""[..],
            Style::Json if self.rows > 0 => b"\n]}\n",
            _ => b"]}\n",
        });
        self.flush()
    }
}

fn write_lines(text: &mut Vec<u8>, row: &[Prediction]) -> Result<()> {
    for (rank, Prediction { label, probability, .. }) in row.iter().enumerate() {
        write!(text, "{}{label}\t{probability:.6}", if rank == 0 { "" } else { "\t" })?;
    }
    writeln!(text)?;
    for Prediction { label, explanation, .. } in row {
        let Some(terms) = explanation else { continue };
        let terms = terms.iter().map(|it| format!("{} ({:+.2})", it.feature, it.contribution));
        let terms = Vec::from_iter(terms).join(", ");
        writeln!(
            text,
            "    {label}: {}",
            if terms.is_empty() { "no feature counted" } else { &terms }
        )?;
    }
    Ok(())
}
