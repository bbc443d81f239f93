//! Finds the objects that an address names.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, Result};

use super::{
    client::{Client, path_of, resolve},
    failure::{Cause, Failure},
    object::{describe, version_of},
    pages::{self, AnyRoom, Listed, Page, Room, Start, Wanted},
};
use crate::{read::lakehouse::Lakehouse, support::file_name::is_bookkeeping};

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
    let (top, client, prefix) = resolve(folder)?;
    let bucket = Bucket { address: format!("{top}/"), client };
    let found = match bucket.has_log(prefix, kind) {
        // An object that is named must be readable from a store that cannot list.
        Err(Failure { cause: Cause::Faulty | Cause::Missing, .. }) => bucket.has_mark(prefix, kind),
        found => found,
    };
    found.map_err(|failure| failure.error.at(folder))
}

/// Lists the object at `address`, or the objects under it as if it were a folder. It is a folder if it
/// ends in a slash, or if it has no bytes of its own and there is something under it.
pub fn list(address: &str, room: &dyn Room) -> Result<Listing> {
    let (top, client, key) = resolve(address)?;
    let bucket = Bucket { address: format!("{top}/"), client };
    bucket.objects_at(key, room).map_err(|error| error.at(address))
}

/// Returns those of these folders, which are in one bucket and end in a slash, that may have a table's log.
pub fn possible_tables<'a>(folders: &[&'a str]) -> Result<Vec<&'a str>> {
    let Some(first) = folders.first() else { return Ok(Vec::new()) };
    let (top, client, _) = resolve(first)?;
    let bucket = Bucket { address: format!("{top}/"), client };
    let keys = Vec::from_iter(folders.iter().map(|it| &it[bucket.address.len()..]));
    let possible = bucket.possible_tables(&keys)?;
    Ok(folders.iter().zip(keys).filter(|(_, key)| possible.contains(key)).map(|it| *it.0).collect())
}

/// Lists every key that starts as `address` does and goes on with something greater than `after`, without that
/// start. A store that cannot list is bad input.
pub fn keys_starting(address: &str, after: &str, room: &dyn Room) -> Result<Vec<Found>> {
    rests_of_keys(address, after, room).map_err(|failure| match failure.cause {
        Cause::Faulty => Error::bad_input(failure.error),
        _ => failure.error,
    })
}

/// Lists every key under `folder`, which ends in a slash, without that prefix.
pub(super) fn every_key(folder: &str) -> Result<Vec<String>> {
    let objects = rests_of_keys(folder, "", &AnyRoom)?;
    Ok(objects.into_iter().map(|(name, _)| name).collect())
}

fn rests_of_keys(address: &str, after: &str, room: &dyn Room) -> Result<Vec<Found>, Failure> {
    let (_, client, prefix) = resolve(address).map_err(not_of_the_store)?;
    let after = if after.is_empty() { String::new() } else { format!("{prefix}{after}") };
    let objects = pages::list(&client, prefix, Wanted::After(&after), room)?;
    let rest = |(key, listed): Found| Some((key.strip_prefix(prefix)?.to_owned(), listed));
    Ok(objects.into_iter().filter_map(rest).collect())
}

fn not_of_the_store(error: Error) -> Failure {
    Failure { error, cause: Cause::Other }
}

struct Bucket {
    /// It ends in a slash.
    address: String,
    client: Arc<Client>,
}

impl Bucket {
    fn objects_at(&self, key: &str, room: &dyn Room) -> Result<Listing> {
        if key.is_empty() || key.ends_with('/') {
            return self.data_among(key, self.all_under(key, room)?);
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
        let objects = self.all_under(&folder, room)?;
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
            // Web consoles and Hadoop create an object for each folder, and Google's is not always empty.
            if key.ends_with('/') {
                continue;
            }
            if listing.tables.keys().any(|table| address.starts_with(table)) {
                listing.in_tables.insert(address, object);
            } else if object.bytes > 0 && !is_hidden {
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
        // A table's log says all that is in its folder.
        let mut outer = None::<String>;
        tables.retain(|table, _| {
            let is_inside = outer.as_ref().is_some_and(|it| table.starts_with(it));
            outer = if is_inside { outer.take() } else { Some(table.clone()) };
            !is_inside
        });
        tables.iter().try_for_each(|(table, kind)| kind.check_is_read(table))?;
        Ok(tables)
    }

    /// Looks for a table's log in each folder above this one, as far as the credentials allow.
    fn table_above(&self, folder: &str) -> Result<Option<(String, Lakehouse)>> {
        let ends = folder.rmatch_indices('/').map(|(slash, _)| slash + 1).chain([0]);
        let folders =
            Vec::from_iter(ends.filter(|&end| end < folder.len()).map(|it| &folder[..it]));
        for above in self.possible_tables(&folders)? {
            let address = format!("{}{above}", self.address);
            let has_log = |kind| Ok(self.has_log(above, kind)? == Some(true));
            if let Some(kind) = Lakehouse::of(&address, has_log)? {
                return Ok(Some((address, kind)));
            }
        }
        Ok(None)
    }

    /// Looks for all the folders' logs at once, and leaves out the folders that plainly have none.
    fn possible_tables<'a>(&self, folders: &[&'a str]) -> Result<Vec<&'a str>> {
        let logs = |folder| Lakehouse::ALL.map(|kind| format!("{folder}{}/", kind.log_folder()));
        let (logs, start) = (Vec::from_iter(folders.iter().flat_map(logs)), Start::Token(None));
        let pages = pages::try_pages(&self.client, logs.iter().map(|log| (&**log, &start)))?;
        let is_empty = |page: &Option<Page>| {
            page.as_ref().is_some_and(|it| it.objects.is_empty() && it.token.is_none())
        };
        let by_folder = folders.iter().zip(pages.chunks(Lakehouse::ALL.len()));
        Ok(by_folder.filter(|(_, pages)| !pages.iter().all(is_empty)).map(|it| *it.0).collect())
    }

    /// Only the first page of each of the log's [starts](Lakehouse::log_starts) is looked at.
    fn has_log(&self, folder: &str, kind: Lakehouse) -> Result<Option<bool>, Failure> {
        let log = format!("{folder}{}/", kind.log_folder());
        for start in kind.log_starts() {
            let (prefix, mut token) = (format!("{log}{start}"), None);
            // A page may be empty and still lead to another, as it does after many deletions.
            loop {
                let objects;
                Page { objects, token } =
                    match pages::page(&self.client, &prefix, &Start::Token(token)) {
                        Err(Failure { cause: Cause::Refused, .. }) => {
                            return self.has_mark(folder, kind);
                        }
                        page => page?,
                    };
                let names = objects.iter().filter_map(|(key, _)| key.strip_prefix(&log));
                let mut names = names.filter(|name| !name.is_empty()).peekable();
                let has_names = names.peek().is_some();
                let is_found = names.any(|name| kind.is_in_log(name));
                if is_found || token.is_none() {
                    return Ok(Some(is_found));
                } else if has_names {
                    break;
                }
            }
        }
        Ok(Some(false))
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

    fn all_under(&self, folder: &str, room: &dyn Room) -> Result<Vec<Found>, Failure> {
        Ok(pages::list(&self.client, folder, Wanted::Data, room)?.into_iter().collect())
    }
}
