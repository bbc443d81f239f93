use std::io::Write;

use rotamax_base::ErrorKind;
use rotamax_ingest::{
    IngestOptions, Numbering, Parser, Scatterer, Spill, assemble, check_row_count, ingest,
    ingest_rows, sections::section,
};
use rotamax_sources::{CsrRows, Format, Piece, ReadOptions};

use crate::{
    BUCKETS, Folder, SKIP_ADVICE, Steps, bzip2, gzip, load, load_with, sections_of, synthetic,
    upload, zstd,
};

#[test]
fn a_bad_line_is_named_with_its_fix() {
    let folder = Folder::new();
    for (line, complaint) in [
        (
            &b"b 1:1 2"[..],
            "expected index:value, like 12:0.5, but found `2`; for raw text, use --format tsv",
        ),
        (b"b 1:", "expected index:value, like 12:0.5, but found `1:`"),
        (b"b 1:1:1", "expected index:value, like 12:0.5, but found `1:1:1`"),
        (b"b -1:1", "expected index:value, like 12:0.5, but found `-1:1`"),
        (b"b 1:0,5", "expected index:value, like 12:0.5, but found `1:0,5`"),
        (
            b"b 18446744073709551616:1",
            "expected index:value, like 12:0.5, but found `18446744073709551616:1`",
        ),
        (b"b 4:NaN", "index 4 has the value NaN; values must be finite as 32-bit floats"),
        (b"b 4:-1e39", "index 4 has the value -inf; values must be finite as 32-bit floats"),
        (b"b 4:1 2:1 4:0", "index 4 occurs twice; add the two values, or drop one"),
        (b"b cost:-1 1:1", "the weight -1 is not between 0 and 1e12"),
        (b"1:1 2:1", "the row has no label"),
        (b"nan 1:1", "the label is nan, which is not a finite number"),
        (b"1,2 1:1", "the row has several labels; keep one, or use --first-label"),
        (b"\xff 1:1", "the label `\u{fffd}` is not UTF-8 text; save the file as UTF-8"),
        (
            b"b\x001:1",
            "this is binary data, or UTF-16 without a byte order mark; only gzip, zstd and bzip2 are unpacked",
        ),
    ] {
        let path = folder.write("a.svm", [b"# comment\na 1:1\n", line, b"\nc 1:1\n"].concat());
        assert_eq!(folder.refusal(load(path)), format!("a.svm:3: {complaint}{SKIP_ADVICE}"));
    }
}

#[test]
fn the_line_number_is_right_however_the_file_is_cut() {
    let folder = Folder::new();
    let path = folder.write("a.svm", "a 1:1\n\nb 2:1\r\nb 2:1 3:1 4:1\nc 1:x\nd 1:y\n");
    for piece_bytes in 1..45 {
        let message = folder.refusal(upload(&path, piece_bytes, 1, &ReadOptions::default()));
        assert!(message.starts_with("a.svm:5: expected"), "{piece_bytes}: {message}");
    }
}

#[test]
fn threads_report_the_first_of_many_errors() {
    let (folder, good) = (Folder::new(), synthetic(6000));
    let path =
        folder.write("a.svm", [&good[..], b"x y\n", &good, b"x z\n", &good, b"x z\n"].concat());
    assert!(folder.refusal(load(path)).starts_with("a.svm:6001: expected"));
}

#[test]
fn zeros_may_follow_the_last_member_of_a_gzip_file_and_no_other() {
    let (folder, member) = (Folder::new(), gzip(synthetic(50)));
    let hash = |parts: &[&[u8]]| load(folder.write("a.gz", parts.concat())).map(|it| it.hash());
    let expected = hash(&[&member, &member]).unwrap();
    for zeros in [1, 512, 200_000].map(|count| vec![0; count]) {
        assert_eq!(hash(&[&member, &member, &zeros]).unwrap(), expected);
        // Zeros that something follows may have taken the place of rows.
        for rest in [&member[..], b"x"] {
            assert!(folder.refusal(hash(&[&member, &zeros, rest])).contains("or damaged"));
        }
    }
}

