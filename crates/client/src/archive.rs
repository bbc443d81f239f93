//! Finds models in an archive, by listing it. That needs no cluster.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rotamax_base::{Digest, Error, Result, address::in_s3};
use rotamax_model::Folder;
use rotamax_sources::bucket::names_under;
use rotamax_wire::archive::{ArchivedModel, MARK, file_name};

/// A model's folder has one of these once it is whole.
const LAST_FILES: [&str; 2] = ["checksums.b3", "current.json"];

/// The folder or the `s3://` address to which clusters write their finished models.
pub struct Archive(PathBuf);

impl Archive {
    pub(crate) fn new(address: &str) -> Self {
        Self(address.trim_end_matches('/').into())
    }

    /// Returns the archive that this model's folder is in, if it is named as an archived one is.
    pub fn around(model: &Path) -> Option<Self> {
        let model =
            if in_s3(model).is_some() { model.into() } else { model.canonicalize().ok()? };
        ArchivedModel::parse(model.file_name()?.to_str()?)?;
        Some(Self(model.parent()?.parent()?.into()))
    }

    /// Returns the newest model of the jobs called `name` that `user` has run. If there is none and
    /// `may_be_anothers`, it returns the newest of the one other user who has any.
    pub(crate) fn newest(
        &self,
        name: &str,
        user: &str,
        may_be_anothers: bool,
    ) -> Result<Option<PathBuf>> {
        let (mut models, user) = (self.models(Some(name))?, file_name(user));
        if !may_be_anothers || models.iter().any(|it| it.0.user == user) {
            models.retain(|it| it.0.user == user);
        }
        if let Some([a, b]) = models.windows(2).find(|pair| pair[0].0.user != pair[1].0.user) {
            return Err(Error::bad_input(format!(
                "{} and {} both have an archived model called `{name}`; give its address, such as {}",
                a.0.user,
                b.0.user,
                b.1.display()
            )));
        }
        Ok(models.pop().map(|it| it.1))
    }

    /// Returns a model that has this fingerprint, and this name if one is given.
    pub fn find(&self, fingerprint: Digest, name: Option<&str>) -> Result<Option<PathBuf>> {
        for (model, path) in self.models(name)? {
            if model.fingerprint == fingerprint.short()
                && Folder::fingerprint_at(&path)? == fingerprint
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// Lists the whole models of one name or of all, oldest first.
    fn models(&self, name: Option<&str>) -> Result<Vec<(ArchivedModel, PathBuf)>> {
        let top = name.map_or(self.0.clone(), |name| self.0.join(file_name(name)));
        let mut folders = vec![top.clone()];
        if let Some(address) = in_s3(&top) {
            let files = names_under(&format!("{address}/"))?;
            let files = files.iter().filter_map(|it| it.rsplit_once('/'));
            folders =
                files.filter(|it| LAST_FILES.contains(&it.1)).map(|it| top.join(it.0)).collect();
        } else if self.0.join(MARK).exists() {
            for _ in 0..if name.is_some() { 1 } else { 2 } {
                folders =
                    folders.iter().map(|it| children(it)).collect::<Result<Vec<_>>>()?.concat();
            }
        } else {
            let problem =
                format!("the archive {} is not mounted on this machine", self.0.display());
            return Err(Error::not_found(problem));
        }
        let parse =
            |path: PathBuf| Some((ArchivedModel::parse(path.file_name()?.to_str()?)?, path));
        let mut models = Vec::from_iter(folders.into_iter().filter_map(parse));
        models.sort();
        Ok(models)
    }
}

fn children(folder: &Path) -> Result<Vec<PathBuf>> {
    match fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect()) {
        Err(it) if matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        listed => listed.map_err(|error| Error::from(error).at(folder.display())),
    }
}
