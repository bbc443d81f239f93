//! A comparison as one HTML file, which loads nothing and runs no script.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{ChangedRow, ClassChange, Comparison, Estimate, Identity, TestSet, report::Metric};
use crate::CoverageCurve;

const CLASSES_SHOWN: usize = 20;

impl Comparison {
    /// Returns the whole report as a web page.
    pub fn to_html(&self) -> String {
        let identity = &self.identity;
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (identity.old.name) " and " (identity.new.name) }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    p.quiet { "rotamax compare" }
                    @if let Some(test) = &self.test {
                        (verdict(test, self.why_too_changed()))
                        p { (identity.verdict()) }
                    } @else {
                        h1 { (identity.verdict()) }
                    }
                    @for warning in self.warnings() { p.worse { "Warning, " (warning) "." } }
                    (inputs(identity))
                    @if let Some(note) = self.note_on_splits() { p { (note) } }
                    @if let Some(test) = &self.test {
                        (test_set(test))
                        (changed_rows("Test rows whose answer changed", &test.changed_rows))
                    }
                    @if let Some(churn) = &self.unlabelled {
                        h2 { "On the unlabelled rows" }
                        p class=[churn.exceeded_limit.map(|_| "worse")] { (churn.sentence()) }
                        (changed_rows("Unlabelled rows whose answer changed", &churn.changed_rows))
                    }
                    (labels("Classes added", &identity.classes_added))
                    (labels("Classes gone", &identity.classes_gone))
                }
            }
        };
        page.into_string()
    }
}

fn verdict(test: &TestSet, why_too_changed: Option<String>) -> Markup {
    let reasons = Vec::from_iter(test.why_worse().into_iter().chain(why_too_changed));
    html! {
        @if test.passes {
            h1.better { "The new model passes the gate." }
        } @else if reasons.is_empty() {
            h1 { "The test rows cannot tell whether the new model may pass." }
        } @else {
            h1.worse { "The new model does not pass the gate." }
        }
        @for reason in reasons { p { "That is because " (reason) "." } }
    }
}

fn changed_rows(title: &str, rows: &[ChangedRow]) -> Markup {
    html! {
        @if !rows.is_empty() {
            h2 { (title) " " span.quiet { "those of which both models are surest" } }
            table.movers {
                tr { th { "the row's heaviest features" } th { "label" } th { "old" } th { "new" } }
                @for row in rows {
                    tr {
                        td { (row.features.join(", ")) }
                        td { (row.label.as_deref().unwrap_or_default()) }
                        @for (answer, probability) in row.answers.iter().zip(row.probabilities) {
                            td { (answer) " " span.quiet { (format!("{probability:.2}")) } }
                        }
                    }
                }
            }
        }
    }
}

fn inputs(identity: &Identity) -> Markup {
    let sides = [&identity.old, &identity.new];
    html! {
        table {
            tr { th {} th { "old" } th { "new" } }
            tr { td { "model" } @for side in sides { td { code { (side.name) } } } }
            tr {
                td { "fingerprint" }
                @for fingerprint in sides.map(|side| side.provenance.fingerprint) {
                    td { code title=(fingerprint) { (fingerprint.short()) } }
                }
            }
            @for [name, old, new] in identity.differences.iter().map(|d| d.cells()) {
                tr { td { (name) } td { code { (old) } } td { code { (new) } } }
            }
        }
    }
}

fn test_set(test: &TestSet) -> Markup {
    let metrics = test.metrics();
    let reach = |metric: &Metric| metric.paired.change.high.max(-metric.paired.change.low);
    let share_reach = metrics.iter().filter(|m| m.is_share).map(reach).fold(0.0, f64::max);
    let largest = test.gained.iter().chain(&test.lost).map(|class| class.change().abs()).max();
    html! {
        h2 { "On " (test.rows) " test rows" }
        table {
            tr { th {} th { "old" } th { "new" } th colspan="3" { "change" } }
            @for metric in &metrics {
                tr {
                    td { (metric.name) }
                    @for (value, range) in metric.cells() { td { (value) " " span.quiet { (range) } } }
                    td class=(metric.verdict.name()) {
                        (interval(metric.paired.change, if metric.is_share { share_reach } else { reach(metric) }))
                    }
                    td class=(metric.verdict.name()) { (metric.verdict.name()) }
                }
            }
        }
        p { (test.churn()) }
        @if let Some(other_reading) = &test.under_old_map {
            p { (other_reading.to_string()) }
        }
        p.quiet { (test.legend()) }
        @if let Some(note) = test.note_on_small_segments() { p { (note) } }
        @let segments = test.segment_cells(CLASSES_SHOWN);
        @if !segments.is_empty() {
            h2 { "Segments that fell most" }
            table {
                tr { th { "segment" } th { "rows" } th { "top-1" } th {} }
                @for [name, rows, top1, verdict] in segments {
                    tr { td { (name) } td { (rows) } td { (top1) } td.worse { (verdict) } }
                }
            }
        }
        h2 { "Precision against coverage " span.quiet { "if only the surest rows are answered" } }
        div.coverage {
            (coverage_plot(test))
            table {
                tr { th { "rows answered (threshold)" } th.old { "old" } th.new { "new" } }
                @for cells in test.coverage_cells() { tr { @for cell in cells { td { (cell) } } } }
            }
        }
        h2 { "Values that the model has never seen" }
        table {
            tr { th { "column" } th { "old" } th { "new" } }
            @for cells in test.unseen_cells() { tr { @for cell in cells { td { (cell) } } } }
        }
        @for (title, classes, mistake) in test.movers() {
            @if !classes.is_empty() { (movers(title, classes, mistake, largest.unwrap_or(1))) }
        }
    }
}

