//! The `--archive` option, and the hidden command with which a node writes a model there.

use std::{fs::File, io, path::Path, process, thread};

use rotamax_base::{Error, Result, address, guard};
use rotamax_client::{Blocking, ModelName};
use rotamax_model::{Folder, Parts, SavedBlocks};
use rotamax_server::ArchiveOrder;
use rotamax_wire::{AdminChange, archive::MARK, limits::check_archive};

use crate::output;

/// The writer runs beside a node, so it fetches little at a time.
const IN_FLIGHT_BYTES: u64 = 8 << 20;

/// Parses the value of `--archive`.
pub fn change(text: &str) -> Result<AdminChange> {
    if text == "none" {
        return Ok(AdminChange::SetArchive(None));
    }
    address::check_supported(text)?;
    let archive = crate::on_nodes::for_nodes(Path::new(text))?;
    check_archive(&archive).map(|()| AdminChange::SetArchive(Some(archive)))
}

/// Makes the folder that a change names as the archive. The nodes may see other folders than this
/// machine does, so a failure is only a warning.
pub fn make_folder(change: &AdminChange) {
    if let AdminChange::SetArchive(Some(folder)) = change
        && !address::is_address(folder)
        && let Err(error) = make_marked_folder(Path::new(folder))
    {
        output::warn_of(&format!("{folder}: {error}; nothing is archived until the nodes have it"));
    }
}

fn make_marked_folder(folder: &Path) -> Result<()> {
    guard::create_folders(folder)?;
    File::create(folder.join(MARK))?;
    Ok(File::open(folder)?.sync_all()?)
}

/// See [`rotamax_server::ARCHIVE_COMMAND`].
pub fn write_for_node() -> Result<()> {
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let order = serde_json::from_str(&line);
    let order = order.map_err(|_| Error::bad_input("only a node can use this command"))?;
    thread::Builder::new().spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(1)
    })?;
    output::print_bytes(&serde_json::to_vec(&write(order)).expect("it is plain data"))
}

fn write(ArchiveOrder { task, cluster }: ArchiveOrder) -> Result<()> {
    // Making the folder here would hide a missing mount, and leave the model on this node's disk.
    if !address::is_address(&task.archive) && !Path::new(&task.archive).join(MARK).exists() {
        let problem = format!(
            "this node has no such folder with the file {MARK}; mount it on every node, or make both"
        );
        return Err(Error::not_found(problem).at(&task.archive));
    }
    let out = Path::new(&task.address);
    if Folder::fingerprint_at(out) == Ok(task.fingerprint)
        && SavedBlocks::open(out).and_then(|model| model.verify()).is_ok()
    {
        return Ok(());
    }
    let cluster = Blocking::connect_with(&cluster)?;
    let model = cluster.run(cluster.stored_model(ModelName { job: task.job, epoch: None }))?;
    if model.provenance().fingerprint != task.fingerprint {
        return Err(Error::fenced(format!("job {} has another model now", task.job)));
    }
    cluster.run(model.export_within(IN_FLIGHT_BYTES, out, Parts::All, &|| ())).map(drop)
}
