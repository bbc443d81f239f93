//! Collects a whole set of records within a node's memory.

use std::sync::Arc;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::{overfull_bytes, overhead_bytes, room_bytes};
use rotamax_wire::{NodeSpec, record::LeaderMemory};

use super::{Records, value::Value};
use crate::memory::Memory;

/// What a record takes in the map, besides the bytes of its key and its value.
const ENTRY_BYTES: u64 = 100;

/// Keeps records compressed as they arrive, and fails before they outgrow the node. Nothing says
/// beforehand how large they are, since the record that does is one of them.
pub(super) struct RecordReader {
    spec: Arc<NodeSpec>,
    memory: Arc<Memory>,
    records: Records,
    held_bytes: u64,
}

impl RecordReader {
    pub fn new(spec: &Arc<NodeSpec>, memory: &Arc<Memory>) -> Self {
        let (spec, memory) = (spec.clone(), memory.clone());
        Self { spec, memory, records: Records::default(), held_bytes: 0 }
    }

    /// Sets or deletes a record. The error's kind is `NoCapacity`, and a larger node may succeed.
    pub fn apply(&mut self, key: String, value: Option<Vec<u8>>) -> Result<()> {
        let bytes = |value: &Value| ENTRY_BYTES + (key.len() + value.held_bytes()) as u64;
        let overhead_before = overhead_bytes(self.held_bytes);
        self.held_bytes -= self.records.0.remove(&key).as_ref().map_or(0, bytes);
        let Some(value) = value.map(Value::compressed) else { return Ok(()) };
        self.held_bytes += bytes(&value);
        let needed = LeaderMemory { compressed_bytes: self.held_bytes, ..LeaderMemory::default() };
        if overfull_bytes(needed, self.memory.list_bytes()) > room_bytes(self.spec.memory_bytes, 0)
        {
            return Err(Error::no_capacity(format!(
                "the jobs' records are too large for {}, which has {} of memory. Start one node of \
                 the connection file with as much --memory as the cluster's leaders had",
                self.spec.peer.name,
                ByteSize(self.spec.memory_bytes)
            )));
        }
        if overhead_bytes(self.held_bytes) > overhead_before {
            // This evicts cached blocks. Without a leader, no task comes to take their place.
            drop(self.memory.try_permit(overhead_bytes(self.held_bytes)));
        }
        self.records.0.insert(key, value);
        Ok(())
    }

    pub fn finish(self) -> Records {
        self.records
    }
}
