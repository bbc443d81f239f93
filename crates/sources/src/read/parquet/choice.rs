//! Finds the columns of a Parquet file that hold the label, the weight, the id and the features.

use parquet::{
    basic::{ConvertedType, LogicalType},
    file::metadata::ParquetMetaData,
    schema::types::{ColumnDescriptor, SchemaDescriptor, Type},
};
use rotamax_base::{Error, Result};

use super::{
    column::Kind::{self, Boolean, Float, Integer, Text},
    mapped::NamedColumns,
    vector::VectorColumn,
};
use crate::{ColumnKind, FeatureColumn, FeatureColumns};
use crate::{
    ReadOptions, name_list,
    options::DEFAULT_TEXT_COLUMN,
    read::{
        Purpose,
        column_names::find_column,
        no_such_column,
        partition::{ColumnIn, Partition},
    },
};

/// The columns that are read. `T` is a column's index in the schema, or its open reader. There are
/// either `inputs` or lists of `indices` and `values`, but not both.
pub(super) struct Columns<T> {
    pub label: Option<ColumnIn<T>>,
    pub weight: Option<ColumnIn<T>>,
    pub ids: Vec<ColumnIn<T>>,
    /// The featuriser's inputs, in its order.
    pub inputs: Vec<Input<T>>,
    pub indices: Option<T>,
    pub values: Option<T>,
}

/// Where a row has one of the featuriser's inputs.
pub(super) enum Input<T> {
    Scalar(ColumnIn<T>),
    Vector(Box<VectorColumn<T>>),
}

/// The usual names of the two lists, both as columns and as the fields of a vector.
const LISTS: [&str; 2] = ["indices", "values"];
/// What Spark calls its column of vectors by default.
const USUAL_VECTOR: &str = "features";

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
const VECTOR: Role = Role { flag: "--vector-column", ..VALUES };
const VECTOR_SIZE: Role =
    Role { is_list: false, kinds: &[Integer], description: "an integer", ..VECTOR };
const VECTOR_TEXT: Role = Role { is_list: false, kinds: &[Text], ..VECTOR };
const WEIGHT: Role = Role {
    flag: "--weight-column",
    is_list: false,
    kinds: &[Float, Integer],
    description: "a number",
};

impl Columns<usize> {
    /// Finds the columns that the options ask for, and checks their types.
    pub fn choose(
        named: &NamedColumns,
        partition: &Partition,
        options: &ReadOptions,
        purpose: Purpose,
    ) -> Result<Self> {
        let (schema, training) = (&*named.schema, purpose == Purpose::Training);
        let wanted = Vec::from_iter(options.wanted_columns().map(str::to_owned));
        let spelt = |name: &str| spelling_in(named, name, &wanted);
        let require = |role: &Role, name: &str| role.require(schema, &spelt(name)?, purpose);
        // A column that was asked for by name must be there.
        let optional = |role: &Role, chosen: &Option<String>, usual: &str| match chosen {
            Some(name) => require(role, name).map(Some),
            None => role.find(schema, usual),
        };
        let find_scalar =
            |role: &Role, name: &str| partition.locate(name, || role.find(schema, &spelt(name)?));
        let scalar = |role: &Role, name: &str| match (require(role, name), find_scalar(role, name))
        {
            (_, Ok(Some(in_folder @ ColumnIn::Folder(_)))) => Ok(in_folder),
            (in_file, _) => in_file.map(ColumnIn::File),
        };
        let label = match Role::scalar("--label-column") {
            role if training => Some(scalar(&role, options.label_name())?),
            role => find_scalar(&role, options.label_name())?,
        };
        let (indices, values) = match purpose {
            Purpose::Query { text: true, .. } => (None, None),
            _ if options.has_feature_columns() => (None, None),
            _ => match map_of_values(schema, options) {
                Some((keys, values)) => (Some(keys), Some(values)),
                None => {
                    let [indices, values] = list_names(schema, options, purpose)?;
                    (
                        optional(&INDICES, &indices, "indices")?,
                        optional(&VALUES, &values, "values")?,
                    )
                }
            },
        };
        let has_lists = indices.or(values).is_some();
        if let Some(flag) = options.text_flag().filter(|_| has_lists) {
            return Err(Error::bad_input(format!(
                "{flag} applies to text, but the file's lists are read; name a --text-column"
            )));
        }
        if matches!(purpose, Purpose::Query { text: false, .. }) && !has_lists {
            VALUES.require(schema, "values", purpose)?;
        }
        if has_lists && values.is_none() && options.had_values {
            return Err(lacks_list("values", "--indices-column", purpose));
        }
        let columns = FeatureColumns::of(options);
        let inputs = columns.all().iter().filter(|_| !has_lists);
        let inputs = inputs.map(|FeatureColumn { name, kind }| {
            if *kind != ColumnKind::Vector {
                return scalar(&Role::scalar(kind.flag()), name).map(Input::Scalar);
            }
            let spelling = spelt(name)?;
            let is_absent =
                !schema.root_schema().get_fields().iter().any(|it| it.name() == spelling);
            if is_absent && let Some(value) = partition.locate(name, || Ok(None))? {
                return Ok(Input::Scalar(value));
            }
            let field = |role, field| require(role, &format!("{spelling}.{field}"));
            let (values, sparse) = if is_vector(schema, &spelling) {
                let sparse = [field(&VECTOR_SIZE, "size")?, field(&INDICES, "indices")?];
                (field(&VECTOR, "values")?, Some(sparse))
            } else if let Some(plain) =
                require(&VECTOR_TEXT, name).ok().or_else(|| only_nulls(schema, &spelling))
            {
                return Ok(Input::Scalar(ColumnIn::File(plain)));
            } else {
                (require(&VECTOR, name)?, None)
            };
            Ok(Input::Vector(Box::new(VectorColumn { name: name.clone(), values, sparse })))
        });
        let inputs = inputs.collect::<Result<_>>()?;
        // In a table of products, a column that is called `weight` is not a sample weight.
        let weight = match &options.weight_column {
            _ if !purpose.reads_weights() => None,
            Some(name) => Some(scalar(&WEIGHT, name)?),
            None if has_lists => WEIGHT.find(schema, "weight")?.map(ColumnIn::File),
            None => None,
        };
        let ids = options.plain_columns(purpose.reads_weights());
        let ids = ids.map(|(flag, name)| scalar(&Role::scalar(flag), name));
        Ok(Self { label, weight, ids: ids.collect::<Result<_>>()?, inputs, indices, values })
    }

