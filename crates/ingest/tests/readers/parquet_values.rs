//! Parquet as other programs than pyarrow write it, and Spark's vectors.

use std::{fs::File, path::Path, sync::Arc};

use parquet::{
    basic::Encoding,
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    data_type::{ByteArray, ByteArrayType, FixedLenByteArrayType},
    file::{
        metadata::{ColumnChunkMetaData, ParquetMetaDataReader, ParquetMetaDataWriter},
        writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite},
    },
    schema::parser::parse_message_type,
};
use rotamax_features::RowReader;
use rotamax_sources::ReadOptions;
use serde_json::json;

use crate::{Folder, load, load_bytes, load_with, parquet::files, tables::options, upload};

fn writer(path: &Path, columns: &str) -> SerializedFileWriter<File> {
    let schema = Arc::new(parse_message_type(&format!("message rows {{ {columns} }}")).unwrap());
    SerializedFileWriter::new(File::create(path).unwrap(), schema, Default::default()).unwrap()
}

#[test]
fn a_vector_is_read_whole_by_any_of_its_names() {
    let folder = files();
    let hash = |name: &str, read| Ok(load_with(folder.path().join(name), &options(read))?.hash());
    let expected = hash("sparse.svm", json!({}));
    for file in ["sparse-tfidf.parquet", "vectors.parquet", "beside-features.parquet"] {
        for read in [
            json!({"values_column": "tfidf"}),
            json!({"values_column": "tfidf.values"}),
            json!({"indices_column": "tfidf.indices"}),
            json!({"indices_column": "tfidf", "values_column": "tfidf"}),
        ] {
            assert_eq!(hash(file, read.clone()), expected, "{file} {read}");
        }
    }
    // A plain list does not get the indices of a vector beside it.
    assert_eq!(hash("beside-features.parquet", json!({"values_column": "x"})), expected);
    assert_eq!(hash("vector-and-text.parquet", json!({})), hash("text.tsv", json!({})));
    let message = folder.refusal(hash("vectors.parquet", json!({})));
    assert!(message.contains("tfidf, counts") && message.contains("--values-column"), "{message}");
    let message = folder.refusal(hash("vectors.parquet", json!({"number_column": "tfidf"})));
    assert!(message.contains("holds Spark's vectors"), "{message}");
}

#[test]
fn uuids_fixed_bytes_and_decimals_of_any_length_mean_what_their_text_does() {
    let folder = Folder::new();
    let path = folder.path().join("a.parquet");
    let mut file = writer(
        &path,
        "required fixed_len_byte_array(3) label; required fixed_len_byte_array(16) id (UUID);
         required binary price (DECIMAL(9, 2));",
    );
    let mut group = file.next_row_group().unwrap();
    for values in [[&b"cup"[..], b"mug"], [&[0xab; 16], &[1; 16]]] {
        let mut column = group.next_column().unwrap().unwrap();
        let values = values.map(|bytes| bytes.to_vec().into());
        column.typed::<FixedLenByteArrayType>().write_batch(&values, None, None).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    let prices = [vec![0xfb], vec![0x01, 0x01]].map(ByteArray::from);
    column.typed::<ByteArrayType>().write_batch(&prices, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.close().unwrap();

    let ids = ["abababab-abab-abab-abab-abababababab", "01010101-0101-0101-0101-010101010101"];
    let text = format!("label,id,price\ncup,{},-0.05\nmug,{},2.57\n", ids[0], ids[1]);
    let read = options(json!({"category_column": ["id", "price"], "min_count": 1}));
    let data = load_with(&path, &read).unwrap();
    assert_eq!(data.hash(), load_with(folder.write("a.csv", text), &read).unwrap().hash());
    let rows = RowReader::open(&[&path], data.catalogue()).unwrap();
    let mut rows = rows.with_id_columns(vec!["id".into()]);
    rows.next_row().unwrap();
    assert_eq!(rows.raw_row().ids[0].to_text().unwrap(), ids[0]);
}

#[test]
fn a_data_page_without_values_does_not_end_its_column() {
    let folder = Folder::new();
    let path = folder.path().join("a.parquet");
    let mut file = writer(&path, "required int32 label; repeated int32 indices;");
    let columns = file.schema_descr().columns().to_vec();
    let mut group = file.next_row_group().unwrap();
    for about in columns {
        let mut bytes = TrackedWrite::new(Vec::new());
        let mut pages = SerializedPageWriter::new(&mut bytes);
        for value in [None, Some(7_i32), None, None, Some(8), None] {
            // One repetition level of 0 and one definition level of 1, each as a run with its length.
            let levels: &[u8] = if about.max_rep_level() > 0 {
                b"\x02\0\0\0\x02\x00\x02\0\0\0\x02\x01"
            } else {
                b""
            };
            let buf = value.map_or(Vec::new(), |it| [levels, &it.to_le_bytes()].concat());
            let size = buf.len();
            let page = Page::DataPage {
                buf: buf.into(),
                num_values: value.is_some().into(),
                encoding: Encoding::PLAIN,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            };
            pages.write_page(CompressedPage::new(page, size)).unwrap();
        }
        let bytes = bytes.into_inner().unwrap();
        let metadata = (ColumnChunkMetaData::builder(about).set_num_values(2))
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(bytes.len() as i64);
        let chunk = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: 2,
            metadata: metadata.build().unwrap(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        group.append_column(&File::open(folder.write("chunk", bytes)).unwrap(), chunk).unwrap();
    }
    group.close().unwrap();
    file.close().unwrap();
    assert_eq!(load(&path).unwrap().hash(), load_bytes("a.svm", "7 7:1\n8 8:1\n").hash());
}

#[test]
fn the_offset_zero_for_a_dictionary_means_that_there_is_none() {
    let folder = files();
    let original = folder.path().join("sparse-plain.parquet");
    let footer = ParquetMetaDataReader::new().parse_and_finish(&File::open(&original).unwrap());
    let mut footer = footer.unwrap().into_builder();
    for group in footer.take_row_groups() {
        let marked = group.columns().iter().cloned().map(|column| {
            column.into_builder().set_dictionary_page_offset(Some(0)).build().unwrap()
        });
        let marked = marked.collect();
        footer =
            footer.add_row_group(group.into_builder().set_column_metadata(marked).build().unwrap());
    }
    // The new footer follows the old one, which nothing points to.
    let mut bytes = std::fs::read(&original).unwrap();
    ParquetMetaDataWriter::new(&mut bytes, &footer.build()).finish().unwrap();
    let (path, expected) = (folder.write("zero.parquet", bytes), load(&original).unwrap().hash());
    assert_eq!(load(&path).unwrap().hash(), expected);
    assert_eq!(upload(&path, 20_000, 1 << 20, &ReadOptions::default()), Ok(expected));
}
