//! A model's folder in a bucket, where nothing can be renamed.
//!
//! The files go into a new subfolder, called a *generation*. Then one small object, the *pointer*,
//! is replaced so that it names that generation, on the condition that it is still the pointer that
//! the writer began with. A generation's number is one more than that pointer's. So once number `n`
//! is current, no other up to `n` can ever become current, and it is safe to remove them all, whether
//! they were replaced or their writers were killed.
//!
//! In a store that ignores the condition, a late pointer does become current. So the files of other writers stay for
//! longer there, and a writer that finds its files gone after its pointer sends the model again.
//!
//! A folder that another program has copied into the bucket has no pointer, and is read as it is.

use std::{
    collections::BTreeSet,
    fs,
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
};

use rotamax_base::{Digest, Error, FormatVersion, Result};
use rotamax_sources::{
    bucket::{Key, SmallObject, has_key_starting, names_under},
    transfers::{self, both},
};
use serde::{Deserialize, Serialize};

use super::{
    CHECKSUMS, MANIFEST, WEIGHTS,
    checksums::{Checksums, Hashing},
    commit::Commit,
    is_model_file, json,
};
use crate::output_guard::POINTER;

const POINTER_VERSION: u32 = 1;
/// How often a writer or a reader starts again because another writer has come between.
pub(super) const MOST_ATTEMPTS: u32 = 8;

/// In a store that ignores conditions, another writer's files stay until the model has been replaced this often.
const GRACE: u64 = 8;

#[derive(Serialize, Deserialize)]
struct Pointer {
    version: u32,
    /// The current generation.
    folder: String,
    /// The stamp of the checksums of a copied folder that this model has replaced, and whose files
    /// may not have been removed yet.
    replaces: Option<String>,
}

impl Pointer {
    /// The stored form of the pointer to the generation with this number. `aws s3 sync` skips an
    /// object whose size has not changed, so each generation's is padded to another size.
    fn to_bytes(&self, number: u64) -> Vec<u8> {
        let mut bytes = json(self);
        bytes.resize(bytes.len().max(512 + (number % 2048) as usize), b' ');
        bytes
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let pointer = serde_json::from_slice::<Self>(bytes).ok();
        let pointer = pointer.filter(|it| number_of(&it.folder).is_some());
        let pointer =
            pointer.ok_or_else(|| Error::bad_input("it does not name a model's files"))?;
        FormatVersion::new(POINTER, POINTER_VERSION).check(pointer.version).map(|()| pointer)
    }
}

/// Returns the number of a generation, which is called `model-NUMBER-RANDOM`.
fn number_of(generation: &str) -> Option<u64> {
    let (number, random) = generation.strip_prefix("model-")?.split_once('-')?;
    (random.len() == 16 && u64::from_str_radix(random, 16).is_ok()).then(|| number.parse().ok())?
}

/// Returns the number of the generation that a file with this name belongs to.
fn generation_of(name: &str) -> Option<u64> {
    name.split_once('/').filter(|(_, file)| is_model_file(file)).and_then(|it| number_of(it.0))
}

pub(super) fn not_as_sent() -> Error {
    Error::unavailable(
        "the model is not saved, as the store does not give this file back as it was sent",
    )
}

/// Returns the subfolder with the model's files, if `folder` was downloaded from a bucket.
pub(super) fn downloaded_generation(folder: &Path) -> Option<PathBuf> {
    Some(folder.join(Pointer::parse(&fs::read(folder.join(POINTER)).ok()?).ok()?.folder))
}

/// A generation that has been begun, and what its writer saw then.
pub(super) struct NewGeneration {
    pub name: String,
    number: u64,
    old: Option<(Pointer, SmallObject)>,
    old_names: Vec<String>,
    replaces: Option<String>,
}

/// The address of a model's folder in a bucket, with a slash at its end.
pub(super) struct InBucket(String);

impl InBucket {
    /// Returns `None` for a local path.
    pub fn at(path: &Path) -> Option<Self> {
        let address = rotamax_base::address::in_bucket(path)?;
        Some(Self(format!("{}/", address.strip_suffix('/').unwrap_or(address))))
    }

    pub fn key(&self, name: &str) -> Result<Key> {
        Key::new(&format!("{}{name}", self.0))
    }

    fn pointer(&self) -> Result<Option<(Pointer, SmallObject)>> {
        self.key(POINTER)?.read_small()?.map(|object| self.parse(object)).transpose()
    }

    fn parse(&self, object: SmallObject) -> Result<(Pointer, SmallObject)> {
        let pointer = Pointer::parse(&object.bytes);
        Ok((pointer.map_err(|it| it.at(format_args!("{}{POINTER}", self.0)))?, object))
    }

