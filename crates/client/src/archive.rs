//! Finds models in an archive by listing it, and keeps the notes beside them. That needs no cluster.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use rotamax_base::{Digest, Error, ErrorKind, Result, address::in_bucket, guard};
use rotamax_model::{Folder, Parts};
use rotamax_sources::{
    Location,
    bucket::{Key, names_under},
};
use rotamax_wire::{
    JobId,
    archive::{ArchivedModel, ChosenArchive, MARK, PARENTS, file_name},
    name_history::{CLUSTERS, NOTES, NewNote, Note},
};

/// A model's folder has one of these once it is whole.
const LAST_FILES: [&str; 2] = ["checksums.b3", "current.json"];
/// A cluster tries this often to add itself to a list that others are changing.
const MOST_TRIES: usize = 8;

/// The folder or the `s3://` address to which clusters write their finished models.
pub struct Archive(PathBuf);

/// What an archive has of one name.
#[derive(Default)]
pub(crate) struct Listing {
    /// The models' folders.
    pub models: Vec<(ArchivedModel, PathBuf)>,
    pub notes: Vec<Note>,
    /// The clusters that have used the archive, in the order of their arrival.
    pub clusters: Vec<u64>,
}

/// All that an archive has, by the paths within it.
#[derive(Default)]
pub struct Contents {
    /// The models' folders, with those of parents.
    pub places: BTreeSet<String>,
    /// The notes' files.
    pub notes: BTreeSet<String>,
}

impl Archive {
    pub(crate) fn new(address: &str) -> Self {
        Self(address.trim_end_matches('/').into())
    }

    /// Returns the archive that this path or address leads to.
    pub fn at(top: &Path) -> Self {
        Self(top.to_owned())
    }

    /// Returns the archive that this model's folder is in, if it is named as an archived one is.
    pub fn around(model: &Path) -> Option<Self> {
        let model =
            if in_bucket(model).is_some() { model.into() } else { model.canonicalize().ok()? };
        ArchivedModel::parse(model.file_name()?.to_str()?)?;
        Some(Self(model.parent()?.parent()?.into()))
    }

    /// Returns where this archive would have the model that was written to `address`, in any archive.
    pub(crate) fn place_of(&self, address: &Path) -> PathBuf {
        let former = address.ancestors().nth(2).unwrap_or(address);
        self.0.join(address.strip_prefix(former).expect("it is an ancestor"))
    }

