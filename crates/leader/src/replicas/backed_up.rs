//! The objects that are believed to be whole in the store of backups.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::Digest;
use rotamax_wire::Object;

/// `backups` keeps it up to date. A belief that proves wrong costs only time, as the object is then lost after all.
#[derive(Default)]
pub(crate) struct BackedUp {
    /// Whether the cluster keeps backups at all.
    pub is_on: bool,
    /// Until then any object may have a backup, because the store has not been listed.
    pub unknown_until: Duration,
    sizes: BTreeMap<Digest, u64>,
}

impl BackedUp {
    pub fn has(&self, object: &Object) -> bool {
        self.sizes.get(&object.digest) == Some(&object.bytes)
    }

    pub fn get(&self, digest: &Digest) -> Option<Object> {
        self.sizes.get(digest).map(|&bytes| Object { digest: *digest, bytes })
    }

    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.sizes.iter().map(|(&digest, &bytes)| Object { digest, bytes })
    }

    pub fn add(&mut self, object: Object) {
        self.sizes.insert(object.digest, object.bytes);
    }

    pub fn forget(&mut self, object: Object) {
        self.sizes.remove(&object.digest);
    }
}
