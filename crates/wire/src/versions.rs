//! The versions of what a cluster sends and stores. Version 1 of each is the unnumbered format of
//! release 0.1.0, and version 3 is that of release 0.3.0.

use rotamax_base::FormatVersion;

/// Every message between two nodes, or between a client and a node. Any other version is refused.
pub const PROTOCOL: FormatVersion = FormatVersion::new("the network protocol", 12);

/// The keys and values in etcd. [`crate::migration`] converts the earlier versions.
pub const RECORDS: FormatVersion = FormatVersion::new("the etcd records", 12).reading_from(3);

/// A node's folder: the names of its files, their checksums, and the objects in them.
/// `worker/src/store/format.rs` converts the earlier versions.
pub const NODE_FOLDER: FormatVersion =
    FormatVersion::new("the node folder format", 12).reading_from(3);
