//! The columns of a table from which features are made, in the order in which a reader gives them.

use rotamax_base::{Error, Result};

use super::ReadOptions;
use crate::support::message::name_list;

/// How the cells of a column are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    /// Each cell is cut into words or runs of characters.
    Text,
    /// Each distinct value is a feature.
    Category,
    /// Each cell is a number.
    Number,
    /// Each cell is a list of numbers, and all the lists have one length.
    Vector,
}

impl ColumnKind {
    /// The flag that names a column of this kind.
    pub fn flag(self) -> &'static str {
        match self {
            Self::Text => "--text-column",
            Self::Category => "--category-column",
            Self::Number => "--number-column",
            Self::Vector => "--vector-column",
        }
    }
}

/// A column that a reader must supply.
#[derive(Clone, Debug)]
pub struct FeatureColumn {
    /// The column's name in the table.
    pub name: String,
    /// How its cells are used.
    pub kind: ColumnKind,
}

/// The text, category, number and vector columns, in that order, each kind sorted by name. So
/// the order in which the options list them makes no difference. A column that is used in two ways
/// is listed twice.
#[derive(Clone, Debug)]
pub struct FeatureColumns(Vec<FeatureColumn>);

impl FeatureColumns {
    /// The columns that these options name, or the default text column if they name none.
    pub fn of(options: &ReadOptions) -> Self {
        let mut columns = Vec::new();
        for (mut names, kind) in [
            (options.text_names(), ColumnKind::Text),
            (options.category_columns.clone(), ColumnKind::Category),
            (options.number_columns.clone(), ColumnKind::Number),
            (options.vector_columns.clone(), ColumnKind::Vector),
        ] {
            names.sort_unstable();
            columns.extend(names.into_iter().map(|name| FeatureColumn { name, kind }));
        }
        Self(columns)
    }

    /// The columns, in order.
    pub fn all(&self) -> &[FeatureColumn] {
        &self.0
    }

    /// Whether a row is one text and nothing else, so that a plain line can stand for it.
    pub fn is_one_text(&self) -> bool {
        matches!(self.all(), [only] if only.kind == ColumnKind::Text)
    }

    /// Refuses to go on unless a plain line can stand for a row.
    pub fn check_is_one_text(&self) -> Result<()> {
        if self.is_one_text() {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "the model reads a table with the columns {}, not plain lines of text; give each row \
             those columns by name, as a CSV file or a JSON object does",
            self.name_list()
        )))
    }

    /// The names of the columns, for a message.
    pub fn name_list(&self) -> String {
        name_list(self.0.iter().map(|column| &*column.name))
    }
}
