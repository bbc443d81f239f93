use rotamax_features::RowReader;
use rotamax_sources::ReadOptions;

use crate::{Folder, load, load_bytes, load_with, rows_of};

const PLAIN: &str = "1 1:0.5 7:2\n3 2:-1\n-1\n";

#[test]
fn rows_arrive_as_they_were_written() {
    assert_eq!(rows_of(&load_bytes("a", PLAIN)), ["-1", "1 1:0.5 7:2", "3 2:-1"]);
}

#[test]
fn other_spellings_of_the_same_rows_are_the_same_data() {
    let expected = load_bytes("a", PLAIN).hash();
    for spelling in [
        "1 1:0.5 7:2\r\n3 2:-1\r\n-1\r\n",
        "1 1:0.5 7:2\n3 2:-1\n-1",
        "\u{feff}1 1:0.5 7:2\n3 2:-1\n-1\n",
        "# made by hand\n\n1 1:0.5 7:2 # 9:9\n   \n3 2:-1#x\n-1 # empty\n",
        "1 qid:4 1:0.5 7:2\n3 qid:4 2:-1\n-1 qid:5\n",
        "1 7:2 1:0.5\n3 2:-1 5:0 6:-0.0\n-1 9:0\n",
        "+1 1:.5 7:2.\n3.0 2:-1e0\n-1.000e+00\n",
        " 1\t1:5E-1  7:+2 \n3\t2:-1\t\n-1 \n",
        "3 7 3\n1 1:0.5 7:2\n3 2:-1\n-1\n",
        "1 01:0.50000000000000000000000001 7:2\n3 2:-1\n-1\n",
    ] {
        assert_eq!(load_bytes("a", spelling).hash(), expected, "{spelling:?}");
    }
}

#[test]
fn labels_keep_their_names_and_numbers_sort_as_numbers() {
    let data = load_bytes("a", "b\n10\n007\n1.10\n1.1\n9\nA:x 1:1\n-2\n7\nçà\n");
    assert_eq!(
        data.catalogue().labels(),
        ["-2", "007", "7", "9", "10", "1.1", "1.10", "A:x", "b", "çà"]
    );
}

#[test]
fn only_features_that_occur_take_room_and_frequent_ones_come_first() {
    let data = load_bytes("a", "a 0:1 2000000000:1\nb 2000000000:1 18446744073709551615:3\n");
    assert_eq!(data.catalogue().feature_keys(), [2_000_000_000, 0, u64::MAX]);
    assert!(data.catalogue().memory_bytes() < 1000);
    assert_eq!(rows_of(&data)[1], "b 2000000000:1 18446744073709551615:3");
}

#[test]
fn statistics_cover_weights_and_take_the_median_norm() {
    let data = load_bytes("a", "a cost:0.25 1:2\na 1:1000\nb cost:3 1:1 2:1\nb\nb\nb\n");
    let stats = data.catalogue().stats();
    let classes: Vec<_> = stats.classes.iter().map(|class| (class.rows, class.weight)).collect();
    assert_eq!((classes, stats.typical_norm), (vec![(2, 1.25), (4, 6.0)], 4.0));
    assert_eq!((stats.shape.rows, stats.shape.nonzeros), (6, 4));
    assert!(rows_of(&data).contains(&"a*0.25 1:2".to_owned()));
}

#[test]
fn a_very_long_row_is_kept_whole() {
    let pairs: String = (1..=300_000).map(|index| format!(" {index}:{index}")).collect();
    assert_eq!(rows_of(&load_bytes("a", format!("a{pairs}\nb 1:1\n")))[0], format!("a{pairs}"));
}

#[test]
fn the_first_of_several_labels_can_be_asked_for() {
    let options = ReadOptions { first_label: true, ..ReadOptions::default() };
    let data = load_with(Folder::new().write("a", "5,2 1:1\n3 2:1\n"), &options).unwrap();
    assert_eq!(rows_of(&data), ["3 2:1", "5 1:1"]);
}

#[test]
fn several_labels_may_have_spaces_after_their_commas() {
    let (folder, options) =
        (Folder::new(), ReadOptions { first_label: true, ..Default::default() });
    let path = folder.write("a", "5, 2, 14 1:1\n3 2:1\n7, 1\n");
    assert_eq!(rows_of(&load_with(&path, &options).unwrap()), ["3 2:1", "5 1:1", "7"]);
    assert!(folder.refusal(load(path)).starts_with("a:1: the row has several labels"));
}

#[test]
fn folders_are_read_without_their_bookkeeping() {
    let folder = Folder::new();
    folder.write("day=1/part-2", "1 1:0.5 7:2\n");
    folder.write("day=1/part-10", "3 2:-1\n");
    folder.write("day=1/part-11", "");
    folder.write("day=2/part-0", "-1\n");
    for junk in ["_SUCCESS", "day=1/.part-2.crc", "_temporary/0/part-0"] {
        folder.write(junk, "\0junk");
    }
    assert_eq!(load(folder.path()).unwrap().hash(), load_bytes("a", PLAIN).hash());
}

#[test]
fn queries_keep_their_order_and_may_lack_labels() {
    let (data, folder) = (load_bytes("a", PLAIN), Folder::new());
    let paths = [folder.write("z", "7:1 8:1\n"), folder.write("a", "new 2:4\n3 1:1\n")];
    let mut reader = RowReader::open(&paths, data.catalogue()).unwrap();
    let mut seen = Vec::new();
    while let Some(row) = reader.next_row().unwrap() {
        seen.push((reader.raw_row().label.clone(), row.class, row.features, row.values));
    }
    let [seven, two, one] = [7, 2, 1].map(|index| data.catalogue().feature_of(index).unwrap());
    let expected = [("", None, seven, 1.0), ("new", None, two, 4.0), ("3", Some(2), one, 1.0)];
    assert_eq!(seen, expected.map(|(label, class, f, v)| (label.into(), class, vec![f], vec![v])));
}