#[test]
fn damaged_compression_is_refused_wherever_it_ends() {
    let (folder, text) = (Folder::new(), synthetic(500));
    let files = [
        ("gzip", "a.gz", gzip(&text)),
        ("zstd", "a.zst", zstd(&text)),
        ("bzip2", "a.bz2", bzip2(&text)),
    ];
    for (kind, name, bytes) in files {
        for length in [0, 1, 5, 100, bytes.len() / 2, bytes.len() - 1] {
            let message = folder.refusal(load(folder.write(name, &bytes[..length])));
            assert!(message.starts_with(name), "{message}");
            assert!(
                message.contains(&format!(": the {kind} data is cut short or damaged")),
                "{length}: {message}"
            );
        }
    }
}

#[test]
fn data_that_cannot_be_trained_on_is_refused() {
    let folder = Folder::new();
    assert_eq!(folder.refusal(load(folder.write("a", "# nothing\n"))), "a: the data has no rows");
    assert_eq!(
        folder.refusal(load(folder.write("b", "x 1:1\nx 2:1\n"))),
        "b: every row has the label `x`, and a classifier needs at least two classes"
    );
    assert_eq!(folder.refusal(load(folder.path().join("c"))), "c: no such file or folder");
    let empty = folder.write("d/_SUCCESS", "").parent().unwrap().to_owned();
    assert_eq!(folder.refusal(load(empty)), "d: the folder has no data files");
    let twice = [folder.path().join("b"), folder.path().join("d/../b")];
    assert_eq!(
        folder.refusal(ingest(&twice, &IngestOptions::default())),
        "d/../b: the file is given twice"
    );
    folder.write("e/1", "x 1:1\n");
    folder.write("e/2", "y\tsome words\n");
    assert!(
        folder.refusal(load(folder.path().join("e"))).starts_with("e: some files hold raw text")
    );
}

#[test]
fn a_table_is_not_taken_for_labels_or_for_words() {
    let (folder, usual) = (Folder::new(), ReadOptions::default());
    let first_label = ReadOptions { first_label: true, ..ReadOptions::default() };
    let numeric = "the row looks like a table of numbers, not text";
    for (table, options, complaint) in [
        ("a,0.5,1\nb,1.5,0\n", &usual, "a:1: `a,0.5,1` looks like a line of CSV"),
        ("a;0.5;1\nb;1.5;0\n", &usual, "a:1: `a;0.5;1` looks like a line of CSV"),
        ("0,5,1\n1,7,0\n", &first_label, "a: no row has a feature, so the file may be CSV"),
        ("a\t0.5\t-1\nb\t1.5\t0\n", &usual, &format!("a:1: {numeric}")),
        ("kind\tx\ty\na\t0.5\t-1\nb\t1.5\t0\n", &usual, &format!("a:2: {numeric}")),
    ] {
        let message = folder.refusal(load_with(folder.write("a", table), options));
        assert!(message.starts_with(complaint), "{message}");
    }
    let words = "a\t1984\t9.5\nb\t1984\t7\n";
    let insisting = ReadOptions { format: Format::Tsv, ..ReadOptions::default() };
    assert!(load_with(folder.write("a", words), &insisting).is_ok());
    assert!(load(folder.write("a", "a\t101 2023\nb\t101 55\n")).is_ok());
}

#[test]
fn a_least_count_that_drops_every_feature_is_refused() {
    let folder = Folder::new();
    assert_eq!(
        folder.refusal(load(folder.write("a", "x\tred cup\ny\tblue ball\n"))),
        "a: no feature is in 2 rows or more, so none is left; lower --min-count"
    );
}

#[test]
fn a_huge_zstd_window_is_not_called_damage() {
    let (folder, mut long) = (Folder::new(), zstd::Encoder::new(Vec::new(), 1).unwrap());
    long.window_log(28).unwrap();
    long.write_all(b"a 1:1\nb 2:1\n").unwrap();
    let message = folder.refusal(load(folder.write("a", long.finish().unwrap())));
    assert!(message.starts_with("a: its zstd window is over 128 MiB"), "{message}");
}

#[test]
fn an_endless_line_is_refused_before_it_fills_memory() {
    let parser =
        Parser::from_reader(&Piece::whole("a", 0), std::io::repeat(b'1'), &ReadOptions::default());
    let error = parser.unwrap().with_longest_line(1 << 20).next_chunk(1, 8).unwrap_err();
    assert_eq!(error.message, "a:1: the line is longer than 1.0 MiB");
}

