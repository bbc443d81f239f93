//! Makes features from the cells of a table's row. A line of raw text is a row with one cell.
//!
//! It takes two steps. A [`Featuriser`] looks at one row alone, and gives a key to each word
//! n-gram, character n-gram, category and number column. Once all rows have been counted, the
//! catalogue turns keys into feature numbers, and its [`FeatureGroups`] turn counts and numbers
//! into feature values.

mod bins;
mod choice;
mod class_sample;
mod early;
mod groups;
mod key_sorter;
mod latin;
mod overlap;
mod repeats;
mod scaling;
mod smoothness;
mod text_cost;
mod together;
mod tokens;
mod trend;
mod word_runs;

use std::{collections::BTreeSet, ops::Range};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::tokens::{CuttingSize, Tokeniser, WordRule};
pub use self::{
    bins::MOST_DOUBLED_BINS,
    bins::NumberSamples,
    choice::{TextSample, TextSizes, TextSurvey},
    class_sample::ClassSample,
    groups::{FeatureGroups, NumberedRow},
    repeats::RepeatMerger,
    word_runs::run_key,
};
pub(crate) use self::{
    text_cost::{TextCost, cost_with},
    tokens::cut_as_before,
};
use rotamax_sources::{
    Cell, CellSink, CellTypes, CharNgrams, ColumnKind, FOUND_TERM_BYTES, FeatureColumn,
    FeatureColumns, RawRow, ReadOptions, TermPlace, TermRule, TextFeatures, as_utf8, composed,
    is_composed, parse_vector,
};

/// The terms of a cell that is longer than this are counted before memory is reserved for them.
/// For a shorter one an upper bound will do.
const LONG_CELL_BYTES: usize = 4 << 10;
/// Composing a text takes at most this many times its length, with the library's working memory.
const COMPOSING_GROWTH: usize = 16;
/// The memory for one occurrence of a term, in its row and while that is sorted.
const OCCURRENCE_BYTES: usize = 40;

/// The way in which features are made from a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Word n-grams, from one word up to this many.
    Words(u32),
    /// Character n-grams of these lengths.
    Characters(CharNgrams),
    /// One feature for each distinct value.
    Category,
    /// A few bins, between which each number is shared. See [`bins`].
    Number,
    /// One feature for each number of a vector, and one for its presence. These are not terms, and
    /// their groups come last.
    Vector,
}

impl Kind {
    /// The kinds of features that are made from a text column.
    fn of_text(features: TextFeatures) -> Vec<Self> {
        let words = (features.ngrams > 0).then_some(Self::Words(features.ngrams));
        words.into_iter().chain(features.char_ngrams.map(Self::Characters)).collect()
    }

    /// A number that identifies the kind, whatever its lengths of n-gram are.
    fn tag(self) -> u64 {
        match self {
            Self::Words(_) => 0,
            Self::Characters(_) => 1,
            Self::Category => 2,
            Self::Number => 3,
            Self::Vector => 4,
        }
    }

    /// An approximate upper bound on how many terms of this kind occur in a cell of `bytes` bytes.
    #[inline]
    fn most_terms(self, bytes: u64) -> u64 {
        match self {
            Self::Words(longest) => bytes * u64::from(longest) + 2,
            Self::Characters(lengths) => {
                let growth = if lengths.is_latin() { latin::MOST_GROWTH as u64 } else { 1 };
                (growth * bytes + 1) * lengths.lengths().count() as u64
            }
            Self::Category | Self::Number => 1,
            Self::Vector => 0,
        }
    }

    /// Measures what cutting this text takes, without allocating anything.
    fn cutting_size(self, text: &[u8], rule: WordRule) -> CuttingSize {
        match self {
            Self::Words(longest) => CuttingSize::of_words(text, longest as usize, rule),
            Self::Characters(lengths) => CuttingSize::of_characters(text, lengths),
            Self::Category | Self::Number | Self::Vector => CuttingSize::of_whole(text),
        }
    }

    fn is_text(self) -> bool {
        matches!(self, Self::Words(_) | Self::Characters(_))
    }

    fn is_latin(self) -> bool {
        matches!(self, Self::Characters(lengths) if lengths.is_latin())
    }
}

/// A group of features: those of one kind that come from one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeatureGroup {
    /// The column's name. It is left empty for the only text column, so that the same texts give
    /// the same features in a table and in a file of plain lines.
    column: String,
    kind: Kind,
}

impl FeatureGroup {
    /// The seed with which the group's terms are hashed, so that equal terms of different groups
    /// get different keys.
    fn seed(&self) -> u64 {
        match (self.column.as_str(), self.kind) {
            ("", Kind::Words(_)) => 0,
            (column, kind) => xxh3_64_with_seed(column.as_bytes(), kind.tag()),
        }
    }

