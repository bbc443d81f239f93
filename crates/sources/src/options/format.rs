//! The formats that a user can state with `--format`.

use std::str::FromStr;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

/// The layout of a data file. It is never taken from a model, because later files may have another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    /// The format is detected from each file's name and first bytes.
    #[default]
    Auto,
    /// Lines of the form `label index:value index:value ...`.
    Libsvm,
    /// Lines of the form `label<TAB>text`, or a table if the options name columns. Each line is a row.
    Tsv,
    /// Lines of the form `__label__name text`.
    Fasttext,
    /// Apache Parquet.
    Parquet,
    /// The binary format in which [`crate::CsrRows::write_to`] writes a matrix.
    Rows,
    /// A table with a header line, which shows its separator. Its rows show how it is quoted.
    Csv,
    /// A table that is quoted as RFC 4180 says, even where a value's lines look like rows.
    MultilineCsv,
    /// A table in which a backslash escapes a quote.
    SparkCsv,
    /// Like [`Self::MultilineCsv`], and its numbers are written like `1.250,75`.
    DecimalCommaCsv,
    /// Like [`Self::Tsv`], but quoted as RFC 4180 says.
    QuotedTsv,
    /// A JSON object on each line.
    Jsonl,
    /// Like [`Self::QuotedTsv`], but a backslash escapes a quote.
    SparkTsv,
    /// Like [`Self::MultilineCsv`], and its numbers are written like `1,250.75`.
    DecimalPointCsv,
}

impl Format {
    /// Whether it says that every file has a header and separators.
    pub fn is_table(self) -> bool {
        matches!(
            self,
            Self::Csv
                | Self::MultilineCsv
                | Self::SparkCsv
                | Self::DecimalCommaCsv
                | Self::DecimalPointCsv
        )
    }
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        serde_json::from_value(name.into()).map_err(|_| {
            Error::bad_input(format!(
                "`{name}` is not a format; choose auto, libsvm, csv, multiline-csv, spark-csv, \
                 decimal-comma-csv, decimal-point-csv, tsv, quoted-tsv, spark-tsv, fasttext, jsonl \
                 or parquet"
            ))
        })
    }
}
