//! `rotamax predict`: has a model answer rows, here or on a cluster's nodes.

mod printer;

use std::{
    fs::File,
    io::Seek,
    path::{Path, PathBuf},
};

use rotamax_base::{Error, Result};
use rotamax_features::RowReader;
use rotamax_model::{
    Abstention, AnswerColumns, AnswerTable, Batch, Batches, DEFAULT_SWITCH_ODDS, Exclusions,
    IdType, PredictionReport, Predictions, PreviousColumn, Restriction, ScoredRows, Scorer,
    ScoringWork, Steadiness, Taxonomy, WrittenIds, is_pipe,
};
use rotamax_sources::read_label_list;

use self::printer::{Printer, Style};
use crate::{
    Global,
    arrivals::Arrivals,
    models::ScoreArgs,
    on_nodes::{NodeArgs, for_nodes},
    output,
};

/// Give each row's likeliest labels
///
/// It prints one line for each row, in order: the best label and its probability, then the next
/// best, all separated by tabs. Ties go to the earlier class. Rows need no labels. Each line from a
/// pipe is answered as it arrives.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("uses_taxonomy").args(["min_probability", "within_column", "exclude"]).multiple(true))]
pub struct Args {
    /// A model's folder, a compact file, a store or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders of rows to answer, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// How many labels to give for each row [default: 5, or 1 with --out or --min-probability]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    top: Option<u32>,
    /// Write a table with the columns `label` and `probability`, instead of printing. Its name must
    /// end in .csv or .parquet. With --shared or --local-parts it is a new folder, for Parquet parts
    #[arg(long, value_name = "FILE", conflicts_with = "explain")]
    out: Option<PathBuf>,
    /// With --local-parts, leave each machine's answers in that folder on its own disk. Without this,
    /// all the machines must see one folder there
    // It needs no shared volume. It is off because such a job cannot tell a machine's own disk from a volume
    // that is not mounted, and no second machine checks its parts. See journal/checked-answers.md.
    #[arg(long, requires_all = ["local_parts", "out"])]
    local_answers: bool,
    /// Copy this column of the data beside each answer, so that the answers can be joined to the
    /// data. It may be repeated
    #[arg(long, value_name = "NAME")]
    id_column: Vec<String>,
    /// Also write each row's own label and its probability, as `given_label` and `given_probability`
    // A low probability shows which labels are likely to be wrong. It is off because most rows that are
    // predicted have no label. Its gain was not measured, and no journal entry covers it.
    #[arg(long, requires = "out")]
    given_label: bool,
    /// A column with each row's previous answer. That label stays, unless the best is --switch-odds
    /// times as likely or it is under --min-probability. The table gets a column `changed`
    #[arg(long, value_name = "NAME", requires = "out", conflicts_with = "given_label")]
    previous_column: Option<String>,
    /// How many times as likely as the previous label the best must be to replace it
    #[arg(long, value_name = "ODDS", requires = "previous_column", default_value_t = DEFAULT_SWITCH_ODDS)]
    switch_odds: f64,
    /// Give no label to a row whose best label is less likely than this. `evaluate` suggests values
    #[arg(long, value_name = "P")]
    min_probability: Option<f64>,
    /// Treat labels as paths in a taxonomy, with this text between their parts, such as ' > '. A
    /// row that is under --min-probability then gets the deepest ancestor whose classes together
    /// reach that probability
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "uses_taxonomy")]
    label_separator: Option<String>,
    /// A column that names each row's branch of the taxonomy, such as its department. Only the classes
    /// of that branch are answered. An empty cell allows all
    #[arg(long, value_name = "NAME", requires = "label_separator")]
    within_column: Option<String>,
    /// A file of labels that are never answered, one on each line. With --label-separator, a line may
    /// name a whole branch
    #[arg(long, value_name = "FILE")]
    exclude: Option<PathBuf>,
    /// Also give the words and columns that counted most for or against each label, on an indented
    /// line for each
    // It shows why a row got its answer. It is off because it adds work and lines for every answer.
    // Turn it on to look into a few rows. Neither its gain nor its time was measured;
    // journal/explanations.md measures only how seldom it names a useless column.
    #[arg(long)]
    explain: bool,
    #[command(flatten)]
    scoring: ScoreArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let columns = |classes| args.columns(classes);
    let exclude = args.exclude.as_deref().map(read_label_list).transpose()?.unwrap_or_default();
    let exclude = &rotamax_model::names_to_exclude_at(
        args.model.as_ref(),
        exclude,
        args.label_separator.as_deref(),
    )?;
    if let Some(mut on) = args.nodes.prepare(&args.data, args.scoring.reading(), None, global)? {
        on.job.local_answers = args.local_answers;
        let no_folder =
            || Error::bad_input("the nodes write their answers to a folder; name it with --out");
        let (out, model) =
            (args.out.as_ref().ok_or_else(no_folder)?, on.model(&args.model, global)?);
        let (min_probability, label_separator) =
            (args.min_probability, args.label_separator.clone());
        let (columns, excluded) = (columns(u32::MAX), Exclusions::default());
        let work = (
            ScoringWork::Predict { columns, min_probability, label_separator, excluded },
            &exclude[..],
        );
        let written =
            on.cluster
                .predict_on_nodes(model, &on.job, work, for_nodes(out)?, &|job| on.follow(job))?;
        return report(&written, out, global);
    }
    args.scoring.with_models([&args.model], global, |[model]| {
        let Some(out) = &args.out else {
            let style = match (global.json, args.reads_pipe()) {
                (false, _) => Style::Lines,
                (true, false) => Style::Json,
                (true, true) => Style::JsonOfWholeLines,
            };
            let mut printer = Printer::new(model, style, args.id_column.len(), args.explain);
            let printed =
                args.answer_rows(model, exclude, |batch, answers| printer.write(batch, &answers.best))?;
            printer.finish(&printed)?;
            output::warn(printed.warnings());
            return Ok(());
        };
        global.check_output(out, &[&args.data, args.exclude.as_slice()].concat(), &[model])?;
        let write = |file: &File, id_types: Option<Vec<IdType>>| {
            let (columns, provenance) = (columns(model.catalogue().shape().classes), model.provenance());
            let identity = (provenance.fingerprint, provenance.epoch);
            let mut table = AnswerTable::new(out, file.try_clone()?, columns, identity)?;
            if id_types.is_some() {
                table.set_id_types(id_types);
            }
            let written = args.answer_rows(model, exclude, |batch, answers| table.write(batch, answers))?;
            table.finish().map(|ids| (written, ids))
        };
        let written = output::replace_file(out, |mut file| {
            let (written, ids) = write(file, None)?;
            let Some(id_types) = WrittenIds::types_for_another_try(&ids) else { return Ok(written) };
            if args.reads_pipe() || !file.metadata()?.is_file() {
                return Err(Error::bad_input(
                    "an id does not fit the type of the earlier ids, and a pipe cannot start again; write \
                     a .csv file instead",
                ));
            }
            file.set_len(0)?;
            file.rewind()?;
            Ok(write(file, Some(id_types))?.0)
        })?;
        report(&written, out, global)
    })
}

