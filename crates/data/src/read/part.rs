//! Lists the files of a data set in order, and cuts them into pieces.

use std::path::Path;

use rayon::prelude::*;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Format, Piece, ReadOptions, compare_names,
    read::{s3, sniff, store},
};

/// One file of a data set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// A path, an `s3://` address, or `-` for the standard input.
    pub name: String,
    /// The size of the file as it is stored. It is zero for a pipe.
    pub bytes: u64,
    /// The file's format, as detected from its start, if it can be cut into pieces. Only
    /// uncompressed text and Parquet can.
    pub cuttable: Option<Format>,
}

impl Part {
    /// Adjusts the format by which the part is cut to these options. Only the options can say that
    /// a file of lines is a table, whose pieces each need the header.
    #[must_use]
    pub fn read_with(self, options: &ReadOptions) -> Self {
        let cuttable =
            self.cuttable.map(|seen| match (seen, options.format_of(&self.name, seen)) {
                (Format::Parquet, _) => seen,
                (Format::Csv, chosen) | (_, chosen @ Format::Csv) if chosen != Format::Parquet => {
                    chosen
                }
                _ => seen,
            });
        Self { cuttable, ..self }
    }
}

/// Lists the files at or under `paths`. They are sorted by [`compare_names`], and that order
/// decides the numbers of the rows.
pub fn list_parts(paths: &[impl AsRef<Path>]) -> Result<Vec<Part>> {
    let mut entries = Vec::new();
    for path in paths {
        for (name, bytes) in list_one(path.as_ref())? {
            entries.push((absolute(&name), name, bytes));
        }
    }
    entries.sort_by(|a, b| compare_names(&a.0, &b.0));
    if let Some(twins) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(Error::bad_input("the file is given twice").at(&twins[1].1));
    }
    let describe = |(_, name, bytes): (_, String, Option<u64>)| {
        let cuttable = if bytes > Some(0) { sniff::cuttable(&name)? } else { None };
        Ok(Part { name, bytes: bytes.unwrap_or(0), cuttable })
    };
    // Use threads only if the caller is in a rayon pool. A node has none, and has no memory for the
    // stacks of one.
    let parts: Vec<_> = match rayon::current_thread_index() {
        Some(_) => entries.into_par_iter().map(describe).collect(),
        None => entries.into_iter().map(describe).collect(),
    };
    parts.into_iter().collect()
}

/// Cuts plain text and Parquet into pieces of about `target_bytes`, in row order. It reads nothing.
pub fn cut_pieces(parts: &[Part], target_bytes: u64) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for part in parts {
        let count = part.bytes.div_ceil(target_bytes.max(1));
        let Some(format) = part.cuttable.filter(|_| count > 1) else {
            let format = part.cuttable.unwrap_or_default();
            pieces.push(Piece { format, ..Piece::whole(&part.name, part.bytes) });
            continue;
        };
        let cut = |i: u64| (u128::from(part.bytes) * u128::from(i) / u128::from(count)) as u64;
        pieces.extend((0..count).map(|i| Piece {
            name: part.name.clone(),
            range: Some((cut(i), cut(i + 1))),
            bytes: cut(i + 1) - cut(i),
            format,
            lines_before: None,
        }));
    }
    pieces
}

fn list_one(path: &Path) -> Result<Vec<store::Entry>> {
    let entries = store::list(&store::name_of(path)?)?;
    if entries.is_empty() {
        return Err(Error::bad_input("the folder has no data files").at(path.display()));
    }
    Ok(entries)
}

/// Makes a path absolute, so that the order of the files does not depend on how their paths were
/// written.
fn absolute(name: &str) -> String {
    if s3::is_address(name) {
        return name.to_owned();
    }
    let path = std::path::absolute(name).unwrap_or_else(|_| name.into());
    let mut plain = std::path::PathBuf::new();
    for component in path.components() {
        match component {
            std::path::Component::ParentDir => drop(plain.pop()),
            other => plain.push(other),
        }
    }
    plain.to_string_lossy().into_owned()
}
