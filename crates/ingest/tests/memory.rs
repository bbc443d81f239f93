//! Counts what a parser allocates, and checks that it has asked its memory limit for it first.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    collections::BTreeMap,
    io::Write,
    process::Command,
    sync::{Arc, Mutex},
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_ingest::Parser;
use rotamax_sources::{CsrRows, Holding, MemoryLimit, Piece, ReadOptions};

const MIB: u64 = 1 << 20;
/// What a reader may take without asking.
const READER_BYTES: i64 = 2 << 20;

thread_local! {
    /// What this thread has allocated, less what it has been granted.
    static UNASKED: Cell<i64> = const { Cell::new(0) };
    static MOST_UNASKED: Cell<i64> = const { Cell::new(0) };
}

fn count(bytes: i64) {
    UNASKED.set(UNASKED.get() + bytes);
    MOST_UNASKED.set(MOST_UNASKED.get().max(UNASKED.get()));
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as i64);
        // SAFETY: see above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, start: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        count(bytes as i64 - old.size() as i64);
        // SAFETY: see above.
        unsafe { System.realloc(start, old, bytes) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        count(-(layout.size() as i64));
        // SAFETY: see above.
        unsafe { System.dealloc(start, layout) }
    }
}

struct Limit {
    most_bytes: u64,
    holdings: Mutex<BTreeMap<Holding, u64>>,
}

impl Limit {
    fn of(most_bytes: u64) -> Arc<Self> {
        Arc::new(Self { most_bytes, holdings: Mutex::default() })
    }

    fn asked_bytes(&self) -> u64 {
        self.holdings.lock().unwrap().values().sum()
    }
}

impl MemoryLimit for Limit {
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()> {
        let before = self.asked_bytes();
        self.holdings
            .lock()
            .unwrap()
            .entry(holding)
            .and_modify(|it| *it = bytes.max(*it))
            .or_insert(bytes);
        if self.asked_bytes() > self.most_bytes {
            return Err(Error::no_capacity("no memory"));
        }
        count(before as i64 - self.asked_bytes() as i64);
        Ok(())
    }
}

/// A file, and how it is read.
struct Case {
    name: &'static str,
    bytes: Arc<Vec<u8>>,
    options: ReadOptions,
}

impl Case {
    fn new(name: &'static str, bytes: impl Into<Vec<u8>>) -> Self {
        // A lack of memory must not pass for a bad row.
        let options = ReadOptions { max_bad_rows: Some(100), ..ReadOptions::default() };
        Self { name, bytes: Arc::new(bytes.into()), options }
    }

    fn open(&self, limit: &Arc<Limit>) -> Result<Parser<'static>> {
        let piece = Piece::whole(self.name, 0);
        Parser::within(limit.clone(), &piece, Some(self.bytes.clone()), &self.options)
    }

    /// Parses the file as a node does, and fails the test if memory is taken without asking.
    fn parse(&self, limit: &Arc<Limit>) -> Result<()> {
        UNASKED.set(0);
        MOST_UNASKED.set(0);
        let result = self.open(limit).and_then(|mut parser| {
            while parser.next_chunk(2 << 20, 8)?.is_some() {}
            parser.finish().to_bytes();
            Ok(())
        });
        let unasked = MOST_UNASKED.get();
        assert!(unasked <= READER_BYTES, "{} took {unasked} bytes without asking", self.name);
        result
    }

    /// Checks that the file is read within what is asked for it, and is refused on less. Returns
    /// what was asked.
    fn check(&self) -> u64 {
        let ample = Limit::of(u64::MAX);
        self.parse(&ample).unwrap();
        for share in [2, 5] {
            let error = self.parse(&Limit::of(ample.asked_bytes() / share)).unwrap_err();
            assert_eq!(error.kind, ErrorKind::NoCapacity, "{error}");
        }
        ample.asked_bytes()
    }
}

fn joined(count: u64, item: impl Fn(u64) -> String) -> String {
    (0..count).map(item).collect()
}

