//! The order of the rows changes nothing, and copies of a row are shuffled like any other rows.

use rotamax_ingest::Dataset;
use rotamax_kernel::mix;
use rotamax_sources::ReadOptions;

use crate::{Folder, load_bytes, load_with, load_words, upload};

/// Makes `count` lines. A tenth of them are copies of one line, and another tenth are copies of a
/// few hundred. Some share their features but not their label.
fn lines(count: u64, line: impl Fn(u64, u64) -> String) -> Vec<String> {
    let line_of = |row: u64| match row % 10 {
        0 => line(0, 0),
        1 => line(mix(row) % 7, mix(row + 1) % 40),
        _ => line(mix(row) % 7, row),
    };
    (0..count).map(line_of).collect()
}

/// Reads the lines in three orders, each with other cuts between files, pieces and chunks.
pub(crate) fn assert_order_changes_nothing(
    extension: &str,
    header: &str,
    read: &ReadOptions,
    lines: &[String],
) {
    let mut hashes = Vec::new();
    let orders: [fn(&mut [String]); 3] = [
        |_| {},
        |lines| lines.sort(),
        |lines| (1..lines.len()).for_each(|at| lines.swap(at, mix(at as u64) as usize % at)),
    ];
    for (reorder, files) in orders.into_iter().zip([1, 3, 7]) {
        let (folder, mut lines) = (Folder::new(), lines.to_vec());
        reorder(&mut lines);
        for (file, lines) in lines.chunks(lines.len().div_ceil(files)).enumerate() {
            folder.write(&format!("{file}.{extension}"), header.to_owned() + &lines.concat());
        }
        hashes.push(load_with(folder.path(), read).unwrap().hash());
        hashes.push(upload(folder.path(), 90_000 / files as u64, 200_000 / files, read).unwrap());
    }
    assert!(hashes.iter().all(|hash| *hash == hashes[0]), "{hashes:?}");
}

#[test]
fn numbered_features_give_one_data_set_in_any_order() {
    let line = |class, row: u64| {
        let (weight, tiny, large) = (1 + row % 3, mix(row) % 90, mix(row + 1) % 5000);
        format!("{class} cost:{weight} 1:0.0000{tiny} 2:{large} {}:1\n", 3 + row % 500)
    };
    assert_order_changes_nothing("svm", "", &ReadOptions::default(), &lines(9000, line));
}

#[test]
fn so_does_text() {
    let line = |class, row: u64| format!("c{class}\tw{} w{} only{row}\n", row % 50, row % 700);
    assert_order_changes_nothing("tsv", "", &ReadOptions::default(), &lines(9000, line));
}

#[test]
fn so_does_a_table() {
    let line = |class, row: u64| {
        format!("c{class},w{} w{},b{},{}\n", row % 50, row % 700, row % 31, mix(row) % 3000)
    };
    let read = ReadOptions {
        text_columns: vec!["title".into()],
        category_columns: vec!["brand".into()],
        number_columns: vec!["price".into()],
        ..ReadOptions::default()
    };
    assert_order_changes_nothing("csv", "label,title,brand,price\n", &read, &lines(9000, line));
}

/// For each example block, whether each of its rows has the first class.
fn rows_of_first_class(data: &Dataset) -> Vec<Vec<bool>> {
    let block = |index| data.block(index).unwrap().iter().map(|row| row.class == 0).collect();
    (0..data.catalogue().shape().example_blocks).map(block).collect()
}

#[test]
fn copies_of_a_row_neither_fill_a_block_nor_come_in_runs() {
    // The rows of `b` differ only in a word that is too rare to keep.
    let others = String::from_iter((0..100_000).map(|row| format!("b\tmug sku{row}\n")));
    let folder = Folder::new();
    let path = folder.write("rows.tsv", "a\tred spade\n".repeat(100_000) + &others);
    let blocks = rows_of_first_class(&crate::load_words(path));
    let mean_rows = 200_000.0 / blocks.len() as f64;
    for block in blocks {
        let copies = block.iter().filter(|&&is_copy| is_copy).count();
        for rows in [copies, block.len() - copies] {
            assert!((rows as f64 / mean_rows - 0.5).abs() < 0.05, "{rows} of {mean_rows}");
        }
        assert!(block.chunk_by(|a, b| a == b).all(|run| run.len() < 30));
    }
}

#[test]
fn how_often_a_row_occurs_does_matter() {
    let hash = |first, second| {
        load_bytes("rows", "0 1:1\n".repeat(first) + &"0 1:1 2:1\n".repeat(second) + "1 2:1\n")
            .hash()
    };
    assert_ne!(hash(300, 200), hash(200, 300));
}

#[test]
fn repeating_the_rows_does_not_hide_how_many_words_of_a_new_row_will_be_unknown() {
    let text = String::from_iter((0..500).map(|row| format!("c{}\tcommon own{row}\n", row % 3)));
    let [once, thrice] = [1, 3].map(|copies| {
        let folder = Folder::new();
        folder.write("rows.tsv", text.repeat(copies));
        let data = load_words(folder.path());
        data.catalogue().header().contents.term_counts.occurrences[&0]
    });
    assert_eq!((once, thrice), ((1000, 500), (3000, 1500)));
}
