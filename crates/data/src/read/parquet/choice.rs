//! Which of a Parquet file's columns play which part.

use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};
use rotamax_base::{Error, Result};

use super::column::Kind::{self, Boolean, Float, Integer, Text};
use crate::{ReadOptions, read::Purpose};

/// With `T` a column's index, or the column itself. Either `text` is there or a list is, not both.
pub struct Columns<T> {
    pub label: Option<T>,
    pub weight: Option<T>,
    pub text: Option<T>,
    pub indices: Option<T>,
    pub values: Option<T>,
}

struct Role {
    name: &'static str,
    is_list: bool,
    kinds: &'static [Kind],
    description: &'static str,
}

#[rustfmt::skip]
const ROLES: [Role; 5] = [
    Role { name: "label", is_list: false, kinds: &[Text, Integer, Float, Boolean], description: "a string or a number" },
    Role { name: "weight", is_list: false, kinds: &[Float, Integer], description: "a number" },
    Role { name: "text", is_list: false, kinds: &[Text], description: "a string" },
    Role { name: "indices", is_list: true, kinds: &[Integer], description: "a list of integers" },
    Role { name: "values", is_list: true, kinds: &[Float, Integer], description: "a list of numbers" },
];

impl Columns<usize> {
    pub fn choose(
        schema: &SchemaDescriptor,
        options: &ReadOptions,
        purpose: Purpose,
    ) -> Result<Self> {
        let [label, weight, text, indices, values] = &ROLES;
        let training = purpose == Purpose::Training;
        // A list that was asked for by name must be there.
        let list =
            |role: &Role, chosen: &Option<String>| role.find(schema, chosen, chosen.is_some());
        let (indices, values) = match purpose {
            Purpose::Query { text: true } => (None, None),
            Purpose::Training if options.text_column.is_some() => (None, None),
            _ => (list(indices, &options.indices_column)?, list(values, &options.values_column)?),
        };
        let text = match (indices, values) {
            (None, None) => text.find(schema, &options.text_column, true)?,
            _ => None,
        };
        let weight = match &options.weight_column {
            chosen if training => weight.find(schema, chosen, chosen.is_some())?,
            _ => None,
        };
        let label = label.find(schema, &options.label_column, training)?;
        Ok(Self { label, weight, text, indices, values })
    }

    pub fn open<T>(&self, open: impl Fn(usize) -> Result<T>) -> Result<Columns<T>> {
        let open = |index: Option<usize>| index.map(&open).transpose();
        Ok(Columns {
            label: open(self.label)?,
            weight: open(self.weight)?,
            text: open(self.text)?,
            indices: open(self.indices)?,
            values: open(self.values)?,
        })
    }
}

impl Role {
    fn find(
        &self,
        schema: &SchemaDescriptor,
        chosen: &Option<String>,
        required: bool,
    ) -> Result<Option<usize>> {
        let position =
            |name: &str| schema.columns().iter().position(|column| is_named(column, name));
        let name = chosen.as_deref().unwrap_or(self.name);
        // Spark's vectors are a struct of the two lists, usually called `features`.
        let in_spark_vector = || position(&format!("features.{name}")).filter(|_| self.is_list);
        let Some(index) = position(name).or_else(in_spark_vector) else {
            return if required { Err(self.missing(schema, name)) } else { Ok(None) };
        };
        let column = schema.column(index);
        let fits = Kind::of(&column).is_some_and(|kind| self.kinds.contains(&kind));
        if !fits || column.max_rep_level() != i16::from(self.is_list) {
            return Err(Error::bad_input(format!(
                "the column `{name}` must be {}",
                self.description
            )));
        }
        Ok(Some(index))
    }

    fn missing(&self, schema: &SchemaDescriptor, name: &str) -> Error {
        let present: Vec<_> = schema.root_schema().get_fields().iter().map(|f| f.name()).collect();
        let or_lists =
            if self.name == "text" { ", or --indices-column and --values-column" } else { "" };
        Error::bad_input(format!(
            "there is no column `{name}`; choose among {} with --{}-column{or_lists}",
            present.join(", "),
            self.name
        ))
    }
}

/// A list's leaf is two levels below the name that people know it by, or one in old files.
fn is_named(column: &ColumnDescriptor, name: &str) -> bool {
    let path = column.path().string();
    let below = path.strip_prefix(name).filter(|rest| rest.is_empty() || rest.starts_with('.'));
    below.is_some_and(|rest| rest.matches('.').count() <= 2 * column.max_rep_level() as usize)
}
