//! Encodes single rows that come from a program, such as a client of the prediction server, and not
//! from a file.

use rotamax_base::{Error, Result};
use serde_json::{Map, Value};

use super::Catalogue;
use rotamax_sources::{
    Cell, CellSink, ColumnKind, EncodedRow, RawRow, excerpt, find_column, read_libsvm_line,
    split_line,
};

impl Catalogue {
    /// Makes the features of one row. A JSON string is read by [`encode_line`](Self::encode_line).
    ///
    /// For a model of text or tables, an object maps the names of columns to their values. A column
    /// that is absent or null is missing, and other keys are ignored, as a table's other columns
    /// are. Keys are matched as a file's columns are, by [`find_column`]. But an object that lacks a
    /// column and has an unknown key is refused as misspelt.
    ///
    /// For a model of numbered features, an object maps indices or feature names to numbers. If any
    /// feature's name is itself a number, only names are accepted.
    pub fn encode_json(&self, row: &Value) -> Result<EncodedRow> {
        match row {
            Value::String(line) => self.encode_line(line),
            Value::Object(cells) if self.is_text() => self.encode(&self.table_row(cells)?),
            Value::Object(pairs) => self.encode(&self.numbered_row(pairs)?),
            _ => Err(Error::bad_input("a row must be a string or an object")),
        }
    }

    /// Makes the features of one line as `predict` reads it: LIBSVM for a model of numbered
    /// features, or text for a model of one text column. The line may start with a label, which
    /// in text is followed by a tab. A line of text may also be in fastText's format.
    pub fn encode_line(&self, line: &str) -> Result<EncodedRow> {
        if self.is_text() {
            let (label, text) = split_line(line, self.options().first_label)?;
            let label = rotamax_sources::standard_label(&String::from_utf8_lossy(&label));
            let mut row = RawRow { label, ..RawRow::default() };
            self.featuriser.columns().check_is_one_text()?;
            self.featuriser.clone().fill_with_text(&text, &mut row)?;
            self.check_types(&row)?;
            return self.encode(&row);
        }
        let mut row = RawRow::default();
        read_libsvm_line(line.trim_ascii().as_bytes(), self.options().first_label, &mut row)?;
        row.tidy()?;
        self.check_query_label(&row, false)?;
        self.encode(&row)
    }

    /// Whether the model was trained on a table, and not on lines or on numbered features.
    pub fn has_named_columns(&self) -> bool {
        self.is_text() && self.options().expects_header()
    }

    /// If the feature is a category or the bin of a number, returns a number that it shares with
    /// the other features of its column. A cell of such a column has one value, whereas a text has
    /// many words.
    pub fn single_valued_column(&self, feature: u32) -> Option<usize> {
        let group = self.run(feature).group;
        let groups = self.groups()?;
        (!groups.is_text(group) && !groups.is_vector(group)).then_some(group.into())
    }

    /// Makes the features of one row of a dense matrix. A value's place is its feature's index.
    pub fn encode_dense(&self, values: &[f32]) -> Result<EncodedRow> {
        let (given, named) = (values.len(), self.header.index_names.len());
        if self.has_index_names() && !self.has_inherited_names() && given != named {
            let problem = format!("the matrix has {given} columns, but the model has {named}");
            return Err(Error::bad_input(problem));
        }
        let pairs = (0..).zip(values.iter().copied()).filter(|&(_, value)| value != 0.0);
        self.encode(&RawRow::from_pairs("", pairs)?)
    }

    /// Refuses a label that is probably a malformed pair. A LIBSVM query needs no label, so a
    /// malformed first pair would otherwise pass for one. If a label `is_needed`, a lone word is one.
    pub(crate) fn check_query_label(&self, row: &RawRow, is_needed: bool) -> Result<()> {
        let label = &row.label;
        if row.is_text() || label.is_empty() || self.class_of(label).is_some() {
            return Ok(());
        }
        let is_number = |text: &str| text.parse::<f64>().is_ok();
        let halves = label.split_once([':', '=', ';']);
        let is_broken_pair =
            halves.is_some_and(|(left, right)| is_number(left) || is_number(right));
        if is_broken_pair || (row.keys.is_empty() && !is_number(label) && !is_needed) {
            return Err(Error::bad_input(format!(
                "{} is neither a label of the model nor index:value, like 12:0.5",
                excerpt(label.as_bytes())
            )));
        }
        Ok(())
    }