fn wide_table() -> Case {
    let cells = |row: u64| joined(200, |column| format!(",{}", row * 7 + column));
    let header = joined(200, |column| format!(",x{column}"));
    let rows = joined(1500, |row| format!("{}{}\n", row % 20, cells(row)));
    let mut case = Case::new("wide.csv", format!("label{header}\n{rows}"));
    case.options.number_columns = (0..200).map(|column| format!("x{column}")).collect();
    case
}

/// Scattering reserves its memory by a chunk's unpacked size, and stores a non-zero in at least five bytes.
#[test]
fn a_number_counts_as_the_non_zeros_that_it_becomes() {
    let mut parser = wide_table().open(&Limit::of(u64::MAX)).unwrap();
    let chunk = parser.next_chunk(1 << 20, 8).unwrap().unwrap();
    let nonzeros = 3 * 200 * chunk.rows;
    assert!(chunk.unpacked_bytes >= 5 * nonzeros, "{} for {nonzeros}", chunk.unpacked_bytes);
}

#[test]
fn the_summary_of_a_wide_table_or_of_many_labels_is_asked_for_as_it_grows() {
    wide_table().check();
    Case::new("labels.svm", joined(120_000, |row| format!("label-{row} 1:1\n"))).check();
}

#[test]
fn a_refused_parser_forecasts_the_summary_of_its_whole_piece() {
    let (case, ample) = (wide_table(), Limit::of(u64::MAX));
    case.parse(&ample).unwrap();
    let needed = ample.holdings.lock().unwrap()[&Holding::Summary] / 2;
    let mut parser = case.open(&Limit::of(8 * MIB)).unwrap();
    parser.next_chunk(usize::MAX, 8).unwrap_err();
    let forecast = parser.forecast(&case.options, || case.open(&Limit::of(8 * MIB))).unwrap();
    assert!((needed * 9 / 10..2 * needed).contains(&forecast.summary_bytes));
}

#[test]
fn a_long_row_of_numbered_features_is_asked_for() {
    let line =
        |index: fn(u64) -> u64| format!("a{}\n", joined(300_000, |it| format!(" {}:2", index(it))));
    Case::new("ascending.svm", line(|it| it) + &line(|it| it + 5)).check();
    Case::new("descending.svm", line(|it| 300_000 - it)).check();

    let (indices, values) = (Vec::from_iter(0..300_000), vec![2.0; 300_000]);
    let names = Vec::from_iter(indices.iter().map(u32::to_string));
    let rows = CsrRows {
        row_starts: &[0, 300_000],
        indices: &indices,
        values: &values,
        labels: &["a".into()],
        row_labels: &[0],
        weights: None,
        index_names: &names,
    };
    let mut file = Vec::new();
    rows.write_to(&mut file).unwrap();
    Case { options: ReadOptions::default(), ..Case::new("matrix", file) }.check();
}

#[test]
fn a_long_line_is_asked_for_whatever_is_in_it() {
    let long = |part: &str| part.repeat((5 << 20) / part.len());
    Case::new("comment.svm", format!("a 1:1\na 1:1 #{}\n", long("x"))).check();
    Case::new("label.svm", format!("a 1:1\n{}\n", long("x"))).check();
    Case::new("notes.csv", format!("label,text,notes\na,b,{}\n", long("x"))).check();
    Case::new("commas.csv", format!("label,text\na,b\n{}\n", long(","))).check();
    let mut category = Case::new("category.csv", format!("label,kind\na,{}\n", long("x")));
    category.options.category_columns = vec!["kind".into()];
    category.check();
}

#[test]
fn a_refusal_names_what_the_whole_line_needs() {
    let case = Case::new("comment.svm", format!("a 1:1 #{}\n", "x".repeat(9 << 20)));
    let small = Limit::of(MIB);
    case.parse(&small).unwrap_err();
    case.parse(&Limit::of(small.asked_bytes() + MIB)).unwrap();
}