impl Args {
    fn columns(&self, classes: u32) -> AnswerColumns {
        let previous = |name| PreviousColumn { name, switch_odds: self.switch_odds };
        AnswerColumns {
            ids: self.id_column.clone(),
            top: self.top(classes),
            given_label: self.given_label,
            previous: self.previous_column.clone().map(previous),
            within: self.within_column.clone(),
        }
    }

    fn top(&self, classes: u32) -> u32 {
        let usual = if self.out.is_some() || self.min_probability.is_some() { 1 } else { 5 };
        self.top.unwrap_or(usual).min(classes)
    }

    fn reads_pipe(&self) -> bool {
        self.data.iter().any(is_pipe)
    }

    /// Answers every row, with only one or two batches in memory at a time.
    fn answer_rows<'a>(
        &self,
        model: &'a dyn Scorer,
        exclude: &[String],
        mut write: impl FnMut(&Batch, &Predictions<'a>) -> Result<()>,
    ) -> Result<PredictionReport> {
        let (catalogue, reading, top) = (
            model.catalogue(),
            self.scoring.reading(),
            self.top(model.catalogue().shape().classes),
        );
        let separator = self.label_separator.as_deref();
        let (excluded, warning) = Exclusions::of(exclude, separator, catalogue)?;
        let restriction =
            Restriction::new(&excluded, self.within_column.is_some(), separator, catalogue)?;
        let taxonomy =
            self.min_probability.and(separator).map(|it| Taxonomy::new(it, catalogue.labels()));
        let taxonomy = taxonomy.transpose()?;
        let abstention = Abstention::new(self.min_probability, taxonomy.as_ref())?;
        let mut counts = ScoredRows { values: vec![Default::default()], ..Default::default() };
        let columns = self.columns(top);
        let steady = columns.steadiness(self.min_probability)?;
        let answer = |mut batch: Batch| {
            restriction.apply_to_batch(&mut batch, columns.place_of_branch(), catalogue);
            if let Some((place, _)) = steady {
                Steadiness::ask_batch(&mut batch, place, catalogue);
            }
            let mut answers = Predictions::of(model, &batch.queries, top, abstention)?;
            if let Some((_, steady)) = steady {
                steady.apply(&mut answers, &batch.queries, catalogue.labels());
            }
            Result::<_>::Ok((answers.without(&batch.bad_rows), batch))
        };
        let mut give = |(answers, batch): (Predictions<'a>, Batch)| {
            counts.values[0].add(&batch.counts);
            counts.rows += batch.queries.len() as u64;
            counts.bad_rows += batch.bad_rows.len() as u64;
            counts.count_kinds(&answers);
            write(&batch, &answers)
        };
        if self.reads_pipe() && model.compaction().is_some() {
            // Rows may be a long time coming, and the file may be overwritten meanwhile.
            model.load_weights()?;
        }
        let id_column = columns.read_as_ids();
        // One batch is read and answered while another is written, so each gets half of the memory.
        let bytes = model.batch_bytes() / 2;
        if self.reads_pipe() && self.out.is_none() {
            let paths = self.data.clone();
            let rows = Arrivals::start(paths, reading, id_column, catalogue.clone(), bytes, top);
            while let Some(batch) = rows.next_batch()? {
                give(answer(batch)?)?;
            }
        } else {
            let rows = RowReader::open_with(&self.data, reading, catalogue)?;
            let mut rows = Batches::new(rows.with_id_columns(id_column));
            let mut answer_next = || rows.next_batch(bytes, top)?.map(answer).transpose();
            let mut next = answer_next();
            while let Some(answered) = std::mem::replace(&mut next, Ok(None))? {
                rayon::in_place_scope(|scope| {
                    scope.spawn(|_| next = answer_next());
                    give(answered)
                })?;
            }
        }
        if counts.bad_rows > 0 {
            tracing::warn!("bad rows that got an empty answer: {}", counts.bad_rows);
        }
        Ok(PredictionReport {
            warning,
            ..PredictionReport::new(model.provenance(), catalogue, &counts)
        })
    }
}

/// Says what was written to `out`.
fn report(written: &PredictionReport, out: &Path, global: &Global) -> Result<()> {
    let PredictionReport { rows, rows_with_ancestor, rows_without_label, unseen, .. } = written;
    output::warn(written.warnings());
    let with_class = rows - rows_with_ancestor - rows_without_label;
    let ancestors = match rows_with_ancestor {
        0 => String::new(),
        _ => format!(", {rows_with_ancestor} with an ancestor"),
    };
    global.report(written, |_| {
        format!(
            "wrote {rows} rows to {}: {with_class} with a class{ancestors} and {rows_without_label} \
             without a label\n{}\n{}",
            out.display(),
            printer::mean_probability_line(written),
            output::unseen_table(unseen)
        )
    })
}
