//! Lists the keys under a prefix, with several pages on their way at a time.
//!
//! Only a page's token leads to the next page. So further *runs* of pages are begun at guessed keys, and a run
//! ends once its last key has been seen in another, which goes on from there. No guess can lose a key, in whatever
//! order the store lists them, and even if it ignores where a run should begin.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use object_store::list::PaginatedListOptions;

use super::{
    answers::listed_key,
    client::{Client, ask, wait_for},
    failure::{Cause, Failure},
    object::version_of,
};
use crate::read::{lakehouse::Lakehouse, version::FileVersion};

/// What a page takes while it is received and parsed.
const PAGE_BYTES: u64 = 1 << 20;

/// The memory of one listing.
pub trait Room {
    /// Makes room for a key of this length.
    fn hold_key(&self, bytes: usize) -> rotamax_base::Result<()>;
    /// How much the pages that are on their way may take.
    fn spare_bytes(&self) -> u64;
}

/// For a listing of rotamax's own files, which takes a few pages at a time and keeps any number of keys.
pub(super) struct AnyRoom;

impl Room for AnyRoom {
    fn hold_key(&self, _: usize) -> rotamax_base::Result<()> {
        Ok(())
    }

    fn spare_bytes(&self) -> u64 {
        4 * PAGE_BYTES
    }
}

/// What a listing says about an object.
#[derive(Clone, Copy)]
pub struct Listed {
    pub bytes: u64,
    pub version: Option<FileVersion>,
}

/// One answer to a request for a listing.
pub(super) struct Page {
    pub objects: Vec<(String, Listed)>,
    /// It leads to the next page, if there is one.
    pub token: Option<String>,
}

/// Where a page begins.
#[derive(Clone)]
pub(super) enum Start {
    /// At this token, or else at the first key.
    Token(Option<String>),
    After(String),
}

fn request(
    client: &Arc<Client>,
    prefix: &str,
    start: &Start,
) -> impl Future<Output = object_store::Result<Page>> + use<> {
    let (client, prefix) = (client.store(), (!prefix.is_empty()).then(|| prefix.to_owned()));
    let options = match start.clone() {
        Start::Token(page_token) => PaginatedListOptions { page_token, ..Default::default() },
        Start::After(key) => PaginatedListOptions { offset: Some(key), ..Default::default() },
    };
    async move {
        let page = client.list_paginated(prefix.as_deref(), options).await?;
        let objects = page.result.objects.into_iter().map(|it| {
            (listed_key(&it.location), Listed { bytes: it.size, version: version_of(&it) })
        });
        Ok(Page { objects: objects.collect(), token: page.page_token.filter(|it| !it.is_empty()) })
    }
}

/// Asks for one page, and again if the answer is faulty.
pub(super) fn page(client: &Arc<Client>, prefix: &str, start: &Start) -> Result<Page, Failure> {
    ask(|| request(client, prefix, start))
}

/// Makes one attempt at each of these pages, all at once.
pub(super) fn try_pages<'a>(
    client: &Arc<Client>,
    pages: impl Iterator<Item = (&'a str, &'a Start)>,
) -> Result<Vec<Option<Page>>, Failure> {
    let answers = join_all(pages.map(|(prefix, start)| request(client, prefix, start)));
    wait_for(async move { Ok(answers.await.into_iter().map(Result::ok).collect()) })
}

/// Which of the keys under a prefix are wanted.
#[derive(Clone, Copy)]
pub(super) enum Wanted<'a> {
    /// Those that come after this one.
    After(&'a str),
    /// All, but of a Delta table's log only enough to show that it is there.
    Data,
}

/// The next page of one run.
enum Run {
    /// It goes on at this token.
    Next(Option<String>),
    /// It leaps over unwanted keys to this one. If the store cannot do that, it goes on at the token.
    Leap(String, Option<String>),
    /// It begins after this key, if the store can do that.
    Guess(String),
}

