//! Recognises the tables of Delta Lake, Iceberg and Hudi, and the output of Spark's structured streaming.
//! Their folders keep deleted, replaced or uncommitted rows, and only their logs say which files are
//! current. So they must not be read as folders.

use std::fmt::Display;

use rotamax_base::{Error, Result};

use crate::support::file_name::is_bookkeeping;

/// A format whose log says which of a folder's files are its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lakehouse {
    Delta,
    Iceberg,
    Hudi,
    SparkStream,
}

impl Lakehouse {
    /// A folder is of the first kind whose log it has. A Delta table may keep the other kinds' logs
    /// as well, for their readers or from before it was converted.
    pub const ALL: [Self; 4] = [Self::Delta, Self::Iceberg, Self::Hudi, Self::SparkStream];

    /// What a message calls the table in this folder.
    pub fn describe(self, table: &str) -> String {
        format!("the {} {table}", self.noun())
    }

    /// What a message calls such a table.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Delta => "Delta table",
            Self::Iceberg => "Iceberg table",
            Self::Hudi => "Hudi table",
            Self::SparkStream => "Spark stream",
        }
    }

    /// The name of the folder, at the top of a table, that has its log.
    pub fn log_folder(self) -> &'static str {
        match self {
            Self::Delta => "_delta_log",
            Self::Iceberg => "metadata",
            Self::Hudi => ".hoodie",
            Self::SparkStream => "_spark_metadata",
        }
    }

    /// Whether an entry of this name in the [`log_folder`](Self::log_folder) shows a table. Anyone
    /// may have a folder called `metadata`, so there it must be a version, a snapshot or a manifest.
    pub fn is_in_log(self, name: &str) -> bool {
        if self != Self::Iceberg {
            return !name.is_empty();
        }
        let is_number = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
        if let Some(stem) = name.strip_suffix(".avro") {
            let is_manifest = stem.rsplit_once("-m").is_some_and(|(_, number)| is_number(number));
            let snapshot = stem.strip_prefix("snap-").and_then(|it| it.split('-').next());
            return (is_manifest && uuid_in(stem).is_some()) || snapshot.is_some_and(is_number);
        }
        let stem = name.trim_end_matches(".gz").strip_suffix(".metadata.json");
        stem.map(|it| it.trim_end_matches(".gz")).is_some_and(|stem| match stem.split_once('-') {
            Some((number, id)) => is_number(number) && uuid_in(id) == Some(0),
            None => stem.strip_prefix('v').is_some_and(is_number),
        })
    }

    /// If a log's folder has very many names, one that [shows a table](Self::is_in_log) is among the first of those that
    /// begin in one of these ways.
    pub fn log_starts(self) -> &'static [&'static str] {
        if self == Self::Iceberg { &["", "snap-"] } else { &[""] }
    }

    /// Fixed names in the log, by which a table can be found where folders may not be listed.
    pub fn marks(self) -> &'static [&'static str] {
        match self {
            Self::Delta => &["00000000000000000000.json", "_last_checkpoint"],
            Self::Iceberg => &[],
            Self::Hudi => &["hoodie.properties"],
            Self::SparkStream => &["0"],
        }
    }

    /// Returns the format that alone gives such a name, without its extension, to a data file.
    pub fn that_named(stem: &str) -> Option<Self> {
        // The number of digits in each of the numbers between dashes.
        let digits = |text: &str| -> Option<Vec<usize>> {
            let count = |it: &str| it.bytes().all(|it| it.is_ascii_digit()).then_some(it.len());
            text.split('-').map(count).collect()
        };
        // Iceberg's is `PARTITION-TASK-UUID`, and Hudi's `UUID-N_TASK-STAGE-ATTEMPT_TIME`.
        if let Some([5, _, 0]) = uuid_in(stem).and_then(|at| digits(&stem[..at])).as_deref() {
            return Some(Self::Iceberg);
        }
        let (rest, time) = stem.rsplit_once('_').filter(|_| uuid_in(stem) == Some(0))?;
        let numbers = [digits(rest.rsplit_once('_')?.1)?, digits(time)?].concat();
        matches!(numbers[..], [_, _, _, 14 | 17]).then_some(Self::Hudi)
    }

    /// If the file at `path` is in a table's log, returns the format, and the start of `path` that is
    /// the table's folder. A table in a hidden folder under `listed`, whose files are not read, is ignored.
    pub fn with_file<'a>(path: &'a str, listed: &str) -> Option<(Self, &'a str)> {
        let mut start = 0;
        for (folder, name) in path.split('/').zip(path.split('/').skip(1)) {
            if let Some(kind) = Self::ALL
                .into_iter()
                .find(|kind| kind.log_folder() == folder && kind.is_in_log(name))
            {
                return Some((kind, &path[..start]));
            }
            if start >= listed.len() && is_bookkeeping(folder) {
                break;
            }
            start += folder.len() + 1;
        }
        None
    }

    /// The kind of table that `folder` is, given which logs it has. Fails if that kind is not read.
    pub fn of(folder: &str, has_log: impl Fn(Self) -> Result<bool>) -> Result<Option<Self>> {
        for kind in Self::ALL {
            if has_log(kind)? {
                return kind.check_is_read(folder).map(|()| Some(kind));
            }
        }
        Ok(None)
    }

    /// Refuses a folder that is, holds or is inside this `table`, unless rotamax reads its kind.
    pub fn check_is_read(self, table: impl Display) -> Result<()> {
        if self == Self::Hudi { Err(self.refusal(table)) } else { Ok(()) }
    }

    /// The error for files of this `table` that would be read without its log.
    pub fn refusal(self, table: impl Display) -> Error {
        let (article, advice) = match self {
            Self::Iceberg => ("an", "name its metadata file, or "),
            _ => ("a", ""),
        };
        Error::bad_input(format!(
            "{table} is {article} {}, whose folders also keep its deleted and replaced rows, which rotamax \
             would read too; {advice}export the table to plain Parquet in another folder",
            self.noun()
        ))
    }
}

/// Returns where the first UUID in a name starts.
pub(super) fn uuid_in(name: &str) -> Option<usize> {
    name.as_bytes().windows(36).position(|text| {
        let groups = || text.split(|&it| it == b'-');
        groups().map(<[u8]>::len).eq([8, 4, 4, 4, 12])
            && groups().flatten().all(u8::is_ascii_hexdigit)
    })
}
