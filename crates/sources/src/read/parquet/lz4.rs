//! Unpacks the pages of Parquet's older LZ4 codec, which writers have stored in three ways.

use std::io::Read;

use lz4_flex::{block::decompress_into, frame::FrameDecoder};

const FRAME_MAGIC: &[u8] = b"\x04\x22\x4d\x18";

/// The memory that [`unpack`] takes. Only a frame needs any, which is up to four of the blocks that it declares.
pub(super) fn decoder_bytes(packed: &[u8]) -> u64 {
    let size_code = packed.strip_prefix(FRAME_MAGIC).and_then(|header| header.get(1));
    size_code.map_or(0, |code| 4 << (8 + 2 * (code >> 4 & 7)))
}

/// Fills the whole of `page`, or returns `None` if the bytes are damaged.
pub(super) fn unpack(packed: &[u8], page: &mut [u8]) -> Option<()> {
    if unpack_as_hadoop(packed, page).is_some() {
        Some(())
    } else if packed.starts_with(FRAME_MAGIC) {
        FrameDecoder::new(packed).read_exact(page).ok()
    } else {
        (decompress_into(packed, page).ok()? == page.len()).then_some(())
    }
}

/// Hadoop writes each block as its unpacked length, and then as many chunks as it takes, each after its own length.
fn unpack_as_hadoop(mut packed: &[u8], mut page: &mut [u8]) -> Option<()> {
    while !packed.is_empty() {
        let mut block = page.split_off_mut(..take_length(&mut packed)?)?;
        while !block.is_empty() {
            let length = take_length(&mut packed)?;
            let unpacked_bytes = decompress_into(packed.split_off(..length)?, block).ok()?;
            block.split_off_mut(..unpacked_bytes)?;
        }
    }
    page.is_empty().then_some(())
}

fn take_length(packed: &mut &[u8]) -> Option<usize> {
    Some(u32::from_be_bytes(packed.split_off(..4)?.try_into().ok()?) as usize)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lz4_flex::{block::compress, frame::FrameEncoder};

    use super::*;

    #[test]
    fn each_writers_form_is_unpacked_unless_it_is_cut_short() {
        let plain = Vec::from_iter((0..9000_u32).map(|it| (it * it / 7) as u8));
        let length = |bytes: &[u8]| (bytes.len() as u32).to_be_bytes();
        let chunk = |plain| length(&compress(plain)).into_iter().chain(compress(plain));
        let as_hadoop = |block_bytes, chunk_bytes| {
            let blocks = plain.chunks(block_bytes);
            Vec::from_iter(blocks.flat_map(|it| {
                length(it).into_iter().chain(it.chunks(chunk_bytes).flat_map(chunk))
            }))
        };
        let mut frame = FrameEncoder::new(Vec::new());
        frame.write_all(&plain).unwrap();
        for packed in [
            as_hadoop(9000, 9000),
            as_hadoop(9000, 2000),
            as_hadoop(4000, 1500),
            frame.finish().unwrap(),
            compress(&plain),
        ] {
            let mut page = vec![0; plain.len()];
            assert!(unpack(&packed, &mut page).is_some() && page == plain);
            assert!(unpack(&packed[..packed.len() / 2], &mut page).is_none());
        }
    }
}
