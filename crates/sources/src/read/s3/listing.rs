//! Finds the objects that an address names.

use std::{collections::BTreeMap, sync::Arc};

use object_store::{
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
};
use rotamax_base::{Error, Result, address::S3};

use super::{
    answers::listed_key,
    client::{ask, path_of, resolve},
    failure::{Cause, Failure},
    object::{describe, version_of},
};
use crate::{
    read::{lakehouse::Lakehouse, search::Search, version::FileVersion},
    support::file_name::is_bookkeeping,
};

/// What a listing says about an object.
#[derive(Clone, Copy)]
pub struct Listed {
    pub bytes: u64,
    pub version: Option<FileVersion>,
}

/// The data that an address names.
#[derive(Default)]
pub struct Listing {
    /// The objects that are in no table, by their addresses.
    pub objects: Vec<Found>,
    /// The tables that are at the address, under it or around it. Each ends in a slash.
    pub tables: BTreeMap<String, Lakehouse>,
    /// The other objects under the address. Only the tables' logs say which of them have rows.
    pub in_tables: BTreeMap<String, Listed>,
}

/// An object, with its whole key or its address.
type Found = (String, Listed);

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
pub fn list(address: &str, search: &Search) -> Result<Listing> {
    let (name, client, key) = resolve(address)?;
    let bucket = Bucket { address: format!("{S3}{name}/"), client };
    bucket.objects_at(key, search).map_err(|error| error.at(address))
}

/// Lists every key that starts as `address` does, without that start. A store that cannot list is bad input.
pub fn keys_starting(address: &str, search: &Search) -> Result<Vec<String>> {
    rests_of_keys(address, search).map_err(|failure| match failure.cause {
        Cause::Faulty => Error::bad_input(failure.error),
        _ => failure.error,
    })
}

/// Lists every key under `folder`, which ends in a slash, without that prefix.
pub(super) fn every_key(folder: &str) -> Result<Vec<String>> {
    Ok(rests_of_keys(folder, &Search::new(Default::default()))?)
}

fn rests_of_keys(address: &str, search: &Search) -> Result<Vec<String>, Failure> {
    let (name, client, prefix) = resolve(address).map_err(not_of_the_store)?;
    let objects = Bucket { address: format!("{S3}{name}/"), client }.all_under(prefix, search)?;
    let rest = |(key, _): Found| Some(key.strip_prefix(prefix)?.to_owned());
    Ok(objects.into_iter().filter_map(rest).collect())
}

fn not_of_the_store(error: Error) -> Failure {
    Failure { error, cause: Cause::Other }
}

struct Bucket {
    /// It ends in a slash.
    address: String,
    client: Arc<AmazonS3>,
}

impl Bucket {
    fn objects_at(&self, key: &str, search: &Search) -> Result<Listing> {
        if key.is_empty() || key.ends_with('/') {
            return self.data_among(key, self.all_under(key, search)?);
        }
        let named = match describe(&self.client, key) {
            Ok(object) => {
                let listed = Listed { bytes: object.size, version: version_of(&object) };
                let objects = vec![(format!("{}{key}", self.address), listed)];
                if listed.bytes > 0 {
                    return Ok(Listing { objects, ..Listing::default() });
                }
                Ok(objects)
            }
            Err(Failure { cause: Cause::Missing, .. }) => Ok(Vec::new()),
            // Neither matters if it is a folder. A policy that allows only `week/*` refuses the key
            // `week`, and some stores give a blank answer about a folder.
            Err(Failure { cause: Cause::Refused | Cause::Faulty, error }) => Err(error),
            Err(failure) => return Err(failure.error),
        };
        let folder = format!("{key}/");
        let objects = self.all_under(&folder, search)?;
        if objects.is_empty() {
            Ok(Listing { objects: named?, ..Listing::default() })
        } else {
            self.data_among(&folder, objects)
        }
    }

    /// Picks the data out of all the `objects` under `folder`.
    fn data_among(&self, folder: &str, objects: Vec<Found>) -> Result<Listing> {
        let mut tables = self.tables_among(folder, &objects)?;
        if !objects.is_empty()
            && !tables.contains_key(&format!("{}{folder}", self.address))
            && let Some(table) = self.table_above(folder)?
        {
            tables = [table].into();
        }
        let mut listing = Listing { tables, ..Listing::default() };
        for (key, object) in objects {
            // `.` and `..` are not hidden names, so they are refused and not left out.
            let mut names = key.strip_prefix(folder).unwrap_or(&key).split('/');
            let is_hidden = names.any(|name| is_bookkeeping(name) && !matches!(name, "." | ".."));
            let address = [&*self.address, &key].concat();
            if listing.tables.keys().any(|table| address.starts_with(table)) {
                listing.in_tables.insert(address, object);
            } else if object.bytes > 0 && !is_hidden {
                // Web consoles and Hadoop create an empty object for each folder.
                path_of(&key)?;
                listing.objects.push((address, object));
            }
        }
        Ok(listing)
    }

    /// Finds the tables that have logs among the `objects`. Fails if one is of a kind that is not read.
    fn tables_among(&self, folder: &str, objects: &[Found]) -> Result<BTreeMap<String, Lakehouse>> {
        let mut tables = BTreeMap::new();
        for (kind, table) in objects.iter().filter_map(|(key, _)| Lakehouse::with_file(key, folder))
        {
            let first = tables.entry(format!("{}{table}", self.address)).or_insert(kind);
            *first = kind.min(*first);
        }
        tables.iter().try_for_each(|(table, kind)| kind.check_is_read(table))?;
        Ok(tables)
    }

    /// Looks for a table's log in each folder above this one, as far as the credentials allow.
    fn table_above(&self, folder: &str) -> Result<Option<(String, Lakehouse)>> {
        let ends = folder.rmatch_indices('/').map(|(slash, _)| slash + 1).chain([0]);
        for above in ends.filter(|&end| end < folder.len()).map(|end| &folder[..end]) {
            let address = format!("{}{above}", self.address);
            let has_log = |kind| Ok(self.has_log(above, kind)? == Some(true));
            if let Some(kind) = Lakehouse::of(&address, has_log)? {
                return Ok(Some((address, kind)));
            }
        }
        Ok(None)
    }

    fn has_log(&self, folder: &str, kind: Lakehouse) -> Result<Option<bool>, Failure> {
        let (log, mut token) = (format!("{folder}{}/", kind.log_folder()), None);
        // A page may be empty and still lead to another, as it does after many deletions.
        loop {
            let objects;
            (objects, token) = match self.page(&log, token) {
                Err(Failure { cause: Cause::Refused, .. }) => return self.has_mark(folder, kind),
                page => page?,
            };
            let mut names = objects.iter().filter_map(|(key, _)| key.strip_prefix(&log));
            let is_found = names.any(|name| kind.is_in_log(name));
            if is_found || token.is_none() {
                return Ok(Some(is_found));
            }
        }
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
    fn all_under(&self, folder: &str, search: &Search) -> Result<Vec<Found>, Failure> {
        let (mut objects, mut token) = (Vec::new(), None);
        loop {
            let more;
            (more, token) = self.page(folder, token)?;
            more.iter()
                .try_for_each(|(key, _)| search.hold_item(key.len()))
                .map_err(not_of_the_store)?;
            objects.extend(more);
            if token.is_none() {
                return Ok(objects);
            }
        }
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
        let objects = page.result.objects.into_iter().map(|it| {
            (listed_key(&it.location), Listed { bytes: it.size, version: version_of(&it) })
        });
        Ok((objects.collect(), page.page_token.filter(|token| !token.is_empty())))
    }
}
