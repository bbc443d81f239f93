//! Finds out from a Delta table's JSON commits whether some of its files have only present rows.
//!
//! The newest commit that mentions a file decides. So the commits are read from the newest backwards,
//! until each file is decided. Checkpoints are not read, and a file that only they could show is refused.

use std::{
    collections::BTreeSet,
    io::{self, BufReader, Read},
};

use percent_encoding::percent_decode_str;
use rotamax_base::{Error, Result};
use serde::{Deserialize, de::IgnoredAny};

/// The names in a log have versions of this many digits.
const VERSION_DIGITS: usize = 20;

/// One line of a commit. The other kinds of action do not say which rows a table has.
#[derive(Deserialize)]
struct Action {
    add: Option<FileAction>,
    remove: Option<FileAction>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FileAction {
    /// A URI, which is usually relative to the table's folder.
    path: String,
    deletion_vector: Option<IgnoredAny>,
}

/// Fails unless each of `files` is in the present version of `table`, and has no deletion vector.
///
/// `table` ends in a slash, and `files` are relative to it. `log` has the names of all the files under
/// the log's folder, and `open` opens one of those.
pub(super) fn check_present<R: Read>(
    table: &str,
    mut files: BTreeSet<String>,
    log: &BTreeSet<String>,
    open: impl Fn(&str) -> Result<R>,
) -> Result<()> {
    // A checkpoint or a staged commit may show that there is a newer version than the last commit here.
    let newest = log.iter().flat_map(|name| name.split(['/', '.'])).filter_map(version_in).max();
    let versions = newest.into_iter().flat_map(|newest| (0..=newest).rev());
    let names = versions.map(|version| format!("{version:0VERSION_DIGITS$}.json"));
    for name in names.take_while(|name| log.contains(name)) {
        let commit = open(&name).and_then(|commit| Commit::read(commit, &files));
        let commit = commit
            .map_err(|error| error.at(format_args!("commit {name} of the Delta table {table}")))?;
        if let Some((file, problem)) = commit.first_problem() {
            return Err(refusal(table, file, problem));
        }
        commit.whole.iter().for_each(|file| _ = files.remove(file));
        if files.is_empty() {
            return Ok(());
        }
    }
    let problem = "no JSON commit in its log shows that the file is in its present version";
    files.first().map_or(Ok(()), |file| Err(refusal(table, file, problem)))
}

fn version_in(field: &str) -> Option<u64> {
    field.parse().ok().filter(|_| field.len() == VERSION_DIGITS)
}

fn refusal(table: &str, file: &str, problem: &str) -> Error {
    Error::bad_input(format!(
        "{table}{file} is inside a Delta table, and {problem}; name only the table's present files, or \
         export it to plain Parquet in another folder"
    ))
}

/// What one commit does to the files that are still undecided. The order of its actions means nothing.
#[derive(Default)]
struct Commit {
    /// Those that it adds with all their rows.
    whole: BTreeSet<String>,
    with_deletions: BTreeSet<String>,
    removed: BTreeSet<String>,
    /// Those that it may mean by an absolute address. A table can be reached by many addresses.
    unclear: BTreeSet<String>,
}

impl Commit {
    fn read(json: impl Read, files: &BTreeSet<String>) -> Result<Self> {
        let actions = serde_json::Deserializer::from_reader(BufReader::new(json)).into_iter();
        let (mut commit, mut actions) = (Self::default(), actions.peekable());
        if actions.peek().is_none() {
            return Err(Error::bad_input("it is empty"));
        }
        for action in actions {
            let Action { add, remove } = action.map_err(unreadable)?;
            let added = add.into_iter().map(|action| (action, true));
            for (action, is_added) in added.chain(remove.map(|action| (action, false))) {
                commit.note(&action, is_added, files);
            }
        }
        Ok(commit)
    }