    fn key(&self, term: &[u8]) -> u64 {
        xxh3_64_with_seed(term, self.seed())
    }

    /// The group of the only text column, if that is cut into runs of up to `longest` words.
    pub fn of_words(longest: u32) -> Self {
        Self { column: String::new(), kind: Kind::Words(longest) }
    }
}

/// A column that a reader must supply, and the groups of features that are made from it.
#[derive(Clone, Debug)]
pub struct Input {
    pub name: String,
    /// The kind of the column's first group.
    pub kind: Kind,
    /// The numbers of the groups that are made from the column. Texts that are joined have the same.
    pub groups: Range<usize>,
}

/// Cuts a row's cells into terms, and gives each term its key.
#[derive(Clone, Debug)]
pub struct Featuriser {
    columns: FeatureColumns,
    inputs: Vec<Input>,
    groups: Vec<FeatureGroup>,
    /// The [`FeatureGroup::seed`] of each group that has terms.
    seeds: Vec<u64>,
    /// It is `None` for [training](Self::training_sink).
    merger: Option<RepeatMerger>,
    /// Whether rows need their [`rotamax_sources::Terms::cells_hash`].
    hashes_cells: bool,
    /// Whether rows need their [`rotamax_sources::Terms::text_sizes`], to choose features by.
    measures_texts: bool,
    /// The inputs that are texts, which come first.
    text_count: usize,
    /// Those inputs in the order in which they are joined, if they are.
    joined: Vec<usize>,
    /// Whether rows get the values of [`TermRule::Early`]. A training row gets them once it is numbered.
    weighs_early: bool,
    tokeniser: Tokeniser,
    /// See [`ReadOptions::untyped_cells`].
    untyped_cells: bool,
    /// See [`ReadOptions::uncomposed_text`].
    uncomposed_text: bool,
    /// See [`ReadOptions::vector_lengths`].
    vector_lengths: Vec<u32>,
    /// Working memory for a vector that is given as text.
    parsed_vector: Vec<f32>,
}

impl Featuriser {
    /// Makes the featuriser for these options. The order in which they list the columns makes no
    /// difference.
    pub fn new(options: &ReadOptions) -> Self {
        let (columns, text_count) = (FeatureColumns::of(options), options.text_names().len());
        let (mut inputs, mut groups) = (Vec::<Input>::new(), Vec::new());
        let place = |name: &String| columns.all().iter().position(|it| it.name == *name);
        let joined = Vec::from_iter(options.joined_texts.iter().filter_map(place));
        for FeatureColumn { name, kind } in columns.all() {
            if (1..joined.len()).contains(&inputs.len()) {
                inputs.push(Input { name: name.clone(), ..inputs[0].clone() });
                continue;
            }
            let kinds = match kind {
                ColumnKind::Text => {
                    Kind::of_text(options.features_of(name).unwrap_or(TextFeatures::PROVISIONAL))
                }
                ColumnKind::Category => vec![Kind::Category],
                ColumnKind::Number => vec![Kind::Number],
                ColumnKind::Vector => vec![Kind::Vector],
            };
            let is_only_text = *kind == ColumnKind::Text && (text_count == 1 || !joined.is_empty());
            let column = if is_only_text { String::new() } else { name.clone() };
            let first = groups.len();
            groups.extend(
                kinds.into_iter().map(|kind| FeatureGroup { column: column.clone(), kind }),
            );
            let kind = groups.get(first).map_or(Kind::Words(0), |group| group.kind);
            inputs.push(Input { name: name.clone(), kind, groups: first..groups.len() });
        }
        let ReadOptions { untyped_cells, uncomposed_text, .. } = *options;
        let seeds =
            groups.iter().filter(|it| it.kind != Kind::Vector).map(FeatureGroup::seed).collect();
        let tokeniser = Tokeniser::new(match options.term_rule() {
            _ if uncomposed_text => WordRule::Old,
            TermRule::Plain => WordRule::Plain,
            TermRule::Fine | TermRule::Early => WordRule::Fine,
        });
        Self {
            columns,
            inputs,
            groups,
            seeds,
            merger: Some(RepeatMerger::new(options.term_rule())),
            measures_texts: options.chooses_features(),
            text_count,
            joined,
            weighs_early: options.term_rule() == TermRule::Early,
            hashes_cells: options.hold_out.is_some(),
            tokeniser,
            untyped_cells,
            uncomposed_text,
            vector_lengths: options.vector_lengths.clone(),
            parsed_vector: Vec::new(),
        }
    }

