//! Decides where an output may go: never into a model, a store of models, an archive, a job's answers or a node's folder.
//!
//! Each of those is known by its own files. So a command, Python and a node all give one verdict,
//! whoever made the folder. Nor does an output go into the data that its command reads.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Read,
    path::{Component, Path, PathBuf},
};

use rotamax_base::{Error, Result, address::in_bucket, guard};
use rotamax_sources::{
    Search,
    bucket::{Key, has_key_starting},
    is_bookkeeping, list_parts_with, root_of_data, table_around, transfers,
};

/// A model's folder lists its files in this one.
pub(crate) const CHECKSUMS: &str = "checksums.b3";
/// In a bucket, this names the subfolder that has a model's files.
pub(crate) const POINTER: &str = "current.json";
/// A finished folder of answers has this file.
pub(crate) const SUCCESS: &str = "_SUCCESS";
/// An unfinished one has a folder whose name begins so.
pub(crate) const STAGING: &str = "_staging-";
/// A store of models has this file.
pub(crate) const STORE_MARK: &str = "rotamax-store.json";
/// An archive's folder has this file.
pub const ARCHIVE_MARK: &str = ".rotamax-archive";
/// An archive that a cluster has used has this file, also in a bucket.
pub const ARCHIVE_CLUSTERS: &str = ".rotamax-clusters";

/// What a folder is if it has a file of this name with this text. Other programs use such names too.
const MARKS: [(&str, &str, &str); 6] = [
    ("store of models", STORE_MARK, ""),
    ("archive", ARCHIVE_MARK, ""),
    ("archive", ARCHIVE_CLUSTERS, ""),
    ("model", CHECKSUMS, "catalogue.bin"),
    ("model", POINTER, "\"version\": 1,\n  \"folder\": \"model-"),
    ("folder of answers", SUCCESS, "\"part-*-"),
];
/// Those texts are within this many bytes of their files' starts.
const MARK_BYTES: u64 = 1024;

/// Fails if writing `output` would change what `data` means, now or when it is next read: if it would replace one of
/// its files, be in one of its folders, or be anywhere in a table of which it is a part. A folder on a disk may have
/// an output with a hidden name, such as `_answers.csv`, which is never read as rows.
pub fn check_outside_data(output: &Path, data: &[PathBuf]) -> Result<()> {
    let mut inputs = BTreeSet::from_iter(data.iter().cloned());
    let target = match in_bucket(output) {
        Some(_) => output.to_owned(),
        None => {
            // Links lead out of a folder. One that cannot be listed fails when it is read.
            let search = Search::new(Default::default());
            let has_files =
                |path: &&PathBuf| Path::new(root_of_data(&path.to_string_lossy())).is_dir();
            for folder in data.iter().filter(has_files) {
                for part in list_parts_with(&[folder], &search).unwrap_or_default() {
                    let within =
                        Path::new(&part.name).ancestors().take_while(|it| it.starts_with(folder));
                    inputs.extend(within.map(Path::to_owned).chain([PathBuf::from(&part.name)]));
                }
            }
            real_path(&guard::follow_links(output)?)?
        }
    };
    let hides_it = |input: &Path| {
        let rest = input.canonicalize().ok().and_then(|real| target.strip_prefix(real).ok());
        rest.is_some_and(|rest| rest.iter().any(|name| is_bookkeeping(&name.to_string_lossy())))
    };
    guard::check_not_input(output, &Vec::from_iter(inputs.iter().filter(|it| !hides_it(it))))?;
    let is_in_same_bucket = |input: &PathBuf| input.iter().nth(1) == target.iter().nth(1);
    if in_bucket(output).is_some() && !inputs.iter().any(is_in_same_bucket) {
        return Ok(());
    }
    match table_around(&target)? {
        Some(table) if guard::check_not_input(table.as_ref(), &Vec::from_iter(inputs)).is_err() => {
            let problem =
                format!("it is inside the table {table}, which is being read; name another output");
            Err(Error::bad_input(problem).at(output.display()))
        }
        _ => Ok(()),
    }
}

/// Fails if `output`, which need not exist, is inside a folder that rotamax keeps for something else.
pub fn check_output_place(output: &Path) -> Result<()> {
    let target =
        if in_bucket(output).is_some() { output.into() } else { guard::follow_links(output)? };
    check_place(&target).map_err(|error| error.at(output.display()))
}

