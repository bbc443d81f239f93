//! Pieces, which let several parsers share the reading of one file.

use rotamax_base::address::is_in_bucket;
use serde::{Deserialize, Serialize};

use crate::{
    FileVersion, FileView, Format, PartitionValues, ReadAhead, ReadLog, Turn,
    read::{
        ahead::queue::{FirstRead, Queued},
        deletions::Deletions,
        place::Position,
        view::shared_columns::HasView,
    },
};

/// The share of one file that one parser reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The name of the file, as in [`crate::Part::name`].
    pub name: String,
    /// The piece has the lines, or Parquet's row groups, that start in this range of bytes. With
    /// `None` it is the whole file.
    pub range: Option<(u64, u64)>,
    /// The approximate number of stored bytes that the piece covers.
    pub bytes: u64,
    /// The file's [`crate::Part::format`]. A piece from the middle cannot see the file's start, and
    /// a whole file that gives no evidence of its format is read in this one.
    pub format: Format,
    /// Whether the file is cut as a table: between records, and with a copy of its first line at
    /// the start of each later piece.
    #[serde(default)]
    pub as_table: bool,
    /// If it is set, opening the piece fails unless the file still has this version.
    #[serde(default)]
    pub version: Option<FileVersion>,
    /// The number of the file's lines that come before the piece, if they have been counted. See
    /// [`number_lines`].
    pub lines_before: Option<u64>,
    /// Columns of the file's table that it may lack. Their values are then missing.
    #[serde(default, rename = "lacks")]
    pub added_columns: Vec<String>,
    /// The columns that the log of the file's table gives for all its rows.
    #[serde(default, rename = "partition")]
    pub partition_values: PartitionValues,
    /// How many of the folders on the file's path are inside the one that the user named, and so are
    /// partitions. It is 0 in a Delta table.
    #[serde(default)]
    pub depth: u8,
    /// How the file's table sees it, unless that is as it is stored.
    #[serde(default)]
    pub view: Option<Box<FileView>>,
    /// What this process has read of the piece's file, which must stay as it was.
    #[serde(skip)]
    pub reads: ReadLog,
    /// Whether it has a share of the rows of each Parquet row group that its range overlaps, in place of
    /// whole groups. All the pieces of a file must agree, and must be read from that file itself.
    #[serde(skip)]
    pub shares_row_groups: bool,
    /// See [`queue_pieces`].
    #[serde(skip)]
    pub turn: Turn,
}

impl Piece {
    /// Makes a piece that is a whole file of `bytes` bytes. Its format is detected when it is read.
    pub fn whole(name: &str, bytes: u64) -> Self {
        Self {
            name: name.to_owned(),
            range: None,
            bytes,
            format: Format::Auto,
            as_table: false,
            version: None,
            lines_before: None,
            added_columns: Vec::new(),
            partition_values: PartitionValues::default(),
            depth: 0,
            view: None,
            reads: ReadLog::default(),
            shares_row_groups: false,
            turn: Turn::default(),
        }
    }

    /// The offset in its file at which the piece starts.
    pub fn start(&self) -> u64 {
        self.range.map_or(0, |(start, _)| start)
    }

    /// Whether [`open`](Self::open) gives something other than the whole file as it is stored.
    pub fn is_sent_in_excerpts(&self) -> bool {
        self.range.is_some() || self.deletions().is_some()
    }

    /// Whether the tables of the two pieces give the same names to their files' columns, and the same partitions' values.
    pub fn has_columns_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| it.view.as_ref()?.columns.as_ref());
        ours == theirs && self.partition_values.are_like(&other.partition_values)
    }

    pub(super) fn deletions(&self) -> Option<&Deletions> {
        self.view.as_ref()?.deletions.as_ref()
    }

    /// The version that the file must have, apart from what its table makes of it.
    pub(super) fn stored_version(&self) -> Option<FileVersion> {
        Some(self.version?.toggle_view(self.view.as_deref()))
    }

    /// The position of a line that is counted from 1 at the piece's first.
    pub(crate) fn position_of(&self, line: u64) -> Position {
        match self.lines_before {
            Some(before) => Position::Line { from_byte: 0, line: line.saturating_add(before) },
            None => Position::Line { from_byte: self.start(), line },
        }
    }
}

impl HasView for Piece {
    fn view_mut(&mut self) -> Option<&mut FileView> {
        self.view.as_deref_mut()
    }
}

/// Says that one reader will open these pieces in this order. Those that are in buckets are then fetched
/// ahead of it.
pub fn queue_pieces<'a>(pieces: impl IntoIterator<Item = &'a mut Piece>, ahead: &ReadAhead) {
    let pieces = Vec::from_iter(pieces.into_iter().filter(|it| is_in_bucket(&it.name)));
    // Only a whole file's piece has the size of that file.
    let queued = |piece: &&mut Piece| {
        let version = piece.stored_version().filter(|_| piece.range.is_none())?;
        let first_read =
            if piece.format == Format::Parquet { FirstRead::Tail } else { FirstRead::Whole };
        Some(Queued { address: piece.name.clone(), bytes: piece.bytes, version, first_read })
    };
    let turns = Turn::of_each(pieces.iter().map(queued).collect(), ahead);
    pieces.into_iter().zip(turns).for_each(|(piece, turn)| piece.turn = turn);
}

/// Fills in [`Piece::lines_before`], so that a machine which cannot open the files can still name
/// their lines. The pieces are in order, each with the number of line feeds that it gave when
/// opened.
pub fn number_lines<'a>(pieces: impl IntoIterator<Item = (&'a mut Piece, u64)>) {
    let mut lines = 0;
    for (piece, line_feeds) in pieces {
        let is_first = piece.start() == 0;
        lines = if is_first { 0 } else { lines };
        piece.lines_before = piece.range.map(|_| lines);
        let has_copy_of_header = !is_first && piece.as_table;
        lines += line_feeds.saturating_sub(has_copy_of_header.into());
    }
}
