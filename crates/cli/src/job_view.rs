//! Shows a cluster's job as text, and follows its progress.

use std::{
    fmt,
    io::{self, IsTerminal, Write},
};

use indicatif::{ProgressBar, ProgressStyle};
use rotamax_base::{ByteSize, Digest, Error, Result};
use rotamax_client::{Blocking, Until, headline};
use rotamax_wire::{
    EpochView, JobId, JobState, JobView, OptionValue, Priority, SliceView, Validation,
};

use crate::{Global, output::utc_time};

/// Only this many slices and replicas are listed, because a thousand nodes have too many to read.
const SLICES_SHOWN: usize = 8;
const REPLICAS_SHOWN: usize = 6;

impl Global {
    /// Connects to the cluster that `--cluster` or `ROTAMAX_CLUSTER` names.
    pub fn connect(&self) -> Result<Blocking> {
        let unnamed = || Error::bad_input("name the cluster with --cluster or ROTAMAX_CLUSTER");
        let cluster = Blocking::connect(self.cluster.as_ref().ok_or_else(unnamed)?)?;
        Ok(cluster.warning_through(crate::output::warn_of))
    }

    pub fn report_job(&self, job: &JobView) -> Result<()> {
        self.report(job, |job| Status(job).to_string())
    }
}

/// Returns a progress bar, which is drawn only on a terminal and is cleared when it is dropped.
pub fn progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("it is valid").progress_chars("=> ");
    ProgressBar::new(length).with_style(style)
}

/// Waits for a job. It shows a progress bar on a terminal, and otherwise prints a line for each
/// change.
pub fn follow(cluster: &Blocking, job: JobId, until: Until) -> Result<JobView> {
    let template = "{prefix} [{bar:30}] {percent:>3}% {elapsed} (left: {eta}) {wide_msg}";
    let bar = progress_bar(1, template).with_prefix(format!("job {job}"));
    let mut said = String::new();
    let watch = |seen: Result<&JobView, &Error>| {
        let news = seen.map_or_else(Error::to_string, headline);
        if let Ok(job) = seen {
            let laps = |epochs: u32| u64::from(epochs) * u64::from(job.class_blocks);
            let (parts_done, parts) =
                job.scoring.as_ref().map_or((0, 0), |it| (it.parts_done, it.parts));
            bar.set_length((laps(job.planned_epochs) + u64::from(parts)).max(1));
            bar.set_position(laps(job.committed_epoch) + u64::from(job.laps_done + parts_done));
        }
        if news != said && !io::stderr().is_terminal() {
            let _ = writeln!(io::stderr(), "job {job}: {news}");
        }
        bar.set_message(news.clone());
        said = news;
    };
    cluster.run(cluster.wait(job, until, watch))
}

/// Returns the time from a job's submission to its end, if it has ended.
pub fn time_taken(job: &JobView) -> Option<String> {
    let seconds = job.ended_at?.saturating_sub(job.submitted_at?);
    Some(humantime::format_duration(std::time::Duration::from_secs(seconds)).to_string())
}

/// Returns a job's options that are not defaults, written like `C=30 seed=1`, if it has any.
pub fn options_text(job: &JobView) -> Option<String> {
    let shown = job.options.iter().map(|(key, OptionValue(value))| match value.as_str() {
        Some(text) => {
            format!("{key}={}", text.parse().map_or(text.into(), |it: Digest| it.short()))
        }
        None => format!("{key}={value}"),
    });
    (!job.options.is_empty()).then(|| Vec::from_iter(shown).join(" "))
}

struct Status<'a>(&'a JobView);