impl Run {
    fn start(&self) -> Start {
        match self {
            Self::Next(token) => Start::Token(token.clone()),
            Self::Leap(key, _) | Self::Guess(key) => Start::After(key.clone()),
        }
    }
}

/// Decides which pages to ask for, from those that have come.
struct Runs<'a> {
    prefix: &'a str,
    wanted: Wanted<'a>,
    objects: BTreeMap<String, Listed>,
    /// Each page's last key, by its first or by the guess that led to it.
    covered: BTreeMap<String, String>,
    /// Whether the store has so far listed in the order of bytes, and begun where it was asked to.
    is_orderly: bool,
    /// How many more guesses may be made. Each page that brings new keys pays for one.
    guesses_left: usize,
}

impl Runs<'_> {
    /// Takes a run's page, or its failure to get one. Returns how the run goes on, and keys to begin others at.
    fn take(
        &mut self,
        run: Run,
        page: Option<Page>,
        room: &dyn Room,
    ) -> rotamax_base::Result<(Option<Run>, Vec<String>)> {
        let after = if let Start::After(key) = run.start() { Some(key) } else { None };
        let is_orderly = |page: &Page| {
            after.iter().chain(page.objects.iter().map(|it| &it.0)).is_sorted_by(|a, b| a < b)
        };
        self.is_orderly &= page.as_ref().is_some_and(is_orderly);
        let Some(Page { objects, token }) = page.filter(|it| after.is_none() || is_orderly(it))
        else {
            let other_way = if let Run::Leap(_, token) = run { Some(token) } else { None };
            return Ok((other_way.map(Run::Next), Vec::new()));
        };
        let (Some((first, _)), Some((last, _))) = (objects.first(), objects.last()) else {
            // A page may be empty and still lead to another, as it does after many deletions.
            return Ok((token.map(|it| Run::Next(Some(it))), Vec::new()));
        };
        let (first, last) = (first.clone(), last.clone());
        let is_continued_elsewhere = self.objects.contains_key(&last);
        for (key, listed) in objects {
            let is_wanted = !matches!(self.wanted, Wanted::After(after) if *key <= *after);
            if is_wanted && !self.objects.contains_key(&key) {
                room.hold_key(key.len())?;
                self.objects.insert(key, listed);
            }
        }
        let end = if token.is_some() { last.clone() } else { char::MAX.into() };
        self.covered.insert(after.unwrap_or_else(|| first.clone()), end);
        if token.is_none() || is_continued_elsewhere {
            return Ok((None, Vec::new()));
        }
        self.guesses_left += 1;
        Ok(match self.end_of_log(&last) {
            _ if !self.is_orderly => (Some(Run::Next(token)), Vec::new()),
            Some(end) => (Some(Run::Leap(end, token)), Vec::new()),
            None => (Some(Run::Next(token)), guesses(self.prefix.len(), &first, &last)),
        })
    }

    /// Returns what comes after all of the unwanted log that this key is in, if it is in one.
    fn end_of_log(&self, key: &str) -> Option<String> {
        let log = Lakehouse::Delta.log_folder();
        let (kind, table) = Lakehouse::with_file(key, self.prefix)?;
        let is_unwanted = matches!(self.wanted, Wanted::Data) && table.len() >= self.prefix.len();
        // The character after a slash is `0`.
        (is_unwanted && kind == Lakehouse::Delta).then(|| format!("{table}{log}0"))
    }

    /// Returns a run that begins after this key, unless that would be a waste.
    fn guess(&mut self, key: String) -> Option<Run> {
        let mut before = self.covered.range::<String, _>(..=&key);
        if !self.is_orderly || before.next_back().is_some_and(|(_, last)| *last >= key) {
            return None;
        }
        self.guesses_left = self.guesses_left.checked_sub(1)?;
        self.covered.insert(key.clone(), key.clone());
        Some(Run::Guess(key))
    }
}

