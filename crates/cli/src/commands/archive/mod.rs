//! The `--archive` option, and the hidden command with which a node writes a model there.

pub mod moving;

use std::{
    env,
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    path::{Path, PathBuf},
    process,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result, address, guard};
use rotamax_client::{Archive, Blocking, ModelName};
use rotamax_model::{Folder, ModelStore, Parts, SavedBlocks, set_remains_aside};
use rotamax_server::{ArchiveOrder, MEMORY_VARIABLE};
use rotamax_wire::{
    AdminChange, Opened, Policy,
    archive::{ChosenArchive, MARK, PARENTS},
    limits::check_archive,
    name_history::WriteNotes,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::output;

/// The writer has its node's memory, so it fetches little at a time: this much of class blocks, and as much of
/// normalizers.
const IN_FLIGHT_BYTES: u64 = 4 << 20;
const TIME_FOR_THE_MARK: Duration = Duration::from_secs(10);
const TIME_FOR_A_STORE: Duration = Duration::from_secs(3);
const TIME_BETWEEN_PROBES: Duration = Duration::from_secs(5);
const IF_UNMARKED: &str = "mount the archive on every node or, to begin a new one there, create that \
                           file and run `rotamax policy --archive` again";

/// The value of `--archive`: an address, or none.
#[derive(Clone)]
pub struct ArchiveOption(Option<String>);

impl ArchiveOption {
    pub fn parse(text: &str) -> Result<Self> {
        if text == "none" {
            return Ok(Self(None));
        }
        let archive = Self::parse_address(text)?;
        match is_in_a_store(&archive)? {
            true => Err(Error::bad_input("it is in a store of models; name another folder")),
            false => Ok(Self(Some(archive))),
        }
    }

    /// Returns the address by which the nodes know an archive.
    pub fn parse_address(text: &str) -> Result<String> {
        address::check_supported(text)?;
        let archive = crate::on_nodes::for_nodes(Path::new(text))?;
        check_archive(&archive).map(|()| archive)
    }

    /// Whether the policy has this address already.
    pub fn is_in(&self, policy: &Policy) -> bool {
        self.0.as_ref().map(Path::new) == policy.archive.as_ref().map(Path::new)
    }

    /// Returns a function that takes back the mark which [`Self::choose`] makes, if the cluster has refused the folder.
    pub fn undo_on_refusal(&self) -> impl FnOnce(&Error) + use<> {
        let folder = self.0.as_ref().filter(|it| !address::is_address(it)).map(PathBuf::from);
        let unmarked = folder.filter(|it| read_mark(it) == Ok(None));
        let unmarked = unmarked.map(|it| (it.exists(), it));
        move |error| {
            let is_refused = matches!(error.kind, ErrorKind::BadInput | ErrorKind::Denied);
            if let Some((existed, folder)) = unmarked.filter(|_| is_refused) {
                let _ = fs::remove_file(folder.join(MARK));
                if !existed {
                    let _ = fs::remove_dir(folder);
                }
            }
        }
    }

    /// Returns the change that chooses the archive which is at this address now.
    ///
    /// A folder that has no mark gets one, unless the policy has it as its archive or as a former one: it
    /// may then be a mount point whose volume is away. The nodes may see other folders than this machine does, so a failure is only
    /// a warning.
    pub fn choose(self, policy: &Policy) -> AdminChange {
        let present = self.is_in(policy).then(|| policy.archive_mark.clone());
        let Some(address) = self.0 else { return AdminChange::SetArchive(None) };
        let former = policy.former_archives.iter().find(|it| it.is_at(&address));
        let known_mark = present.or(former.map(|it| it.mark.clone()));
        let folder = Path::new(&address);
        let find_mark = || match read_mark(folder)? {
            Some(mark) => Ok(mark),
            None if known_mark.is_none() => make_mark(folder),
            None => Err(Error::not_found(format!("it has no file {MARK}; {IF_UNMARKED}"))),
        };
        let mark = (!address::is_address(&address)).then(find_mark).transpose();
        let mark = mark.unwrap_or_else(|error| {
            output::warn_of(&format!(
                "nothing is archived until the nodes have {address}: {error}"
            ));
            known_mark.flatten()
        });
        AdminChange::SetArchive(Some(ChosenArchive { address, mark }))
    }
}

/// Whether this machine soon sees a store of models at an address, or around it. Only the nodes need to reach an archive.
fn is_in_a_store(archive: &str) -> Result<bool> {
    let archive = PathBuf::from(archive);
    let found = start(move || {
        let is_folder = |it: &&Path| it.is_dir() || address::in_bucket(it).is_some();
        let mut folders = archive.ancestors().filter(is_folder);
        folders.any(|it| matches!(ModelStore::found_at(it), Ok(Some(_))))
    })?;
    Ok(found.recv_timeout(TIME_FOR_A_STORE).unwrap_or(false))
}

fn read_mark(folder: &Path) -> Result<Option<String>> {
    match fs::read_to_string(folder.join(MARK)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text?.trim().to_owned())),
    }
}

