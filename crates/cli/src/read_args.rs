//! The options of every command that reads training data.

use rotamax_data::{Format, ReadOptions};

#[derive(clap::Args)]
#[command(next_help_heading = "Reading data")]
pub struct ReadArgs {
    /// auto, libsvm, tsv (label TAB text), fasttext or parquet
    #[arg(long, default_value = "auto")]
    format: Format,
    /// Raw text: runs of up to this many words are features
    #[arg(long, default_value_t = ReadOptions::default().ngrams, value_name = "N")]
    ngrams: u32,
    /// Drop features that fewer rows have [default: 2 for raw text, otherwise 1]
    #[arg(long, value_name = "ROWS")]
    min_count: Option<u64>,
    /// Where a row has several labels, train on the first
    #[arg(long)]
    first_label: bool,
    /// Parquet: the label [default: label]
    #[arg(long, value_name = "NAME")]
    label_column: Option<String>,
    /// Parquet: a list of feature indices [default: indices]
    #[arg(long, value_name = "NAME")]
    indices_column: Option<String>,
    /// Parquet: a list of their values [default: values]
    #[arg(long, value_name = "NAME")]
    values_column: Option<String>,
    /// Parquet: raw text, in place of indices and values [default: text]
    #[arg(long, value_name = "NAME")]
    text_column: Option<String>,
    /// Parquet: the sample weight [default: weight, if there is one]
    #[arg(long, value_name = "NAME")]
    weight_column: Option<String>,
}

impl From<ReadArgs> for ReadOptions {
    fn from(args: ReadArgs) -> Self {
        Self {
            format: args.format,
            ngrams: args.ngrams,
            min_count: args.min_count,
            first_label: args.first_label,
            label_column: args.label_column,
            indices_column: args.indices_column,
            values_column: args.values_column,
            text_column: args.text_column,
            weight_column: args.weight_column,
        }
    }
}