    /// Makes a row from a JSON object that maps the names of columns to their values.
    fn table_row(&self, cells: &Map<String, Value>) -> Result<RawRow> {
        // Nearly all objects have the model's own spelling, and need no search.
        let respelt =
            self.check_spelling(cells).is_err().then(|| self.respelt(cells)).transpose()?;
        let (cells, inputs) = (respelt.as_ref().unwrap_or(cells), self.featuriser.inputs());
        let spelling = respelt.iter().try_for_each(|cells| self.check_spelling(cells));
        if spelling.is_err() && !inputs.iter().any(|input| cells.contains_key(&input.name)) {
            return Err(Error::bad_input(format!(
                "the row has none of the model's columns, which are {}",
                self.featuriser.columns().name_list()
            )));
        }
        spelling?;
        let mut featuriser = self.featuriser.clone();
        let mut row = RawRow::default();
        featuriser.begin(&mut row);
        for (index, input) in inputs.iter().enumerate() {
            if let Some(Value::Array(items)) = cells.get(&input.name)
                && self.featuriser.columns().all()[index].kind == ColumnKind::Vector
            {
                let vector: Option<Vec<_>> =
                    items.iter().map(|it| Some(it.as_f64()? as f32)).collect();
                let vector = vector.ok_or_else(|| {
                    Error::bad_input(format!(
                        "column `{}`: a vector must hold only numbers",
                        input.name
                    ))
                })?;
                featuriser.add_vector(index, &vector, &mut row)?;
                continue;
            }
            let cell = cells.get(&input.name).map_or(Some(Cell::Missing), cell_of);
            let cell = cell.ok_or_else(|| {
                let name = &input.name;
                Error::bad_input(format!("column `{name}`: it must hold a string or a number"))
            })?;
            featuriser.add(index, cell, &mut row)?;
        }
        featuriser.finish(&mut row)?;
        self.check_types(&row)?;
        Ok(row)
    }

    /// Returns the object with the model's spelling of each key that stands for one of its columns.
    fn respelt(&self, cells: &Map<String, Value>) -> Result<Map<String, Value>> {
        let wanted = Vec::from_iter(self.options().wanted_columns().map(str::to_owned));
        let mut keys = Vec::from_iter(cells.keys());
        for name in wanted.iter().filter(|&name| !cells.contains_key(name)) {
            if let Some(place) = find_column(cells.keys().map(String::as_bytes), name, &wanted)? {
                keys[place] = name;
            }
        }
        Ok(keys.into_iter().cloned().zip(cells.values().cloned()).collect())
    }

    /// Refuses an object that lacks one of the model's columns and has an unknown key, because that
    /// is probably a misspelling.
    fn check_spelling(&self, cells: &Map<String, Value>) -> Result<()> {
        let Some(absent) = self.input_columns().find(|&name| !cells.contains_key(name)) else {
            return Ok(());
        };
        let options = self.options();
        let others = [
            Some(options.label_name()),
            options.weight_column.as_deref(),
            options.group_column.as_deref(),
            options.test_split.as_ref().map(|it| &*it.column),
        ];
        let is_known =
            |key: &str| others.contains(&Some(key)) || self.input_columns().any(|name| name == key);
        match cells.keys().find(|key| !is_known(key)) {
            None => Ok(()),
            Some(unknown) => Err(Error::bad_input(format!(
                "the row lacks the model's column `{absent}`, and has {}, which the model does not \
                 read; correct the name, or give `{absent}` as null if it is missing",
                excerpt(unknown.as_bytes())
            ))),
        }
    }

    /// The index that an object's key stands for.
    fn index_of_key(&self, key: &str) -> Option<u64> {
        let as_index = || key.parse().ok().filter(|_| !self.name_index().has_numbers);
        self.index_named(key).or_else(as_index)
    }

    /// Makes a row from a JSON object that maps indices or feature names to numbers.
    fn numbered_row(&self, pairs: &Map<String, Value>) -> Result<RawRow> {
        let pair = |(name, value): (&String, &Value)| {
            let shown = || excerpt(name.as_bytes());
            let index = self.index_of_key(name).ok_or_else(|| {
                let expected = match self.name_index().has_numbers {
                    true => "the name",
                    false => "the index or the name",
                };
                Error::bad_input(format!("{} is not {expected} of a feature", shown()))
            })?;
            let value = value.as_f64().ok_or_else(|| {
                Error::bad_input(format!("the value of feature {} is not a number", shown()))
            })?;
            Ok((index, value as f32))
        };
        RawRow::from_pairs("", pairs.iter().map(pair).collect::<Result<Vec<_>>>()?)
    }
}

/// Converts a JSON value to a cell. Returns `None` for a list or an object.
fn cell_of(value: &Value) -> Option<Cell<'_>> {
    match value {
        Value::Null => Some(Cell::Missing),
        Value::Bool(truth) => Some(Cell::Boolean(*truth)),
        Value::Number(number) => {
            number.as_i128().map(Cell::Integer).or(number.as_f64().map(Cell::Float))
        }
        Value::String(text) => Some(Cell::Text(text.as_bytes())),
        Value::Array(_) | Value::Object(_) => None,
    }
}
