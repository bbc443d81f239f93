//! Real folders, from which the nodes read a job's data for themselves, and which can change.

use std::{collections::BTreeMap, fs, path::Path};

use rotamax_wire::{JobId, Source};
use tempfile::TempDir;

use crate::{Cluster, TinyJob, promises, trace};

/// What a job's files are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    /// They are as they were submitted.
    Unchanged,
    /// They have been removed.
    Gone,
    /// The classes have other labels, in the same order. So only the catalogue comes out different.
    Relabelled,
    /// Each row has the label of the next. So the data has the same shape, and other example blocks.
    LabelsMoved,
    /// The same rows are in another order, which is no change to the data.
    Reordered,
    /// Each row is there 400 times.
    Grown,
}

impl Files {
    fn write(self, job: &TinyJob, folder: &Path) {
        for (name, text) in &job.parts {
            let text = String::from_utf8_lossy(text);
            let is_header = |line: &&str| line.starts_with("label");
            let (header, mut rows): (Vec<&str>, Vec<&str>) = text.lines().partition(is_header);
            if self == Self::Reordered {
                rows.reverse();
            }
            if self == Self::Grown {
                rows = rows.repeat(400);
            }
            let prefix = if self == Self::Relabelled { "9" } else { "" };
            let cut = |row: &str| row.find([' ', '\t', ',']).unwrap_or(row.len());
            let labelled = rows.iter().cycle().skip(usize::from(self == Self::LabelsMoved));
            let line = |(row, labelled): (&&str, &&str)| {
                format!("{prefix}{}{}\n", &labelled[..cut(labelled)], &row[cut(row)..])
            };
            let rows = rows.iter().zip(labelled).map(line);
            let text = String::from_iter(header.iter().map(|it| format!("{it}\n")).chain(rows));
            match self {
                Self::Gone => drop(fs::remove_file(folder.join(name))),
                _ => fs::write(folder.join(name), text).expect("the folder has room"),
            }
        }
    }
}

impl Cluster {
    /// Writes the job's files to a folder that lasts as long as the cluster, and returns the source
    /// with which the nodes read them.
    pub fn share(&self, job: &TinyJob) -> Source {
        let folder = TempDir::new().expect("there is a temporary folder");
        Files::Unchanged.write(job, folder.path());
        let path = folder.path().to_string_lossy().into_owned();
        self.keep_folder(folder);
        Source::Shared(vec![path])
    }

    /// Writes the job's files to a folder that only this machine can read, and returns its path.
    pub fn put_only_on(&self, host: usize, job: &TinyJob) -> String {
        let folder = TempDir::new().expect("there is a temporary folder");
        let path = folder.path().join(format!("only-on-host-{host}"));
        fs::create_dir(&path).expect("the folder has room");
        Files::Unchanged.write(job, &path);
        self.keep_folder(folder);
        path.to_string_lossy().into_owned()
    }

    /// Deals the job's files out to these `hosts` in turn, and returns the folders that only one machine can read.
    /// The files are [grown](Files::Grown), so the job cannot finish.
    pub fn deal_out_grown(&self, hosts: &[usize], job: &TinyJob) -> Vec<String> {
        let folders = BTreeMap::from_iter(hosts.iter().map(|&it| (it, self.put_only_on(it, job))));
        for (host, folder) in &folders {
            Files::Grown.write(job, Path::new(folder));
            let others = job.parts.iter().zip(hosts.iter().cycle()).filter(|it| it.1 != host);
            for ((name, _), _) in others {
                fs::remove_file(Path::new(folder).join(name)).expect("it has been written");
            }
        }
        folders.into_values().collect()
    }

    /// Changes the files that the nodes read for a job which still needs them. The job cannot finish.
    pub fn change_files_before_they_are_stored(&self, job: JobId, files: Files) {
        let records = promises::records(job).expect("it has been submitted");
        files.write(&records.job, Path::new(records.folder.as_ref().expect("it has files")));
    }

    /// Changes the files of a job whose data is stored, if the nodes have read them. Returns whether
    /// there are such files.
    pub fn change_files(&self, job: JobId, files: Files) -> bool {
        let Some(records) = promises::records(job).filter(|it| it.data.is_some()) else {
            return false;
        };
        let Some(folder) = &records.folder else { return false };
        trace::note(format_args!("the files of job {job} are {files:?}"));
        files.write(&records.job, Path::new(folder));
        promises::note_changed(folder);
        true
    }
}