    /// Returns the address of the current model's files, and its list of checksums.
    pub fn current(&self) -> Result<(PathBuf, SmallObject)> {
        let mut last_missing = None;
        for _ in 0..MOST_ATTEMPTS {
            // A copy is removed only once there is a pointer, so in this order one of them is found.
            let copy = self.key(CHECKSUMS)?.read_small_if_allowed()?;
            // To a reader who may not list, a missing object is one that they may not read.
            let is_blind = || has_key_starting(&self.0).map(|is_listed| !is_listed);
            let (pointer, copy) = match (self.key(POINTER)?.read_small_if_allowed()?, copy) {
                (Ok(pointer @ Some(_)), Err(_)) if is_blind()? => (pointer, None),
                (Err(_), Ok(copy @ Some(_))) if is_blind()? => (None, copy),
                (pointer, copy) => (pointer?, copy?),
            };
            let generation = match (pointer.map(|it| self.parse(it)).transpose()?, copy) {
                (None, None) => return Err(Error::bad_input("there is no such model").at(&self.0)),
                (None, Some(copy)) => return Ok((PathBuf::from(&self.0), copy)),
                (Some((it, _)), Some(copy)) if it.replaces.as_ref() != Some(&copy.stamp) => {
                    let problem = format!(
                        "a model has been copied over the one that rotamax wrote here; remove \
                         {POINTER} to use the copy, or {CHECKSUMS} to use the other"
                    );
                    return Err(Error::bad_input(problem).at(&self.0));
                }
                (Some((pointer, _)), _) => pointer.folder,
            };
            if let Some(list) = self.key(&format!("{generation}/{CHECKSUMS}"))?.read_small()? {
                return Ok((Path::new(&self.0).join(generation), list));
            }
            if last_missing.replace(generation.clone()) == Some(generation) {
                let problem = format!("the files that {POINTER} names are missing; restore them");
                return Err(Error::damaged(problem).at(&self.0));
            }
        }
        Err(self.contended())
    }

    /// Returns the manifest of this generation, if that is plainly the current model. All its requests are made at once.
    pub fn manifest_if_current(&self, generation: &str) -> Result<Option<Vec<u8>>> {
        let read = |name: &str| self.key(name)?.read_small();
        let read_manifest = || {
            let (key, mut bytes) = (self.key(&format!("{generation}/{MANIFEST}"))?, Vec::new());
            transfers::with_stream_of(&key, 0, |it| Ok(it.read_to_end(&mut bytes)?)).map(|_| bytes)
        };
        let ((pointer, copy), (list, manifest)) = both(
            || both(|| self.pointer(), || read(CHECKSUMS)),
            || both(|| read(&format!("{generation}/{CHECKSUMS}")), read_manifest),
        );
        let (copy, manifest) = (copy?, manifest?);
        let is_current = pointer?.is_some_and(|(it, _)| {
            it.folder == generation && copy.is_none_or(|copy| it.replaces == Some(copy.stamp))
        });
        let list = list?.and_then(|it| Checksums::parse(&it.bytes)).unwrap_or_default();
        let is_listed = list.0.get(MANIFEST) == Some(&Digest::of(&manifest));
        Ok((is_current && is_listed).then_some(manifest))
    }

    /// Removes a pointer that names nothing, and that no writer would therefore replace.
    pub fn remove_broken_pointer(&self) -> Result<()> {
        let key = self.key(POINTER)?;
        match key.read_small()? {
            Some(it) if serde_json::from_slice::<serde_json::Value>(&it.bytes).is_err() => {
                key.remove()
            }
            _ => Ok(()),
        }
    }

    pub fn contended(&self) -> Error {
        Error::unavailable("other writers keep replacing this model; try again").at(&self.0)
    }

    /// Fails unless a model can be written here, and would replace nothing but a model.
    pub fn check_destination(&self) -> Result<()> {
        let (writable, begun) = both(|| self.check_writable(), || self.begin());
        writable.and(begun).map(drop)
    }

    pub fn check_writable(&self) -> Result<()> {
        self.key(POINTER)?.check_writable()
    }

    fn refuse(&self, problem: &str) -> Error {
        Error::bad_input(format!("{problem}; choose another folder")).at(&self.0)
    }

    /// Fails if any of these objects is no part of a model. `copy` is a copied folder's list of checksums.
    fn check_own(&self, names: &[String], copy: Option<&SmallObject>) -> Result<()> {
        let copied = copy.and_then(|it| Checksums::parse(&it.bytes)).unwrap_or_default().0;
        // A user's own list of checksums names other files, or no weights.
        let is_a_model = copied.keys().all(|name| is_model_file(name))
            && copied.keys().any(|name| name.starts_with(WEIGHTS));
        let is_own = |name: &&String| {
            let is_copied = is_a_model && (*name == CHECKSUMS || copied.contains_key(*name));
            *name == POINTER || generation_of(name).is_some() || is_copied
        };
        let foreign = names.iter().find(|name| !is_own(name));
        foreign.map_or(Ok(()), |name| {
            Err(self.refuse(&format!("it holds `{name}`, which is no part of a model")))
        })
    }

