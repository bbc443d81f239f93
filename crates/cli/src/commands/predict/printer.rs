//! Prints answers on stdout, as lines or as JSON.

use std::io::Write;

use rayon::prelude::*;
use rotamax_base::Result;
use rotamax_model::{Batch, Contribution, Prediction, PredictionReport, Query, Scorer, explain};
use rotamax_sources::RowId;
use serde::Serialize;
use serde_json::json;

use crate::output;

/// How many features `--explain` gives for a label.
const EXPLAINED_FEATURES: usize = 8;
/// Explanations and printed text are much larger than rows, so they are made for only this many
/// labels at a time.
const EXPLAINED_AT_ONCE: usize = 1024;
const PRINTED_AT_ONCE: usize = 16 << 10;

/// The form of the output.
#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// One line for each row, with tabs between the fields.
    Lines,
    /// One object, written a row at a time because the rows may not fit in memory.
    Json,
    /// The same object with each comma at the start of the next row's line. A reader of lines then
    /// gets each answer without waiting for the next.
    JsonOfWholeLines,
}

/// Prints each batch as soon as it has been answered.
pub struct Printer<'a> {
    model: &'a dyn Scorer,
    style: Style,
    id_columns: usize,
    explain: bool,
    rows: usize,
}

/// A prediction, with all that is printed beside it.
#[derive(Serialize)]
struct Printed<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<&'a str>,
    /// All the ids, if there are several.
    #[serde(skip_serializing_if = "Option::is_none")]
    ids: Option<&'a [String]>,
    label: Option<&'a str>,
    probability: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    explanation: Option<&'a [Contribution]>,
}

impl<'a> Printer<'a> {
    /// Makes a printer. It prints nothing until the first batch, so a command that fails early
    /// leaves no output.
    pub fn new(model: &'a dyn Scorer, style: Style, id_columns: usize, explain: bool) -> Self {
        Self { model, style, id_columns, explain, rows: 0 }
    }

    /// Returns the text that comes before the first row, or nothing if that has been printed.
    fn opening(&self) -> String {
        let (fingerprint, epoch) =
            (self.model.provenance().fingerprint, self.model.provenance().epoch);
        match self.style == Style::Lines || self.rows > 0 {
            true => String::new(),
            false => format!(
                "{{\"fingerprint\": \"{fingerprint}\", \"epoch\": {epoch}, \"predictions\": [\n"
            ),
        }
    }

    /// Returns for each row an explanation of each of its classes, or nothing without `--explain`.
    fn explanations(
        &self,
        queries: &[Query],
        answers: &[Vec<Prediction>],
    ) -> Result<Vec<Vec<Vec<Contribution>>>> {
        if !self.explain {
            return Ok(Vec::new());
        }
        let classes = |row: &[Prediction]| Vec::from_iter(row.iter().filter_map(|it| it.class));
        let rows = queries.iter().zip(answers);
        let pairs =
            rows.flat_map(|(query, row)| classes(row).into_iter().map(move |it| (query, it)));
        let mut all = explain(self.model, &Vec::from_iter(pairs), EXPLAINED_FEATURES)?.into_iter();
        Ok(answers.iter().map(|row| all.by_ref().take(classes(row).len()).collect()).collect())
    }

    /// Prints the predictions for each row of a batch. A row that could not be read has none.
    pub fn write(&mut self, batch: &Batch, answers: &[Vec<Prediction>]) -> Result<()> {
        let top = answers.iter().map(Vec::len).max().unwrap_or(1).max(1);
        let at_once = if self.explain { EXPLAINED_AT_ONCE } else { PRINTED_AT_ONCE }.div_ceil(top);
        for (first, answers) in (0..).step_by(at_once).zip(answers.chunks(at_once)) {
            let explanations = self.explanations(&batch.queries[first..], answers)?;
            let Self { style, id_columns, rows: rows_before, .. } = *self;
            let add_row = |mut text: Vec<u8>, (row, answer): (usize, &Vec<Prediction>)| {
                let id = |place: usize| {
                    batch.ids[first + row].get(place).map_or(Ok(String::new()), RowId::to_text)
                };
                let ids = (0..id_columns).map(id).collect::<Result<Vec<_>>>()?;
                let printed = answer.iter().enumerate().map(|(rank, it)| Printed {
                    id: ids.first().map(String::as_str),
                    ids: (ids.len() > 1).then_some(&ids),
                    label: it.label,
                    probability: it.probability as f32,
                    explanation: explanations
                        .get(row)
                        .and_then(|it| it.get(rank))
                        .map(Vec::as_slice),
                });
                let printed = Vec::from_iter(printed);
                write_row(&mut text, style, rows_before + row == 0, &ids, &printed)?;
                Ok(text)
            };
            let rows = answers.par_iter().enumerate().with_min_len(64);
            let texts = rows.try_fold(Vec::new, add_row).collect::<Result<Vec<_>>>()?;
            output::print_bytes(&[self.opening().into_bytes(), texts.concat()].concat())?;
            self.rows += answers.len();
        }
        Ok(())
    }

    /// Ends the output with what `report` says about all the rows.
    pub fn finish(self, report: &PredictionReport) -> Result<()> {
        let unseen = &report.unseen;
        if self.style == Style::Lines {
            // Each line of stdout must be an answer.
            let shares = Vec::from_iter(unseen.iter().map(|it| format!("{} {it}", it.column)));
            let _ = write!(
                std::io::stderr(),
                "values never seen: {}\n{}",
                shares.join(", "),
                mean_probability_line(report)
            );
            return Ok(());
        }
        let line_break = if self.style == Style::Json && self.rows > 0 { "\n" } else { "" };
        let ending = format!(
            "{}{line_break}], \"mean_probability\": {}, \"unseen\": {}}}\n",
            self.opening(),
            json!(report.mean_probability),
            json!(unseen)
        );
        output::print_bytes(ending.as_bytes())
    }
}

/// Returns a line with the mean probability of the labels that were given, or nothing if none was.
pub fn mean_probability_line(report: &PredictionReport) -> String {
    let line = |mean| format!("mean probability of the labels given: {mean:.3}\n");
    report.mean_probability.map(line).unwrap_or_default()
}

fn write_row(
    text: &mut Vec<u8>,
    style: Style,
    is_first: bool,
    ids: &[String],
    row: &[Printed],
) -> Result<()> {
    let (separator, ending) = match style {
        Style::Lines => return write_lines(text, ids, row),
        Style::Json => (",\n", ""),
        Style::JsonOfWholeLines => (",", "\n"),
    };
    text.extend(if is_first { "" } else { separator }.as_bytes());
    serde_json::to_writer(&mut *text, row).expect("memory can be written");
    text.extend(ending.as_bytes());
    Ok(())
}

fn write_lines(text: &mut Vec<u8>, ids: &[String], row: &[Printed]) -> Result<()> {
    for id in ids {
        // A quoted id may hold a tab or a line break, which would shift the fields or the lines.
        write!(text, "{}\t", id.replace(['\t', '\n', '\r'], " "))?;
    }
    for (rank, Printed { label, probability, .. }) in row.iter().enumerate() {
        let (tab, label) = (if rank == 0 { "" } else { "\t" }, label.unwrap_or_default());
        write!(text, "{tab}{label}\t{probability:.6}")?;
    }
    writeln!(text)?;
    for Printed { label, explanation, .. } in row {
        let (Some(label), Some(terms)) = (label, explanation) else { continue };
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
