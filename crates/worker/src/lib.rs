//! Everything that a node does: it follows a leader, runs the leader's tasks, serves its peers, and
//! leads when it wins an election. It reaches sockets, files, clocks and threads only through the
//! traits of `rotamax-runtime`, so the simulator runs exactly this code.
//!
//! [`Node`] builds these components, and passes each request to one of them. A component uses only
//! those that are listed before it.
//!
//! | Component | Its job |
//! |---|---|
//! | `ObjectStore` | Keeps the copies on this node's disk. |
//! | `PeerClient` | Reads and saves objects, on this node or on others. |
//! | `QueryServer` | Scores clients' rows against the class blocks on this node's disk. |
//! | `SliceExecutor` | Holds slices in memory, and trains on them. |
//! | `Ingester` | Runs the steps that prepare a job's data, and validation. |
//! | `TaskRunner` | Starts and stops the leader's tasks. |
//! | `RecordReplica` | Keeps a replica of etcd's records, and recovers etcd from the replicas. |
//! | `LeaderDriver` | Stands for election, and does the I/O of the leader's state machine. |
//! | `Follower` | Finds the leader, keeps a session with it, and carries out its commands. |

#![warn(missing_docs)]

mod backups;
mod bulletins;
mod call;
mod cores;
mod departure;
mod etcd;
mod follower;
mod host;
mod ingester;
mod intake;
mod leader_driver;
mod memory;
mod metrics;
mod node;
mod peer_client;
mod query_server;
mod record_log;
mod records;
mod reports;
mod shares;
mod slice_executor;
mod store;
mod task_runner;
#[cfg(test)]
mod testing;

pub use backups::BACKUP_FOLDER;
pub use bulletins::Bulletins;
pub use etcd::{ALARM_KEY, KEY_PREFIX, LEADER_KEY, LINEAGE_KEY, STATE_PREFIX};
pub use host::{Host, Machine};
pub use node::Node;
pub use record_log::{
    LEASE_FOLDER, LOG_FOLDER, LogEntry, LogOwner, LogSpacing, RECORD_FOLDERS, RecordLog,
    RecordStore, RepeatedValue, Requests,
};
pub use store::{CopyFile, check_folder_format, notice_number};