/// Plots each model's precision against the share of rows that it answers.
fn coverage_plot(test: &TestSet) -> Markup {
    let (left, right, top, bottom) = (48.0, 440.0, 10.0, 220.0);
    // Except by luck, the precision is lowest when every row is answered, and is then the top-1.
    let least_top1 = test.top1.old.value.min(test.top1.new.value);
    let floor = ((least_top1 * 20.0).floor() / 20.0).min(0.95);
    let x = |share: f64| format!("{:.1}", left + (right - left) * share);
    let y = |precision: f64| {
        format!("{:.1}", bottom - (bottom - top) * (precision.max(floor) - floor) / (1.0 - floor))
    };
    let line = |curve: &CoverageCurve| {
        // The precision of the first few rows is mostly luck.
        let points = curve.points().filter(|&(share, _)| share >= 0.01);
        let mut points = Vec::from_iter(points.map(|(share, precision)| (x(share), y(precision))));
        points.dedup_by(|a, b| a.0 == b.0);
        Vec::from_iter(points.iter().map(|(x, y)| format!("{x},{y}"))).join(" ")
    };
    let percent = |share: f64| format!("{:.0}%", 100.0 * share);
    html! {
        svg viewBox="0 0 470 262" role="img" aria-label="Precision against coverage" {
            @for step in (0..=5).map(|step| f64::from(step) / 5.0) {
                @let precision = floor + (1.0 - floor) * step;
                line x1=(left) x2=(right) y1=(y(precision)) y2=(y(precision)) {}
                text x=(left - 6.0) y=(y(precision)) dy="4" text-anchor="end" { (percent(precision)) }
                text x=(x(step)) y=(bottom + 18.0) text-anchor="middle" { (percent(step)) }
            }
            text x=(x(0.5)) y=(bottom + 38.0) text-anchor="middle" { "rows answered" }
            @for (name, curve) in ["old", "new"].into_iter().zip(&test.curves) {
                polyline class=(name) points=(line(curve)) { title { (name) } }
            }
        }
    }
}

/// Draws a change's interval against a line at zero, on a scale from `−reach` to `reach`.
fn interval(change: Estimate, reach: f64) -> Markup {
    let x = |value: f64| match value / reach {
        share if share.is_finite() => format!("{:.1}", 70.0 + 64.0 * share),
        _ => "70".to_owned(),
    };
    html! {
        svg width="140" height="18" aria-hidden="true" {
            line.zero x1="70" x2="70" y1="0" y2="18" {}
            line x1=(x(change.low)) x2=(x(change.high)) y1="9" y2="9" {}
            circle cx=(x(change.value)) cy="9" r="3.5" {}
        }
    }
}

fn movers(title: &str, classes: &[ClassChange], mistake: &str, largest: i64) -> Markup {
    let shown = &classes[..classes.len().min(CLASSES_SHOWN)];
    html! {
        h2 { (title) " " span.quiet { (shown.len()) " of " (classes.len()) " classes" } }
        table.movers {
            tr { th { "class" } th.number { "rows" } th.number { "right" } th { "change" } th { (mistake) } }
            @for class in shown {
                tr {
                    td { (class.label) }
                    td.number { (class.rows) }
                    td.number { (class.old_right) " → " (class.new_right) }
                    td.better[class.change() > 0].worse[class.change() < 0] {
                        span.bar style={ "width:" (120 * class.change().abs() / largest) "px" } {}
                        (format!("{:+}", class.change()))
                    }
                    td { (class.confused_with.as_deref().unwrap_or_default()) }
                }
            }
        }
    }
}

fn labels(title: &str, labels: &[String]) -> Markup {
    html! {
        @if !labels.is_empty() {
            h2 { (title) " " span.quiet { (labels.len()) } }
            p.labels { @for label in labels { code { (label) } " " } }
        }
    }
}
