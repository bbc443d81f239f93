//! Learns a bucket's region from a store that has been asked in another, as AWS's own clients do.

use std::sync::{Arc, Mutex};

use object_store::client::HttpResponse;

/// The region that the store has named for one bucket, if it has.
#[derive(Clone, Debug, Default)]
pub(super) struct Region(Arc<Mutex<Option<String>>>);

impl Region {
    pub fn get(&self) -> Option<String> {
        self.0.lock().expect("no thread panicked").clone()
    }

    /// Notes and returns the region that an answer names. It will be part of a host's name, so it must be a plain word.
    pub fn learn_from(&self, answer: &HttpResponse) -> Option<String> {
        let named = answer.headers().get("x-amz-bucket-region")?.to_str().ok()?;
        let is_plain = named.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        let region = (is_plain && !named.is_empty()).then(|| named.to_owned())?;
        Some(self.0.lock().expect("no thread panicked").insert(region).clone())
    }
}