fn make_mark(folder: &Path) -> Result<String> {
    guard::create_folders(folder)?;
    let mark = format!("{:016x}", RandomState::new().hash_one(process::id()));
    let mut file = File::create_new(folder.join(MARK))?;
    file.write_all(format!("{mark}\n").as_bytes())?;
    file.sync_all()?;
    File::open(folder)?.sync_all()?;
    Ok(mark)
}

/// Fails unless `folder` has the mark of the chosen archive.
fn check_mark(folder: &Path, archive: &ChosenArchive) -> Result<()> {
    let problem = match read_mark(folder).map_err(|error| error.at(&archive.address))? {
        Some(found) if archive.mark.as_ref().is_none_or(|it| *it == found) => return Ok(()),
        Some(_) => format!(
            "its {MARK} is that of another archive; mount the chosen one, or choose this one with \
             `rotamax policy --archive` on a machine that has it"
        ),
        None => format!("this node has no such folder with the file {MARK}; {IF_UNMARKED}"),
    };
    Err(Error::not_found(problem).at(&archive.address))
}

/// Runs `work` on another thread, and returns the channel on which its result will come.
fn start<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<mpsc::Receiver<T>> {
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().spawn(move || drop(sender.send(work())))?;
    Ok(receiver)
}

/// Fails if `probe`, which uses the archive's folder, does not return within `limit`.
fn in_time<T: Send + 'static>(
    archive: &ChosenArchive,
    limit: Duration,
    probe: fn(&ChosenArchive) -> T,
) -> Result<T> {
    let own = archive.clone();
    start(move || probe(&own))?.recv_timeout(limit).map_err(|_| {
        let problem = format!("it has not answered for {limit:?}; check this node's mount");
        Error::unavailable(problem).at(&archive.address)
    })
}

/// Runs `work`, but gives up on a mount that begins to hang, so that another node is soon asked. A mount that
/// is only very busy must get the model in the end, so the patience doubles with the earlier `failures`.
/// `former` is the address of an archive that the work reads from.
fn unless_it_hangs<T: Send + 'static>(
    archive: &ChosenArchive,
    former: Option<String>,
    failures: u32,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let former = former.filter(|it| !address::is_address(it));
    let former = former.map(|address| ChosenArchive { address, mark: None });
    let probe_former = |limit| {
        let look = |it: &ChosenArchive| drop(read_mark(it.address.as_ref()));
        former.iter().try_for_each(|it| in_time(it, limit, look))
    };
    // Many jobs may look there for ever, and must not keep the nodes from archiving new models.
    probe_former(TIME_FOR_THE_MARK)?;
    // A mount may go on reading from its cache, so this writes too. Its errors are for `work` to find.
    let probe = |it: &ChosenArchive| {
        check_mark(it.address.as_ref(), it).is_ok() && tempfile::tempfile_in(&it.address).is_ok()
    };
    if former.is_none() && address::is_address(&archive.address) {
        return work();
    }
    let result = start(work)?;
    loop {
        match result.recv_timeout(TIME_BETWEEN_PROBES) {
            Ok(result) => return result,
            Err(RecvTimeoutError::Disconnected) => {
                return Err(Error::internal("the writer has panicked"));
            }
            Err(RecvTimeoutError::Timeout) => {
                let limit = TIME_FOR_THE_MARK * (1 << failures.min(10));
                probe_former(limit)?;
                if !address::is_address(&archive.address) {
                    in_time(archive, limit, probe)?;
                }
            }
        }
    }
}