    pub fn open<T>(&self, open: impl Fn(usize) -> Result<T>) -> Result<Columns<T>> {
        let scalar = |column: &ColumnIn<usize>| match column {
            ColumnIn::File(index) => open(*index).map(ColumnIn::File),
            ColumnIn::Folder(value) => Ok(ColumnIn::Folder(value.clone())),
        };
        let input = |input: &Input<usize>| match input {
            Input::Scalar(column) => scalar(column).map(Input::Scalar),
            Input::Vector(column) => Ok(Input::Vector(Box::new(column.open(&open)?))),
        };
        Ok(Columns {
            inputs: self.inputs.iter().map(input).collect::<Result<_>>()?,
            label: self.label.as_ref().map(scalar).transpose()?,
            weight: self.weight.as_ref().map(scalar).transpose()?,
            ids: self.ids.iter().map(scalar).collect::<Result<_>>()?,
            indices: self.indices.map(&open).transpose()?,
            values: self.values.map(&open).transpose()?,
        })
    }
}

impl<T> Columns<T> {
    /// The columns that are in the file.
    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let Self { label, weight, ids, inputs, indices, values } = self;
        let (mut scalars, mut vectors) =
            (Vec::from_iter([label, weight].into_iter().flatten().chain(ids)), Vec::new());
        for input in inputs {
            match input {
                Input::Scalar(column) => scalars.push(column),
                Input::Vector(column) => vectors.extend(column.all_mut()),
            }
        }
        let in_file = scalars.into_iter().filter_map(|column| match column {
            ColumnIn::File(column) => Some(column),
            ColumnIn::Folder(_) => None,
        });
        in_file.chain(vectors).chain([indices, values].into_iter().flatten())
    }
}

impl Role {
    fn scalar(flag: &'static str) -> Self {
        let kinds = &[Text, Integer, Float, Boolean];
        Self { flag, is_list: false, kinds, description: "a string, a number, a date or a time" }
    }

    fn require(&self, schema: &SchemaDescriptor, name: &str, purpose: Purpose) -> Result<usize> {
        if Field::named(schema, name).is_none() && is_vector(schema, name) {
            return Err(Error::bad_input(format!(
                "the column `{name}` holds Spark's vectors, so it cannot be a {}; name it with \
                 --values-column or --vector-column",
                self.flag
            )));
        }
        let present = schema.root_schema().get_fields().iter().map(|field| field.name());
        self.find(schema, name)?.ok_or_else(|| no_such_column(name, self.flag, present, purpose))
    }

