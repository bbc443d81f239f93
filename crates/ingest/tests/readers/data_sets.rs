//! What is decided once for a whole data set: its files' versions, their line ends and their format.

use std::{
    fs::{self, File, Permissions},
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use rotamax_base::Result;
use rotamax_features::RowReader;
use rotamax_ingest::{Dataset, Parser};
use rotamax_sources::{Piece, ReadOptions, cut_pieces, list_parts};
use serde_json::json;

use crate::{Folder, gzip, load, load_bytes, load_with, tables::options, upload};

const LINES: &str = "a\tred cup\nb\tred ball\na\tblue cup\nb\tblue ball\n";
pub const CHANGED: &str = "the file changed while it was being read";

/// The label of each row that a model is given.
pub fn asked(data: &Dataset, path: &Path) -> Result<Vec<String>> {
    let (mut reader, mut labels) = (RowReader::open(&[path], data.catalogue())?, Vec::new());
    while reader.next_row()?.is_some() {
        labels.push(reader.raw_row().label.clone());
    }
    Ok(labels)
}

/// Checks that the files give these rows on one machine, and when they are cut and uploaded.
pub fn check(path: &Path, read: &ReadOptions, expected: &Dataset) {
    assert_eq!(load_with(path, read).map(|it| it.hash()), Ok(expected.hash()), "{path:?}");
    for piece_bytes in [7, 1 << 20] {
        assert_eq!(upload(path, piece_bytes, 99, read), Ok(expected.hash()), "{path:?}");
    }
}

#[test]
fn lines_may_end_in_a_carriage_return_alone() {
    let (folder, read) = (Folder::new(), ReadOptions::default());
    for (name, text) in [
        ("a.csv", format!("label\ttext\tsku\n{}", LINES.replace('\n', "\t7\n")).replace('\t', ",")),
        ("a.tsv", LINES.to_owned()),
        ("a.txt", "__label__a red\n__label__b red\n__label__a blue\n__label__b red".to_owned()),
        ("a", "a 1:1 # first\nb 2:1\na 1:2\nb 2:3\n".to_owned()),
    ] {
        let (expected, returns) = (load_bytes(name, &text), text.replace('\n', "\r"));
        for path in
            [folder.write(name, &returns), folder.write(&format!("{name}.gz"), gzip(&returns))]
        {
            check(&path, &read, &expected);
            assert_eq!(asked(&expected, &path).unwrap(), ["a", "b", "a", "b"], "{name}");
        }
    }
    let expected = load_bytes("a.tsv", LINES);
    let in_quotes = "label,text\ra,\"red\ncup\"\rb,\"red\rball\"\ra,blue cup\r\nb,blue ball\r";
    check(&folder.write("b.csv", in_quotes), &read, &expected);
    // In a file that has line feeds, a carriage return is white space.
    check(&folder.write("b.tsv", LINES.replace(' ', "\r")), &read, &expected);
}

#[test]
fn rows_behind_the_other_kind_of_line_end_are_not_skipped_as_one() {
    let folder = Folder::new();
    for (name, first, row) in [
        ("a.csv", "label,text", "a,red cup"),
        ("a.tsv", "b\tred", "a\tred cup"),
        ("a.svm", "b 1:1", "a 1:1 # a cup"),
    ] {
        let path = folder.write(name, format!("{first}\n{}\n", format!("{row}\r").repeat(5)));
        let message = folder.refusal(load_with(path, &options(json!({"max_bad_rows": 9}))));
        assert!(message.starts_with(&format!("{name}:2: some lines end in a carr")), "{message}");
    }
    let (stated, lines) = (options(json!({"format": "tsv"})), |rows| {
        folder.write("a.tsv", format!("{LINES}{}\n", "a\tred cup\r".repeat(rows)))
    });
    assert!(folder.refusal(load(lines(5))).contains("--format tsv"));
    assert!(load_with(lines(5), &stated).is_ok());
    assert!(folder.refusal(load_with(lines(300), &stated)).contains("some lines end in a carr"));
}

#[test]
fn a_file_without_evidence_has_the_format_of_the_others() {
    let read = options(json!({"ngrams": 1}));
    for odd in ["#new\tred cup\n#sale\tred\n", "c#\tred cup\nc#\tred\n", "a\t\nb\t\n", "", "\n \n"]
    {
        let expected = load_with(Folder::new().write("a.tsv", format!("{odd}{LINES}")), &read);
        for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
            let (folder, bytes) = (Folder::new(), |text: &str, is_packed| match is_packed {
                true => gzip(text),
                false => text.into(),
            });
            folder.write("part-0", bytes(odd, first));
            folder.write("part-1", bytes(LINES, second));
            check(folder.path(), &read, expected.as_ref().unwrap());
        }
    }
    let folder = Folder::new();
    folder.write("part-0", "#made\tby hand\n");
    folder.write("part-1", "a 1:1\nb 2:1\n");
    check(folder.path(), &ReadOptions::default(), &load_bytes("a", "a 1:1\nb 2:1\n"));
}

