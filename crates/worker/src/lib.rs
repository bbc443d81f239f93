//! All that a node does: it follows a leader, runs its tasks, serves its peers, and leads when it
//! wins an election. It knows no socket, file, clock or thread, only the traits of `rotamax-runtime`,
//! so the simulator runs exactly this code.

mod accumulator;
mod batches;
mod cores;
mod election;
mod exchange;
mod follow;
mod ingest;
mod inherit;
mod lead;
mod memory;
mod merge;
mod metrics;
mod node;
mod numbering;
mod pages;
mod parse;
mod pull;
mod range_reader;
mod records;
mod schedule;
mod score;
mod sections;
mod shuffle;
mod slice;
mod stage;
mod store;
mod suspected_peers;
mod tasks;
mod transfer;
mod validate;
mod watchdog;

pub use election::{LEADER_KEY, LINEAGE_KEY, STATE_PREFIX};
pub use node::{Host, Machine, Node};
pub use records::ALARM_KEY;
pub use store::CopyFile;
