//! Which of a table's columns are read, and for what.

use rotamax_base::Result;

use super::Purpose;
use crate::{ColumnKind, FeatureColumns, ReadOptions};

/// The columns that are read. `T` says where a row has one.
pub(super) struct Roles<T> {
    pub label: Option<T>,
    pub weight: Option<T>,
    pub ids: Vec<T>,
    /// Each of the [`FeatureColumns`].
    pub inputs: Vec<(T, ColumnKind)>,
}

impl<T> Roles<T> {
    /// Every column that is read.
    pub fn all(&self) -> impl Iterator<Item = &T> {
        let inputs = self.inputs.iter().map(|(column, _)| column);
        self.label.iter().chain(&self.weight).chain(&self.ids).chain(inputs)
    }

    /// Looks for the columns that the options name. `lacking` makes the error for one that is needed
    /// and is not found, from its name and its flag.
    pub fn find(
        options: &ReadOptions,
        purpose: Purpose,
        find: impl Fn(&str) -> Result<Option<T>>,
        lacking: impl Fn(&str, &str) -> rotamax_base::Error,
    ) -> Result<Self> {
        let require = |name: &str, flag| find(name)?.ok_or_else(|| lacking(name, flag));
        let weight = options.weight_column.as_deref().filter(|_| purpose.reads_weights());
        let columns = FeatureColumns::of(options);
        let inputs =
            columns.all().iter().map(|it| Ok((require(&it.name, it.kind.flag())?, it.kind)));
        Ok(Self {
            label: match purpose {
                Purpose::Training => Some(require(options.label_name(), "--label-column")?),
                Purpose::Query { .. } => find(options.label_name())?,
            },
            weight: weight.map(|name| require(name, "--weight-column")).transpose()?,
            ids: options
                .plain_columns(purpose.reads_weights())
                .map(|(flag, name)| require(name, flag))
                .collect::<Result<_>>()?,
            inputs: inputs.collect::<Result<_>>()?,
        })
    }
}