    fn note(&mut self, action: &FileAction, is_added: bool, files: &BTreeSet<String>) {
        let path = percent_decode_str(&action.path).decode_utf8_lossy();
        if action.path.starts_with('/') || action.path.contains(":/") {
            let endings = path.match_indices('/').map(|(slash, _)| &path[slash + 1..]);
            return self.unclear.extend(endings.filter_map(|ending| files.get(ending).cloned()));
        }
        let list = match (is_added, action.deletion_vector) {
            (true, None) => &mut self.whole,
            (true, Some(_)) => &mut self.with_deletions,
            (false, _) => &mut self.removed,
        };
        list.extend(files.get(&*path).cloned());
    }

    /// A commit that changes a file's deletion vector removes the file and also adds it.
    fn first_problem(&self) -> Option<(&String, &'static str)> {
        let problems = [
            (self.with_deletions.first(), "a deletion vector has deleted some of the file's rows"),
            (self.removed.difference(&self.whole).next(), "its log has removed the file"),
            (self.unclear.first(), "its log has an absolute address that may be the file's"),
        ];
        problems.into_iter().find_map(|(file, problem)| Some((file?, problem)))
    }
}

fn unreadable(error: serde_json::Error) -> Error {
    match error.is_io() {
        true => io::Error::from(error).downcast().unwrap_or_else(Error::from),
        false => Error::bad_input(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADD: &str = r#"{"add": {"path": "a", "deletionVector": null}}"#;
    const REMOVE: &str = r#"{"remove": {"path": "a"}}"#;
    const ADD_WITH_VECTOR: &str = r#"{"add": {"path": "a", "deletionVector": {"cardinality": 1}}}"#;
    const OTHER: &str = r#"{"commitInfo": {}} {"remove": {"path": "b/a"}}"#;

    /// Checks the file `a` against commits from version 5 on, where `None` is a missing one.
    fn problem(commits: &[Option<&str>], more_names: &[&str]) -> String {
        let commits =
            (5..).zip(commits).filter_map(|(n, it)| Some((format!("{n:020}.json"), (*it)?)));
        let commits = std::collections::BTreeMap::from_iter(commits);
        let log =
            commits.keys().cloned().chain(more_names.iter().map(|&it| it.to_owned())).collect();
        let checked =
            check_present("t/", ["a".into()].into(), &log, |it| Ok(commits[it].as_bytes()));
        checked.err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn the_newest_commit_that_mentions_a_file_decides() {
        let [deletes, restores] = [ADD_WITH_VECTOR, ADD].map(|add| format!("{add}\n{REMOVE}"));
        assert_eq!(problem(&[Some(ADD), Some(OTHER)], &[]), "");
        assert_eq!(problem(&[Some("damaged"), Some(REMOVE), Some(ADD)], &[]), "");
        assert_eq!(problem(&[Some(ADD), Some(&deletes), Some(&restores)], &[]), "");
        assert!(problem(&[Some(ADD), Some(REMOVE), Some(OTHER)], &[]).contains("has removed"));
        assert!(problem(&[Some(ADD), Some(&deletes)], &[]).contains("deletion vector"));
    }

    #[test]
    fn what_the_commits_cannot_show_is_refused() {
        let checkpoint = |version: u32| format!("{version:020}.checkpoint.parquet");
        assert_eq!(problem(&[Some(ADD)], &[&checkpoint(5), "_last_checkpoint"]), "");
        let staged = format!("_staged_commits/{:020}.3a0d.json", 6);
        for newer in [checkpoint(6), staged] {
            assert!(problem(&[Some(ADD)], &[&newer]).contains("no JSON commit"));
        }
        assert!(problem(&[Some(OTHER)], &[&checkpoint(5)]).contains("no JSON commit"));
        assert!(problem(&[Some(ADD), None, Some(OTHER)], &[]).contains("no JSON commit"));
        for unclear in ["", r#"{"remove": {"pa"#, r#"{"remove": {"path": "s3a://lake/t/a"}}"#] {
            assert!(problem(&[Some(ADD), Some(unclear)], &[]).contains("Delta table"));
        }
    }
}
