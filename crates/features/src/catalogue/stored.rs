//! The stored form of a catalogue's header, in a model and on a cluster's disks.

use std::borrow::Cow;

use rotamax_algorithm::{
    Limit, RowSample, RowSetSketch, RowSketch, SeenSpread, VectorBasis, Whitening,
};
use rotamax_base::{FormatVersion, Result};
use rotamax_sources::{CellTypes, Names, ReadOptions, TermRule};
use serde::{Deserialize, Serialize};

use super::{
    header::{CatalogueHeader, Contents, Inherited, damaged},
    old_versions,
};

/// The stored form starts with this, and then with one byte for its version.
const MARK: &[u8] = b"rotamax catalogue ";
const VERSION: FormatVersion =
    FormatVersion::new("the catalogue of labels and features", 11).reading_from(6);

/// What follows the version. A new field needs a value in [`old_versions`] too.
#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    /// The [`ReadOptions`] as JSON, so that a model stays readable when an option is added.
    options: String,
    uncomposed_text: bool,
    index_names: Cow<'a, Names>,
    inherited: Cow<'a, Inherited>,
    contents: Cow<'a, Contents>,
    limits: Cow<'a, [Limit]>,
    seen_spreads: Cow<'a, [SeenSpread]>,
    column_types: Cow<'a, [CellTypes]>,
}

/// What follows the [`Stored`] part, except in version 4. From version 6, the classes' sketches and the
/// sample of the rows follow it, from version 8 the sketch of all rows, from version 9 the whitened features and the earlier rows,
/// and from version 11 the hash of the rows as they were read.
#[derive(Serialize, Deserialize)]
struct StoredEnd<'a> {
    bases: Cow<'a, [VectorBasis]>,
    has_earlier_blocks: bool,
}

/// Splits a stored catalogue into its version and the rest. Version 1 had no mark.
pub(super) fn split_version(bytes: &[u8]) -> (u8, &[u8]) {
    let marked = bytes.strip_prefix(MARK).and_then(<[u8]>::split_first);
    marked.map_or((1, bytes), |(&version, rest)| (version, rest))
}

/// Returns what follows the `T` at the start of `bytes`.
fn skip<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<&'a [u8]> {
    postcard::take_from_bytes::<T>(bytes).map(|(_, rest)| rest).map_err(|_| damaged())
}