#[test]
fn a_scratch_folder_that_cannot_be_written_is_named() {
    let folder = Folder::new();
    let spill = Spill { folder: folder.path().join("gone"), memory_bytes: 0, resident_bytes: 0 };
    let options = IngestOptions { spill: Some(spill), ..IngestOptions::default() };
    let error = ingest(&[folder.write("a", synthetic(50))], &options).err().unwrap();
    assert!(
        error.message.starts_with("scratch file in") && error.message.contains("gone"),
        "{error}"
    );
}

#[test]
fn more_features_than_the_memory_can_count_are_refused() {
    let folder = Folder::new();
    let rows: String = (0..1_000_000).map(|i| format!("{} {i}:1\n", i % 2)).collect();
    let paths = [folder.write("a", rows)];
    let within = |memory_bytes| {
        let spill = Spill { folder: folder.path().into(), memory_bytes, resident_bytes: 0 };
        ingest(&paths, &IngestOptions { spill: Some(spill), ..IngestOptions::default() })
    };
    assert_eq!(within(16 << 20).err().unwrap().kind, ErrorKind::NoCapacity);
    assert_eq!(within(64 << 20).unwrap().hash(), load(&paths[0]).unwrap().hash());
}

#[test]
fn bad_rows_in_memory_are_named_and_a_cut_file_of_them_is_refused() {
    let labels = ["a".to_owned(), "b".to_owned()];
    let good = CsrRows {
        index_names: &[],
        row_starts: &[0, 1, 2],
        indices: &[0, 1],
        values: &[1.0, 2.0],
        labels: &labels,
        row_labels: &[0, 1],
        weights: None,
    };
    let folder = Folder::new();
    for (rows, complaint) in [
        (CsrRows { values: &[1.0, f32::NAN], ..good }, "row 1: index 1 has the value NaN"),
        (CsrRows { row_starts: &[0, 1, 3], ..good }, "row 1: the arrays do not fit together"),
        (CsrRows { row_labels: &[], ..good }, "row 0: the row has no label"),
        (CsrRows { weights: Some(&[f32::NAN, 1.0]), ..good }, "row 0: the weight NaN"),
    ] {
        let refusal = folder.refusal(ingest_rows(rows, &IngestOptions::default()));
        assert!(refusal.starts_with(complaint) && !refusal.contains(SKIP_ADVICE), "{refusal}");
    }
    let mut bytes = Vec::new();
    good.write_to(&mut bytes).unwrap();
    for length in 16..bytes.len() {
        assert!(
            folder.refusal(load(folder.write("a", &bytes[..length]))).ends_with("is cut short")
        );
    }
}

#[test]
fn sections_that_are_repeated_missing_or_mixed_up_are_refused() {
    let text = synthetic(100);
    let mut parser =
        Parser::from_reader(&Piece::whole("a", 0), &text[..], &ReadOptions::default()).unwrap();
    let chunks = [parser.next_chunk(usize::MAX, BUCKETS).unwrap().unwrap()];
    let steps = Steps::after_parsing(&chunks, parser.finish(), &ReadOptions::default()).unwrap();
    let scatterer = Scatterer::new(Numbering::from_bytes(&steps.numbering).unwrap());
    let ranks = sections_of(&steps.shards, 0).unwrap();
    let error = scatterer.scatter(&chunks[0].bytes, &ranks[1..]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Damaged);
    let stats = steps.catalogue.stats();
    let section_of = |block| section(&steps.runs[0], block).unwrap();
    let with_first_block_of = |sections: &[&[u8]]| {
        let mut rows = vec![assemble(stats, sections.to_vec(), None)?.rows()];
        for block in 1..stats.shape.example_blocks {
            rows.push(assemble(stats, [section_of(block)], None)?.rows());
        }
        check_row_count(stats.shape, rows.into_iter().map(|rows| rows as u64))
    };
    let [first, second] = [0, 1].map(section_of);
    assert!(with_first_block_of(&[first]).is_ok());
    for sections in [&[first, first][..], &[first, second], &[]] {
        assert_eq!(with_first_block_of(sections).unwrap_err().kind, ErrorKind::Damaged);
    }
}