/// Returns keys that may be a page or more apart, after a page with these ends. They count up the last few
/// characters that the whole page has in common, so `part-0412` to `part-0499` gives `part-05` to `part-09`, and
/// then `part-1` to `part-9`.
fn guesses(prefix_bytes: usize, first: &str, last: &str) -> Vec<String> {
    const MOST_PLACES: usize = 3;
    let common = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
    let letters = last.bytes().enumerate().take(common.max(prefix_bytes + 1)).skip(prefix_bytes);
    let places = letters.rev().filter(|(_, letter)| letter.is_ascii_alphanumeric());
    // Names may count in hexadecimal, if their letters allow that.
    let is_hexadecimal = last.bytes().skip(common).take(8).any(|it| (b'a'..=b'f').contains(&it));
    let after = |(place, letter): (usize, u8)| {
        let is_alike = move |other: &u8| match letter {
            b'0'..=b'9' => {
                other.is_ascii_digit() || (is_hexadecimal && (b'a'..=b'f').contains(other))
            }
            b'A'..=b'Z' => other.is_ascii_uppercase(),
            _ => true,
        };
        (letter + 1..=b'z')
            .filter(is_alike)
            .map(move |it| format!("{}{}", &last[..place], it as char))
    };
    places.take(MOST_PLACES).flat_map(after).collect()
}

/// Returns the `wanted` objects whose keys begin with `prefix`.
pub(super) fn list(
    client: &Arc<Client>,
    prefix: &str,
    wanted: Wanted,
    room: &dyn Room,
) -> Result<BTreeMap<String, Listed>, Failure> {
    let ask_for = |runs: &[Run]| {
        let starts = Vec::from_iter(runs.iter().map(Run::start));
        let mut pages = match runs {
            [Run::Next(_)] => vec![None],
            _ => try_pages(client, starts.iter().map(|start| (prefix, start)))?,
        };
        for ((run, start), answer) in runs.iter().zip(&starts).zip(&mut pages) {
            *answer = match (answer.take(), run) {
                (None, Run::Next(_)) => Some(page(client, prefix, start)?),
                (None, Run::Leap(..)) => match page(client, prefix, start) {
                    Err(Failure { cause: Cause::Refused | Cause::Faulty, .. }) => None,
                    answer => Some(answer?),
                },
                (answer, _) => answer,
            };
        }
        Ok(pages)
    };
    list_with(ask_for, prefix, wanted, room)
}

