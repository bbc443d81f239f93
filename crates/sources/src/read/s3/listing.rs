//! Finds the objects that an address names.

use std::{collections::BTreeSet, sync::Arc};

use object_store::{
    ObjectMeta,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
};
use rotamax_base::{Result, address::S3};

use super::{
    answers::listed_key,
    client::{Cause, Failure, ask, path_of, resolve},
    object::{describe, version_of},
};
use crate::{
    read::{lakehouse::Lakehouse, version::FileVersion},
    support::file_name::is_bookkeeping,
};

/// What a listing says about an object.
pub struct Listed {
    pub bytes: u64,
    pub version: Option<FileVersion>,
}

/// The data that an address names.
pub struct Listing {
    /// The objects that are in no table, by their addresses.
    pub objects: Vec<(String, Listed)>,
    /// The Delta tables that are at the address, under it or around it. Each ends in a slash.
    pub delta_tables: Vec<String>,
}

/// An object, with its whole key.
type Found = (String, ObjectMeta);

/// Whether `folder`, which ends in a slash, has the log of this kind of table. It is `None` if the
/// credentials do not let that be seen.
pub fn has_log(folder: &str, kind: Lakehouse) -> Result<Option<bool>> {
    let (name, client, prefix) = resolve(folder)?;
    let bucket = Bucket { address: format!("{S3}{name}/"), client };
    let found = match bucket.has_log(prefix, kind) {
        // An object that is named must be readable from a store that cannot list.
        Err(Failure { cause: Cause::Faulty | Cause::Missing, .. }) => bucket.has_mark(prefix, kind),
        found => found,
    };
    found.map_err(|failure| failure.error.at(folder))
}

/// Lists the object at `address`, or the objects under it as if it were a folder. It is a folder if it
/// ends in a slash, or if it has no bytes of its own and there is something under it.
pub fn list(address: &str) -> Result<Listing> {
    let (name, client, key) = resolve(address)?;
    let bucket = Bucket { address: format!("{S3}{name}/"), client };
    let (objects, tables) = bucket.objects_at(key).map_err(|error| error.at(address))?;
    let listed = |(key, object): Found| {
        (
            format!("{}{key}", bucket.address),
            Listed { bytes: object.size, version: version_of(&object) },
        )
    };
    let delta_tables = tables.iter().map(|key| format!("{}{key}", bucket.address)).collect();
    Ok(Listing { objects: objects.into_iter().map(listed).collect(), delta_tables })
}

/// Lists every key under `folder`, which ends in a slash, without that prefix.
pub(super) fn every_key(folder: &str) -> Result<Vec<String>> {
    let (name, client, prefix) = resolve(folder)?;
    let objects = Bucket { address: format!("{S3}{name}/"), client }.all_under(prefix)?;
    Ok(objects.iter().filter_map(|(key, _)| Some(key.strip_prefix(prefix)?.to_owned())).collect())
}

struct Bucket {
    /// It ends in a slash.
    address: String,
    client: Arc<AmazonS3>,
}

impl Bucket {
    /// Returns the plain objects that `key` names, and the Delta tables.
    fn objects_at(&self, key: &str) -> Result<(Vec<Found>, BTreeSet<String>)> {
        if key.is_empty() || key.ends_with('/') {
            return self.data_among(key, self.all_under(key)?);
        }
        let named = match describe(&self.client, key) {
            Ok(object) if object.size > 0 => {
                return Ok((vec![(key.to_owned(), object)], BTreeSet::new()));
            }
            Ok(object) => Ok(vec![(key.to_owned(), object)]),
            Err(Failure { cause: Cause::Missing, .. }) => Ok(Vec::new()),
            // Neither matters if it is a folder. A policy that allows only `week/*` refuses the key
            // `week`, and some stores give a blank answer about a folder.
            Err(Failure { cause: Cause::Refused | Cause::Faulty, error }) => Err(error),
            Err(failure) => return Err(failure.error),
        };
        let folder = format!("{key}/");
        let objects = self.all_under(&folder)?;
        if objects.is_empty() {
            Ok((named?, BTreeSet::new()))
        } else {
            self.data_among(&folder, objects)
        }
    }

