//! The options that decide a job's model: a configuration file, and a flag for each of its keys.

use std::path::PathBuf;

use rotamax_algorithm::{ClassWeight, Config, NewRows};
use rotamax_base::Result;
use rotamax_client::JobFile;
use rotamax_sources::standard_label;

#[derive(clap::Args)]
#[command(next_help_heading = "Job options (these decide the model)")]
pub struct JobArgs {
    /// A TOML file with these options and the reading options. Write _ for - in their names. Flags
    /// override the file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The number of passes over the data [default: up to 10, and fewer for large data]
    #[arg(long, value_name = "N")]
    epochs: Option<u32>,
    /// The seed of every random choice in training [default: 0]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Score every class for every row and keep every weight, to minimise scikit-learn's objective.
    /// Much slower with many classes. --exact=false overrides the file
    // Off by default. `Config::exact` says what it gains, why it is off and when to turn it on,
    // from journal/screening.md.
    #[arg(long, value_name = "true|false", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    exact: Option<bool>,
    /// Inverse strength of the L2 penalty, as in scikit-learn [default: 60, or 30 with --exact,
    /// divided by a typical row's squared length]
    #[arg(short = 'C', long = "C", alias = "c", allow_negative_numbers = true)]
    c: Option<f64>,
    /// The step size at the start, for a row of typical length [default: up to 16, from the number
    /// of epochs and of rows in a class; for 10 epochs it is 2 to 8, or 4 with --exact]
    #[arg(long, allow_negative_numbers = true)]
    step: Option<f64>,
    /// `balanced` makes every class count about equally [default: uniform]
    #[arg(long, value_name = "uniform|balanced", value_parser = class_weight)]
    class_weight: Option<ClassWeight>,
    /// Multiply one class's weight. In the file, these are the table `label_weights`
    #[arg(long, value_name = "LABEL=WEIGHT", value_parser = label_weight)]
    label_weight: Vec<(String, f64)>,
    /// Raise the rows' sample weights to this power, from 0 to 1 [default: whichever of 1, 0.5 and 0
    /// does best on held-out rows]
    #[arg(long, value_name = "P", allow_negative_numbers = true)]
    weight_power: Option<f64>,
    /// Fit the calibration, and the vectors' share, only on the rows that have this value in
    /// --group-column. Name the rows that the vectors' encoder was not fitted to
    #[arg(long, value_name = "VALUE")]
    calibration_group: Option<String>,
    /// With --warm-start, whether the rows replace the parent's or add to them. Added rows keep the
    /// parent's classes and features. It must be given with under half of the parent's rows
    #[arg(long, value_name = "replace|add", value_parser = new_rows)]
    new_rows: Option<NewRows>,
    /// The number of classes in a class block, which is a power of two up to 32 [default: chosen
    /// from the data]
    #[arg(long, value_name = "N")]
    block_width: Option<u32>,
    /// Split a class block's lap into one part for each N rows of its own classes, so that more cores
    /// can work on it [default: a hundredth of all rows, from 80,000 (25,000 for dense data) to
    /// 500,000]
    #[arg(long, value_name = "N")]
    part_rows: Option<u64>,
}

impl JobArgs {
    /// Returns the job's configuration from the file and the flags, and the file itself for its reading options.
    pub fn config(&self) -> Result<(Config, JobFile)> {
        let read = self.config.as_deref().map(JobFile::read).transpose()?.unwrap_or_default();
        let mut file = read.config.clone();
        let weights = std::mem::take(&mut file.label_weights).into_iter();
        let weights = weights.chain(self.label_weight.iter().cloned());
        file.label_weights = weights.map(|(label, it)| (standard_label(&label), it)).collect();
        let config = Config {
            epochs: self.epochs.or(file.epochs),
            seed: self.seed.unwrap_or(file.seed),
            exact: self.exact.unwrap_or(file.exact),
            c: self.c.or(file.c),
            step: self.step.or(file.step),
            class_weight: self.class_weight.unwrap_or(file.class_weight),
            weight_power: self.weight_power.or(file.weight_power),
            calibration_group: (self
                .calibration_group
                .as_ref()
                .or(file.calibration_group.as_ref()))
            .map(|name| standard_label(name)),
            new_rows: self.new_rows.or(file.new_rows),
            block_width: self.block_width.or(file.block_width),
            part_rows: self.part_rows.or(file.part_rows),
            ..file
        };
        config.validate().map(|()| (config, read))
    }
}

fn class_weight(name: &str) -> Result<ClassWeight, &'static str> {
    match name {
        "uniform" | "none" => Ok(ClassWeight::Uniform),
        "balanced" => Ok(ClassWeight::Balanced),
        _ => Err("choose uniform or balanced; to weight one class, use --label-weight"),
    }
}

fn new_rows(name: &str) -> Result<NewRows, &'static str> {
    match name {
        "replace" => Ok(NewRows::Replace),
        "add" => Ok(NewRows::Add),
        _ => Err("choose replace or add"),
    }
}

fn label_weight(pair: &str) -> Result<(String, f64), &'static str> {
    let parsed = pair.rsplit_once('=').and_then(|(label, w)| Some((label.into(), w.parse().ok()?)));
    parsed.ok_or("write it like shoes=2.5")
}