impl CatalogueHeader {
    /// The stored form, which starts with its version.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_bytes_with((&self.sketches, &self.row_sample), &self.row_set)
    }

    /// The stored form for a model from which no job can start.
    pub fn to_bytes_without_sketches(&self) -> Vec<u8> {
        self.to_bytes_with((&[], &RowSample::default()), &RowSetSketch::default())
    }

    fn to_bytes_with(
        &self,
        sketches: (&[RowSketch], &RowSample),
        row_set: &RowSetSketch,
    ) -> Vec<u8> {
        let stored = Stored {
            options: serde_json::to_string(&self.options).expect("the options are plain data"),
            uncomposed_text: self.options.uncomposed_text,
            index_names: Cow::Borrowed(&self.index_names),
            inherited: Cow::Borrowed(&self.inherited),
            contents: Cow::Borrowed(&self.contents),
            limits: Cow::Borrowed(&self.stats().limits),
            seen_spreads: Cow::Borrowed(&self.stats().seen_spreads),
            column_types: Cow::Borrowed(&self.column_types),
        };
        let end = StoredEnd {
            bases: Cow::Borrowed(&self.stats().vectors),
            has_earlier_blocks: self.has_earlier_blocks,
        };
        let start = [MARK, &[VERSION.number() as u8]].concat();
        postcard::to_extend(
            &(
                stored,
                end,
                sketches,
                row_set,
                (self.stats().whitening.features(), &self.stats().earlier_rows),
                self.hash_of_rows.map(u64::to_le_bytes),
            ),
            start,
        )
        .expect("a header is plain data")
    }

    /// Reads a header that was stored without its pages, by this release or by 0.3.0.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (version @ 3.., rest) = split_version(bytes) else { return Err(damaged()) };
        match Self::take(version, rest)? {
            Some((header, [])) if header.is_sound() => Ok(header),
            _ => Err(damaged()),
        }
    }

    /// Does what [`Self::keeping_limits`] does to a header in its stored form, which keeps its version.
    /// So the release that stored it can still read it.
    pub fn stored_keeping_limits(bytes: &[u8], has_limits: bool) -> Result<Vec<u8>> {
        if has_limits || Self::from_bytes(bytes)?.stats().limits.is_empty() {
            return Ok(bytes.to_vec());
        }
        let from_limits = match split_version(bytes) {
            (3, rest) => skip::<(&str, Names, Contents)>(rest)?,
            (_, rest) => skip::<(&str, bool, Names, Inherited, Contents)>(rest)?,
        };
        let before = bytes[..bytes.len() - from_limits.len()].to_vec();
        let mut stored = postcard::to_extend(&Vec::<Limit>::new(), before).expect("it is empty");
        stored.extend(skip::<Vec<Limit>>(from_limits)?);
        Ok(stored)
    }

    /// Turns the stored catalogue that release 0.6.0 made of an earlier one back into that `version`, which
    /// is 3, 4 or 5. Only the options are written afresh, so no value can change.
    pub fn turned_back(bytes: &[u8], version: u8) -> Result<Vec<u8>> {
        let (6, rest) = split_version(bytes) else { return Err(damaged()) };
        let (header, pages) = Self::take(6, rest)?.ok_or_else(damaged)?;
        let (options, fields): (&str, _) =
            postcard::take_from_bytes(rest).map_err(|_| damaged())?;
        let options =
            old_versions::options_for_version(options, version, &header).ok_or_else(damaged)?;
        let contents = skip::<(bool, Names, Inherited)>(fields)?;
        let limits = skip::<Contents>(contents)?;
        let spreads = skip::<Vec<Limit>>(limits)?;
        let end = skip::<(Vec<SeenSpread>, Vec<CellTypes>)>(spreads)?;
        let start = [MARK, &[version]].concat();
        let (stored, from, to) = match version {
            3 => {
                let names = match &header.inherited {
                    Inherited::Order(names) => names,
                    Inherited::Nothing | Inherited::Names => &header.index_names,
                };
                let to = if header.stats().limits.is_empty() { limits } else { spreads };
                (postcard::to_extend(&(options, names), start), contents, to)
            }
            4 => (postcard::to_extend(&options, start), fields, end),
            _ => (postcard::to_extend(&options, start), fields, skip::<StoredEnd>(end)?),
        };
        Ok([&stored.expect("it is plain data"), &from[..from.len() - to.len()], pages].concat())
    }

    /// Reads what follows the version, which must be one that has its pages after its header, and
    /// returns what is left too. Returns `None` if the bytes are damaged or cut short.
    pub(super) fn take(version: u8, bytes: &[u8]) -> Result<Option<(Self, &[u8])>> {
        if version == 3 {
            return Ok(old_versions::take_version_3(bytes));
        }
        let taken = if version == 4 {
            postcard::take_from_bytes(bytes).map(|(stored, rest): (Stored, _)| {
                // Release 0.4.0 shuffled numbered features as this build does.
                let has_earlier_blocks = stored.contents.groups.is_some() || stored.uncomposed_text;
                (
                    (
                        stored,
                        StoredEnd { bases: Cow::default(), has_earlier_blocks },
                        Default::default(),
                    ),
                    rest,
                )
            })
        } else if version == 5 {
            postcard::take_from_bytes(bytes)
                .map(|((stored, end), rest)| ((stored, end, Default::default()), rest))
        } else {
            VERSION.check(version.into())?;
            postcard::take_from_bytes::<(Stored, _, _)>(bytes)
        };
        Ok(taken.ok().and_then(|((stored, end, sketches), rest)| {
            let (row_set, rest) = match version {
                ..8 => (RowSetSketch::default(), rest),
                _ => postcard::take_from_bytes(rest).ok()?,
            };
            let ((whitened, earlier_rows), rest) = match version {
                ..9 => ((Vec::new(), Vec::new()), rest),
                _ => postcard::take_from_bytes(rest).ok()?,
            };
            let (hash_of_rows, rest) = match version {
                ..11 => (None, rest),
                _ => postcard::take_from_bytes(rest).ok()?,
            };
            let mut header = stored.into_header(end, sketches, row_set)?;
            header.hash_of_rows = hash_of_rows.map(u64::from_le_bytes);
            header.contents.stats.whitening = Whitening::of_features(whitened);
            header.contents.stats.earlier_rows = earlier_rows;
            if version < 9 {
                header.options.terms = Some(TermRule::Plain);
            }
            Some((header, rest))
        }))
    }
}

impl Stored<'_> {
    fn into_header(
        self,
        end: StoredEnd,
        (sketches, row_sample): (Vec<RowSketch>, RowSample),
        row_set: RowSetSketch,
    ) -> Option<CatalogueHeader> {
        let options = serde_json::from_str(&self.options).ok()?;
        let mut contents = self.contents.into_owned();
        contents.stats.vectors = end.bases.into_owned();
        contents.stats.limits = self.limits.into_owned();
        contents.stats.seen_spreads = self.seen_spreads.into_owned();
        Some(CatalogueHeader {
            options: ReadOptions { uncomposed_text: self.uncomposed_text, ..options },
            index_names: self.index_names.into_owned(),
            inherited: self.inherited.into_owned(),
            contents,
            column_types: self.column_types.into_owned(),
            sketches,
            row_sample,
            row_set,
            has_earlier_blocks: end.has_earlier_blocks,
            hash_of_rows: None,
        })
    }
}
