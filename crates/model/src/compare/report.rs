//! Puts a comparison into words. The terminal and the HTML page share these texts.

use std::fmt;

use rotamax_base::text_table;
use rotamax_features::UnseenValues;
use serde_json::Value;

use super::{
    Churn, ClassChange, Comparison, Difference, Estimate, Identity, Input, OldAndNew, Paired,
    SegmentChange, TestSet,
    gate::{Excuses, Verdict},
    test_set::UnderOldMap,
};
use crate::Coverage;

const CLASSES_SHOWN: usize = 10;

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
    pub verdict: Verdict,
}

impl Metric {
    /// Returns the old value, the new one and the change, each with its interval.
    pub fn cells(&self) -> [(String, String); 3] {
        let Paired { old, new, change, .. } = self.paired;
        let (scale, digits, unit) = if self.is_share { (100.0, 2, "%") } else { (1.0, 4, "") };
        let scaled = |e: Estimate| [e.value, e.low, e.high].map(|number| number * scale);
        let [old, new] = [old, new].map(scaled).map(|[value, low, high]| {
            (format!("{value:.digits$}{unit}"), format!("[{low:.digits$}, {high:.digits$}]"))
        });
        let [value, low, high] = scaled(change);
        [old, new, (format!("{value:+.digits$}"), format!("[{low:+.digits$}, {high:+.digits$}]"))]
    }
}

impl TestSet {
    pub(super) fn metrics(&self) -> Vec<Metric> {
        self.metrics_with(self.excuses)
    }

    /// Whether any metric that can stop a gate would be worse, if the new classes explained only this much.
    pub(super) fn is_worse_beyond(&self, excuses: Excuses) -> bool {
        self.metrics_with(excuses).iter().any(|it| it.key != "top5" && it.verdict == Verdict::Worse)
    }

    fn metrics_with(&self, excuses: Excuses) -> Vec<Metric> {
        let all = [
            ("top1", "top-1", Some(self.top1), true),
            ("old_classes_top1", "top-1 of old classes", self.old_classes_top1, true),
            ("top5", "top-5", Some(self.top5), true),
            ("macro_recall", "macro recall", Some(self.macro_recall), true),
            ("log_loss", "log-loss", self.log_loss, false),
        ];
        all.into_iter()
            .filter_map(|(key, name, paired, is_share)| {
                let paired = paired?;
                let (Estimate { low, high, .. }, margin) =
                    (paired.seen_change, self.limits.margin(is_share));
                let is_explained = match key {
                    "log_loss" => low <= margin + excuses.log_loss,
                    "top1" => -high <= margin + excuses.top1,
                    "old_classes_top1" => -high <= margin + excuses.old_classes_top1,
                    _ => false,
                };
                let verdict = match Verdict::of(paired.seen_change, is_share, margin) {
                    Verdict::Worse if is_explained => Verdict::Unclear,
                    // A new model that loses even to a handicapped one is worse in any case.
                    Verdict::Worse => Verdict::Worse,
                    _ if self.hides_old_model => Verdict::CannotTell,
                    verdict => verdict,
                };
                Some(Metric { key, name, paired, is_share, verdict })
            })
            .collect()
    }

    /// Returns the metrics that can stop a gate, which are all but top-5.
    pub(super) fn gated_metrics(&self) -> impl Iterator<Item = Metric> + use<> {
        self.metrics().into_iter().filter(|it| it.key != "top5")
    }

    /// Returns the metrics for which `--fail-if-worse` rejects the new model.
    pub(super) fn worse_metrics(&self) -> impl Iterator<Item = Metric> + use<> {
        self.gated_metrics().filter(|it| it.verdict == Verdict::Worse)
    }

    /// If the new model is worse, returns a sentence that says in what and by how much.
    pub fn why_worse(&self) -> Option<String> {
        let mut reasons = Vec::from_iter(self.worse_metrics().map(|mut metric| {
            metric.paired.change = metric.paired.seen_change;
            let [(old, _), (new, _), (change, interval)] = metric.cells();
            format!("{} went from {old} to {new}, a change of {change} {interval}", metric.name)
        }));
        reasons.extend(self.collapse().into_iter().chain(self.lost_segments()));
        if !reasons.is_empty() && self.unread_rows.new > 0 {
            reasons.push(format!("it cannot read {} of the rows", self.unread_rows.new));
        }
        (!reasons.is_empty()).then(|| format!("the new model is worse: {}", reasons.join("; ")))
    }

