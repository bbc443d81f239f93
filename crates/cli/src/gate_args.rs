//! The options with which `compare` and `promote` judge a new model against an old one.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_features::QueryOptions;
use rotamax_model::compare::{CompareOptions, Limits};
use rotamax_sources::{LabelMap, TestRows};

use crate::on_nodes::for_nodes;

/// The exit status when the new model may not take the old one's place.
pub const WORSE_STATUS: u8 = 5;

/// Chooses among the labelled rows. The command must have an argument `data` for them.
#[derive(clap::Args)]
pub struct TestRowArgs {
    /// Leave out the rows with this label, or with none if it is '', besides those that training left
    /// out. It may be repeated
    #[arg(long, value_name = "LABEL", requires = "data")]
    skip_label: Vec<String>,
    /// Read only the rows that the same option has kept out of training, such as seller:50. A model
    /// that had it needs it here too, or `none` for rows that it has not seen
    #[arg(long, value_name = "COLUMN:N", requires = "data")]
    test_split: Option<TestRows>,
}

impl TestRowArgs {
    pub fn add_to(&self, reading: QueryOptions) -> QueryOptions {
        let mut test_rows = self.test_split.clone().unwrap_or_default();
        test_rows.skip_labels.clone_from(&self.skip_label);
        QueryOptions { test_rows, ..reading }
    }
}

/// The command must have an argument `data` for the test rows.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("rows").arg("data").multiple(true))]
pub struct GateArgs {
    /// Also judge the rows of each value of this column, such as brand. A model that has lost one
    /// of those segments is worse. It may be repeated
    #[arg(long, value_name = "COLUMN", requires = "data")]
    by: Vec<String>,
    /// Rows that need no labels, such as those that wait for one. Only their churn is measured, to
    /// which --max-churn applies too. Repeat it for more files
    #[arg(long, value_name = "DATA", group = "rows")]
    pub unlabelled: Vec<PathBuf>,
    /// The same test rows with the old model's own features, if those differ from the new one's, as
    /// when a vectoriser has been fitted again. Repeat it for more files
    #[arg(long, value_name = "DATA", requires = "data")]
    pub old_data: Vec<PathBuf>,
    /// The change of top-1 or macro recall, in percentage points, that is put down to the luck of
    /// training. Each point allows 0.08 of log-loss [default: 0.5]
    #[arg(long, value_name = "POINTS", requires = "data", allow_negative_numbers = true)]
    tolerance: Option<f64>,
    /// Exit with status 5 if more than this share of the answers has changed, such as 0.2
    // It stops a model that is as good but answers differently. It is off because a new seed alone
    // changes 1 to 12% of the answers, depending on the data (journal/weekly-gate.md). Turn it on
    // where changed answers have a cost.
    #[arg(long, value_name = "SHARE", requires = "rows", allow_negative_numbers = true)]
    pub max_churn: Option<f64>,
    #[command(flatten)]
    test_rows: TestRowArgs,
}

impl GateArgs {
    pub fn options(
        &self,
        reading: QueryOptions,
        label_map: Option<LabelMap>,
    ) -> Result<CompareOptions> {
        let limits = Limits::new(self.tolerance, self.max_churn)?;
        Ok(CompareOptions {
            reading: self.test_rows.add_to(reading),
            old_data: self.old_data.clone(),
            label_map,
            limits,
            by: self.by.clone(),
            // The nodes may be the ones to read them.
            unlabelled: self
                .unlabelled
                .iter()
                .map(|it| if it == "-" { Ok(it.clone()) } else { for_nodes(it).map(PathBuf::from) })
                .collect::<Result<_>>()?,
        })
    }
}