#[test]
fn a_header_with_the_named_columns_outweighs_rows_that_look_like_another_format() {
    let folder = Folder::new();
    let read = options(json!({"label_column": "topic", "text_column": "title"}));
    for rows in [
        "__label__a\tred cup\n__label__b\tred ball\n".repeat(3),
        "a\t12:00 13:00\nb\t12:00 14:30\n".repeat(3),
    ] {
        let table = format!("topic\ttitle\n{rows}");
        let commas = table.replace('\t', ",");
        let expected = load_with(folder.write("a.csv", &commas), &read).unwrap();
        let labels = Vec::from_iter(rows.lines().map(|row| row.split_once('\t').unwrap().0));
        for path in [
            folder.write("a.tsv", &table),
            folder.write("000000_0", format!("\u{feff}{commas}")),
            folder.write("a.gz", gzip(&table)),
        ] {
            check(&path, &read, &expected);
            assert_eq!(asked(&expected, &path).unwrap(), labels, "{path:?}");
        }
        // Without the header, such a model still reads fastText's lines.
        let lines = folder.write("b", "__label__a red,title\n__label__b red\n");
        assert_eq!(asked(&expected, &lines).unwrap(), ["a", "b"]);
    }
}

#[test]
fn lines_that_all_start_with_a_hash_are_text_unless_libsvm_follows() {
    let tagged = "#new\tred cup\n#sale\tred ball\n".repeat(1000);
    assert_eq!(load_bytes("a", &tagged).catalogue().labels(), ["#new", "#sale"]);
    assert_eq!(load_bytes("a", tagged + "a 1:1\nb 2:1\n").catalogue().labels(), ["a", "b"]);
}

#[test]
fn a_header_that_names_the_default_columns_makes_a_table_of_any_file() {
    let (folder, expected) = (Folder::new(), load_bytes("a.tsv", LINES));
    let table = format!(
        "id\tlabel\ttext\n{}",
        String::from_iter(LINES.lines().map(|it| format!("7\t{it}\n")))
    );
    check(&folder.write("a.tsv", &table), &ReadOptions::default(), &expected);
    check(&folder.write("a.txt", table.replace('\t', ",")), &ReadOptions::default(), &expected);

    let of_table = load(folder.write("a.csv", &table)).unwrap();
    for model in [&expected, &of_table] {
        assert_eq!(asked(model, &folder.write("q.tsv", &table)).unwrap(), ["a", "b", "a", "b"]);
        for query in ["row_id\ttext\tsource\n1\tred cup\tweb\n", "row_id\ttext\n1\tred cup\n"] {
            assert_eq!(asked(model, &folder.write("q.tsv", query)).unwrap(), [""], "{query}");
        }
        for lines in ["a\tred\tcup\n", "label\ttext\na\tred\tcup\n"] {
            assert_eq!(asked(model, &folder.write("q.tsv", lines)).unwrap(), ["a"], "{lines}");
        }
    }
}

/// Rows as pandas writes them with tabs, and two lines that are not properly quoted.
const QUOTED: &str = "\"27\"\"\"\tred cup\nb\t\"red \"\"ball\"\"\"\n\"27\"\"\"\t\"blue\tcup\"\n\
                      9\"\t\"blue ball\n\"b\"\t\"red\" ball\n";

#[test]
fn a_table_of_label_and_text_loses_its_quotes_however_it_is_cut() {
    let folder = Folder::new();
    let wider = String::from_iter(QUOTED.lines().map(|it| format!("7\t{it}\n")));
    let expected = load_bytes("a.tsv", format!("id\tlabel\ttext\n{wider}"));
    let labels = ["27\"", "b", "27\"", "9\"", "b"];
    let table = format!("label\ttext\n{QUOTED}");
    for (name, bytes, keys) in [
        ("a.tsv", table.clone().into(), json!({})),
        ("a", format!("\u{feff}{table}").replace('\n', "\r\n").into(), json!({})),
        ("a.gz", gzip(&table), json!({})),
        ("a.tsv", table.clone().into(), json!({"format": "tsv"})),
        ("a.csv", table.clone().into(), json!({"format": "tsv"})),
    ] {
        let path = folder.write(name, bytes);
        check(&path, &options(keys), &expected);
        assert_eq!(asked(&expected, &path).unwrap()[..], labels, "{name}");
    }
    assert_eq!(asked(&expected, &folder.write("bare.tsv", QUOTED)).unwrap()[..], labels);
}