    /// Picks the data out of all the `objects` under `folder`.
    fn data_among(
        &self,
        folder: &str,
        objects: Vec<Found>,
    ) -> Result<(Vec<Found>, BTreeSet<String>)> {
        let tables = self.delta_tables_among(folder, &objects)?;
        if !objects.is_empty()
            && !tables.contains(folder)
            && let Some(table) = self.delta_table_above(folder)?
        {
            return Ok((Vec::new(), [table].into()));
        }
        let mut data = Vec::new();
        for (key, object) in objects {
            // `.` and `..` are not hidden names, so they are refused and not left out.
            let mut names = key.strip_prefix(folder).unwrap_or(&key).split('/');
            let is_hidden = names.any(|name| is_bookkeeping(name) && !matches!(name, "." | ".."));
            // Web consoles and Hadoop create an empty object for each folder.
            if object.size > 0 && !is_hidden && !tables.iter().any(|table| key.starts_with(table)) {
                path_of(&key)?;
                data.push((key, object));
            }
        }
        Ok((data, tables))
    }

    /// Finds the Delta tables that have logs among the `objects`. Fails if another kind has one.
    fn delta_tables_among(&self, folder: &str, objects: &[Found]) -> Result<BTreeSet<String>> {
        let logs = objects.iter().filter_map(|(key, _)| Lakehouse::with_file(key, folder));
        let of_delta = logs.clone().filter(|(kind, _)| *kind == Lakehouse::Delta);
        let tables = BTreeSet::from_iter(of_delta.map(|(_, table)| table.to_owned()));
        for (kind, table) in logs.filter(|(_, table)| !tables.contains(*table)) {
            kind.check_is_read(format_args!("{}{table}", self.address))?;
        }
        Ok(tables)
    }

    /// Looks for a table's log in each folder above this one, as far as the credentials allow.
    fn delta_table_above(&self, folder: &str) -> Result<Option<String>> {
        let ends = folder.rmatch_indices('/').map(|(slash, _)| slash + 1).chain([0]);
        for above in ends.filter(|&end| end < folder.len()).map(|end| &folder[..end]) {
            let address = format!("{}{above}", self.address);
            if Lakehouse::is_delta(&address, |kind| Ok(self.has_log(above, kind)? == Some(true)))? {
                return Ok(Some(above.to_owned()));
            }
        }
        Ok(None)
    }

    fn has_log(&self, folder: &str, kind: Lakehouse) -> Result<Option<bool>, Failure> {
        let log = format!("{folder}{}/", kind.log_folder());
        let objects = match self.page(&log, None) {
            Err(Failure { cause: Cause::Refused, .. }) => return self.has_mark(folder, kind),
            page => page?.0,
        };
        let mut names = objects.iter().filter_map(|(key, _)| key.strip_prefix(&log));
        Ok(Some(names.any(|name| kind.is_in_log(name))))
    }

    /// Looks for a table's log without listing anything.
    fn has_mark(&self, folder: &str, kind: Lakehouse) -> Result<Option<bool>, Failure> {
        let key = |name| format!("{folder}{}/{name}", kind.log_folder());
        let exists = |name| match describe(&self.client, &key(name)) {
            Err(Failure { cause: Cause::Missing, .. }) => Ok(Some(false)),
            Err(Failure { cause: Cause::Refused, .. }) => Ok(None),
            answer => answer.map(|_| Some(true)),
        };
        let mut found = Some(false);
        for &mark in kind.marks() {
            match exists(mark)? {
                // A server that answers for every key shows nothing by answering for this one.
                Some(true) => return Ok(Some(exists("no-log-has-this-name")? != Some(true))),
                answer => found = found.and(answer),
            }
        }
        Ok(found)
    }

    /// Lists a folder page by page, so that a faulty page can be asked for again.
    fn all_under(&self, folder: &str) -> Result<Vec<Found>> {
        let (mut objects, mut token) = self.page(folder, None)?;
        while token.is_some() {
            let more;
            (more, token) = self.page(folder, token)?;
            objects.extend(more);
        }
        Ok(objects)
    }

    /// Returns one page of the objects under `folder`, and the token of the next if there is one.
    fn page(
        &self,
        folder: &str,
        page_token: Option<String>,
    ) -> Result<(Vec<Found>, Option<String>), Failure> {
        let prefix = (!folder.is_empty()).then(|| folder.to_owned());
        let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
        let page = ask(|| {
            let (client, prefix, options) = (self.client.clone(), prefix.clone(), options.clone());
            async move { client.list_paginated(prefix.as_deref(), options).await }
        })?;
        let objects = page.result.objects.into_iter().map(|it| (listed_key(&it.location), it));
        Ok((objects.collect(), page.page_token.filter(|token| !token.is_empty())))
    }
}
