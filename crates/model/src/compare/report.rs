//! Puts a comparison into words. The terminal and the HTML page share these texts.

use std::fmt;

use rotamax_base::text_table;
use rotamax_features::UnseenValues;
use serde_json::Value;

use super::{
    ClassChange, Comparison, Difference, Estimate, Identity, Input, OldAndNew, Paired, TestSet,
};
use crate::Coverage;

const CLASSES_SHOWN: usize = 10;

pub(super) const INTERVALS: &str = "Brackets hold 95% confidence intervals. They cover the luck \
    of the test rows, not that of the seed.";

impl Identity {
    /// Returns one sentence that says whether the models are the same, and if not why.
    pub fn verdict(&self) -> String {
        let mut inputs: Vec<_> = self.differences.iter().map(|d| d.input.name()).collect();
        inputs.dedup();
        let named = match &inputs[..] {
            [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
            _ => inputs.concat(),
        };
        match (self.identical, inputs.is_empty()) {
            (true, true) => "The models are identical, bit for bit.".to_owned(),
            (true, false) => format!("The models are identical, despite a change of {named}."),
            (false, false) => format!("The models differ, because of a change of {named}."),
            (false, true) => "The models differ although their inputs are the same, which should \
                              never happen if one build has trained both. Run `rotamax audit` on \
                              both, and see the changelog."
                .to_owned(),
        }
    }
}

impl Input {
    fn name(self) -> &'static str {
        match self {
            Self::Data => "data",
            Self::Configuration => "configuration",
            Self::Seed => "seed",
            Self::Recipe => "recipe",
            Self::Epoch => "epoch",
            Self::Compaction => "compaction",
        }
    }
}

impl Difference {
    /// Returns the name of what differs, and its old and new values.
    pub(super) fn cells(&self) -> [String; 3] {
        let shown = |value: &Value| match value {
            Value::Null => "unset".to_owned(),
            Value::String(text) => {
                text.parse().map_or(text.clone(), |d: rotamax_base::Digest| d.short())
            }
            other => other.to_string(),
        };
        let name = match self.input {
            Input::Data => format!("data: {}", self.key),
            Input::Configuration => format!("configuration: {}", self.key),
            _ => self.key.clone(),
        };
        [name, shown(&self.old), shown(&self.new)]
    }
}

/// One row of the table of metrics.
pub(super) struct Metric {
    /// Its key in JSON.
    pub key: &'static str,
    pub name: &'static str,
    pub paired: Paired,
    /// Whether it is a share, of which more is better. Otherwise it is a loss.
    pub is_share: bool,
}

impl Metric {
    /// Returns the old value, the new one and the change, each with its interval.
    pub fn cells(&self) -> [(String, String); 3] {
        let Paired { old, new, change } = self.paired;
        let (scale, digits, unit) = if self.is_share { (100.0, 2, "%") } else { (1.0, 4, "") };
        let scaled = |e: Estimate| [e.value, e.low, e.high].map(|number| number * scale);
        let [old, new] = [old, new].map(scaled).map(|[value, low, high]| {
            (format!("{value:.digits$}{unit}"), format!("[{low:.digits$}, {high:.digits$}]"))
        });
        let [value, low, high] = scaled(change);
        [old, new, (format!("{value:+.digits$}"), format!("[{low:+.digits$}, {high:+.digits$}]"))]
    }

    pub fn verdict(&self) -> &'static str {
        let change = self.paired.change;
        match (change.excludes_zero(), (change.value > 0.0) == self.is_share) {
            (false, _) if change.low == change.high => "same",
            (false, _) => "unclear",
            (true, true) => "better",
            (true, false) => "worse",
        }
    }
}

impl TestSet {
    pub(super) fn metrics(&self) -> Vec<Metric> {
        let all = [
            ("top1", "top-1", Some(self.top1), true),
            ("top5", "top-5", Some(self.top5), true),
            ("macro_recall", "macro recall", Some(self.macro_recall), true),
            ("log_loss", "log-loss", self.log_loss, false),
        ];
        all.into_iter()
            .filter_map(|(key, name, paired, is_share)| {
                Some(Metric { key, name, paired: paired?, is_share })
            })
            .collect()
    }

    /// Returns the metrics for which `--fail-if-worse` rejects the new model. Top-5 never counts.
    pub(super) fn worse_metrics(&self) -> impl Iterator<Item = Metric> + use<> {
        self.metrics().into_iter().filter(|it| it.key != "top5" && it.verdict() == "worse")
    }

    /// Returns, for each usual precision, the share of rows that each model answers and its
    /// threshold.
    pub(super) fn coverage_cells(&self) -> impl Iterator<Item = [String; 3]> {
        let cell = |it: &Coverage| match it.threshold {
            Some(threshold) => format!("{:.2}% ({threshold})", 100.0 * it.share),
            None => "none".to_owned(),
        };
        let pairs = self.coverage.old.iter().zip(&self.coverage.new);
        pairs.map(move |(old, new)| {
            [format!("at {:.0}% precision", 100.0 * old.precision), cell(old), cell(new)]
        })
    }

