//! Reads rows of typed cells from files and buckets, whatever their layout, compression and dialect.
//! This crate does not know how cells become features: a reader hands them to a [`CellSink`].
//!
//! A [`Part`] is one file of a data set, and a [`Piece`] is the range of it that one task reads,
//! with a [`PieceReader`].
//!
//! Each module uses only those before it: `support`, `options`, `row` and `read`.

#![warn(missing_docs)]

mod options;
mod read;
mod row;
mod support;

pub use options::{
    CharNgrams, ColumnKind, FeatureColumn, FeatureColumns, Format, LabelMap, MissingLabels,
    ModelColumns, NumberedTable, ParentOptions, ReadOptions, SplitRule, TermRule, TestRows,
    TestSplit, TextFeatures,
};
pub use read::{
    LONGEST_LINE_BYTES, Lists, Origin, Outline, PieceReader, Purpose,
    access::{CheckedPath, FileAccess, any_file},
    ahead::{
        pool::{ReadAhead, SparePermit},
        queue::Turn,
    },
    bad_rows::{BadRow, BadRowLog, BadRows, MOST_LISTED, ReadError, one_too_many},
    cell_sink::{CellSink, NewSink},
    cloud::{
        BucketRequests, Object as BucketObject, Upload, attempts, bucket,
        strict::{Creation, ListedPage},
    },
    column_names::find_column,
    csr::CsrRows,
    data_source::{DataSource, IN_MEMORY_FOLDER},
    evidence::{Clue, Evidence},
    fasttext::{before_separator, joined_label},
    iceberg::{plain_metadata_location, root_of_data},
    json_lines::with_nulls_for_nans,
    label_map_file::{possible_cells, read_label_list, read_label_map},
    label_names::hash_of_label_names,
    libsvm::read_line as read_libsvm_line,
    line_sizes::LineSizes,
    location::Location,
    mounts::note_if_unmounted,
    named_files::table_around,
    part::{
        Cutting, Part, cut_pieces, identify_training_files, list_held_out_parts, list_parts,
        list_parts_in_turn, list_parts_with, list_training_parts, share_format,
        shared_table_versions, table_versions_at,
    },
    partition_values::PartitionValues,
    piece::{Piece, number_lines, queue_pieces},
    place::{LineCounts, Place, Position},
    read_log::ReadLog,
    reading_thread::ReadingThread,
    search::{ListingRules, Search},
    sniff::detect_plain,
    store::{OpenFile, is_pipe, version_of_objects},
    survey::Survey,
    text::split_line,
    transfers,
    version::{FileVersion, OwnCopies},
    view::{FileView, shared_columns},
};
pub use row::{
    EncodedRow, FirstLine, LabelHash, RawRow, RowId, TermPlace, Terms, TextSize,
    cell::{
        Cell, CellTypes, as_utf8, composed, is_composed, is_number_label, period_text,
        standard_f32, standard_label,
    },
    label_hash,
    memory_limit::{Holding, LocalLimit, MemoryLimit, StoredBytes, ask},
    record::{self, Record},
    stored_type::StoredType,
    term_memory::{DISTINCT_TERM_BYTES, FOUND_TERM_BYTES, NONZERO_BYTES},
    value::{is_missing_mark, standard_value},
    value_counts::{ColumnCounts, ValueCounts},
    vectors::{LONGEST_VECTOR, Vectors, other_vector_length, parse_vector},
};
pub use support::{
    file_name::{compare_names, is_bookkeeping},
    message::{NOT_UTF8, excerpt, name_list},
    names::Names,
};