    /// Returns the index of the column called `name`, if there is one. It fails if the column's
    /// type does not suit this role.
    fn find(&self, schema: &SchemaDescriptor, name: &str) -> Result<Option<usize>> {
        match Field::named(schema, name) {
            None => Ok(None),
            Some(Field { leaves, is_map: false }) if self.suits(schema, &leaves) => {
                Ok(Some(leaves[0]))
            }
            Some(Field { leaves, .. }) => {
                let is_vector =
                    self.flag == ColumnKind::Number.flag() && VECTOR.suits(schema, &leaves);
                let advice =
                    if is_vector { "; name a list of numbers with --vector-column" } else { "" };
                Err(Error::bad_input(format!(
                    "the column `{name}` must be {}{advice}",
                    self.description
                )))
            }
        }
    }

    /// Whether there is exactly one of these columns, and it has a type for this role.
    fn suits(&self, schema: &SchemaDescriptor, leaves: &[usize]) -> bool {
        let &[leaf] = leaves else { return false };
        let column = schema.column(leaf);
        Kind::of(&column).is_some_and(|kind| self.kinds.contains(&kind))
            && column.max_rep_level() == i16::from(self.is_list)
    }
}

/// Fails if the name of the [`unread_indices`] says that they are indices. If all rows have one length, nothing
/// else tells them from, say, the token ids beside an embedding.
pub(super) fn check_not_called_indices(name: &str) -> Result<()> {
    match ["indices", "index", "idx"].iter().any(|it| name.to_ascii_lowercase().contains(it)) {
        false => Ok(()),
        true => Err(Error::bad_input(format!(
            "`{name}` has an index for each of the values, so they are not dense rows; name it with \
             --indices-column"
        ))),
    }
}

/// The name of a list of integers that is not read, and has exactly as many items as the `values` in
/// every row group. It may hold their indices.
pub(super) fn unread_indices(
    metadata: &ParquetMetaData,
    NamedColumns { schema, stored, .. }: &NamedColumns,
    values: usize,
) -> Option<String> {
    let is_as_long = |other: usize| {
        let mut groups = metadata.row_groups().iter();
        metadata.row_groups().iter().any(|it| it.num_rows() > 0)
            && groups.all(|it| {
                it.column(stored[other]).num_values() == it.column(stored[values]).num_values()
            })
    };
    let mut others = (0..schema.num_columns()).filter(|&other| other != values);
    let found = others.find(|&other| INDICES.suits(schema, &[other]) && is_as_long(other))?;
    schema.column(found).path().parts().first().cloned()
}

/// The name that the file's table has for the column `name`, which may differ in its case. The columns that the file
/// lacks count too, so that a name means one column in all the table's files. Fails if only the table knows its value.
fn spelling_in(named: &NamedColumns, name: &str, wanted: &[String]) -> Result<String> {
    let NamedColumns { schema, lacking, defaulted, .. } = named;
    if Field::named(schema, name).is_some() {
        return Ok(name.to_owned());
    }
    let stored = schema.root_schema().get_fields().iter().map(|field| field.name());
    let mut names = stored.chain(lacking.iter().chain(defaulted).map(String::as_str));
    let found = find_column(names.clone().map(str::as_bytes), name, wanted)?;
    let spelling = found.and_then(|place| names.nth(place)).unwrap_or(name).to_owned();
    match defaulted.contains(&spelling) {
        false => Ok(spelling),
        true => Err(Error::bad_input(format!(
            "the file lacks the column `{name}`, which takes a default or a partition's value that \
             rotamax does not read; rewrite the table's files"
        ))),
    }
}

/// The error for a file that lacks a list which the model, or a warm start's parent, was trained on.
/// `other_flag` names the other list, and a warm start that does so inherits neither.
pub fn lacks_list(name: &str, other_flag: &str, purpose: Purpose) -> Error {
    let problem = format!("the model was trained with a column `{name}`, and this file has none");
    Error::bad_input(match purpose {
        Purpose::Training => format!(
            "{problem}; add it, or to train without it, name the other list with {other_flag}"
        ),
        Purpose::Query { .. } => format!("{problem}; add it, or correct its name"),
    })
}

/// Returns the names of the lists of indices and of values, or `None` where the usual name applies.
///
/// A *vector* is a struct that has both lists, as Spark's do. Its values mean nothing without its
/// indices, so naming the vector, or one of its lists, names both.
fn list_names(
    schema: &SchemaDescriptor,
    options: &ReadOptions,
    purpose: Purpose,
) -> Result<[Option<String>; 2]> {
    let given = [&options.indices_column, &options.values_column];
    let named_vector = |name: &String, list: &str| {
        let parent = name.strip_suffix(list).and_then(|it| it.strip_suffix('.'));
        // The model of an earlier release has learnt the one list alone, except of the usual vector.
        let parent = parent.filter(|&it| !options.uncomposed_text || it == USUAL_VECTOR);
        let mut candidates = [name.as_str()].into_iter().chain(parent);
        candidates.find(|it| is_vector(schema, it)).map(str::to_owned)
    };
    let [of_indices, of_values] = [0, 1].map(|it| named_vector(given[it].as_ref()?, LISTS[it]));
    let vector = match given {
        [None, None] => unnamed_vector(schema, purpose)?,
        _ => of_values.clone().or(of_indices.clone()),
    };
    let name = |list: usize, own_vector: Option<String>| match (own_vector, given[list]) {
        (None, Some(name)) => Some(name.clone()),
        (own, _) => own.or(vector.clone()).map(|vector| format!("{vector}.{}", LISTS[list])),
    };
    Ok([name(0, of_indices), name(1, of_values)])
}