    /// Makes the featuriser that a reader gives its cells to. This is a [`rotamax_sources::NewSink`].
    pub fn sink(options: &ReadOptions) -> Box<dyn CellSink> {
        Box::new(Self::new(options))
    }

    /// Like [`sink`](Self::sink), for rows whose terms are to be counted. It leaves their repeats, and
    /// gives their words keys that no catalogue knows.
    pub fn training_sink(options: &ReadOptions) -> Box<dyn CellSink> {
        Box::new(Self {
            merger: None,
            weighs_early: false,
            hashes_cells: true,
            ..Self::new(options)
        })
    }

    /// The table's columns that the featuriser reads.
    pub fn columns(&self) -> &FeatureColumns {
        &self.columns
    }

    /// The columns that the featuriser reads. A column that is used in two ways is listed twice.
    pub fn inputs(&self) -> &[Input] {
        &self.inputs
    }

    /// Whether it makes the same [training row](Self::training_sink) as `other` does.
    pub fn is_same_as(&self, other: &Self) -> bool {
        (&self.groups, &self.joined, self.tokeniser.rule())
            == (&other.groups, &other.joined, other.tokeniser.rule())
    }

    /// An approximate upper bound on how many terms occur in a line of `line_bytes` bytes. For a
    /// column whose features are still to be chosen, it assumes the choice that makes the most.
    pub fn most_terms(options: &ReadOptions, line_bytes: u64) -> u64 {
        let of_column =
            |name: &String| Kind::of_text(options.features_of(name).unwrap_or(choice::RICHEST));
        let terms = |kinds: Vec<Kind>| kinds.iter().map(|kind| kind.most_terms(line_bytes)).sum();
        options.text_names().iter().map(of_column).map(terms).max().unwrap_or(0)
    }

    /// The numbers of the groups that are number columns.
    pub fn number_groups(&self) -> BTreeSet<u16> {
        (0..).zip(&self.groups).filter(|(_, it)| it.kind == Kind::Number).map(|it| it.0).collect()
    }

    /// The key and the check that a [training row](Self::training_sink) has for a term of this group.
    pub fn counting_key(&self, group: u16, term: &[u8]) -> (u64, u16) {
        let seed = self.seeds[usize::from(group)];
        match self.groups[usize::from(group)].kind {
            Kind::Words(_) if !word_runs::is_end(term) => word_runs::counting_key(term, seed),
            _ => (xxh3_64_with_seed(term, seed), xxh3_64_with_seed(term, !seed) as u16),
        }
    }

    /// Cuts a cell into the terms of one group, and appends them to the row's.
    #[inline(always)]
    fn add_to_group(
        &mut self,
        input: usize,
        group: usize,
        cell: &Cell,
        row: &mut RawRow,
    ) -> Result<()> {
        let RawRow { keys, values, text: Some(terms), .. } = row else {
            panic!("the row was not begun")
        };
        let (kind, seed, first) = (self.groups[group].kind, self.seeds[group], keys.len());
        let mut written = String::new();
        let text = match (kind, cell) {
            (Kind::Number, _) => &[],
            _ if self.untyped_cells => cell.untyped_spelling(kind == Kind::Category, &mut written),
            // `add` has found that it spells no other type.
            (_, Cell::Text(text)) => text,
            _ => cell.spelling(&mut written),
        };
        // The cells' hashes are added, because the cells may come in any order.
        let mut hash_cell = |bytes: &[u8]| {
            if self.hashes_cells && group == self.inputs[input].groups.start && !bytes.is_empty() {
                terms.cells_hash =
                    terms.cells_hash.wrapping_add(xxh3_64_with_seed(bytes, input as u64));
            }
        };
        if !kind.is_text() {
            hash_cell(text);
        }
        let (places, length, group) = (&mut terms.places, &mut terms.lengths[group], group as u16);
        let emit = |(keys, places): (&mut Vec<u64>, &mut Vec<TermPlace>),
                    all: &[u8],
                    span: Range<usize>| {
            let (start, bytes) = (span.start as u32, span.len() as u32);
            let check = xxh3_64_with_seed(&all[span.clone()], !seed) as u16;
            keys.push(xxh3_64_with_seed(&all[span], seed));
            places.push(TermPlace { start, bytes, group, check, is_run: false });
        };
        let out = &mut terms.text;
        match kind {
            Kind::Words(longest) => {
                let has_ends = self.tokeniser.rule() == WordRule::Fine;
                let longest = longest as usize;
                let starts = self.tokeniser.words(text, longest, out);
                word_runs::add_places(starts, longest, group, places);
                match self.merger {
                    Some(_) => word_runs::add_catalogue_keys(out, &places[first..], seed, keys),
                    None => word_runs::add_counting_keys(
                        out,
                        starts,
                        longest,
                        seed,
                        (keys, &mut places[first..]),
                    ),
                }
                *length = starts.len() as u32 - 1;
                if has_ends && longest > 1 && starts.len() > 1 {
                    for span in word_runs::write_ends(starts, out) {
                        emit((keys, places), out, span);
                    }
                }
                if self.measures_texts {
                    terms.text_sizes.push((group, self.tokeniser.size()));
                }
            }
            Kind::Characters(lengths) => {
                self.tokeniser
                    .characters(text, lengths, out, |all, span| emit((keys, places), all, span))
            }
            Kind::Category => {
                if let Some(span) = tokens::category(text, out) {
                    emit((keys, places), out, span);
                }
            }
            Kind::Number => match cell.number()? {
                Some(number) if number.is_infinite() => {
                    return Err(Error::bad_input("numbers must be finite as 32-bit floats"));
                }
                Some(number) => {
                    // Adding zero turns -0 into 0.
                    emit((keys, places), &[], 0..0);
                    values.push(number + 0.0);
                    hash_cell(&(number + 0.0).to_le_bytes());
                    terms.numbers.push((group, number + 0.0));
                }
                None => {}
            },
            Kind::Vector => unreachable!("a vector has no terms"),
        }
        if !matches!(kind, Kind::Words(_)) {
            *length = (keys.len() - first) as u32;
        }
        if self.weighs_early && kind.is_text() {
            values.extend(kind.early_weights(*length as usize));
        }
        values.resize(keys.len(), 1.0);
        Ok(())
    }

