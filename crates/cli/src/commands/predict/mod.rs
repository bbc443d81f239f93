//! `rotamax predict`: reads rows, has the model answer them, and passes the answers to a [`Sink`].

mod file;
mod printer;

use std::path::{Path, PathBuf};

use rotamax_base::Result;
use rotamax_features::{RowReader, UnseenValues};
use rotamax_model::{Abstention, Batch, Batches, Prediction, Scorer, Taxonomy, is_pipe, predict};
use rotamax_sources::ValueCounts;
use serde_json::json;

use self::printer::{Printer, Style};
use crate::{Global, arrivals::Arrivals, models::ScoreArgs, output};

/// Give each row's likeliest labels
///
/// It prints one line for each row, in order: the best label and its probability, then the next
/// best, all separated by tabs. Ties go to the earlier class. Rows need no labels. Each line from a
/// pipe is answered as it arrives.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders of rows to answer, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// How many labels to give for each row [default: 5, or 1 with --out or --min-probability]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    top: Option<u32>,
    /// Write a table with the columns `label` and `probability`, instead of printing. Its name must
    /// end in .csv or .parquet
    #[arg(long, value_name = "FILE", conflicts_with = "explain")]
    out: Option<PathBuf>,
    /// Copy this column of the data beside each answer, so that the answers can be joined to the
    /// data
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// Give no label to a row whose best label is less likely than this. `evaluate` suggests values
    #[arg(long, value_name = "P")]
    min_probability: Option<f64>,
    /// Treat labels as paths in a taxonomy, with this text between their parts, such as ' > '. A
    /// row that is under --min-probability then gets the deepest ancestor whose classes together
    /// reach that probability
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "min_probability")]
    label_separator: Option<String>,
    /// Also give the words and columns that counted most for or against each label, on an indented
    /// line for each
    // It shows why a row got its answer. It is off because it adds work and lines for every answer.
    // Turn it on to look into a few rows. Neither its gain nor its time was measured;
    // journal/explanations.md measures only how seldom it names a useless column.
    #[arg(long)]
    explain: bool,
    #[command(flatten)]
    scoring: ScoreArgs,
}

/// A destination for answers: stdout, a CSV file or a Parquet file.
trait Sink<'a> {
    /// Takes the predictions for each row of a batch. A row that could not be read has none.
    fn write(&mut self, batch: &Batch, answers: &[Vec<Prediction<'a>>]) -> Result<()>;
    /// Ends the output after the last batch. `unseen` says how much of all the rows the model had
    /// never seen.
    fn finish(self: Box<Self>, unseen: &[UnseenValues]) -> Result<()>;
}

/// How many rows got each kind of answer, and how many of their values the model knew.
#[derive(Default)]
struct Counts {
    rows: u64,
    with_class: u64,
    with_ancestor: u64,
    bad_rows: u64,
    values: ValueCounts,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    args.scoring.with_models([&args.model], global, |[model]| {
        let Some(out) = &args.out else {
            let style = match (global.json, args.reads_pipe()) {
                (false, _) => Style::Lines,
                (true, false) => Style::Json,
                (true, true) => Style::JsonOfWholeLines,
            };
            let printer = Printer::new(model, style, args.id_column.is_some(), args.explain);
            return args.answer_rows(model, Box::new(printer)).map(drop);
        };
        global.check_output(out, &args.data, &[model])?;
        let counts = output::replace_file(out, |file| {
            args.answer_rows(
                model,
                file::sink(out, file, args.id_column.as_deref(), args.top(model))?,
            )
        })?;
        counts.report(model, out, global)
    })
}

impl Args {
    fn top(&self, model: &dyn Scorer) -> u32 {
        let usual = if self.out.is_some() || self.min_probability.is_some() { 1 } else { 5 };
        self.top.unwrap_or(usual).min(model.catalogue().shape().classes)
    }

    fn reads_pipe(&self) -> bool {
        self.data.iter().any(is_pipe)
    }

    /// Answers every row, with only one or two batches in memory at a time.
    fn answer_rows<'a>(
        &self,
        model: &'a dyn Scorer,
        mut sink: Box<dyn Sink<'a> + '_>,
    ) -> Result<Counts> {
        let (catalogue, reading, top) =
            (model.catalogue(), self.scoring.reading(), self.top(model));
        let separator = self.label_separator.as_deref();
        let taxonomy = separator.map(|it| Taxonomy::new(it, catalogue.labels())).transpose()?;
        let abstention = Abstention::new(self.min_probability, taxonomy.as_ref())?;
        let mut counts = Counts::default();
        let mut answer = |batch: Batch| {
            let mut answers = predict(model, &batch.queries, top, abstention)?;
            batch.bad_rows.iter().for_each(|&row| answers[row].clear());
            counts.values.add(&batch.counts);
            counts.bad_rows += batch.bad_rows.len() as u64;
            answers.iter().for_each(|row| counts.add(row.first()));
            sink.write(&batch, &answers)
        };
        if self.reads_pipe() && model.compaction().is_some() {
            // Rows may be a long time coming, and the file may be overwritten meanwhile.
            model.load_weights()?;
        }
        let id_column = self.id_column.clone();
        // One batch is read while another is answered, so each gets half of the memory.
        let bytes = model.batch_bytes() / 2;
        if self.reads_pipe() && self.out.is_none() {
            let paths = self.data.clone();
            let rows = Arrivals::start(paths, reading, id_column, catalogue.clone(), bytes, top);
            while let Some(batch) = rows.next_batch()? {
                answer(batch)?;
            }
        } else {
            let rows = RowReader::open(&self.data, catalogue)?.with_options(reading);
            let mut rows = Batches::new(rows.with_id_column(id_column));
            let mut next = rows.next_batch(bytes, top);
            while let Some(batch) = std::mem::replace(&mut next, Ok(None))? {
                rayon::in_place_scope(|scope| {
                    scope.spawn(|_| next = rows.next_batch(bytes, top));
                    answer(batch)
                })?;
            }
        }
        if counts.bad_rows > 0 {
            tracing::warn!("bad rows that got an empty answer: {}", counts.bad_rows);
        }
        let unseen = catalogue.unseen_values(&counts.values);
        sink.finish(&unseen)?;
        output::warn(unseen.iter().flat_map(|column| &column.warning));
        Ok(counts)
    }
}

impl Counts {
    fn add(&mut self, best: Option<&Prediction>) {
        self.rows += 1;
        match best {
            Some(Prediction { class: Some(_), .. }) => self.with_class += 1,
            Some(Prediction { label: Some(_), .. }) => self.with_ancestor += 1,
            _ => {}
        }
    }

    /// Says what was written to the file `out`.
    fn report(&self, model: &dyn Scorer, out: &Path, global: &Global) -> Result<()> {
        let Self { rows, with_class, with_ancestor, bad_rows, values } = self;
        let unseen = model.catalogue().unseen_values(values);
        let without_label = rows - with_class - with_ancestor;
        let report = json!({
            "fingerprint": model.provenance().fingerprint,
            "epoch": model.provenance().epoch,
            "rows": rows,
            "bad_rows": bad_rows,
            "rows_with_ancestor": with_ancestor,
            "rows_without_label": without_label,
            "unseen": unseen,
        });
        let ancestors = match with_ancestor {
            0 => String::new(),
            _ => format!(", {with_ancestor} with an ancestor"),
        };
        global.report(&report, |_| {
            format!(
                "wrote {rows} rows to {}: {with_class} with a class{ancestors} and {without_label} \
                 without a label\n\n{}",
                out.display(),
                output::unseen_table(&unseen)
            )
        })
    }
}
