//! What a Delta log says of a deletion vector.

use serde::Deserialize;
use uuid::Uuid;

use crate::read::deletions::DeletionRecord;

/// The name of a vector's file ends in a UUID of this many characters of Z85.
const UUID_CHARACTERS: usize = 20;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct Descriptor {
    storage_type: String,
    pub path_or_inline_dv: String,
    offset: Option<u64>,
    size_in_bytes: u32,
    cardinality: u64,
}

impl Descriptor {
    /// Whether its path is an absolute one.
    pub fn is_absolute(&self) -> bool {
        self.storage_type == "p"
    }

    /// Returns `None` if it does not say where the vector is, in a way that is known here.
    pub fn record(&self) -> Option<DeletionRecord> {
        let (text, rows) = (self.path_or_inline_dv.clone(), self.cardinality);
        let path = match &*self.storage_type {
            "i" => return Some(DeletionRecord::Inline { text, rows }),
            "p" => text,
            "u" => relative_path(&text)?,
            _ => return None,
        };
        let (offset, bytes) = (self.offset.unwrap_or(0), self.size_in_bytes);
        Some(DeletionRecord::Vector { path, offset, bytes, rows })
    }
}

fn relative_path(text: &str) -> Option<String> {
    let (folder, uuid) = text.split_at_checked(text.len().checked_sub(UUID_CHARACTERS)?)?;
    let uuid = Uuid::from_slice(&z85::decode(uuid).ok()?).ok()?;
    Some(format!("{folder}{}deletion_vector_{uuid}.bin", if folder.is_empty() { "" } else { "/" }))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_protocols_example_has_its_path() {
        assert_eq!(
            super::relative_path("ab^-aqEH.-t@S}K{vb[*k^").unwrap(),
            "ab/deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin"
        );
    }
}