    /// Cuts a cell into the terms of each of its input's groups.
    #[inline(always)]
    fn add_to_groups(&mut self, input: usize, cell: Cell, row: &mut RawRow) -> Result<()> {
        for group in self.inputs[input].groups.clone() {
            let (kind, mut cell, respelt) = (self.groups[group].kind, cell, &mut Vec::new());
            if let Cell::Text(mut text) = cell {
                if kind.is_latin() && !text.is_ascii() {
                    row.term_memory.reserve(latin::MOST_GROWTH * text.len())?;
                    *respelt = latin::spelling(text);
                    text = respelt;
                    cell = Cell::Text(text);
                }
                if text.len() <= LONG_CELL_BYTES {
                    let bytes = FOUND_TERM_BYTES * kind.most_terms(text.len() as u64);
                    row.term_memory.reserve(2 * text.len() + bytes as usize)?;
                } else {
                    let size = kind.cutting_size(text, self.tokeniser.rule());
                    row.term_memory.reserve(OCCURRENCE_BYTES * size.terms + size.working_bytes)?;
                    row.keys.reserve_exact(size.terms);
                    row.values.reserve_exact(size.terms);
                    row.text.iter_mut().for_each(|it| it.places.reserve_exact(size.terms));
                }
            }
            // The processor's newer instructions are used, which changes no result.
            pulp::Arch::new()
                .dispatch(
                    #[inline(always)]
                    || self.add_to_group(input, group, &cell, row),
                )
                .map_err(|error| error.at(format_args!("column `{}`", self.inputs[input].name)))?;
        }
        Ok(())
    }

    /// Notes a text as it was given, in the row's [`rotamax_sources::Terms::cells_hash`] and
    /// [`rotamax_sources::Terms::text_cells`]. If the texts are joined, returns their whole once the last has come.
    fn note_text(&self, input: usize, cell: Cell, row: &mut RawRow) -> Result<Option<Vec<u8>>> {
        let mut written = String::new();
        let mut text = match cell {
            _ if self.untyped_cells => cell.untyped_spelling(false, &mut written),
            Cell::Text(text) => text,
            _ => cell.spelling(&mut written),
        };
        let terms = row.text.as_mut().expect("the row was begun");
        if self.hashes_cells && !text.is_empty() {
            terms.cells_hash = terms.cells_hash.wrapping_add(xxh3_64_with_seed(text, input as u64));
        }
        match self.joined.is_empty() {
            true if !self.measures_texts => return Ok(None),
            true => text = TextSample::start_of(text),
            false => row.term_memory.reserve(2 * text.len() + 1)?,
        }
        terms.text_cells.resize_with(self.text_count, Vec::new);
        text.clone_into(&mut terms.text_cells[input]);
        if self.joined.is_empty() {
            return Ok(None);
        }
        terms.texts_to_come -= 1;
        *terms.empty_joined.get_or_insert(0) |=
            u64::from(text.trim_ascii().is_empty()).unbounded_shl(input as u32);
        let texts = self.joined.iter().map(|&input| &terms.text_cells[input][..]);
        Ok((terms.texts_to_come == 0).then(|| Vec::from_iter(texts).join(&b' ')))
    }