/// Does the same without naming the output in its error.
pub(crate) fn check_place(output: &Path) -> Result<()> {
    let output = match in_bucket(output) {
        Some(_) => output.to_owned(),
        None => real_path(output)?,
    };
    if output.iter().any(|name| is_staging(&name.to_string_lossy())) {
        return Err(Error::bad_input(format!(
            "names such as {STAGING}0123456789abcdef are those of unfinished answers; name another output"
        )));
    }
    // The rules on replacing a folder or a prefix keep a store safe in any case, but cannot say what it is.
    if output.join(STORE_MARK).is_file() {
        return Err(Error::bad_input(
            "it is a store of models, which only `promote` adds to; name another output",
        ));
    }
    let mut folders = output.ancestors().skip(1);
    let found = match in_bucket(&output) {
        Some(_) => first_kept_in_bucket(folders).map_err(|it| it.at("it cannot be written"))?,
        None => folders.find_map(|folder| Some((kind_on_disk(folder)?, folder))),
    };
    found.map_or(Ok(()), |(kind, folder)| {
        let folder = folder.display();
        Err(Error::bad_input(format!("it is inside the {kind} {folder}; name another output")))
    })
}

/// Follows links as far as the path exists.
fn real_path(path: &Path) -> Result<PathBuf> {
    let mut real = PathBuf::new();
    for name in std::path::absolute(path)?.components() {
        match name {
            Component::ParentDir => _ = real.pop(),
            name => real.push(name),
        }
        real = real.canonicalize().unwrap_or(real);
    }
    Ok(real)
}

fn is_staging(name: &str) -> bool {
    name.strip_prefix(STAGING)
        .is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}

fn has_text(start: &[u8], text: &str) -> bool {
    String::from_utf8_lossy(start).contains(text)
}

fn kind_on_disk(folder: &Path) -> Option<&'static str> {
    let is_marked = |name: &str, text: &str| {
        let (path, mut start) = (folder.join(name), Vec::new());
        path.is_file() && {
            _ = File::open(path).and_then(|it| it.take(MARK_BYTES).read_to_end(&mut start));
            has_text(&start, text)
        }
    };
    if let Some((kind, ..)) = MARKS.iter().find(|(_, name, text)| is_marked(name, text)) {
        return Some(kind);
    }
    if folder.join("lock").is_file()
        && ["objects", "member"].iter().any(|it| folder.join(it).is_dir())
    {
        return Some("node's folder");
    }
    // A running job's folder has nothing else, so a long listing ends at its first name.
    let names = fs::read_dir(folder).ok()?.map_while(|it| it.ok()?.file_name().into_string().ok());
    let first = names.into_iter().find(|name| !name.starts_with("part-"))?;
    is_staging(&first).then_some("folder of answers")
}

/// Returns the first of these folders that rotamax keeps for something, with its kind. One that the credentials may
/// not look into counts as an ordinary one.
fn first_kept_in_bucket<'a>(
    folders: impl Iterator<Item = &'a Path>,
) -> Result<Option<(&'static str, &'a Path)>> {
    // A bucket has no mount points, and so no mark against them. The last look is for a staging folder.
    let marks = MARKS.into_iter().filter(|it| it.1 != ARCHIVE_MARK).map(Some).chain([None]);
    let looks = |folder| marks.clone().map(move |mark| (folder, mark));
    let looks = Vec::from_iter(folders.map_while(in_bucket).flat_map(looks));
    let kinds = transfers::side_by_side(&looks, |&(folder, mark)| {
        let Some((kind, name, text)) = mark else {
            return Ok(
                has_key_starting(&format!("{folder}/{STAGING}"))?.then_some("folder of answers")
            );
        };
        let Some(file) = Key::new(&format!("{folder}/{name}"))?.file()? else { return Ok(None) };
        let start = || file.read(0..file.len().min(MARK_BYTES));
        Ok((text.is_empty() || has_text(&start()?, text)).then_some(kind))
    })?;
    Ok(kinds
        .into_iter()
        .zip(looks)
        .find_map(|(kind, (folder, _))| Some((kind?, Path::new(folder)))))
}
