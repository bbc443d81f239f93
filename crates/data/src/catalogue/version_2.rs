//! Reads the options in the catalogues of rotamax 0.2.0, which stored them by position.

use crate::ReadOptions;

/// Returns the bytes that follow the options, too.
pub(super) fn take_options(bytes: &[u8]) -> postcard::Result<(ReadOptions, &[u8])> {
    let (stored, rest) = postcard::take_from_bytes(bytes)?;
    let mut it = ReadOptions { untyped_cells: true, ..ReadOptions::default() };
    (
        (it.format, it.ngrams, it.char_ngrams, it.min_count, it.first_label),
        (it.label_column, it.weight_column),
        (it.text_columns, it.category_columns, it.number_columns),
        (it.indices_column, it.values_column, it.same_indices, it.hold_out, it.remembered),
    ) = stored;
    Ok((it, rest))
}
