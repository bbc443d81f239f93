//! The safetensors format. The library reads it, but can write only what is whole in memory.

use std::ops::Range;

use rotamax_base::{Error, Result};
use safetensors::{Dtype, SafeTensors};
use serde_json::json;

/// The data starts on a pair of cache lines, as a class block's rows do.
const ALIGNMENT: usize = 128;

/// A tensor's name, type and shape.
pub(super) type Spec<'a> = (&'a str, Dtype, &'a [usize]);

/// Returns the header of a file in which the bytes of these tensors follow in this order.
pub(super) fn header(tensors: &[Spec]) -> Vec<u8> {
    let mut end = 0;
    let entries = tensors.iter().map(|&(name, dtype, shape)| {
        let start = end;
        end += shape.iter().product::<usize>() * dtype.bitsize() / 8;
        format!(
            r#""{name}":{{"dtype":"{dtype}","shape":{},"data_offsets":[{start},{end}]}}"#,
            json!(shape)
        )
    });
    let text = format!("{{{}}}", entries.collect::<Vec<_>>().join(","));
    let width = (8 + text.len()).next_multiple_of(ALIGNMENT) - 8;
    [&(width as u64).to_le_bytes(), format!("{text:width$}").as_bytes()].concat()
}

/// Finds each tensor's bytes in a whole file. Fails unless they have exactly these types and
/// shapes.
pub(super) fn locate<const N: usize>(file: &[u8], tensors: [Spec; N]) -> Result<[Range<usize>; N]> {
    let (header_bytes, metadata) = SafeTensors::read_metadata(file).map_err(Error::damaged)?;
    let mut ranges = [const { 0..0 }; N];
    for (range, (name, dtype, shape)) in ranges.iter_mut().zip(tensors) {
        let info = metadata.info(name).filter(|info| info.dtype == dtype && info.shape == shape);
        let offsets = info.map(|info| info.data_offsets);
        *range = offsets
            .map(|(start, end)| 8 + header_bytes + start..8 + header_bytes + end)
            .filter(|range| range.start % (dtype.bitsize() / 8) == 0)
            .ok_or_else(|| Error::damaged(format!("`{name}` is not as the manifest says")))?;
    }
    Ok(ranges)
}