impl fmt::Display for Status<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let job = self.0;
        let name = job.name.as_ref().map_or(String::new(), |name| format!(" ({name})"));
        writeln!(f, "job          {}{name}, submitted by {}", job.job, job.user)?;
        writeln!(f, "state        {}", job.state.name())?;
        if job.priority != Priority::Normal {
            writeln!(f, "priority     {}", format!("{:?}", job.priority).to_lowercase())?;
        }
        if job.kept {
            writeln!(f, "kept         for good")?;
        }
        if let Some(reason) = &job.waiting_for {
            writeln!(f, "waiting for  {reason}")?;
        }
        if let Some(error) = &job.error {
            writeln!(f, "error        {error}")?;
        }
        if let Some(dialect) = &job.dialect {
            writeln!(f, "read as      {dialect}")?;
        }
        if let Some(flags) = &job.chosen_features {
            writeln!(f, "features     {flags} (chosen from the data)")?;
        }
        write!(f, "{}", job.findings)?;
        for warning in &job.warnings {
            writeln!(f, "warning      {warning}")?;
        }
        if job.bad_rows > 0 {
            writeln!(f, "bad rows     {} skipped", job.bad_rows)?;
        }
        for row in &job.first_bad_rows {
            writeln!(f, "             {row}")?;
        }
        if let Some(submitted) = job.submitted_at.map(utc_time) {
            let took = time_taken(job).map(|took| format!(", and ended {took} later"));
            writeln!(f, "submitted    {submitted}{}", took.unwrap_or_default())?;
        }
        if let Some(options) = options_text(job) {
            writeln!(f, "options      {options}")?;
        }
        writeln!(f, "sources      {}", job.sources.join(", "))?;
        if let Some(scoring) = &job.scoring {
            let models = Vec::from_iter(scoring.models.iter().map(|it| {
                it.job.map_or_else(|| it.fingerprint.short(), |job| format!("{job}@{}", it.epoch))
            }));
            let out = scoring.out.as_ref().map(|out| format!(", to {out}")).unwrap_or_default();
            writeln!(f, "{:<12} {}{out}", scoring.command, models.join(" and "))?;
            let (rows, done, parts) = (scoring.scored.rows, scoring.parts_done, scoring.parts);
            return writeln!(f, "scored       {rows} rows, in {done} of {parts} parts");
        }
        if let Some(shape) = job.shape {
            let (rows, features, classes) = (shape.rows, shape.features, shape.classes);
            writeln!(f, "data         {rows} rows, {features} features, {classes} classes")?;
        }
        if let Some(seconds) = job.loading_seconds {
            writeln!(f, "loaded in    {seconds:.2} s")?;
        }
        if !job.ingest_steps.is_empty() {
            let ends = job.ingest_steps.iter().map(|(phase, at)| format!("{phase:?} {at:.2} s"));
            writeln!(f, "ingest       {}", Vec::from_iter(ends).join(", ").to_lowercase())?;
        }
        write!(f, "committed    {} of {} epochs", job.committed_epoch, job.planned_epochs)?;
        if job.state == JobState::Training {
            write!(f, "; the next has {} of {} laps", job.laps_done, job.class_blocks)?;
        }
        writeln!(f)?;
        if let Some(fingerprint) = job.fingerprint {
            writeln!(f, "fingerprint  {fingerprint}")?;
        }
        if let Some(address) = &job.archive_address {
            writeln!(f, "archived at  {address}")?;
        }
        if let Some(error) = job.archive_error.as_ref().filter(|_| !job.awaits_archive) {
            writeln!(f, "archive      failed: {error}")?;
        }
        match &job.validation {
            None => {}
            Some(Validation::Pending) => writeln!(f, "validation   follows the last epoch")?,
            Some(Validation::Failed(error)) => writeln!(f, "validation   failed: {error}")?,
            Some(Validation::Done(metrics)) => {
                let (top1, loss, rows) = (100.0 * metrics.top1, metrics.log_loss, metrics.rows);
                writeln!(f, "validation   top-1 {top1:.2}%, log-loss {loss:.4}, on {rows} rows")?;
            }
        }
        write_slices(f, &job.slices)?;
        write_epochs(f, &job.epochs)
    }
}

fn write_slices(f: &mut fmt::Formatter<'_>, slices: &[SliceView]) -> fmt::Result {
    for (index, SliceView { example_blocks, replicas }) in
        slices.iter().enumerate().take(SLICES_SHOWN)
    {
        let shown = Vec::from_iter(replicas.iter().take(REPLICAS_SHOWN).map(|name| &**name));
        let shown = if shown.is_empty() { "no node".to_owned() } else { shown.join(", ") };
        let (first, last) = (example_blocks.start, example_blocks.end - 1);
        write!(f, "slice {index:<6} example blocks {first} to {last}, on {shown}")?;
        if replicas.len() > REPLICAS_SHOWN {
            write!(f, " and {} more", replicas.len() - REPLICAS_SHOWN)?;
        }
        writeln!(f)?;
    }
    if slices.len() > SLICES_SHOWN {
        writeln!(f, "             and {} more slices", slices.len() - SLICES_SHOWN)?;
    }
    Ok(())
}

fn write_epochs(f: &mut fmt::Formatter<'_>, epochs: &[EpochView]) -> fmt::Result {
    if epochs.is_empty() {
        return Ok(());
    }
    writeln!(
        f,
        "\nepoch running loss  seconds = arithmetic + waiting +   tail + commit    per link"
    )?;
    epochs.iter().try_for_each(|EpochView { epoch, seconds, loss, time, .. }| {
        writeln!(
            f,
            "{epoch:>5} {loss:>12.4} {seconds:>8.2} {:>12.2} {:>9.2} {:>8.2} {:>8.2} {:>11}",
            time.arithmetic_seconds,
            time.waiting_seconds,
            time.tail_seconds,
            time.commit_seconds,
            ByteSize(time.bytes_per_link)
        )
    })
}