#[test]
fn a_long_text_is_asked_for_and_not_by_far_too_much() {
    for (letters, characters) in [("word", false), ("слово", false), ("字", false), ("wo", true)]
    {
        let text = joined(150_000, |word| format!("{letters}{word} "));
        let mut case = Case::new("text.tsv", format!("a\tshort\nb\t{text}\n"));
        case.options.ngrams = Some(2);
        if characters {
            case.options.char_ngrams = Some("3-5".parse().unwrap());
        }
        let asked_bytes = case.check();
        let unlimited = Piece::whole(case.name, 0);
        UNASKED.set(0);
        MOST_UNASKED.set(0);
        let mut parser = Parser::from_reader(&unlimited, &case.bytes[..], &case.options).unwrap();
        parser.next_chunk(usize::MAX, 8).unwrap();
        assert!(asked_bytes < MOST_UNASKED.get() as u64 * 3 / 2, "{letters}");
    }
}

#[test]
fn the_window_of_every_zstd_frame_is_asked_for() {
    let frame = |window_log| {
        let mut frame = zstd::Encoder::new(Vec::new(), 1).unwrap();
        frame.window_log(window_log).unwrap();
        frame.write_all(b"a 1:1\nb 2:1\n").unwrap();
        frame.finish().unwrap()
    };
    // The large frame's header lies across the end of a read for some of these lengths.
    for skipped in (16_300..16_400).chain([0_u32]) {
        let skippable = [&[0x50, 0x2a, 0x4d, 0x18], &skipped.to_le_bytes()[..]].concat();
        let file = [skippable, vec![0; skipped as usize], frame(20), frame(25), frame(20)].concat();
        assert_eq!(Case::new("rows.svm.zst", file).check() / MIB, 32);
    }
}

#[test]
fn what_a_parquet_page_is_decoded_to_is_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/write_parquet.py");
    let status = Command::new("python3").arg(script).arg(folder.path()).status().unwrap();
    assert!(status.success(), "python3 needs pyarrow; `make test` installs it");
    for name in ["long-list.parquet", "long-list-v2.parquet", "long-prefixes.parquet"] {
        Case::new(name, std::fs::read(folder.path().join(name)).unwrap()).check();
    }

    // The header of a page of 40 MB has its type, and then its size in four bytes. That is set to 64.
    let mut file = std::fs::read(folder.path().join("gzip-page.parquet")).unwrap();
    let is_header = |it: &[u8]| {
        matches!(it, [0x15, 0 | 6, 0x15, 128..=255, 128..=255, 128..=255, 0..=127, 0x15])
    };
    let at = file.windows(8).position(is_header).unwrap();
    file[at + 3..at + 7].copy_from_slice(&[0x80, 0x81, 0x80, 0]);
    let error = Case::new("a.parquet", file).parse(&Limit::of(u64::MAX)).unwrap_err();
    assert_eq!(error.kind, ErrorKind::BadInput, "{error}");
}

#[test]
fn a_quote_that_is_never_closed_is_not_taken_for_a_lack_of_memory() {
    let lines = "some more words\n".repeat(300_000);
    for (end, kind) in [("", ErrorKind::BadInput), ("\"\n", ErrorKind::NoCapacity)] {
        let case = Case::new("a.csv", format!("label,text\na,\"first\n{lines}{end}"));
        let case = Case { options: ReadOptions::default(), ..case };
        assert_eq!(case.parse(&Limit::of(2 * MIB)).unwrap_err().kind, kind);
    }
}

#[test]
fn a_quoted_value_that_cannot_be_held_is_forecast_as_one_row() {
    let (long, short) = ("word ".repeat(300_000), "some more words\n".repeat(100_000));
    let values = [
        format!("{long}\n{long}\n{short}"),
        format!("first\n{long}\n{short}{long}"),
        format!("{short}\",\"{short}"),
    ];
    for (value, end) in values.iter().zip([",", ",", ""]) {
        let case = Case::new("a.csv", format!("label,text,notes\na,\"{value}\"{end}\nb,c,d\n"));
        let case = Case { options: ReadOptions::default(), ..case };
        let open = || case.open(&Limit::of(2 * MIB));
        let size = open().unwrap().forecast(&case.options, open).unwrap().size.unwrap();
        assert_eq!(size.rows, 2);
        assert!(size.row_bytes > size.chunk_bytes * 9 / 10);
    }
}