    /// If any class has collapsed, returns a clause that names the one which has lost most.
    pub(super) fn collapse(&self) -> Option<String> {
        let (ClassChange { label, rows, old_right, new_right, .. }, others) =
            self.collapsed.split_first()?;
        let others = match others.len() {
            0 => String::new(),
            count => format!(", and {count} more"),
        };
        Some(format!(
            "it has lost the class `{label}` (from {old_right} to {new_right} right of {rows} \
             rows){others}"
        ))
    }

    /// If any segment is lost, returns a clause that names the one which has lost most.
    pub(super) fn lost_segments(&self) -> Option<String> {
        let mut lost = self.segments.iter().filter(|it| it.lost);
        let SegmentChange { column, value, rows, old_right, new_right, .. } = lost.next()?;
        let others = match lost.count() {
            0 => String::new(),
            count => format!(", and {count} more"),
        };
        Some(format!(
            "it has lost the segment where `{column}` is `{value}` (from {old_right} to {new_right} right of \
             {rows} rows){others}"
        ))
    }

    /// Returns a sentence for each model that cannot read some rows which the other can.
    pub(super) fn notes_on_unread_rows(&self) -> impl Iterator<Item = String> {
        let OldAndNew { old, new } = self.unread_rows;
        [("old", old), ("new", new)].into_iter().filter(|it| it.1 > 0).map(|(side, rows)| {
            format!(
                "the {side} model alone cannot read {rows} of the rows, which count as wrong for it"
            )
        })
    }

    /// If any segment is too small to be judged, returns a sentence that says how many are.
    pub(super) fn note_on_small_segments(&self) -> Option<String> {
        let (small, all) =
            (self.segments.iter().filter(|it| it.too_small).count(), self.segments.len());
        (small > 0).then(|| {
            format!(
                "{small} of the {all} segments are too small to judge: they could lose all their right \
                 answers by chance."
            )
        })
    }

    /// Returns the first few of the segments that have fewer right answers than before.
    pub(super) fn segment_cells(&self, most: usize) -> Vec<[String; 4]> {
        let fallen = self.segments.iter().filter(|it| it.new_right < it.old_right).take(most);
        let cells = |it: &SegmentChange| {
            let [old, new] =
                [it.old_right, it.new_right].map(|right| 100.0 * right as f64 / it.rows as f64);
            let verdict = if it.lost { "lost" } else { "" }.to_owned();
            [
                format!("{} = {}", it.column, it.value),
                it.rows.to_string(),
                format!("{old:.1}% -> {new:.1}%"),
                verdict,
            ]
        };
        fallen.map(cells).collect()
    }

    /// If more answers have changed than the limit on churn allows, returns a sentence that says so.
    pub fn why_too_changed(&self) -> Option<String> {
        let changed = self.changed.value;
        let most = self.limits.churn_limit_under(changed).filter(|_| !self.hides_old_model)?;
        let [changed, most] = [changed, most].map(|share| 100.0 * share);
        Some(format!(
            "the new model changes {changed:.2}% of the answers, and --max-churn allows {most:.2}%"
        ))
    }

    /// Returns the note that explains the intervals and the verdicts.
    pub(super) fn legend(&self) -> String {
        format!(
            "Brackets hold 95% confidence intervals, which cover the luck of the test rows.\n\
             Changes of up to {} points, or {:.3} of log-loss, are put down to the luck of training.",
            self.limits.tolerance(),
            self.limits.margin(false),
        )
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

impl UnderOldMap {
    /// If the new model would not pass under the old model's map, says so, and what to do.
    pub(super) fn why_in_doubt(&self) -> Option<String> {
        let (label, name) = &self.example;
        let Some(worse) = self.test.why_worse() else {
            return self.test.cannot_tell.clone().filter(|_| !self.test.lacks_rows);
        };
        Some(format!(
            "the old model's label map renames `{label}` to `{name}`, and if that still holds, \
             {worse}; train it with that map or, if its merges were undone, give compare a \
             --label-map that pairs each such label with itself, as in `{label},{label}`"
        ))
    }
}

impl fmt::Display for UnderOldMap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ((label, name), Paired { old, new, .. }) = (&self.example, self.test.top1);
        let [old, new] = [old, new].map(|it| 100.0 * it.value);
        write!(
            f,
            "The old model's label map renames `{label}` to `{name}`. If that map still holds, \
             top-1 goes from {old:.2}% to {new:.2}%."
        )
    }
}