/// `ask_for` returns the next page of each run. Only a leap or a guess may get none.
fn list_with(
    mut ask_for: impl FnMut(&[Run]) -> Result<Vec<Option<Page>>, Failure>,
    prefix: &str,
    wanted: Wanted,
    room: &dyn Room,
) -> Result<BTreeMap<String, Listed>, Failure> {
    let most_runs = (room.spare_bytes() / PAGE_BYTES) as usize;
    let (objects, covered) = Default::default();
    let mut state =
        Runs { prefix, wanted, objects, covered, is_orderly: true, guesses_left: most_runs };
    let mut runs = match wanted {
        Wanted::After(key) if key > prefix => vec![Run::Leap(key.to_owned(), None)],
        _ => vec![Run::Next(None)],
    };
    while !runs.is_empty() {
        let (pages, mut keys) = (ask_for(&runs)?, Vec::new());
        for (run, page) in std::mem::take(&mut runs).into_iter().zip(pages) {
            let taken = state.take(run, page, room);
            let (next, more) = taken.map_err(|error| Failure { error, cause: Cause::Other })?;
            runs.extend(next);
            keys.extend(more);
        }
        // A shorter key is likely to begin a longer run.
        keys.sort_by_key(String::len);
        let room = most_runs.saturating_sub(runs.len());
        runs.extend(keys.into_iter().filter_map(|key| state.guess(key)).take(room));
    }
    Ok(state.objects)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq, Debug)]
    enum Store {
        Orderly,
        IgnoresOffsets,
        RefusesOffsets,
        /// It lists `a-1` after `a/1`, as a file system would.
        FoldersFirst,
    }

    /// Returns the keys that are found, and how many rounds and pages that has taken.
    fn listed(keys: &[String], store: Store, wanted: Wanted) -> (Vec<String>, usize, usize) {
        let order = |key: &str| match store {
            Store::FoldersFirst => key.replace('/', "\0"),
            _ => key.to_owned(),
        };
        let mut keys = keys.to_vec();
        keys.sort_by_cached_key(|it| order(it));
        let (mut rounds, mut pages) = (0, 0);
        let page = |run: &Run| {
            let first = match (run.start(), store) {
                (Start::Token(token), _) => token.map_or(0, |it| it.parse().unwrap()),
                (Start::After(_), Store::IgnoresOffsets) => 0,
                (Start::After(_), Store::RefusesOffsets) => return None,
                (Start::After(key), _) => keys.partition_point(|it| order(it) <= order(&key)),
            };
            let (end, listed) = (keys.len().min(first + 1000), Listed { bytes: 1, version: None });
            let objects = keys[first..end].iter().map(|it| (it.clone(), listed)).collect();
            Some(Page { objects, token: (end < keys.len()).then(|| end.to_string()) })
        };
        let ask_for = |runs: &[Run]| {
            (rounds, pages) = (rounds + 1, pages + runs.len());
            Ok(runs.iter().map(page).collect())
        };
        let found = list_with(ask_for, "rows/", wanted, &crate::Search::new(Default::default()));
        (found.ok().unwrap().into_keys().collect(), rounds, pages)
    }

    fn named(count: u64, name: fn(u64, u64) -> String) -> Vec<String> {
        let name = |number| format!("rows/{}", name(number, rotamax_kernel::mix(number)));
        let mut keys = Vec::from_iter((0..count).map(name));
        keys.sort();
        keys
    }

    const NAMES: [fn(u64, u64) -> String; 5] = [
        |number, random| format!("part-{number:07}-{random:016x}.parquet"),
        |_, random| format!("{random:016x}.parquet"),
        |number, _| format!("day=2026-{:02}-{:02}/{number}.csv", 1 + number % 12, 1 + number % 31),
        |number, random| format!("{}{}{number}", random % 7, ["/", "-", "é"][number as usize % 3]),
        |number, _| number.to_string(),
    ];

    #[test]
    fn every_key_is_found_whatever_the_store_makes_of_guesses() {
        use Store::{FoldersFirst, IgnoresOffsets, Orderly, RefusesOffsets};
        for (name, count) in NAMES.into_iter().flat_map(|it| [(it, 1000), (it, 1001), (it, 23_456)])
        {
            let keys = named(count, name);
            for store in [Orderly, IgnoresOffsets, RefusesOffsets, FoldersFirst] {
                assert!(listed(&keys, store, Wanted::Data).0 == keys, "{store:?}: {}", keys[0]);
            }
        }
    }

    #[test]
    fn a_long_listing_takes_few_rounds_and_few_more_pages() {
        for name in NAMES {
            let keys = named(200_000, name);
            let (_, rounds, pages) = listed(&keys, Store::Orderly, Wanted::Data);
            assert!(rounds <= 50 && pages <= 500, "{rounds} rounds, {pages} pages: {}", keys[0]);
        }
    }

    #[test]
    fn a_long_log_is_leapt_over() {
        let mut keys = named(50_000, |number, _| format!("t/_delta_log/{number:020}.json"));
        keys.extend(["rows/t/a.parquet".into(), "rows/u.csv".into()]);
        let (found, _, pages) = listed(&keys, Store::Orderly, Wanted::Data);
        assert_eq!((&found[found.len() - 2..], pages), (&keys[50_000..], 2));
        for store in [Store::Orderly, Store::IgnoresOffsets, Store::RefusesOffsets] {
            assert!(listed(&keys, store, Wanted::Data).0.ends_with(&keys[50_000..]));
            assert_eq!(listed(&keys, store, Wanted::After(&keys[49_990])).0, keys[49_991..]);
        }
    }
}