#[test]
fn a_label_loses_its_quotes_whether_or_not_its_text_needs_any() {
    let rows = "\"27\"\"\"\t\"red\"\n\"27\"\"\"\t\"a \"\"red\"\" cup\"\nb\tball\n";
    assert_eq!(load_bytes("a.tsv", rows.repeat(2)).catalogue().labels(), ["27\"", "b"]);
}

#[test]
fn a_new_model_whose_texts_have_doubled_quotes_reads_its_own_file_as_training_did() {
    let (folder, read) = (Folder::new(), options(json!({"char_ngrams": "2-4", "min_count": 1})));
    let path = folder.write("code.tsv", "a\t\"x = \"\"\"\"\"\nb\tball\n");
    let data = load_with(&path, &read).unwrap();
    let model = data.catalogue();
    let row = RowReader::open(&[&path], model).unwrap().next_row().unwrap().unwrap();
    assert_eq!(row.features, model.encode_json(&json!({"text": "x = \"\""})).unwrap().features);
}

#[test]
fn quoted_lines_mean_the_same_in_a_file_without_the_header() {
    let (folder, read) = (Folder::new(), ReadOptions::default());
    let rows = format!("{QUOTED}\"c\"\t\"red\"\n");
    let whole = load_bytes("a.tsv", format!("label\ttext\n{rows}{rows}"));
    assert_eq!(whole.catalogue().labels(), ["27\"", "9\"", "b", "c"]);
    check(&folder.write("bare.tsv", rows.repeat(2)), &read, &whole);
}

/// Rows as Arrow writes them with tabs.
const ALL_QUOTED: &str = "\"a\"\t\"red cup\"\n\"27\"\"\"\t\"blue\"\n\"a\"\t\"9\"\" cup\"\n";

#[test]
fn fully_quoted_lines_mean_the_same_in_a_file_without_the_header() {
    let (folder, read) = (Folder::new(), options(json!({"char_ngrams": "2-4", "min_count": 1})));
    // No library wrote the last text, but its label is still the same.
    let rows = format!("{ALL_QUOTED}\"a\"\t\"9\" cup\"\n");
    let whole = folder.write("a.tsv", format!("\"label\"\t\"text\"\n{rows}"));
    let (whole, bare) = (load_with(whole, &read).unwrap(), folder.write("bare.tsv", &rows));
    assert_eq!(whole.catalogue().labels(), ["27\"", "a"]);
    check(&bare, &read, &whole);
    assert_eq!(asked(&whole, &bare).unwrap(), ["a", "27\"", "a", "a"]);
    let features = |row| whole.catalogue().encode_json(&row).unwrap().features;
    assert_eq!(features(json!("\"a\"\t\"cup\"")), features(json!({"text": "cup"})));
    assert_eq!(features(json!("a\t\"cup\"")), features(json!({"text": "\"cup\""})));
}

#[test]
fn a_blank_line_of_libsvm_is_answered_but_not_evaluated() {
    let (data, folder) = (load_bytes("a", "a 1:1\nb 2:1\n"), Folder::new());
    let path = folder.write("q", "\na 1:1\n \r\n# a comment\nb 2:1\n");
    assert_eq!(asked(&data, &path).unwrap(), ["", "a", "", "b"]);
    let mut reader = RowReader::open(&[path], data.catalogue()).unwrap().labelled();
    assert_eq!(std::iter::from_fn(|| reader.next_row().unwrap()).count(), 2);
}

#[test]
fn a_blank_line_of_raw_text_is_answered_but_not_evaluated() {
    let (data, folder) = (load_bytes("a", "a\tred\nb\tred\n"), Folder::new());
    for rows in ["a\tred\n\nb\tred\n \n", "__label__a red\n\n__label__b red\n \n"] {
        let path = folder.write("q", rows);
        assert_eq!(asked(&data, &path).unwrap(), ["a", "", "b", ""]);
        let mut reader = RowReader::open(&[path], data.catalogue()).unwrap().labelled();
        assert_eq!(std::iter::from_fn(|| reader.next_row().unwrap()).count(), 2);
    }
}