/// See [`rotamax_server::ARCHIVE_COMMAND`].
pub fn write_for_node() -> Result<()> {
    serve_node(|order: ArchiveOrder| {
        let (archive, failures) = (order.task.archive.clone(), order.task.failures);
        // A model is two folders below its archive.
        let former = order.task.former_address.as_ref().and_then(|it| it.rsplitn(3, '/').nth(2));
        unless_it_hangs(&archive, former.map(str::to_owned), failures, move || {
            in_archive(&order.task.archive, |top, check_marks| {
                let task = &order.task;
                let place = Path::new(&task.address).strip_prefix(&task.archive.address);
                let is_there =
                    open_or_write(&order, &top.join(place.map_err(Error::internal)?), check_marks)?;
                if task.may_write && is_there {
                    Archive::at(top).write_notes(task.cluster, task.note.as_slice())?;
                }
                Ok(if is_there { Opened::Here } else { Opened::Nowhere })
            })
        })
    })
}

/// See [`rotamax_server::NOTES_COMMAND`].
pub fn note_for_node() -> Result<()> {
    serve_node(|task: WriteNotes| {
        unless_it_hangs(&task.archive.clone(), None, 0, move || {
            in_archive(&task.archive, |top, _| {
                Archive::at(top).write_notes(task.cluster, &task.notes)
            })
        })
    })
}

fn serve_node<T: DeserializeOwned, R: Serialize>(carry_out: fn(T) -> Result<R>) -> Result<()> {
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let order = serde_json::from_str(&line);
    let order = order.map_err(|_| Error::bad_input("only a node can use this command"))?;
    let memory_bytes = env::var(MEMORY_VARIABLE).ok().and_then(|it| it.parse().ok());
    // Whatever it keeps is taken from its node.
    rotamax_base::limit_allocator_slack(0);
    rotamax_sources::transfers::fit_into(memory_bytes.unwrap_or(0));
    thread::Builder::new().spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(1)
    })?;
    let answer = serde_json::to_string(&carry_out(order)).expect("it is plain data") + "\n";
    output::print_bytes(answer.as_bytes())
}

/// Gives `work` a path that leads to the archive, and a function that fails if that has gone.
fn in_archive<T>(
    archive: &ChosenArchive,
    work: impl FnOnce(&Path, &dyn Fn() -> Result<()>) -> Result<T>,
) -> Result<T> {
    if address::is_address(&archive.address) {
        return work(archive.address.trim_end_matches('/').as_ref(), &|| Ok(()));
    }
    let folder = Path::new(&archive.address);
    in_time(archive, TIME_FOR_THE_MARK, |it| check_mark(it.address.as_ref(), it))??;
    // The working folder stays on the marked volume, whatever is mounted at its path later.
    env::set_current_dir(folder)?;
    let check_marks = || check_mark(Path::new("."), archive).and(check_mark(folder, archive));
    let result = work(Path::new("."), &check_marks);
    check_marks()?;
    result.map_err(|error| error.at(&archive.address))
}

