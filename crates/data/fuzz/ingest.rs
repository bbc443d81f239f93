//! Any bytes at all, through the four steps of ingest. In `crates/data`:
//!
//!     cargo fuzz run --sanitizer none ingest

#![no_main]

use rotamax_base::Result;
use rotamax_data::{Catalogue, Parser, Piece, ReadOptions, assemble, scatter};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| drop(ingest(bytes)));

fn ingest(bytes: &[u8]) -> Result<()> {
    // LIBSVM is refused with `ngrams`, so only some inputs get it.
    let ngrams = bytes.first().filter(|&&first| first == b'a').map(|_| 2);
    let options = ReadOptions { ngrams, ..ReadOptions::default() };
    let parser = Parser::from_reader(&Piece::whole("a", 0), bytes, &options)?;
    let mut parser = parser.with_longest_line(1 << 20);
    let chunk = parser.next_chunk(1 << 16)?.unwrap_or_default();
    let catalogue = Catalogue::from_summary(parser.finish(), &options)?;
    let run = scatter(&chunk.bytes, 0, &catalogue).expect("parsed rows scatter");
    let block = |index| assemble(&catalogue, [run.section(index)]).expect("and assemble");
    let nonzeros: u64 = (0..catalogue.shape().example_blocks).map(|i| block(i).nonzeros()).sum();
    assert_eq!(nonzeros, catalogue.shape().nonzeros);
    Ok(())
}
