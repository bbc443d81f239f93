//! How files are to be read.

use std::str::FromStr;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

const LONGEST_NGRAM: u32 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Told from each file's name and first bytes.
    #[default]
    Auto,
    /// `label index:value index:value ...`
    Libsvm,
    /// `label<TAB>text`
    Tsv,
    /// `__label__name text`
    Fasttext,
    Parquet,
    /// What [`crate::CsrRows::write_to`] writes.
    Rows,
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "auto" => Self::Auto,
            "libsvm" => Self::Libsvm,
            "tsv" => Self::Tsv,
            "fasttext" => Self::Fasttext,
            "parquet" => Self::Parquet,
            "rows" => Self::Rows,
            _ => {
                return Err(Error::bad_input(format!(
                    "`{name}` is not a format; choose auto, libsvm, tsv, fasttext or parquet"
                )));
            }
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadOptions {
    pub format: Format,
    /// Text: the longest run of words that is a feature.
    pub ngrams: u32,
    /// Features in fewer rows than this are dropped. By default 2 for text and 1 for numbers.
    pub min_count: Option<u64>,
    /// Train on the first label of a row that has several, instead of refusing the row.
    pub first_label: bool,
    /// Parquet's columns. Each defaults to the word before `_column`.
    pub label_column: Option<String>,
    pub indices_column: Option<String>,
    pub values_column: Option<String>,
    pub text_column: Option<String>,
    pub weight_column: Option<String>,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            format: Format::Auto,
            ngrams: 1,
            min_count: None,
            first_label: false,
            label_column: None,
            indices_column: None,
            values_column: None,
            text_column: None,
            weight_column: None,
        }
    }
}

impl ReadOptions {
    pub fn validate(&self) -> Result<()> {
        if !(1..=LONGEST_NGRAM).contains(&self.ngrams) {
            return Err(Error::bad_input(format!("ngrams must be from 1 to {LONGEST_NGRAM}")));
        }
        Ok(())
    }
}
