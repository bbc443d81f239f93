//! Chooses the decoder for a stream of bytes.

use std::sync::Arc;

use rotamax_base::Result;

use super::{
    Decoder, IsLabel, Purpose,
    dialect::{self, Dialect, Facts},
    fasttext, json_lines, libsvm,
    lines::{Lines, without_ending},
    parquet, read_error, rows_file,
    sniff::{self, Detected},
    store::{self, Stream},
    table, text,
};
use crate::{
    Format, MemoryLimit, NewSink, Piece, ReadOptions, StoredBytes, row::memory_limit::InOrder,
};

/// A decoder, with what is to be said about its file.
pub(super) struct Opened<'a> {
    pub decoder: Box<dyn Decoder + 'a>,
    pub dialect: Option<String>,
    pub warning: Option<String>,
}

impl<'a> Opened<'a> {
    pub fn of(decoder: Box<dyn Decoder + 'a>, dialect: Option<&str>) -> Self {
        Self { decoder, dialect: dialect.map(str::to_owned), warning: None }
    }

    pub fn parquet(decoder: Box<dyn Decoder + 'a>) -> Self {
        Self::of(decoder, Some("Parquet"))
    }
}

/// Whether stored bytes are Parquet that has not been compressed as a whole file, and is to be read
/// as such.
pub(super) fn is_plain_parquet(
    piece: &Piece,
    stored: &Arc<dyn StoredBytes>,
    options: &ReadOptions,
) -> Result<bool> {
    let detected = match piece.is_sent_in_excerpts() {
        true => Some(piece.format),
        false => {
            let stream = Box::new(InOrder { stored: stored.clone(), position: 0 });
            sniff::detect_plain(&piece.name, stream)?.map(|detected| detected.format)
        }
    };
    Ok(detected == Some(Format::Parquet)
        && stored.bytes() > 0
        && matches!(options.format, Format::Auto | Format::Parquet))
}

/// Detects the compression and the format of a stream, and returns the decoder for that format.
pub(super) fn decoder<'a>(
    piece: &Piece,
    stream: Stream<'a>,
    options: &ReadOptions,
    purpose: Purpose,
    is_label: IsLabel,
    new_sink: NewSink,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> Result<Opened<'a>> {
    // A name that a client has sent means nothing on a node's disk.
    let is_local = memory_limit.as_ref().is_none_or(|it| it.is_local());
    let is_local_query = purpose != Purpose::Training && is_local;
    let (stream, detected) = if piece.is_sent_in_excerpts() {
        (stream, Detected::surely(piece.format))
    } else if is_local_query && store::is_pipe(&piece.name) {
        sniff::detect_in_pipe(&piece.name, stream, memory_limit.clone()).map_err(read_error)?
    } else {
        sniff::detect(&piece.name, stream, memory_limit.clone()).map_err(read_error)?
    };
    if detected.is_blank && (purpose == Purpose::Training || detected.format == Format::Parquet) {
        // No option can be at odds with a file that has no rows.
        return Ok(Opened::of(
            Box::new(libsvm::Libsvm::new(Lines::new(stream, true), options)),
            None,
        ));
    }
    let seen = match (detected.is_sure, purpose, piece.format) {
        (false, Purpose::Query { text: false, .. }, _) => Format::Auto,
        (true, ..) | (false, _, Format::Auto) => detected.format,
        (false, _, of_data_set) => of_data_set,
    };
    let is_stated = options.format != Format::Auto && piece.view.is_none();
    let format = if is_stated { options.format } else { seen };
    if purpose == Purpose::Training && matches!(format, Format::Rows | Format::Parquet) {
        options.check_applies_to(format)?;
    }
    match format {
        Format::Rows if options.asks_for_columns() => Err(dialect::no_id_column()),
        Format::Rows => {
            Ok(Opened::of(Box::new(rows_file::RowsFile::new(stream, memory_limit.as_ref())?), None))
        }
        Format::Parquet => {
            let excerpts = piece.is_sent_in_excerpts() && seen == format;
            let source = parquet::Source::spool(stream, excerpts, memory_limit)?;
            parquet::decoder(source, piece, options, purpose, new_sink).map(Opened::parquet)
        }
        _ => {
            let seen = Detected { format: seen, ..detected };
            let lines = Lines::new(stream, piece.start() == 0).within(memory_limit);
            line_decoder(&Facts { piece, seen, options, purpose, is_label }, lines, new_sink)
        }
    }
}

/// Returns the decoder for one of the formats that have lines.
fn line_decoder<'a>(facts: &Facts, mut lines: Lines<'a>, new_sink: NewSink) -> Result<Opened<'a>> {
    let Facts { piece, options, purpose, .. } = *facts;
    let (dialect, mut warning) = (facts.decide(&mut lines)?, None);
    let encoding = if facts.seen.is_utf16 { " in UTF-16" } else { "" };
    let description = format!("{dialect}{encoding}");
    let decoder: Box<dyn Decoder> = match dialect {
        Dialect::Libsvm => Box::new(libsvm::Libsvm::new(lines, options)),
        Dialect::Fasttext => Box::new(fasttext::Fasttext::new(lines, options, new_sink)),
        Dialect::JsonLines => {
            Box::new(json_lines::JsonLines::new(lines, piece, options, purpose, new_sink)?)
        }
        Dialect::RawText(quotes) => {
            if piece.start() == 0 {
                warning = facts.doubt_about_raw_text(without_ending(lines.peek(0)?));
            }
            Box::new(text::Text::new(lines, quotes, piece, options, purpose, new_sink))
        }
        Dialect::Table(layout) => {
            Box::new(table::Table::new(lines, *layout, piece, options, purpose, new_sink))
        }
    };
    Ok(Opened { decoder, dialect: Some(description), warning })
}
