//! How a node reads the pieces that another machine has listed and cut.

use std::{fs, io::Read, os::unix::fs::symlink, path::Path, sync::Arc, time::Duration};

use rotamax_features::{Catalogue, CatalogueHeader, RowReader};
use rotamax_ingest::{Dataset, Parser, Summary};
use rotamax_sources::{Origin, OwnCopies, Piece, ReadOptions, any_file, cut_pieces, list_parts};
use serde_json::json;

use crate::{
    AtMost, Folder,
    data_sets::{CHANGED, rows_with, write_old},
    load_bytes, load_with,
    tables::options,
};

#[test]
fn a_node_may_have_its_own_copy_of_a_file_but_not_a_newer_one() {
    let folder = Folder::new();
    let [listed, copy, other] = ["a.csv", "b.csv", "c.csv"].map(|name| folder.path().join(name));
    write_old(&listed, &rows_with("x"));
    fs::write(&copy, rows_with("x")).unwrap();
    fs::write(&other, rows_with("x").replace('b', "c")).unwrap();
    let unseen = folder.write("d.csv", rows_with("y"));
    let piece = cut_pieces(&list_parts(&[&listed]).unwrap(), 50_000).remove(0);
    let seen =
        [OwnCopies::of(list_parts(&[&copy, &other]).unwrap().iter().filter_map(|it| it.version))];
    let open = |path: &Path| piece.open_file_through(&|_| any_file(path.to_str().unwrap()), &seen);
    assert!(folder.refusal(open(&unseen)).contains(CHANGED));
    assert!(open(&listed).is_ok() && open(&copy).is_ok());
    assert!(folder.refusal(open(&other)).contains(CHANGED));

    // The clock that stamps files may lag by a tick.
    std::thread::sleep(Duration::from_millis(50));
    fs::write(&copy, rows_with("y")).unwrap();
    assert!(folder.refusal(open(&copy)).contains(CHANGED));
}

#[test]
fn a_node_does_not_take_an_older_file_to_which_the_path_was_switched_for_its_own_copy() {
    for is_link in [true, false] {
        let folder = Folder::new();
        let at = |name: &str| folder.path().join(name);
        write_old(&folder.write("old/a.csv", ""), &rows_with("x"));
        folder.write("new/a.csv", rows_with("y"));
        let make_current = |week: &str| match is_link {
            true => symlink(at(week), at("current")).unwrap(),
            false => fs::rename(at(week), at("current")).unwrap(),
        };
        make_current("old");
        let piece = cut_pieces(&list_parts(&[at("current")]).unwrap(), 50_000).remove(0);
        std::thread::sleep(Duration::from_millis(50));
        fs::rename(at("current"), at("former")).unwrap();
        make_current("new");
        assert!(folder.refusal(piece.open_file_through(&any_file, &[])).contains(CHANGED));
    }
}

fn rows_of(mut reader: RowReader) -> Vec<(String, Vec<u64>)> {
    let mut rows = Vec::new();
    while reader.next_row().unwrap().is_some() {
        rows.push((reader.raw_row().label.clone(), reader.raw_row().keys.clone()));
    }
    rows
}

/// Checks that a node reads the file's pieces as `evaluate` reads the file, however it is cut.
fn check_held_out(model: &Dataset, name: &str, text: &str) {
    let folder = Folder::new();
    let path = folder.write(name, text);
    let expected = rows_of(RowReader::open(&[&path], model.catalogue()).unwrap());
    assert_eq!(expected.len(), 3, "{text}");
    let header = CatalogueHeader::from_bytes(&model.catalogue().to_parts()[0]).unwrap();
    let catalogue = Arc::new(Catalogue::without_pages(header));
    let mut read = |piece: &Piece| {
        let (mut sent, limit) = (Vec::new(), Arc::new(AtMost(u64::MAX)));
        piece.open().unwrap().read_to_end(&mut sent).unwrap();
        let open = Box::new(move |_: &Piece| Ok(Origin::Stored(Arc::new(sent.clone()))));
        rows_of(RowReader::of_pieces(vec![piece.clone()], open, catalogue.clone()).within(limit))
    };
    let part = list_parts(&[&path]).unwrap().remove(0).read_by_any_model();
    for piece_bytes in 1..=part.bytes {
        let pieces = cut_pieces(std::slice::from_ref(&part), piece_bytes);
        assert_eq!(
            Vec::from_iter(pieces.iter().flat_map(&mut read)),
            expected,
            "{text} {piece_bytes}"
        );
    }
}

#[test]
fn held_out_rows_are_the_same_however_they_are_cut_and_whatever_the_model_is() {
    let (folder, lines) = (Folder::new(), "a\tred, \"cup\nb\tred ball\"\na\tcup\n");
    let table = "kind,title\na,\"red\ncup\"\nb,red ball\na,cup\n";
    let read = options(json!({"label_column": "kind", "text_column": "title"}));
    let named = load_with(folder.write("a.csv", table), &read).unwrap();
    check_held_out(&named, "q.txt", lines);
    check_held_out(&named, "q.txt", table);
    check_held_out(&named, "q.tsv", &format!("kind\ttitle\n{lines}"));

    let table = table.replace("kind,title", "label,text");
    for usual in [load_bytes("a.csv", &table), load_bytes("a.tsv", lines)] {
        check_held_out(&usual, "q.txt", lines);
        check_held_out(&usual, "q.txt", &table);
        check_held_out(&usual, "q.txt", "__label__a \"red\n__label__b red\"\n__label__a cup\n");
    }
    let numbered = "a 1:1\nb 2:1\na 1:2 2:1\n";
    check_held_out(&load_bytes("a", numbered), "q", numbered);
}

/// The files are of several kinds, and two have the same stray header, which only a merge can show.
#[test]
fn a_parser_of_several_pieces_has_the_rows_and_the_merged_summary_of_them_all() {
    let files = [
        ("a.tsv", "label\ttext\ncup\tred cup\npan\tblue pan\n"),
        ("b.tsv", ""),
        ("c.svm", "3 1:2 7:1\nbad 1:x\n4 2:1\n"),
        ("d.txt", "__label__cup green cup\n__label__mug big mug\n"),
        ("e.tsv", "label\ttext\nmug\tred mug\n"),
    ];
    let read = ReadOptions { max_bad_rows: Some(1), ..Default::default() };
    let open = |&(name, text): &(&str, &'static str)| {
        Parser::from_reader(&Piece::whole(name, text.len() as u64), text.as_bytes(), &read)
    };
    let run = |mut parser: Parser, chunk_bytes| {
        let chunks = std::iter::from_fn(|| parser.next_chunk(chunk_bytes, 8).unwrap());
        (Vec::from_iter(chunks), parser.finish())
    };
    let (mut chunks, mut merged) = (Vec::new(), Summary::default());
    for (its_chunks, summary) in files.iter().map(|file| run(open(file).unwrap(), 0)) {
        chunks.extend(its_chunks);
        merged.merge(summary);
    }
    let joined = || open(&files[0]).unwrap().followed_by(files[1..].iter().map(open));
    let (whole, summary) = run(joined(), usize::MAX);
    assert_eq!((whole.len(), whole[0].rows), (1, chunks.iter().map(|it| it.rows).sum()));
    assert_eq!((summary, run(joined(), 0).1), (merged.clone(), merged));

    let broken = [("f.svm", "1 1:1\n2 1:x\n2 2:x\n")];
    let mut parser = open(&files[0]).unwrap().followed_by(broken.iter().map(open));
    let error = parser.next_chunk(usize::MAX, 8).unwrap_err();
    assert!(error.message.starts_with("f.svm:3"), "{error}");
}