/// Rows that differ from those of another label only in one row, which is in no file's sample.
pub fn rows_with(label: &str) -> String {
    format!("label,text\n{}{label},red\n{}", "a,red\n".repeat(2000), "b,red\n".repeat(18_000))
}

/// Writes a file whose time is not that of any file which is written later.
pub fn write_old(path: &Path, text: &str) {
    fs::write(path, text).unwrap();
    File::open(path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
}

fn parse(piece: &Piece, meanwhile: impl FnOnce()) -> Result<()> {
    let mut parser = Parser::open(piece, &ReadOptions::default())?;
    meanwhile();
    while parser.next_chunk(1 << 20, 8)?.is_some() {}
    Ok(())
}

#[test]
fn a_file_that_changes_after_it_was_listed_is_refused() {
    let replace = |path: &Path| {
        fs::write(path.with_extension("new"), rows_with("y")).unwrap();
        fs::rename(path.with_extension("new"), path).unwrap();
    };
    let overwrite = |path: &Path| fs::write(path, rows_with("y")).unwrap();
    let append = |path: &Path| {
        File::options().append(true).open(path).unwrap().write_all(b"a,red\n").unwrap();
    };
    let changes = [(replace as fn(&Path), false), (overwrite, true), (append, true)];
    for (change, is_in_place) in changes {
        for piece_bytes in [50_000, u64::MAX] {
            let folder = Folder::new();
            let path = folder.path().join("a.csv");
            write_old(&path, &rows_with("x"));
            let piece = cut_pieces(&list_parts(&[&path]).unwrap(), piece_bytes).remove(0);
            let mut sending = piece.open().unwrap();

            // A file that is open goes on being the old one, unless it is written to.
            assert_eq!(parse(&piece, || change(&path)).is_err(), is_in_place);
            assert_eq!(sending.read_to_end(&mut Vec::new()).is_err(), is_in_place);
            for refused in [parse(&piece, || ()), piece.open().map(drop)] {
                assert!(folder.refusal(refused).starts_with(&format!("a.csv: {CHANGED}")));
            }
        }
    }
}

#[test]
fn an_overwrite_that_puts_the_time_back_is_noticed_and_other_touches_do_no_harm() {
    fn overwrite(path: &Path, label: &str) {
        let time = fs::metadata(path).unwrap().modified().unwrap();
        let mut file = File::options().write(true).open(path).unwrap();
        file.write_all(rows_with(label).as_bytes()).and_then(|()| file.set_modified(time)).unwrap();
    }
    let rename_and_back = |path: &Path| {
        fs::rename(path, path.with_extension("away")).unwrap();
        fs::rename(path.with_extension("away"), path).unwrap();
    };
    let touches = [
        ((|path| overwrite(path, "y")) as fn(&Path), false),
        (|path| overwrite(path, "x"), true),
        (|path| fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap(), true),
        (|path| fs::hard_link(path, path.with_extension("link")).unwrap(), true),
        (rename_and_back, true),
    ];
    for (touch, is_harmless) in touches {
        let folder = Folder::new();
        let path = folder.path().join("a.csv");
        write_old(&path, &rows_with("x"));
        // The next `ctime` must differ, even where the clock of the file system is coarse.
        std::thread::sleep(Duration::from_millis(30));
        let pieces = cut_pieces(&list_parts(&[&path]).unwrap(), 50_000);
        let on_a_node = || {
            let piece = Piece { reads: Default::default(), ..pieces[2].clone() };
            let mut parser = Parser::open(&piece, &ReadOptions::default()).unwrap();
            while parser.next_chunk(1 << 20, 8).unwrap().is_some() {}
            parser.was_touched()
        };
        parse(&pieces[0], || ()).unwrap();
        assert!(!on_a_node());
        touch(&path);
        assert!(on_a_node());
        assert_eq!(pieces[1].open().unwrap().read_to_end(&mut Vec::new()).is_ok(), is_harmless);
        match parse(&pieces[2], || ()) {
            Ok(()) => assert!(is_harmless),
            refused => assert!(!is_harmless && folder.refusal(refused).contains(CHANGED)),
        }
    }
}

#[test]
fn labels_and_categories_that_are_different_numbers_stay_apart() {
    let codes = ["0", "20240101120000.000001", "20240101120000.000002", "3E-401", "3E-402"];
    let table = String::from_iter(codes.map(|code| format!("{code},{code}\n")));
    let (folder, read) = (Folder::new(), options(json!({"category_column": "x", "min_count": 1})));
    let data = load_with(folder.write("a.csv", format!("label,x\n{table}")), &read).unwrap();
    assert_eq!(data.catalogue().labels(), codes);
    assert_eq!(data.catalogue().shape().features, 5);
}

#[test]
fn a_tiny_decimal_is_one_label_with_or_without_an_exponent() {
    let folder = Folder::new();
    let path = folder.write("a.svm", "0.00000010 1:1\n1.10 2:1\n0.0000010 2:1\n");
    let new = load_bytes("a.svm", "1.0E-7 1:1\n1.10 2:1\n0.0000010 2:1\n");
    assert_eq!(new.catalogue().labels(), ["0.0000001", "0.0000010", "1.10"]);
    check(&path, &ReadOptions::default(), &new);
    assert_eq!(rotamax_sources::standard_label("0.00000010"), "0.0000001");
    assert_eq!(new.catalogue().class_of("0.00000010"), Some(0));
}

#[test]
fn a_path_through_a_link_and_back_may_name_another_file() {
    let folder = Folder::new();
    let (here, there) =
        (folder.write("here/a.tsv", LINES), folder.write("there/a.tsv", "a\tred\n"));
    fs::create_dir(folder.path().join("there/deep")).unwrap();
    std::os::unix::fs::symlink("../there/deep", here.with_file_name("link")).unwrap();
    let through_link = here.with_file_name("link/../a.tsv");
    for paths in [[&here, &through_link], [&through_link, &here]] {
        assert_eq!(Vec::from_iter(list_parts(&paths).unwrap().iter().map(|it| it.bytes)), [44, 6]);
    }
    let twice = list_parts(&[&there, &there.with_file_name("deep/../a.tsv")]);
    assert!(folder.refusal(twice).contains("given twice"));
}

#[test]
fn one_of_many_files_may_well_start_with_a_rare_label_and_one_word() {
    let folder = Folder::new();
    for part in 0..50 {
        let label = |row| if row == part { format!("rare{part}") } else { format!("c{}", row % 2) };
        let rows = (0..200).map(|row| format!("{}\tw{}\n", label(row), row % 2));
        folder.write(&format!("part-{part}.tsv"), String::from_iter(rows));
    }
    assert_eq!(load(folder.path()).unwrap().catalogue().shape().rows, 10_000);
}

#[test]
fn the_pieces_within_a_long_line_do_not_each_read_the_rest_of_it() {
    use std::io::Read;

    use rotamax_sources::{cut_pieces, list_parts};

    let bytes_read = || -> usize {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let (folder, long) = (Folder::new(), "x".repeat(32 << 20));
    for (name, head) in [("a.svm", "1 1:1\n"), ("a.csv", "label,text\n"), ("a.tsv", "a\tb\n")] {
        let text = format!("{head}{}{long}\n{head}", head.trim_end());
        let part = list_parts(&[folder.write(name, &text)]).unwrap().remove(0);
        for part in [part.clone(), part.read_by_any_model()] {
            let (mut joined, before) = (String::new(), bytes_read());
            for piece in cut_pieces(&[part], 512 << 10) {
                let mut own = String::new();
                piece.open().unwrap().read_to_string(&mut own).unwrap();
                let has_header = piece.as_table && piece.range.is_some_and(|it| it.0 > 0);
                joined += &own[if has_header { head.len() } else { 0 }..];
            }
            assert!(joined == text, "{name}");
            let times = (bytes_read() - before) / text.len();
            assert!(times < 20, "{name} was read {times} times");
        }
    }
}

#[test]
fn a_row_that_is_bad_for_its_weight_is_not_among_the_held_out_rows() {
    let rows = |label: &str, weights: &[&str]| {
        let rows = (0..300).zip(weights.iter().cycle());
        String::from_iter(rows.map(|(row, weight)| format!("{label},{label}{row},{weight}\n")))
    };
    let (good, bad) = (rows("a", &["1"]) + &rows("b", &["2"]), rows("c", &["", "-1", "x"]));
    let folder = Folder::new();
    let path = folder.write("a.csv", format!("label,text,w\n{good}{bad}"));
    let (weight_column, max_bad_rows) = (Some("w".into()), Some(300));
    let read = ReadOptions { weight_column, max_bad_rows, hold_out: Some(3), ..Default::default() };
    let data = load_with(&path, &read).unwrap();
    let count =
        |mut rows: RowReader| std::iter::from_fn(|| rows.next_row().unwrap()).count() as u64;
    let open = || RowReader::open(&[&path], data.catalogue()).unwrap();
    assert_eq!(data.catalogue().shape().rows + count(open().only_held_out()), 600);
    // Rows that are not the training data's need no weight.
    assert_eq!(count(open().labelled()), 900);
}
