//! The versions of what a cluster sends and stores. Version 1 of each is the unnumbered format of
//! release 0.1.0. A build works with exactly one version of each, and refuses the others.

use rotamax_base::FormatVersion;

/// Every message between two nodes, or between a client and a node. Raise the revision if a message
/// changes while the version is unreleased, so that the earlier builds are refused.
pub const PROTOCOL: FormatVersion = FormatVersion::new("the network protocol", 3).revised(2);

/// The keys and values in etcd.
pub const RECORDS: FormatVersion = FormatVersion::new("the etcd records", 3);

/// A node's folder: the names of its files, their checksums, and the objects in them.
pub const NODE_FOLDER: FormatVersion = FormatVersion::new("the node folder format", 3);