/// The vector to read if no list is named. There is none if the file has lists of the usual names.
/// Otherwise it is the one of the usual name, or the only one in a file without a text to read.
fn unnamed_vector(schema: &SchemaDescriptor, purpose: Purpose) -> Result<Option<String>> {
    let has = |name: &str| Field::named(schema, name).is_some();
    if LISTS.into_iter().any(has) {
        return Ok(None);
    }
    if is_vector(schema, USUAL_VECTOR) {
        return Ok(Some(USUAL_VECTOR.to_owned()));
    }
    let groups = schema.root_schema().get_fields().iter().filter(|field| field.is_group());
    let names = groups.map(|field| field.name());
    let may_read_text = purpose == Purpose::Training && has(DEFAULT_TEXT_COLUMN);
    match Vec::from_iter(names.filter(|name| !may_read_text && is_vector(schema, name)))[..] {
        [] => Ok(None),
        [only] => Ok(Some(only.to_owned())),
        ref several => Err(Error::bad_input(format!(
            "the file has several columns of vectors, {}; {}",
            name_list(several.iter().copied()),
            match purpose {
                Purpose::Training => "choose one with --values-column",
                Purpose::Query { .. } => "keep only the one that the model reads",
            }
        ))),
    }
}

/// The index of the column, if it has the type that Arrow gives a column whose values are all null.
fn only_nulls(schema: &SchemaDescriptor, name: &str) -> Option<usize> {
    let [leaf] = Field::named(schema, name)?.leaves[..] else { return None };
    let column = schema.column(leaf);
    (column.logical_type_ref() == Some(&LogicalType::Unknown) && column.max_rep_level() == 0)
        .then_some(leaf)
}

fn is_vector(schema: &SchemaDescriptor, name: &str) -> bool {
    LISTS.iter().all(|list| Field::named(schema, &format!("{name}.{list}")).is_some())
}

/// The columns of the keys and of the values, if `--values-column` names a map from indices to
/// numbers and no other column is named for the indices.
fn map_of_values(schema: &SchemaDescriptor, options: &ReadOptions) -> Option<(usize, usize)> {
    let name = options.values_column.as_ref()?;
    let Field { leaves, is_map } = Field::named(schema, name)?;
    let (keys, values) = leaves.split_at(1);
    let is_wanted = is_map && options.indices_column.as_ref().is_none_or(|other| other == name);
    (is_wanted && INDICES.suits(schema, keys) && VALUES.suits(schema, values))
        .then(|| (keys[0], values[0]))
}

/// A field of the schema that a user has named.
struct Field {
    /// The indices of the columns that store it. There is at least one.
    leaves: Vec<usize>,
    is_map: bool,
}

impl Field {
    fn named(schema: &SchemaDescriptor, name: &str) -> Option<Self> {
        let columns = schema.columns();
        let path = columns.iter().find_map(|column| path_named(column, name))?;
        let leaves = (0..columns.len()).filter(|&it| columns[it].path().parts().starts_with(path));
        let field = path.iter().try_fold(schema.root_schema(), |group: &Type, name| {
            let fields = if group.is_group() { group.get_fields() } else { &[] };
            fields.iter().map(|field| &**field).find(|field| field.name() == name)
        });
        let is_map = field.is_some_and(|field| {
            let kind = field.get_basic_info().converted_type();
            matches!(kind, ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE)
        });
        let mut leaves = Vec::from_iter(leaves);
        if field.is_some_and(Type::is_primitive) {
            // Of several plain columns with one name, the first is read.
            leaves.truncate(1);
        }
        Some(Self { leaves, is_map })
    }
}

/// The start of the column's path that the user would call `name`, if there is one. The values of a
/// list are two levels below the list's name in the schema, or one level in old files.
fn path_named<'a>(column: &'a ColumnDescriptor, name: &str) -> Option<&'a [String]> {
    let path = column.path().parts();
    let shortest = path.len().saturating_sub(2 * column.max_rep_level() as usize).max(1);
    (shortest..=path.len()).map(|length| &path[..length]).find(|start| start.join(".") == name)
}
