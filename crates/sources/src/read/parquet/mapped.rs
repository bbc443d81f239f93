//! A file's schema as its table sees it.

use std::{collections::BTreeMap, sync::Arc};

use parquet::{
    errors::Result as ParquetResult,
    schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr},
};
use rotamax_base::{Error, Result};

use super::failure;
use crate::read::column_map::{ColumnMap, MappedColumn};

/// The columns of a file under the names that users know.
pub(super) struct NamedColumns {
    /// It leaves out the columns that the table has dropped.
    pub schema: SchemaDescPtr,
    /// The index in the file of each column of that schema.
    pub stored: Vec<usize>,
    /// The table's columns that the file lacks, and that are null in its rows.
    pub lacking: Vec<String>,
    /// Those that it lacks, and that may have another value.
    defaulted: Vec<String>,
}

impl NamedColumns {
    pub fn of(file: SchemaDescPtr, map: Option<&ColumnMap>) -> Result<Self> {
        let Some(map) = map else {
            let stored = (0..file.num_columns()).collect();
            return Ok(Self { schema: file, stored, lacking: Vec::new(), defaulted: Vec::new() });
        };
        let (root, columns) = (file.root_schema(), map.columns());
        let has_ids = root.get_fields().iter().any(|it| it.get_basic_info().has_id());
        if !has_ids && columns.iter().all(|it| it.stored_names.is_empty()) {
            return Err(Error::bad_input(
                "its table finds columns by their ids, and the file has none; rewrite the file",
            ));
        }
        let (mut fields_of, is_found) = (BTreeMap::<_, Vec<_>>::new(), vec![false; columns.len()]);
        for (place, column) in columns.iter().enumerate() {
            fields_of.entry(column.parent).or_default().push(place);
        }
        let mut walk = Walk { columns, fields_of, has_ids, is_found, stored: Vec::new() };
        let fields = walk.fields(root, None, 0).map_err(failure)?;
        let root = Type::group_type_builder(root.name()).with_fields(fields).build();
        let (mut lacking, mut defaulted) = (Vec::new(), Vec::new());
        for ((name, column), is_found) in
            map.full_names().into_iter().zip(columns).zip(walk.is_found)
        {
            let is_in_defaulted =
                || defaulted.iter().any(|outer| name.starts_with(&format!("{outer}.")));
            match is_found {
                true => {}
                false if column.has_default || is_in_defaulted() => defaulted.push(name),
                false => lacking.push(name),
            }
        }
        Ok(Self {
            schema: Arc::new(SchemaDescriptor::new(Arc::new(root.map_err(failure)?))),
            stored: walk.stored,
            lacking,
            defaulted,
        })
    }

    /// Fails if one of these columns has a value that only the table knows.
    pub fn check_none_is_defaulted<'a>(
        &self,
        mut wanted: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        match wanted.find(|name| self.defaulted.iter().any(|it| it.eq_ignore_ascii_case(name))) {
            None => Ok(()),
            Some(name) => Err(Error::bad_input(format!(
                "the file lacks the column `{name}`, which takes a default or a partition's value that \
                 rotamax does not read; rewrite the table's files"
            ))),
        }
    }
}

struct Walk<'a> {
    columns: &'a [MappedColumn],
    /// The places in `columns` of each struct's fields, and under `None` of the table's own columns.
    fields_of: BTreeMap<Option<usize>, Vec<usize>>,
    has_ids: bool,
    is_found: Vec<bool>,
    stored: Vec<usize>,
}

impl Walk<'_> {
    /// Renames the fields of a `group` that stores `parent`, and whose first column has the index `leaf`.
    fn fields(
        &mut self,
        group: &Type,
        parent: Option<usize>,
        mut leaf: usize,
    ) -> ParquetResult<Vec<TypePtr>> {
        let mut renamed = Vec::new();
        for field in group.get_fields() {
            let leaves = leaf..leaf + leaf_count(field);
            leaf = leaves.end;
            let Some(place) = self.place_of(field, parent) else { continue };
            self.is_found[place] = true;
            let inner = if field.is_group() && self.fields_of.contains_key(&Some(place)) {
                Some(self.fields(field, Some(place), leaves.start)?)
            } else {
                self.stored.extend(leaves);
                None
            };
            if !inner.as_ref().is_some_and(Vec::is_empty) {
                renamed.push(Arc::new(with_name(field, &self.columns[place].name, inner)?));
            }
        }
        Ok(renamed)
    }

    /// The column that a field stores, unless that has been dropped.
    fn place_of(&self, field: &Type, parent: Option<usize>) -> Option<usize> {
        let info = field.get_basic_info();
        let is_it = |column: &MappedColumn| match column.id.filter(|_| self.has_ids) {
            Some(id) => info.has_id() && info.id() == id,
            None => column.stored_names.iter().any(|it| it.eq_ignore_ascii_case(info.name())),
        };
        let mut places = self.fields_of.get(&parent)?.iter().copied();
        places.find(|&place| !self.is_found[place] && is_it(&self.columns[place]))
    }
}

fn leaf_count(field: &Type) -> usize {
    match field {
        Type::PrimitiveType { .. } => 1,
        Type::GroupType { fields, .. } => fields.iter().map(|it| leaf_count(it)).sum(),
    }
}

/// Copies a field under another name, and perhaps with other fields inside.
fn with_name(field: &Type, name: &str, inner: Option<Vec<TypePtr>>) -> ParquetResult<Type> {
    let info = field.get_basic_info();
    let (logical_type, converted_type) = (info.logical_type_ref().cloned(), info.converted_type());
    match *field {
        Type::PrimitiveType { physical_type, type_length, scale, precision, .. } => {
            Type::primitive_type_builder(name, physical_type)
                .with_repetition(info.repetition())
                .with_logical_type(logical_type)
                .with_converted_type(converted_type)
                .with_length(type_length)
                .with_precision(precision)
                .with_scale(scale)
                .build()
        }
        Type::GroupType { ref fields, .. } => Type::group_type_builder(name)
            .with_repetition(info.repetition())
            .with_logical_type(logical_type)
            .with_converted_type(converted_type)
            .with_fields(inner.unwrap_or_else(|| fields.clone()))
            .build(),
    }
}
