//! Finds the columns of a Parquet file that hold the label, the weight, the id and the features.

use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};
use rotamax_base::{Error, Result};

use super::column::Kind::{self, Boolean, Float, Integer, Text};
use crate::{
    ReadOptions,
    features::Featuriser,
    read::{Purpose, no_such_column},
};

/// The columns that are read. `T` is a column's index in the schema, or its open reader. There are
/// either `inputs` or lists of `indices` and `values`, but not both.
pub struct Columns<T> {
    pub label: Option<T>,
    pub weight: Option<T>,
    pub id: Option<T>,
    /// The featuriser's inputs, in its order.
    pub inputs: Vec<T>,
    pub indices: Option<T>,
    pub values: Option<T>,
}

/// What a column is wanted for.
struct Role {
    flag: &'static str,
    is_list: bool,
    kinds: &'static [Kind],
    description: &'static str,
}

const INDICES: Role = Role {
    flag: "--indices-column",
    is_list: true,
    kinds: &[Integer],
    description: "a list of integers",
};
const VALUES: Role = Role {
    flag: "--values-column",
    is_list: true,
    kinds: &[Float, Integer],
    description: "a list of numbers",
};
const WEIGHT: Role = Role {
    flag: "--weight-column",
    is_list: false,
    kinds: &[Float, Integer],
    description: "a number",
};

impl Columns<usize> {
    /// Finds the columns that the options ask for, and checks their types.
    pub fn choose(
        schema: &SchemaDescriptor,
        options: &ReadOptions,
        featuriser: &Featuriser,
        purpose: Purpose,
    ) -> Result<Self> {
        let training = purpose == Purpose::Training;
        // A column that was asked for by name must be there.
        let optional = |role: &Role, chosen: &Option<String>, usual: &str| match chosen {
            Some(name) => role.require(schema, name, purpose).map(Some),
            None => role.find(schema, usual),
        };
        let label = match Role::scalar("--label-column") {
            role if training => Some(role.require(schema, options.label_name(), purpose)?),
            role => role.find(schema, options.label_name())?,
        };
        let (indices, values) = match purpose {
            Purpose::Query { text: true } => (None, None),
            _ if options.has_feature_columns() => (None, None),
            _ => (
                optional(&INDICES, &options.indices_column, "indices")?,
                optional(&VALUES, &options.values_column, "values")?,
            ),
        };
        let has_lists = indices.or(values).is_some();
        if let Some(flag) = options.text_flag().filter(|_| has_lists) {
            return Err(Error::bad_input(format!(
                "{flag} applies to text, but the file's lists are read; name a --text-column"
            )));
        }
        if purpose == (Purpose::Query { text: false }) && !has_lists {
            VALUES.require(schema, "values", purpose)?;
        }
        let inputs = featuriser.inputs().iter().filter(|_| !has_lists);
        let inputs =
            inputs.map(|it| Role::scalar(it.kind.flag()).require(schema, &it.name, purpose));
        let inputs = inputs.collect::<Result<_>>()?;
        // In a table of products, a column that is called `weight` is not a sample weight.
        let may_guess_weight = !options.has_feature_columns();
        let weight = match training && (may_guess_weight || options.weight_column.is_some()) {
            true => optional(&WEIGHT, &options.weight_column, "weight")?,
            false => None,
        };
        let id = options.id_column.as_ref();
        let id = id.map(|name| Role::scalar("--id-column").require(schema, name, purpose));
        Ok(Self { label, weight, id: id.transpose()?, inputs, indices, values })
    }

    pub fn open<T>(&self, open: impl Fn(usize) -> Result<T>) -> Result<Columns<T>> {
        let inputs = self.inputs.iter().map(|&index| open(index)).collect::<Result<_>>()?;
        let open = |index: Option<usize>| index.map(&open).transpose();
        Ok(Columns {
            label: open(self.label)?,
            weight: open(self.weight)?,
            id: open(self.id)?,
            inputs,
            indices: open(self.indices)?,
            values: open(self.values)?,
        })
    }
}

impl<T> Columns<T> {
    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let Self { label, weight, id, inputs, indices, values } = self;
        [label, weight, id, indices, values].into_iter().flatten().chain(inputs)
    }
}

impl Role {
    fn scalar(flag: &'static str) -> Self {
        let kinds = &[Text, Integer, Float, Boolean];
        Self { flag, is_list: false, kinds, description: "a string, a number, a date or a time" }
    }

    fn require(&self, schema: &SchemaDescriptor, name: &str, purpose: Purpose) -> Result<usize> {
        let present = schema.root_schema().get_fields().iter().map(|field| field.name());
        self.find(schema, name)?.ok_or_else(|| no_such_column(name, self.flag, present, purpose))
    }

    /// Returns the index of the column called `name`, if there is one. It fails if the column's
    /// type does not suit this role.
    fn find(&self, schema: &SchemaDescriptor, name: &str) -> Result<Option<usize>> {
        let position =
            |name: &str| schema.columns().iter().position(|column| is_named(column, name));
        // Spark's vectors are a struct of the two lists, usually called `features`.
        let in_spark_vector = || position(&format!("features.{name}")).filter(|_| self.is_list);
        let Some(index) = position(name).or_else(in_spark_vector) else {
            return Ok(None);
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
}

/// Whether the user would call this column `name`. The values of a list are two levels below the
/// list's name in the schema, or one level in old files.
fn is_named(column: &ColumnDescriptor, name: &str) -> bool {
    let path = column.path().string();
    let below = path.strip_prefix(name).filter(|rest| rest.is_empty() || rest.starts_with('.'));
    below.is_some_and(|rest| rest.matches('.').count() <= 2 * column.max_rep_level() as usize)
}
