//! Tells one served model from another.

use rotamax_base::Digest;
use serde::Serialize;

/// What every answer says about the model that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Identity {
    pub fingerprint: Digest,
    pub epoch: u32,
    /// The checksum of the file, if the model is a compact file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checksum: Option<Digest>,
}
