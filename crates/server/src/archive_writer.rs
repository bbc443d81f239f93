//! Starts the process that writes one model to the archive, or checks it there.
//!
//! It is an ordinary client of the cluster. It is a process of its own so that an archive which
//! hangs or fills the memory cannot harm the node, and so that it can be stopped at any moment. Its memory
//! counts against the node's `--memory` all the same.

use std::{
    process::Stdio,
    sync::{Arc, LazyLock},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_transport::ConnectionFile;
use rotamax_wire::{Archive, Opened};
use rotamax_worker::Node;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    sync::watch,
};

use crate::process::private_bytes;

/// What a writer takes besides the files that it is sending or fetching, unless its model is large.
const WRITER_BYTES: u64 = 4 << 20;
const TIME_BETWEEN_MEASUREMENTS: Duration = Duration::from_millis(50);

/// The process ids of this node's writers.
static WRITERS: LazyLock<watch::Sender<Vec<u32>>> = LazyLock::new(Default::default);

/// The hidden subcommand that reads an [`ArchiveOrder`] from one line of stdin, and prints a
/// `Result<Opened>`, both as JSON. It ends when stdin is closed, and so never outlives its node.
pub const ARCHIVE_COMMAND: &str = "write-to-archive";

/// The one that reads a [`rotamax_wire::name_history::WriteNotes`] in the same way.
pub const NOTES_COMMAND: &str = "note-in-archive";

/// The one that reads a [`rotamax_wire::archive::MoveArchive`].
pub const MOVE_COMMAND: &str = "move-to-archive";

/// This variable tells the process how many bytes of memory its node has.
pub const MEMORY_VARIABLE: &str = "ROTAMAX_NODE_MEMORY";

/// What a node tells the process.
#[derive(Serialize, Deserialize)]
pub struct ArchiveOrder {
    /// The model, and where it goes.
    pub task: Archive,
    /// The node's own address and key.
    pub cluster: ConnectionFile,
}

impl ArchiveOrder {
    pub(crate) async fn carry_out(self) -> Result<Opened> {
        run_writer(ARCHIVE_COMMAND, self).await
    }
}

/// A writer is in [`WRITERS`] for as long as this exists.
struct Listed(u32);

impl Listed {
    fn new(pid: u32) -> Self {
        WRITERS.send_modify(|pids| pids.push(pid));
        Self(pid)
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        WRITERS.send_modify(|pids| pids.retain(|&pid| pid != self.0));
    }
}

/// Has the node leave room for its writers: from its start for what each usually takes, and for more once it is
/// seen to take more. It always leaves `other_bytes` beside that.
pub(crate) async fn charge_writers(node: Arc<Node>, other_bytes: u64) {
    let usual_bytes = WRITER_BYTES + rotamax_sources::transfers::sending_bytes();
    let mut writers = WRITERS.subscribe();
    loop {
        let pids = writers.borrow_and_update().clone();
        let bytes_of = |&pid: &u32| private_bytes(pid).unwrap_or(0).max(usual_bytes);
        node.set_writers_memory(other_bytes + pids.iter().map(bytes_of).sum::<u64>());
        tokio::select! {
            _ = writers.changed() => {}
            () = tokio::time::sleep(TIME_BETWEEN_MEASUREMENTS), if !pids.is_empty() => {}
        }
    }
}

pub(crate) async fn run_writer<T: DeserializeOwned>(
    subcommand: &str,
    order: impl Serialize,
) -> Result<T> {
    // This is the running program, even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("rotamax").arg(subcommand).env("RAYON_NUM_THREADS", "1");
    command.env(MEMORY_VARIABLE, rotamax_sources::transfers::memory_bytes().to_string());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut writer = command.spawn().map_err(|it| Error::from(it).at("starting the writer"))?;
    let _listed = writer.id().map(Listed::new);
    let mut stdin = writer.stdin.take().expect("it is a pipe");
    let order = serde_json::to_string(&order).expect("it is plain data") + "\n";
    stdin.write_all(order.as_bytes()).await?;
    // A writer that has a thread in a hung mount may be unable to end, so its answer is enough.
    let (mut stdout, mut answer) =
        (BufReader::new(writer.stdout.take().expect("it is a pipe")), Vec::new());
    stdout.read_until(b'\n', &mut answer).await?;
    if let Ok(result) = serde_json::from_slice(&answer) {
        return result;
    }
    let problem = format!("the writer ended with {}; see the node's log", writer.wait().await?);
    Err(Error::new(ErrorKind::Io, problem))
}
