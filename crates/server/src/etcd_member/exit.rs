//! Reads etcd's log to learn why it ended.
//!
//! A member that rejoins as a learner gives up its vote and its disk, so it does that only when
//! etcd itself says that it cannot use the disk. Any other exit may be due to a bad option, a
//! missing certificate or a lack of memory, and then the disk is still needed.

use std::io::Write;

use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::ChildStderr,
};

/// A longer line is passed on in pieces.
const LONGEST_LINE_BYTES: u64 = 64 << 10;

/// What etcd 3.4 and 3.5 say when they end because this member must be replaced.
const MUST_REJOIN: [&str; 14] = [
    // The log is shorter than the member had told the leader.
    "is out of range [lastIndex",
    // The other members no longer count it.
    "removed from the cluster",
    // The log, a snapshot or the database is damaged or missing.
    "crc mismatch",
    "failed to read WAL",
    "wal: file not found",
    "wal: snapshot not found",
    "wal: max entry size limit exceeded",
    "failed to recover v3 backend",
    "database snapshot file path error",
    "invalid database",
    "checksum error",
    "freepages: failed",
    // The database is cut short.
    "file size too small",
    "signal SIGBUS",
];

/// Copies etcd's log to this process's, until etcd ends. Returns whether the member must rejoin.
pub async fn relay_log(log: ChildStderr) -> bool {
    let (mut log, mut line, mut must_rejoin) = (BufReader::new(log), Vec::new(), false);
    while let Ok(1..) = (&mut log).take(LONGEST_LINE_BYTES).read_until(b'\n', &mut line).await {
        // A full disk or pipe must not stop the reading, or etcd would block on its next line.
        let _ = rotamax_base::Log.write_all(&line);
        let text = String::from_utf8_lossy(&line);
        must_rejoin |= MUST_REJOIN.iter().any(|words| text.contains(words));
        line.clear();
    }
    must_rejoin
}
