//! Finds a file's extension, and orders the files of a data set by name.

use std::cmp::Ordering;

/// The extension of a file's name, not counting that of its compression.
pub(crate) fn extension(name: &str) -> &str {
    unpacked(name).rsplit_once('.').map_or("", |(_, extension)| extension)
}

/// A file's name without the extension of its compression.
pub(crate) fn unpacked(name: &str) -> &str {
    name.trim_end_matches(".gz").trim_end_matches(".zst").trim_end_matches(".bz2")
}

/// What the paths of one export's numbered shards have in common, if this may be one.
pub(crate) fn shard_pattern(path: &str) -> Option<String> {
    let (folder, name) = unpacked(path).split_at(path.rfind('/').map_or(0, |slash| slash + 1));
    let rest = name.replace(|it: char| it.is_ascii_digit(), "");
    (rest != name).then(|| format!("{folder}*{rest}"))
}

/// Whether the file is one that Spark, Hadoop or an editor leaves beside the data, such as
/// `_SUCCESS`, `.part-0.crc`, `.DS_Store` or the unfinished `part-0._COPYING_`. A partition's folder,
/// such as `_day=3`, is not.
pub fn is_bookkeeping(file_name: &str) -> bool {
    file_name.starts_with('.')
        || file_name.ends_with("._COPYING_")
        || (file_name.starts_with('_') && !file_name.contains('='))
}

/// Whether the file is named as Spark and Hadoop name the parts of one table.
pub(crate) fn is_part(path: &str) -> bool {
    path.rsplit('/').next().is_some_and(|name| name.starts_with("part-"))
}

/// The start of a file's path, without its name and any partitions' folders before that.
pub(crate) fn table_folder(path: &str) -> &str {
    let mut names = path.split_inclusive('/').rev();
    let own_bytes = names.next().map_or(0, str::len);
    let partition_bytes: usize = names.take_while(|name| name.contains('=')).map(str::len).sum();
    &path[..path.len() - own_bytes - partition_bytes]
}

/// Compares two names by their bytes, except that digits compare as numbers, so that `part-2` comes
/// before `part-10`. This is the order in which a data set's files are read.
pub fn compare_names(a: &str, b: &str) -> Ordering {
    fn atoms(name: &str) -> impl Iterator<Item = (u8, usize, &[u8])> {
        name.as_bytes().chunk_by(|x, y| x.is_ascii_digit() && y.is_ascii_digit()).map(|atom| {
            let digits = &atom[atom.iter().take_while(|&&byte| byte == b'0').count()..];
            (if atom[0].is_ascii_digit() { b'0' } else { atom[0] }, digits.len(), digits)
        })
    }
    atoms(a).cmp(atoms(b)).then_with(|| a.cmp(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_names_sort_as_numbers() {
        let sorted = ["a", "a/x", "p-0", "p-02", "p-2", "p-2.gz", "p-10", "p-a", "q"];
        for (i, a) in sorted.iter().enumerate() {
            for (j, b) in sorted.iter().enumerate() {
                assert_eq!(compare_names(a, b), i.cmp(&j), "{a} and {b}");
            }
        }
    }
}
