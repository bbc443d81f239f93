//! The tasks that keep copies of objects in a store which outlasts the nodes.

use serde::{Deserialize, Serialize};

use crate::Object;

/// A backup is stored in parts of this size.
pub const BACKUP_PART_BYTES: u64 = 4 << 20;

impl Object {
    /// The memory that backing it up or restoring it takes: a part, and the request's copy of that.
    pub fn backup_memory_bytes(self) -> u64 {
        2 * self.bytes.min(BACKUP_PART_BYTES)
    }
}

/// Send the node's own copy of this object to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackUp(pub Object);

/// Save this object from the store on the node's disk. The reply is false if the store lacks it, or has other bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreBackup(pub Object);

/// List what the store has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBackups;

/// An object of which the store has some parts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListedBackup {
    /// The object.
    pub object: Object,
    /// Whether it has them all.
    pub is_whole: bool,
}

/// Remove these objects from the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveBackups(pub Vec<Object>);