    /// Returns a model that has this fingerprint, and this name if one is given. Of several, it prefers a whole one.
    pub fn find(&self, fingerprint: Digest, name: Option<&str>) -> Result<Option<PathBuf>> {
        let (mut found, mut failure) = (Vec::new(), None);
        let models = models_among(self.entries(name).map_err(unreadable)?);
        for (_, path) in models.into_iter().filter(|it| it.0.fingerprint == fingerprint.short()) {
            match Folder::fingerprint_at(&path) {
                Ok(it) => found.extend((it == fingerprint).then_some(path)),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        let parent = self.0.join(PARENTS).join(fingerprint.to_string());
        if name.is_none() && Folder::fingerprint_at(&parent) == Ok(fingerprint) {
            found.push(parent);
        }
        // The last is not read here, because there is no other to take in its place.
        let Some(last) = found.pop() else { return failure.map_or(Ok(None), Err) };
        let is_whole = |it: &PathBuf| Folder::check_whole(it, Parts::WithoutNormalizers).is_ok();
        Ok(Some(found.into_iter().find(is_whole).unwrap_or(last)))
    }

    /// Returns the model that has this fingerprint, if a job of this number has trained it.
    pub(crate) fn find_of_job(&self, fingerprint: Digest, job: JobId) -> Result<Option<PathBuf>> {
        let models = models_among(self.entries(None).map_err(unreadable)?);
        match models.iter().any(|(it, _)| it.job == job && it.fingerprint == fingerprint.short()) {
            true => self.find(fingerprint, None),
            false => Ok(None),
        }
    }

    /// Lists all that a cluster's archive will have of a name, once the `former` ones have been copied to it.
    pub(crate) fn list_with_former(
        chosen: &ChosenArchive,
        former: &[ChosenArchive],
        name: &str,
        cluster: u64,
    ) -> Result<Listing> {
        let mut all = Self::list(chosen, name)?;
        for former in former {
            let mut more = Self::list(former, name).map_err(|error| {
                error.at("the former archive that `rotamax policy` lists is not yet copied")
            })?;
            more.models.retain(|(model, _)| all.models.iter().all(|it| it.0 != *model));
            all.models.extend(more.models);
            all.notes.extend(more.notes);
            if takes_list(&all.clusters, &more.clusters, cluster) {
                all.clusters = more.clusters;
            }
        }
        all.models.sort();
        Ok(all)
    }

    /// Lists all that one archive has of a name.
    fn list(chosen: &ChosenArchive, name: &str) -> Result<Listing> {
        let archive = Self::new(&chosen.address);
        let entries = archive.entries(Some(name)).map_err(unreadable)?;
        let clusters = archive.clusters().map_err(unreadable)?;
        archive.check_mounted()?;
        if let Some(mark) = &chosen.mark
            && fs::read_to_string(archive.0.join(MARK))?.trim() != mark
        {
            let problem = format!("this machine has another archive at {}", chosen.address);
            return Err(Error::unavailable(problem));
        }
        let notes = entries.iter().filter_map(|it| Note::parse(it.file_name()?.to_str()?));
        Ok(Listing { notes: notes.collect(), models: models_among(entries), clusters })
    }

    /// Lists the models' folders, of one name or of all. With a name, it lists the notes too.
    fn entries(&self, name: Option<&str>) -> Result<Vec<PathBuf>> {
        let top = name.map_or(self.0.clone(), |name| self.0.join(file_name(name)));
        if let Some(address) = in_bucket(&top) {
            let entry = |file: &String| match file.rsplit_once('/')? {
                (NOTES, _) => Some(top.join(file)),
                (folder, last) => LAST_FILES.contains(&last).then(|| top.join(folder)),
            };
            return Ok(names_under(&format!("{address}/"))?.iter().filter_map(entry).collect());
        }
        self.check_mounted()?;
        let mut entries = children(&top)?;
        match name {
            Some(_) => entries.extend(children(&top.join(NOTES))?),
            None => {
                // Only root may read this folder, which a volume has at its top.
                entries.retain(|it| !it.ends_with("lost+found"));
                entries =
                    entries.iter().map(|it| children(it)).collect::<Result<Vec<_>>>()?.concat();
            }
        }
        self.check_mounted().map(|()| entries)
    }

    /// Lists every model and every note.
    pub fn contents(&self) -> Result<Contents> {
        let mut paths = self.entries(None)?;
        if in_bucket(&self.0).is_some() {
            paths.extend(Location::new(&self.0)?.list()?.iter().map(|it| self.0.join(it)));
        } else {
            let notes = paths.iter().filter(|it| it.ends_with(NOTES)).map(|it| children(it));
            paths.extend(notes.collect::<Result<Vec<_>>>()?.concat());
        }
        let mut contents = Contents::default();
        for path in paths.iter().filter_map(|it| it.strip_prefix(&self.0).ok()?.to_str()) {
            let list = match Vec::from_iter(path.split('/'))[..] {
                [PARENTS, name] if name.parse::<Digest>().is_ok() => &mut contents.places,
                [_, name] if ArchivedModel::parse(name).is_some() => &mut contents.places,
                [_, NOTES, name] if Note::parse(name).is_some() => &mut contents.notes,
                _ => continue,
            };
            list.insert(path.to_owned());
        }
        Ok(contents)
    }

    /// Takes a former archive's `notes`, so that names keep their meanings. The notes count the clusters by
    /// that archive's list, so it takes the list too, unless other clusters than this one have come here.
    pub fn take_history(
        &self,
        former: &Self,
        notes: &BTreeSet<String>,
        cluster: u64,
    ) -> Result<()> {
        let (own, theirs) = (self.clusters()?, former.clusters()?);
        if takes_list(&own, &theirs, cluster) {
            let lines = String::from_iter(theirs.iter().map(|it| format!("{it:016x}\n")));
            Location::new(self.0.join(CLUSTERS))?.write(lines.as_bytes())?;
            self.share_list();
        }
        self.arrive(cluster)?;
        notes.difference(&self.contents()?.notes).try_for_each(|it| write_note(&self.0.join(it)))
    }

    /// Lets whoever may write to the archive add a cluster to its list. Only that file's owner can do so.
    fn share_list(&self) {
        if let Ok(folder) = fs::metadata(&self.0) {
            let mode = folder.permissions().mode() & 0o666;
            _ = fs::set_permissions(self.0.join(CLUSTERS), fs::Permissions::from_mode(mode));
        }
    }

    fn check_mounted(&self) -> Result<()> {
        match in_bucket(&self.0).is_some() || self.0.join(MARK).exists() {
            true => Ok(()),
            false => Err(Error::unavailable(format!(
                "the archive {} is not mounted on this machine",
                self.0.display()
            ))),
        }
    }

    fn clusters(&self) -> Result<Vec<u64>> {
        let path = self.0.join(CLUSTERS);
        let bytes = match in_bucket(&path) {
            Some(address) => Key::new(address)?.read_small()?.map(|it| it.bytes.to_vec()),
            None => match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                read => Some(read.map_err(|error| Error::from(error).at(path.display()))?),
            },
        };
        let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
        Ok(text.lines().filter_map(|line| u64::from_str_radix(line, 16).ok()).collect())
    }

    /// Adds a cluster to the archive's list, and writes those of its notes that are not there yet.
    pub fn write_notes(&self, cluster: u64, notes: &[NewNote]) -> Result<()> {
        let (arrival, clusters) = self.arrive(cluster)?;
        for NewNote { name, model, era, deleted_in } in notes.iter().cloned() {
            let note = Note { model, cluster, era, arrival, clusters, deleted_in };
            write_note(&self.0.join(file_name(&name)).join(NOTES).join(note.to_string()))?;
        }
        Ok(())
    }

    /// Adds a cluster to the list, unless it is there. Returns its place, and the list's length.
    fn arrive(&self, cluster: u64) -> Result<(u64, u64)> {
        let (path, line) = (self.0.join(CLUSTERS), format!("{cluster:016x}\n"));
        for _ in 0..MOST_TRIES {
            let clusters = self.clusters()?;
            if let Some(place) = clusters.iter().position(|&it| it == cluster) {
                return Ok((place as u64, clusters.len() as u64));
            }
            if let Some(address) = in_bucket(&path) {
                let key = Key::new(address)?;
                let old = key.read_small()?;
                let lines = old.as_ref().map_or(&[][..], |it| &it.bytes[..]);
                key.swap(old.as_ref(), [lines, line.as_bytes()].concat())?;
            } else {
                let append = || {
                    let mut file = File::options().append(true).create(true).open(&path)?;
                    self.share_list();
                    file.write_all(line.as_bytes())?;
                    file.sync_all().and_then(|()| File::open(&self.0)?.sync_all())
                };
                append().map_err(|error| Error::from(error).at(path.display()))?;
            }
        }
        Err(Error::unavailable("other clusters keep changing this list").at(path.display()))
    }
}

/// Whether an archive with its `own` list of clusters takes that of the one which `cluster` has left for it.
fn takes_list(own: &[u64], former: &[u64], cluster: u64) -> bool {
    own.iter().all(|&it| it == cluster) && former.iter().any(|&it| it != cluster)
}

/// Makes the empty file of a note, unless it is there.
fn write_note(path: &Path) -> Result<()> {
    let folder = path.parent().expect("a note is in a folder");
    let write = || -> Result<()> {
        if !path.exists() {
            guard::create_folders(folder)?;
            File::create(path)?.sync_all()?;
        }
        Ok(File::open(folder)?.sync_all()?)
    };
    match in_bucket(path) {
        Some(address) => Key::new(address)?.swap(None, Vec::new()).map(drop),
        None => write().map_err(|error| error.at(path.display())),
    }
}

/// An archive that cannot be read is never the fault of a command's input.
pub fn unreadable(error: Error) -> Error {
    match error.kind {
        kind if kind.blames_input() || kind == ErrorKind::NotFound => Error::unavailable(error),
        _ => error,
    }
}

/// Returns those that are models, in the order of their times.
fn models_among(entries: Vec<PathBuf>) -> Vec<(ArchivedModel, PathBuf)> {
    let parse = |path: PathBuf| Some((ArchivedModel::parse(path.file_name()?.to_str()?)?, path));
    let mut models = Vec::from_iter(entries.into_iter().filter_map(parse));
    models.sort();
    models
}

fn children(folder: &Path) -> Result<Vec<PathBuf>> {
    match fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect()) {
        Err(it) if matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        listed => listed.map_err(|error| Error::from(error).at(folder.display())),
    }
}