/// Returns whether the model is at `out` in the end, and its parent in the same archive.
fn open_or_write(
    ArchiveOrder { task, cluster }: &ArchiveOrder,
    out: &Path,
    check_marks: impl Fn() -> Result<()>,
) -> Result<bool> {
    let former = task.former_address.as_deref().map(Path::new);
    let provide = |out: &Path, fingerprint: Digest, is_parent: bool| {
        let parts = if is_parent { Parts::WithoutNormalizers } else { Parts::All };
        let is_there = open(out, fingerprint, parts).is_ok();
        if is_there || !task.may_write {
            return Ok(is_there);
        }
        let prepare = |found: Digest| match found == fingerprint {
            true => check_marks().and_then(|()| set_remains_aside(out)),
            false => Err(Error::fenced(format!("job {} has another model now", task.job))),
        };
        if let Some(former) = former {
            let source = match is_parent {
                true => parent_beside(former, fingerprint).map_err(Error::unavailable)?,
                false => Some(former.to_owned()).filter(|it| open(it, fingerprint, parts).is_ok()),
            };
            let Some(source) = source else {
                return Ok(false);
            };
            prepare(fingerprint)?;
            let copied = SavedBlocks::open(&source).and_then(|it| it.copy_to(out, parts));
            copied.map_err(Error::unavailable)?;
        } else if is_parent {
            let cluster = Blocking::connect_with(cluster)?;
            let parent = cluster.run(cluster.stored_parent(task.job))?;
            prepare(parent.fingerprint())?;
            cluster.run(parent.export_within(IN_FLIGHT_BYTES, out))?;
        } else {
            let (cluster, name) =
                (Blocking::connect_with(cluster)?, ModelName { job: task.job, epoch: None });
            let model = cluster.run(cluster.stored_model(name))?;
            prepare(model.provenance().fingerprint)?;
            cluster.run(model.export_within(IN_FLIGHT_BYTES, out, parts, &|| ()))?;
        }
        open(out, fingerprint, parts).map(|()| true)
    };
    let provide_parent = || -> Result<bool> {
        let Some(parent) = task.parent else { return Ok(true) };
        let found = Archive::around(out).and_then(|it| it.find(parent, None).ok()?);
        let top = out.ancestors().nth(2).expect("a model is two folders down");
        if found.is_some_and(|path| open(&path, parent, Parts::WithoutNormalizers).is_ok()) {
            return Ok(true);
        }
        let is_too_old = |error: &Error| {
            !task.knows_parents_origin
                && former.is_none()
                && (error.kind.blames_input() || error.kind == ErrorKind::Damaged)
        };
        match provide(&top.join(PARENTS).join(parent.to_string()), parent, true) {
            Err(error) if is_too_old(&error) => Ok(true),
            // A witness cannot tell that the writer has left it out.
            provided => Ok(provided? || !task.knows_parents_origin),
        }
    };
    // Once the child is here, a former archive that is away passes for one that was moved here whole.
    // So the parent is copied first. If that fails, the child must still be saved.
    let is_moving = task.may_write && former.is_some_and(|it| Folder::fingerprint_at(it).is_ok());
    let parent_failure = is_moving.then(provide_parent).and_then(Result::err);
    let has_model = provide(out, task.fingerprint, false)?;
    parent_failure.map_or(Ok(()), Err)?;
    Ok(has_model && provide_parent()?)
}

/// Finds a parent in the archive that has its `child`. There is none if that archive has gone, but it is an
/// error if it cannot be read.
fn parent_beside(child: &Path, parent: Digest) -> Result<Option<PathBuf>> {
    if let Some(archive) = Archive::around(child) {
        return archive.find(parent, None);
    }
    let has_gone = match address::in_bucket(child) {
        Some(address) => rotamax_sources::bucket::names_under(&format!("{address}/"))?.is_empty(),
        None => !child.try_exists()?,
    };
    let unreadable = || Error::unavailable("its archive cannot be read").at(child.display());
    has_gone.then_some(None).ok_or_else(unreadable)
}

/// Fails unless the model with this fingerprint opens at `path`, and its files are whole and synced.
fn open(path: &Path, fingerprint: Digest, parts: Parts) -> Result<()> {
    match Folder::fingerprint_at(path)? == fingerprint {
        true => Folder::check_whole(path, parts).and_then(|()| sync_name(path)),
        false => Err(Error::damaged("it is another model").at(path.display())),
    }
}

/// Syncs the folders that lead to a model from the archive's top. Its writer may have died just after
/// its rename, and what is read then comes from the page cache.
fn sync_name(model: &Path) -> Result<()> {
    if address::in_bucket(model).is_none() {
        for folder in model.ancestors().skip(1).take(2) {
            let synced = File::open(folder).and_then(|it| it.sync_all());
            synced.map_err(|error| Error::from(error).at(folder.display()))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rotamax_wire::archive::FormerArchive;

    use super::*;

    #[test]
    fn the_empty_mount_point_of_a_former_archive_gets_no_mark() {
        let folder = tempfile::tempdir().unwrap();
        let (address, mark) = (folder.path().display().to_string(), Some("first".to_owned()));
        let former = FormerArchive { address: address.clone(), mark: mark.clone(), error: None };
        let policy = Policy { former_archives: vec![former], ..Policy::default() };
        let change = ArchiveOption(Some(address)).choose(&policy);
        assert!(matches!(change, AdminChange::SetArchive(Some(it)) if it.mark == mark));
        assert_eq!(read_mark(folder.path()), Ok(None));
    }
}
