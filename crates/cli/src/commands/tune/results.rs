//! Collects the figures of each trial, chooses the best, and prints the table.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Write},
    path::Path,
};

use rotamax_base::Digest;
use rotamax_model::Metrics;
use serde::Serialize;
use serde_json::{Map, Value};

use super::grid::Trial;

/// The figure that trials are ranked by.
#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Top1,
    Top5,
    #[value(alias = "macro_recall")]
    MacroRecall,
    #[value(alias = "log_loss")]
    LogLoss,
}

/// One trial's figures on the held-out rows.
#[derive(Serialize)]
struct Row {
    settings: Map<String, Value>,
    #[serde(skip)]
    description: String,
    fingerprint: Digest,
    top1: f64,
    top5: f64,
    macro_recall: f64,
    log_loss: f64,
}

/// Collects the trials' figures in whatever order the trials end.
pub struct Results {
    metric: Metric,
    trials: usize,
    held_out_rows: u64,
    /// The figures of the finished trials, by each trial's index in the sweep.
    rows: BTreeMap<usize, Row>,
}

impl Results {
    pub fn new(metric: Metric, trials: usize) -> Self {
        Self { metric, trials, held_out_rows: 0, rows: BTreeMap::new() }
    }

    /// Records a trial and logs it. Returns the trial, if any, that has just stopped being a
    /// candidate: this one, or the one that was best before it.
    pub fn add(
        &mut self,
        index: usize,
        trial: &Trial,
        fingerprint: Digest,
        metrics: Metrics,
    ) -> Option<usize> {
        let Metrics { rows, top1, top5, macro_recall, log_loss, .. } = metrics;
        let (description, done) = (trial.describe(), self.rows.len() + 1);
        // Tuning must not fail because nobody reads its log.
        let _ = writeln!(
            io::stderr(),
            "{done} of {}: {description}: top-1 {:.2}%, log-loss {log_loss:.4}",
            self.trials,
            100.0 * top1
        );
        let (best_before, settings) = (self.best(), trial.settings().clone());
        self.held_out_rows = rows;
        let row = Row { settings, description, fingerprint, top1, top5, macro_recall, log_loss };
        self.rows.insert(index, row);
        if self.best() == Some(index) { best_before } else { Some(index) }
    }

    /// Returns the best trial so far. A tie goes to the lower log-loss, and then to the earlier
    /// trial.
    pub fn best(&self) -> Option<usize> {
        let badness = |row: &Row| match self.metric {
            Metric::Top1 => -row.top1,
            Metric::Top5 => -row.top5,
            Metric::MacroRecall => -row.macro_recall,
            Metric::LogLoss => row.log_loss,
        };
        let best = self.rows.iter().min_by(|(_, a), (_, b)| {
            badness(a).total_cmp(&badness(b)).then(a.log_loss.total_cmp(&b.log_loss))
        });
        best.map(|(&index, _)| index)
    }

    /// `fingerprint` is that of the model in `out`, and `job` is the cluster's job that has it too.
    pub fn report(self, out: &Path, fingerprint: Digest, job: Option<u64>) -> Report {
        let best = self.best().expect("a sweep has a trial");
        let tried = Vec::from_iter(self.rows.values().map(|row| &row.settings));
        Report {
            edges: Edge::find(&self.rows[&best].settings, &tried),
            metric: self.metric,
            held_out_rows: self.held_out_rows,
            best,
            trials: self.rows.into_values().collect(),
            model: out.display().to_string(),
            fingerprint,
            job,
        }
    }
}

/// An option whose best value is the smallest or the largest that was tried, so that a better one
/// may lie outside the grid.
#[derive(Debug, PartialEq, Serialize)]
struct Edge {
    key: String,
    /// `smallest` or `largest`.
    side: &'static str,
}

impl Edge {
    fn find(best: &Map<String, Value>, tried: &[&Map<String, Value>]) -> Vec<Self> {
        let edge = |(key, value): (&String, &Value)| {
            let value = value.as_f64().filter(|_| key != "seed")?;
            let others = || tried.iter().filter_map(|settings| settings.get(key)?.as_f64());
            let lowest_possible = if matches!(&**key, "epochs" | "min_count") { 1.0 } else { 0.0 };
            let side = match (others().any(|it| it < value), others().any(|it| it > value)) {
                (true, false) => "largest",
                (false, true) if value > lowest_possible => "smallest",
                _ => return None,
            };
            Some(Self { key: key.clone(), side })
        };
        best.iter().filter_map(edge).collect()
    }
}

/// What `rotamax tune` prints. It holds no times, so that it is the same in every run.
#[derive(Serialize)]
pub struct Report {
    metric: Metric,
    held_out_rows: u64,
    trials: Vec<Row>,
    /// The best trial's place in `trials`.
    best: usize,
    edges: Vec<Edge>,
    model: String,
    fingerprint: Digest,
    job: Option<u64>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.trials.iter().map(|row| row.description.len()).fold(8, usize::max);
        writeln!(f, "  {:width$}    top-1    top-5  macro recall  log-loss", "settings")?;
        for (index, row) in self.trials.iter().enumerate() {
            let [top1, top5, recall] = [row.top1, row.top5, row.macro_recall].map(|it| 100.0 * it);
            writeln!(
                f,
                "{} {:width$} {top1:>7.2}% {top5:>7.2}% {recall:>12.2}% {:>9.4}",
                if index == self.best { '*' } else { ' ' },
                row.description,
                row.log_loss
            )?;
        }
        let best = &self.trials[self.best];
        writeln!(
            f,
            "\nbest         {}, on {} held-out rows",
            best.description, self.held_out_rows
        )?;
        for Edge { key, side } in &self.edges {
            writeln!(
                f,
                "note         that is the {side} {key} that was tried, so a better one may lie \
                 beyond it; widen the grid with --try {key}=..."
            )?;
        }
        write!(f, "model        {}", self.model)?;
        if let Some(job) = self.job {
            write!(f, " (job {job})")?;
        }
        if best.fingerprint != self.fingerprint {
            write!(f, ", trained again on all the rows")?;
        }
        writeln!(f, "\nfingerprint  {}", self.fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_winner_is_at_an_edge_if_no_value_was_tried_beyond_it() {
        let grid = [(3, 1), (30, 5), (300, 10)].map(|(c, epochs)| {
            json!({ "C": c, "epochs": epochs, "seed": c, "step": 2 }).as_object().unwrap().clone()
        });
        let edges = |best: usize| {
            let found = Edge::find(&grid[best], &grid.each_ref());
            Vec::from_iter(found.iter().map(|edge| format!("{} {}", edge.side, edge.key)))
        };
        assert_eq!(edges(0), ["smallest C"]);
        assert_eq!(edges(1), [""; 0]);
        assert_eq!(edges(2), ["largest C", "largest epochs"]);
    }
}