    /// Makes these files of the local `folder` the current model.
    pub fn publish(&self, folder: &Path, files: &Checksums, commit: Commit) -> Result<()> {
        for _ in 0..MOST_ATTEMPTS {
            if self.try_to_publish(self.begin()?, (folder, files), &BTreeSet::new(), commit)? {
                return Ok(());
            }
        }
        Err(self.contended())
    }

    /// Chooses the name of a generation, unless an object here is no part of a model. It writes nothing.
    pub fn begin(&self) -> Result<NewGeneration> {
        if self.0.split('/').any(|folder| number_of(folder).is_some()) {
            return Err(self.refuse("it is inside another model's folder"));
        }
        // A whole bucket has no key of its own.
        let file = || Key::new(&self.0[..self.0.len() - 1]).map_or(Ok(None), |key| key.file());
        let (read_copy, list) = (|| self.key(CHECKSUMS)?.read_small(), || names_under(&self.0));
        let ((file, old), (copy, names)) =
            both(|| both(file, || self.pointer()), || both(read_copy, list));
        if file?.is_some() {
            return Err(self.refuse("it is not a folder"));
        }
        let (mut old, mut copy, mut old_names) = (old?, copy?, names?);
        if self.check_own(&old_names, copy.as_ref()).is_err() {
            // Another writer may be removing a copy. Its checksums go last, so only this order gives a true refusal.
            (copy, old_names, old) = (read_copy()?, list()?, self.pointer()?);
            self.check_own(&old_names, copy.as_ref())?;
        }
        let number = old.as_ref().and_then(|it| number_of(&it.0.folder)).map_or(1, |it| it + 1);
        let random = RandomState::new().hash_one(std::process::id());
        let name = format!("model-{number}-{random:016x}");
        Ok(NewGeneration { name, number, old, old_names, replaces: copy.map(|it| it.stamp) })
    }

    /// Looks at the destination again, so that the commit of an old `generation` replaces what is there now. Returns false
    /// if it could not be committed, or lacks one of the `delivered` files.
    pub fn renew(&self, generation: &mut NewGeneration, delivered: &[String]) -> Result<bool> {
        let (now, prefix) = (self.begin()?, format!("{}/", generation.name));
        let (own, others): (BTreeSet<_>, BTreeSet<_>) =
            now.old_names.into_iter().partition(|name| name.starts_with(&prefix));
        let stamp = |it: &Option<(Pointer, SmallObject)>| it.as_ref().map(|it| it.1.stamp.clone());
        (generation.old_names, generation.replaces) = (others.into_iter().collect(), now.replaces);
        Ok(stamp(&now.old) == stamp(&generation.old)
            && delivered.iter().all(|name| own.contains(&format!("{prefix}{name}"))))
    }

    /// Removes what has been written of a generation that the pointer will never name.
    pub fn abandon(&self, generation: &NewGeneration) {
        let files = names_under(&format!("{}{}/", self.0, generation.name)).unwrap_or_default();
        self.remove(&Vec::from_iter(files.iter().map(|it| format!("{}/{it}", generation.name))));
    }

