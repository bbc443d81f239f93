//! Shows the progress of local training on stderr: a line for each epoch, and a bar on a terminal.

use std::{
    io::{self, Write},
    sync::OnceLock,
};

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressState, ProgressStyle};
use rotamax_algorithm::Shape;
use rotamax_base::Result;
use rotamax_ingest::Step;
use rotamax_local::{EpochReport, Event};

const INGEST_TICKS: f64 = 1000.0;

pub struct TrainingView {
    bar: ProgressBar,
    job: OnceLock<Job>,
}

struct Job {
    rows: u64,
    epochs: u32,
    resumed_epoch: u32,
}

impl TrainingView {
    pub fn new() -> Self {
        let bar = ProgressBar::new(INGEST_TICKS as u64).with_finish(ProgressFinish::AndClear);
        Self { bar: bar.with_style(style("{elapsed}")), job: OnceLock::new() }
    }

    pub fn show(&self, event: Event) -> Result<()> {
        match event {
            Event::Ingest(step, share) => {
                self.bar.set_prefix(match step {
                    Step::Parse => "reading",
                    Step::Scatter => "shuffling",
                    Step::Assemble => "assembling",
                });
                self.bar.set_position((share * INGEST_TICKS) as u64);
            }
            Event::Started { layout, epochs, resumed_epoch } => {
                let Shape { rows, features, classes, .. } = layout.shape;
                self.say(format!(
                    "{} rows, {} features, {} classes in {} class block{}",
                    HumanCount(rows),
                    HumanCount(features.into()),
                    HumanCount(classes.into()),
                    HumanCount(layout.class_blocks().into()),
                    if layout.class_blocks() == 1 { "" } else { "s" },
                ));
                self.start(Job { rows, epochs, resumed_epoch });
            }
            Event::Tiles { epoch, share } => {
                let job = self.job.get().expect("it has started");
                let epochs_done = f64::from(epoch - 1 - job.resumed_epoch) + share;
                self.bar.set_position((epochs_done * job.rows as f64) as u64);
            }
            Event::Epoch(report) => self.end_epoch(report),
        }
        Ok(())
    }

    fn start(&self, job: Job) {
        if job.resumed_epoch > 0 {
            self.say(format!("resuming after epoch {}", job.resumed_epoch));
        }
        self.bar.reset();
        self.bar.set_length(u64::from(job.epochs - job.resumed_epoch) * job.rows);
        self.bar.set_prefix("training");
        self.bar.set_style(style("{rate} rows/s, {eta} left{msg}"));
        self.job.get_or_init(|| job);
    }

    fn end_epoch(&self, report: &EpochReport) {
        let job = self.job.get().expect("it has started");
        let EpochReport { epoch, seconds, loss, .. } = *report;
        let held_out = report.validation.map_or_else(String::new, |metrics| {
            format!(", validation loss {:.4}, top-1 {:.2}%", metrics.log_loss, 100.0 * metrics.top1)
        });
        self.say(format!(
            "epoch {epoch}/{}: {seconds:.1} s, running loss {loss:.4}{held_out}",
            job.epochs
        ));
        self.bar.set_message(format!(", running loss {loss:.4}"));
        self.bar.set_position(u64::from(epoch - job.resumed_epoch) * job.rows);
    }

    /// Prints a line above the bar. Errors are ignored, because training must not fail when nobody
    /// reads its log.
    fn say(&self, line: String) {
        let _ = self.bar.suspend(|| writeln!(io::stderr(), "{line}"));
    }
}

fn style(tail: &str) -> ProgressStyle {
    let rate = |state: &ProgressState, out: &mut dyn std::fmt::Write| {
        let _ = write!(out, "{}", HumanCount(state.per_sec() as u64));
    };
    ProgressStyle::with_template(&format!("{{prefix}} [{{bar:30}}] {{percent:>3}}% {tail}"))
        .expect("it is valid")
        .with_key("rate", rate)
        .progress_chars("=> ")
}
