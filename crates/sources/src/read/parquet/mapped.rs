//! A file's schema as its table sees it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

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
    pub defaulted: Vec<String>,
}

impl NamedColumns {
    /// The columns `may_lack` are null if the file lacks them.
    pub fn of(file: SchemaDescPtr, map: Option<&ColumnMap>, may_lack: &[String]) -> Result<Self> {
        let Some(map) = map else {
            let stored = (0..file.num_columns()).collect();
            let lacking = lacking_in(&file, may_lack);
            return Ok(Self { schema: file, stored, lacking, defaulted: Vec::new() });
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
                false if may_lack.contains(&name) => lacking.push(name),
                false if column.has_default || is_in_defaulted() => defaulted.push(name),
                false => lacking.push(name),
            }
        }
        let schema = Arc::new(SchemaDescriptor::new(Arc::new(root.map_err(failure)?)));
        lacking.extend(lacking_in(&schema, may_lack));
        lacking.sort_unstable();
        lacking.dedup();
        Ok(Self { schema, stored: walk.stored, lacking, defaulted })
    }
}

/// Those of the `columns` that a file lacks. Case is ignored, as it is in a Delta table.
pub(super) fn lacking_in(file: &SchemaDescriptor, columns: &[String]) -> Vec<String> {
    if columns.is_empty() {
        return Vec::new();
    }
    let paths = file.columns().iter().map(|leaf| leaf.path().parts());
    let names = paths.flat_map(|path| (1..=path.len()).map(|depth| path[..depth].join(".")));
    let present = BTreeSet::from_iter(names.map(|name| name.to_ascii_lowercase()));
    columns.iter().filter(|it| !present.contains(&it.to_ascii_lowercase())).cloned().collect()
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
        for (field, place) in group.get_fields().iter().zip(self.places_of(group, parent)) {
            let leaves = leaf..leaf + leaf_count(field);
            leaf = leaves.end;
            let Some(place) = place else { continue };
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

    /// The column that each of a group's fields stores, unless that has been dropped.
    ///
    /// Without ids, a column has all the names that it has ever had, oldest first, and another may have had one of them.
    /// So the columns with the fewest candidates choose first, and each takes the oldest name that is left.
    fn places_of(&self, group: &Type, parent: Option<usize>) -> Vec<Option<usize>> {
        let fields = || group.get_fields().iter().map(|it| it.get_basic_info()).enumerate();
        let candidates = |column: &MappedColumn| -> Vec<usize> {
            if let Some(id) = column.id.filter(|_| self.has_ids) {
                return fields()
                    .filter(|(_, it)| it.has_id() && it.id() == id)
                    .map(|it| it.0)
                    .collect();
            }
            let called = |is_same: fn(&str, &str) -> bool| {
                let of_name = |name| fields().filter(move |(_, it)| is_same(it.name(), name));
                Vec::from_iter(
                    column.stored_names.iter().flat_map(|name| of_name(name)).map(|it| it.0),
                )
            };
            let exact = called(|a, b| a == b);
            if exact.is_empty() { called(str::eq_ignore_ascii_case) } else { exact }
        };
        let own = self.fields_of.get(&parent).into_iter().flatten();
        let mut choices =
            Vec::from_iter(own.map(|&place| (place, candidates(&self.columns[place]))));
        choices.sort_by_key(|(place, found)| {
            let is_exact = |&at: &usize| {
                self.columns[*place]
                    .stored_names
                    .iter()
                    .any(|it| it == group.get_fields()[at].name())
            };
            (!found.iter().all(is_exact), found.len())
        });
        let mut places = vec![None; group.get_fields().len()];
        for (place, found) in choices {
            if let Some(free) = found.into_iter().find(|&at| places[at].is_none()) {
                places[free] = Some(place);
            }
        }
        places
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