    /// Returns, for each column that either model reads, the share of its values that each has
    /// never seen.
    pub(super) fn unseen_cells(&self) -> impl Iterator<Item = [String; 3]> {
        let OldAndNew { old, new } = &self.unseen;
        let only_new = new.iter().filter(|it| old.iter().all(|old| old.column != it.column));
        old.iter().chain(only_new).map(move |UnseenValues { column, .. }| {
            let [old, new] = [old, new].map(|columns| {
                let shares = columns.iter().filter(|it| it.column == *column);
                Vec::from_iter(shares.map(UnseenValues::to_string)).join(", ")
            });
            [column.clone(), old, new]
        })
    }

    /// Returns a sentence that says how many predictions changed.
    pub(super) fn churn(&self) -> String {
        let Self { changed, fixed_rows, broken_rows, .. } = self;
        let [value, low, high] = [changed.value, changed.low, changed.high].map(|s| s * 100.0);
        format!(
            "{value:.2}% [{low:.2}, {high:.2}] of the predictions changed: {fixed_rows} became right \
             and {broken_rows} became wrong."
        )
    }

    /// Returns the tables of the classes that gained and lost: for each its title, its classes, and
    /// the heading of their `confused_with` column.
    pub(super) fn movers(&self) -> [(&'static str, &[ClassChange], &'static str); 2] {
        [("Gained most", &self.gained, "was taken for"), ("Lost most", &self.lost, "now taken for")]
    }
}

impl Comparison {
    /// Returns a sentence for each column in which the test rows are unlike a model's training
    /// rows.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let sides =
            self.test.iter().flat_map(|it| [("old", &it.unseen.old), ("new", &it.unseen.new)]);
        let of_columns = sides.flat_map(|(side, columns)| {
            columns.iter().flat_map(|it| &it.warning).map(move |it| format!("{side} model: {it}"))
        });
        of_columns.chain(self.why_no_verdict().map(str::to_owned))
    }

    /// If the test rows would find no model worse than another, returns a sentence that says why.
    pub fn why_no_verdict(&self) -> Option<&'static str> {
        self.test.as_ref()?.are_both_guessing.then_some(
            "neither model does better on the test rows than by chance; check that those rows have \
             the right columns and labels",
        )
    }

    /// If the new model is worse on the test rows, returns a sentence that says in what and by how
    /// much.
    pub fn why_worse(&self) -> Option<String> {
        let reasons = Vec::from_iter(self.test.as_ref()?.worse_metrics().map(|metric| {
            let [(old, _), (new, _), (change, interval)] = metric.cells();
            format!("{} went from {old} to {new}, a change of {change} {interval}", metric.name)
        }));
        (!reasons.is_empty()).then(|| format!("the new model is worse: {}", reasons.join("; ")))
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let identity = &self.identity;
        writeln!(f, "{}\n", identity.verdict())?;
        let sides = [&identity.old, &identity.new];
        let [old, new] = sides.map(|side| side.provenance.fingerprint.short());
        let head = [
            ["model".to_owned(), sides[0].name.clone(), sides[1].name.clone()],
            ["fingerprint".to_owned(), old, new],
        ];
        let rows = head.into_iter().chain(identity.differences.iter().map(Difference::cells));
        f.write_str(&text_table(["", "old", "new"], &[], rows))?;
        for (what, labels) in [("added", &identity.classes_added), ("gone", &identity.classes_gone)]
        {
            if !labels.is_empty() {
                let shown = labels[..labels.len().min(CLASSES_SHOWN)].join(", ");
                let more = if labels.len() > CLASSES_SHOWN { ", ..." } else { "" };
                writeln!(f, "\nClasses {what} ({}): {shown}{more}", labels.len())?;
            }
        }
        self.test.as_ref().map_or(Ok(()), |test| write!(f, "\n{test}"))
    }
}

impl fmt::Display for TestSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.metrics().into_iter().map(|metric| {
            let [old, new, change] =
                metric.cells().map(|(value, range)| format!("{value} {range}"));
            [metric.name.to_owned(), old, new, change, metric.verdict().to_owned()]
        });
        f.write_str(&text_table(
            [&format!("{} rows", self.rows), "old", "new", "change", ""],
            &[],
            rows,
        ))?;
        if self.bad_rows > 0 {
            writeln!(f, "Rows that could not be read, and were left out: {}", self.bad_rows)?;
        }
        writeln!(f)?;
        f.write_str(&text_table(
            ["rows answered (threshold)", "old", "new"],
            &[],
            self.coverage_cells(),
        ))?;
        writeln!(f)?;
        f.write_str(&text_table(["values never seen", "old", "new"], &[], self.unseen_cells()))?;
        writeln!(f, "\n{}", self.churn())?;
        for (title, classes, mistake) in self.movers().into_iter().filter(|m| !m.1.is_empty()) {
            let rows = classes.iter().take(CLASSES_SHOWN).map(|class| {
                [
                    class.label.clone(),
                    class.rows.to_string(),
                    format!("{} -> {}", class.old_right, class.new_right),
                    format!("{:+}", class.change()),
                    class.confused_with.clone().unwrap_or_default(),
                ]
            });
            writeln!(f)?;
            f.write_str(&text_table(
                [title, "rows", "right", "change", mistake],
                &[1, 2, 3],
                rows,
            ))?;
        }
        writeln!(f, "\n{INTERVALS}")
    }
}
