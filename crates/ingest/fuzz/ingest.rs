//! Any bytes at all, through all the steps of ingest. In `crates/ingest`:
//!
//!     cargo fuzz run --sanitizer none ingest

#![no_main]

use rotamax_base::ErrorKind;
use rotamax_ingest::IngestOptions;
use rotamax_sources::ReadOptions;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| ingest(bytes));

fn ingest(bytes: &[u8]) {
    // LIBSVM is refused with `ngrams`, so only some inputs get it.
    let ngrams = bytes.first().filter(|&&first| first == b'a').map(|_| 2);
    let read = ReadOptions { ngrams, ..ReadOptions::default() };
    let path = std::env::temp_dir().join(format!("rotamax-fuzz-{}", std::process::id()));
    std::fs::write(&path, bytes).expect("the temporary folder has room");
    match rotamax_ingest::ingest(&[path], &IngestOptions { read, ..IngestOptions::default() }) {
        Ok(data) => {
            let shape = data.catalogue().shape();
            let block = |index| data.block(index).expect("it is in memory");
            let nonzeros: u64 = (0..shape.example_blocks).map(|i| block(i).nonzeros()).sum();
            assert_eq!(nonzeros, shape.nonzeros);
        }
        Err(error) => assert_eq!(error.kind, ErrorKind::BadInput, "{error}"),
    }
}
