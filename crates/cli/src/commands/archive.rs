//! The `--archive` option, and the hidden command with which a node writes a model there.

use std::{
    env,
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    path::Path,
    process,
    sync::mpsc,
    thread,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result, address, guard};
use rotamax_client::{Archive, Blocking, ModelName};
use rotamax_model::{Folder, Parts, set_remains_aside};
use rotamax_server::ArchiveOrder;
use rotamax_wire::{
    AdminChange, Opened, Policy,
    archive::{ChosenArchive, MARK, PARENTS},
    limits::check_archive,
    name_history::WriteNotes,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::output;

/// The writer runs beside a node, so it fetches little at a time.
const IN_FLIGHT_BYTES: u64 = 8 << 20;
const TIME_FOR_THE_MARK: Duration = Duration::from_secs(10);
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
        address::check_supported(text)?;
        let archive = crate::on_nodes::for_nodes(Path::new(text))?;
        check_archive(&archive).map(|()| Self(Some(archive)))
    }

    /// Whether the policy has this address already.
    pub fn is_in(&self, policy: &Policy) -> bool {
        self.0.as_ref().map(Path::new) == policy.archive.as_ref().map(Path::new)
    }

    /// Returns the change that chooses the archive which is at this address now.
    ///
    /// A folder that has no mark gets one, unless the policy has it already: it may then be a mount point
    /// whose volume is away. The nodes may see other folders than this machine does, so a failure is only
    /// a warning.
    pub fn choose(self, policy: &Policy) -> AdminChange {
        let is_new = !self.is_in(policy);
        let Some(address) = self.0 else { return AdminChange::SetArchive(None) };
        let folder = Path::new(&address);
        let find_mark = || match read_mark(folder)? {
            Some(mark) => Ok(mark),
            None if is_new => make_mark(folder),
            None => Err(Error::not_found(format!("it has no file {MARK}; {IF_UNMARKED}"))),
        };
        let mark = (!address::is_address(&address)).then(find_mark).transpose();
        let mark = mark.unwrap_or_else(|error| {
            output::warn_of(&format!(
                "nothing is archived until the nodes have {address}: {error}"
            ));
            policy.archive_mark.clone().filter(|_| !is_new)
        });
        AdminChange::SetArchive(Some(ChosenArchive { address, mark }))
    }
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

/// Like [`check_mark`], but gives up on a mount that hangs, so that another node is soon asked.
fn check_mark_in_time(archive: &ChosenArchive) -> Result<()> {
    let ((sender, receiver), own) = (mpsc::channel(), archive.clone());
    thread::Builder::new().spawn(move || sender.send(check_mark(own.address.as_ref(), &own)))?;
    receiver.recv_timeout(TIME_FOR_THE_MARK).unwrap_or_else(|_| {
        let problem =
            format!("it has not answered for {TIME_FOR_THE_MARK:?}; check this node's mount");
        Err(Error::unavailable(problem).at(&archive.address))
    })
}

/// See [`rotamax_server::ARCHIVE_COMMAND`].
pub fn write_for_node() -> Result<()> {
    serve_node(|order: ArchiveOrder| {
        let task = &order.task;
        in_archive(&task.archive, |top, check_marks| {
            let place = Path::new(&task.address).strip_prefix(&task.archive.address);
            let is_there =
                open_or_write(&order, &top.join(place.map_err(Error::internal)?), check_marks)?;
            if task.may_write {
                Archive::at(top).write_notes(task.cluster, task.note.as_slice())?;
            }
            let former = task.former_address.as_deref().map(Path::new);
            Ok(match former {
                _ if is_there => Opened::Here,
                Some(it) if open(it, task.fingerprint, Parts::All).is_ok() => Opened::InFormer,
                _ => Opened::Nowhere,
            })
        })
    })
}

/// See [`rotamax_server::NOTES_COMMAND`].
pub fn note_for_node() -> Result<()> {
    serve_node(|task: WriteNotes| {
        in_archive(&task.archive, |top, _| Archive::at(top).write_notes(task.cluster, &task.notes))
    })
}

fn serve_node<T: DeserializeOwned, R: Serialize>(carry_out: fn(T) -> Result<R>) -> Result<()> {
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let order = serde_json::from_str(&line);
    let order = order.map_err(|_| Error::bad_input("only a node can use this command"))?;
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
    check_mark_in_time(archive)?;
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
    let provide = |out: &Path, fingerprint: Digest, is_parent: bool| {
        let parts = if is_parent { Parts::WithoutNormalizers } else { Parts::All };
        let is_there = open(out, fingerprint, parts).is_ok();
        if is_there || !task.may_write {
            return Ok(is_there);
        }
        let (cluster, job) = (Blocking::connect_with(cluster)?, task.job);
        let model = match is_parent {
            true => cluster.run(cluster.stored_parent(job))?,
            false => cluster.run(cluster.stored_model(ModelName { job, epoch: None }))?,
        };
        if model.provenance().fingerprint != fingerprint {
            return Err(Error::fenced(format!("job {job} has another model now")));
        }
        check_marks()?;
        set_remains_aside(out)?;
        cluster.run(model.export_within(IN_FLIGHT_BYTES, out, parts, &|| ()))?;
        open(out, fingerprint, parts).map(|()| true)
    };
    let has_model = provide(out, task.fingerprint, false)?;
    let Some(parent) = task.parent.filter(|_| has_model) else { return Ok(has_model) };
    let found = Archive::around(out).and_then(|it| it.find(parent, None).ok()?);
    let top = out.ancestors().nth(2).expect("a model is two folders down");
    if found.is_some_and(|path| open(&path, parent, Parts::WithoutNormalizers).is_ok()) {
        return Ok(true);
    }
    let is_too_old = |error: &Error| {
        !task.knows_parents_origin && matches!(error.kind, ErrorKind::BadInput | ErrorKind::Damaged)
    };
    match provide(&top.join(PARENTS).join(parent.to_string()), parent, true) {
        Err(error) if is_too_old(&error) => Ok(true),
        // A witness cannot tell that the writer has left it out.
        provided => Ok(provided? || !task.knows_parents_origin),
    }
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
    if address::in_s3(model).is_none() {
        for folder in model.ancestors().skip(1).take(2) {
            let synced = File::open(folder).and_then(|it| it.sync_all());
            synced.map_err(|error| Error::from(error).at(folder.display()))?;
        }
    }
    Ok(())
}