    /// Returns false, and leaves nothing behind, if another writer has published first. Of the `files`, those
    /// that are `delivered` are in the generation already, and have been read back from there.
    pub fn try_to_publish(
        &self,
        NewGeneration { name: generation, number, old, old_names, replaces }: NewGeneration,
        (folder, files): (&Path, &Checksums),
        delivered: &BTreeSet<String>,
        commit: Commit,
    ) -> Result<bool> {
        let name_of = |file: &String| format!("{generation}/{file}");
        let new_names = Vec::from_iter(files.0.keys().map(name_of));
        let local = Vec::from_iter(files.0.iter().filter(|(file, _)| !delivered.contains(*file)));
        let source = |&(file, _): &(_, _)| Ok((self.key(&name_of(file))?, folder.join(file)));
        let sources = local.iter().map(source).collect::<Result<Vec<_>>>()?;
        transfers::upload_all(&sources).inspect_err(|_| self.remove(&new_names))?;

        let current = || Ok::<_, Error>(self.pointer()?.map(|it| it.0.folder));
        let newer = || Ok::<_, Error>(current()?.and_then(|it| number_of(&it)));
        // If the pointer was wrongly called missing, a generation that was here all along is no later writer's.
        let listed = old_names.iter().filter_map(|name| generation_of(name));
        let highest_listed = listed.max().filter(|_| old.is_none()).unwrap_or(0);
        let read_back = |&(file, &digest): &(_, _)| {
            self.read_back(&name_of(file), folder.join(file).metadata()?.len(), digest)
        };
        // The pointer is read as late as can be. Beside delivered files, only two small ones are left to read back.
        let (read, seen) = match delivered.is_empty() {
            true => (transfers::side_by_side(&local, read_back), None),
            false => {
                let look = || both(|| self.check_present(&generation, delivered), current);
                let (read, (present, seen)) =
                    both(|| transfers::side_by_side(&local, read_back), look);
                (present.and(read), Some(seen))
            }
        };
        if let Err(error) = read {
            self.remove(&new_names);
            // Other writers remove the files of one that they have overtaken.
            let is_overtaken = newer()? >= Some(number);
            return if is_overtaken { Ok(false) } else { Err(error) };
        }
        // It comes after the reading of the pointer that the swap compares.
        (commit.last_check)().inspect_err(|_| self.remove(&new_names))?;
        let pointer = Pointer { version: POINTER_VERSION, folder: generation.clone(), replaces };
        // The first test is for stores that ignore the condition. After an error the pointer may
        // have been written, so the files must stay.
        let is_sent = seen.unwrap_or_else(current)?.as_ref() == old.as_ref().map(|it| &it.0.folder);
        let swap =
            || self.key(POINTER)?.swap(old.as_ref().map(|it| &it.1), pointer.to_bytes(number));
        if !(is_sent && swap()?) {
            // If a reply was lost, this generation may have been current for a while. A higher number is
            // that of a writer who began later, so either way its model is the one to stay.
            let is_overtaken = is_sent && newer()? > Some(number.max(highest_listed));
            self.remove(&new_names);
            return Ok(is_overtaken);
        }
        (commit.when_in_place)();
        let own_list = self.key(&format!("{generation}/{CHECKSUMS}"))?;
        if own_list.read_small()?.is_none() {
            // Later writers have removed these files. If the pointer has not moved on, it came after theirs.
            return Ok(current()?.is_some_and(|it| it != generation));
        }
        let former = old.as_ref().map(|it| format!("{}/", it.0.folder));
        let is_former = |name: &String| former.as_ref().is_some_and(|it| name.starts_with(it));
        // Any other generation up to this number is a dead writer's, or that of one who is yet to send its pointer.
        let is_rival =
            |name: &String| !is_former(name) && generation_of(name).is_some_and(|it| it <= number);
        let is_refused = old_names.iter().any(is_rival) && own_list.has_conditional_writes();
        let is_replaced = |name: &String| match generation_of(name) {
            Some(other) => is_former(name) || other + if is_refused { 0 } else { GRACE } <= number,
            None => name != POINTER,
        };
        self.remove(&Vec::from_iter(old_names.into_iter().filter(is_replaced)));
        Ok(true)
    }

    /// Fails if one of a generation's `files`, which may have been read back long ago, has gone.
    fn check_present(&self, generation: &str, files: &BTreeSet<String>) -> Result<()> {
        let listed = BTreeSet::from_iter(names_under(&format!("{}{generation}/", self.0))?);
        // A listing may lag behind.
        let check = |file: &&String| {
            let key = self.key(&format!("{generation}/{file}"))?;
            key.object()?.map(drop).ok_or_else(|| not_as_sent().at(key.address()))
        };
        transfers::side_by_side(&Vec::from_iter(files.difference(&listed)), check).map(drop)
    }

    /// Fails unless the store gives back the bytes that were uploaded.
    fn read_back(&self, name: &str, bytes: u64, digest: Digest) -> Result<()> {
        let key = self.key(name)?;
        let hash = |stored: &mut dyn std::io::Read| {
            Hashing::new(stored).read_rest().map_err(|error| error.at(key.address()))
        };
        let found = transfers::with_stream_of(&key, bytes, hash)?;
        let differs = || not_as_sent().at(format_args!("{}{name}", self.0));
        (found == Some(digest)).then_some(()).ok_or_else(differs)
    }

    /// Stops at the first failure, and leaves the rest to a later writer.
    fn remove(&self, names: &[String]) {
        // A copy's checksums go last, because they show whose its other files are.
        let (last, first): (Vec<_>, Vec<_>) = names.iter().partition(|name| *name == CHECKSUMS);
        let _ = [first, last].into_iter().try_for_each(|names| {
            Key::remove_all(&names.into_iter().map(|it| self.key(it)).collect::<Result<Vec<_>>>()?)
        });
    }
}