impl Churn {
    /// Returns a sentence that says how many answers changed.
    pub(super) fn sentence(&self) -> String {
        let [value, low, high] =
            [self.changed.value, self.changed.low, self.changed.high].map(|it| 100.0 * it);
        let left_out =
            format!(" Rows that could not be read, and were left out: {}", self.bad_rows);
        let left_out = if self.bad_rows > 0 { &left_out } else { "" };
        format!(
            "{value:.2}% [{low:.2}, {high:.2}] of the answers to {} unlabelled rows changed.{left_out}",
            self.rows
        )
    }
}

impl Comparison {
    /// If more answers to the test rows or the unlabelled rows have changed than the limit allows, says so.
    pub fn why_too_changed(&self) -> Option<String> {
        self.test.as_ref().and_then(TestSet::why_too_changed).or_else(|| {
            let churn = self.unlabelled.as_ref()?;
            let [changed, most] = [churn.changed.value, churn.exceeded_limit?].map(|it| 100.0 * it);
            Some(format!(
                "the new model changes {changed:.2}% of the unlabelled rows' answers, and --max-churn allows {most:.2}%"
            ))
        })
    }

    /// If any class has been split, returns a sentence that says how it is judged.
    pub(super) fn note_on_splits(&self) -> Option<String> {
        let names = rotamax_sources::name_list(self.splits.iter());
        (!self.splits.is_empty())
            .then(|| format!("The parts of a split class are judged as that class: {names}."))
    }

    /// Returns a sentence for each column in which the test rows are unlike a model's training
    /// rows, one for each model that alone cannot read some, and one if they give no verdict for a reason other than being few.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let sides =
            self.test.iter().flat_map(|it| [("old", &it.unseen.old), ("new", &it.unseen.new)]);
        let of_columns = sides.flat_map(|(side, columns)| {
            columns.iter().flat_map(|it| &it.warning).map(move |it| format!("{side} model: {it}"))
        });
        let test = self.test.iter().filter(|it| !it.lacks_rows);
        let reason = test.flat_map(|it| &it.cannot_tell);
        let unread = self.test.iter().flat_map(TestSet::notes_on_unread_rows);
        of_columns
            .chain(unread)
            .chain(reason.map(|it| format!("cannot tell which model is better: {it}")))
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
        self.note_on_splits().iter().try_for_each(|note| writeln!(f, "\n{note}"))?;
        self.test.iter().try_for_each(|test| write!(f, "\n{test}"))?;
        self.unlabelled.iter().try_for_each(|churn| writeln!(f, "\n{}", churn.sentence()))
    }
}

impl fmt::Display for TestSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.metrics().into_iter().map(|metric| {
            let [old, new, change] =
                metric.cells().map(|(value, range)| format!("{value} {range}"));
            [metric.name.to_owned(), old, new, change, metric.verdict.name().to_owned()]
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
        if let Some(other_reading) = &self.under_old_map {
            writeln!(f, "{other_reading}")?;
        }
        for loss in self.collapse().into_iter().chain(self.lost_segments()) {
            writeln!(f, "The new model is worse: {loss}.")?;
        }
        self.note_on_small_segments().iter().try_for_each(|note| writeln!(f, "{note}"))?;
        let segments = self.segment_cells(CLASSES_SHOWN);
        if !segments.is_empty() {
            write!(
                f,
                "\n{}",
                text_table(
                    ["Segments that fell most", "rows", "top-1", ""],
                    &[1],
                    segments.into_iter()
                )
            )?;
        }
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
        writeln!(f, "\n{}", self.legend())
    }
}