    /// Adds a vector that is given as a JSON array.
    fn add_spelt_vector(&mut self, input: usize, cell: Cell, row: &mut RawRow) -> Result<()> {
        let mut vector = std::mem::take(&mut self.parsed_vector);
        parse_vector(cell.spelling(&mut String::new()), &mut vector)
            .map_err(|error| error.at(format_args!("column `{}`", self.inputs[input].name)))?;
        let added = self.add_vector(input, &vector, row);
        self.parsed_vector = vector;
        added
    }

    /// The inputs that are vector columns.
    pub fn vector_inputs(&self) -> &[Input] {
        &self.inputs[self.inputs.len() - (self.groups.len() - self.seeds.len())..]
    }

    /// Adds the texts that were deferred to a finished row. The row is then the same as if they
    /// had been cut into terms at once.
    pub fn add_deferred_texts(&mut self, row: &mut RawRow) -> Result<()> {
        let texts = row.deferred_texts.take().filter(|texts| !texts.is_empty());
        let Some(texts) = texts.filter(|_| row.is_text()) else { return Ok(()) };
        texts.iter().try_for_each(|(input, text)| self.add(*input, Cell::Text(text), row))?;
        self.finish(row)
    }
}

impl CellSink for Featuriser {
    /// Starts on a row that has no features yet.
    fn begin(&mut self, row: &mut RawRow) {
        let terms = row.text.get_or_insert_default();
        terms.text.clear();
        terms.places.clear();
        terms.numbers.clear();
        terms.cells_hash = 0;
        terms.inputs_not_utf8.clear();
        terms.types.resize(self.inputs.len(), CellTypes::default());
        terms.text_sizes.clear();
        (terms.texts_to_come, terms.empty_joined) = (self.joined.len(), None);
        terms.lengths.resize(self.seeds.len(), 0);
        row.keys.clear();
        row.values.clear();
        row.vectors.clear();
    }

    /// Adds the features of one cell. `input` is the cell's place among the inputs.
    fn add(&mut self, input: usize, cell: Cell, row: &mut RawRow) -> Result<()> {
        if self.inputs[input].kind == Kind::Vector {
            return self.add_spelt_vector(input, cell, row);
        }
        let respelt;
        let mut cell = cell;
        let Input { name, kind, .. } = &self.inputs[input];
        let terms = row.text.as_mut().expect("the row was begun");
        if *kind == Kind::Number {
            cell = cell.numeric().map_err(|error| error.at(format_args!("column `{name}`")))?;
            terms.types[input] = CellTypes::of(cell);
        } else {
            let parsed;
            (parsed, terms.types[input]) = CellTypes::parse(cell);
            if !self.untyped_cells {
                cell = parsed;
            }
        }
        if let (Some(deferred), Cell::Text(text)) = (&mut row.deferred_texts, cell)
            && kind.is_text()
        {
            deferred.push((input, text.to_vec()));
            return Ok(());
        }
        if let Cell::Text(bytes) = cell
            && !bytes.is_ascii()
        {
            match as_utf8(bytes) {
                None => terms.inputs_not_utf8.push(input),
                Some(text) if self.uncomposed_text || is_composed(text) => {}
                Some(text) => {
                    row.term_memory.reserve(COMPOSING_GROWTH * text.len())?;
                    respelt = composed(text);
                    cell = Cell::Text(respelt.as_bytes());
                }
            }
        }
        let is_joined = !self.joined.is_empty();
        if input < self.text_count && (self.measures_texts || self.hashes_cells || is_joined) {
            match self.note_text(input, cell, row)? {
                Some(whole) => return self.add_to_groups(0, Cell::Text(&whole), row),
                None if is_joined => return Ok(()),
                None => {}
            }
        }
        self.add_to_groups(input, cell, row)
    }

    fn add_vector(&mut self, input: usize, vector: &[f32], row: &mut RawRow) -> Result<()> {
        let Input { name, groups, .. } = &self.inputs[input];
        let length = self.vector_lengths.get(groups.start - self.seeds.len()).copied();
        row.vectors.push(vector, length).map_err(|error| error.at(format_args!("column `{name}`")))
    }

    fn finish(&mut self, row: &mut RawRow) -> Result<()> {
        self.merger.as_mut().map_or(Ok(()), |merger| merger.merge(row))
    }
}
