//! Reads rows from a pipe, and hands them over as soon as they arrive.
//!
//! A thread reads rows into a batch while the last batch is being scored. So a lone row is answered
//! at once, and a fast pipe still gives large batches.

use std::{
    path::PathBuf,
    sync::{Arc, Condvar, Mutex},
    thread,
};

use rotamax_base::Result;
use rotamax_features::{Catalogue, QueryOptions, RowReader};
use rotamax_model::{Batch, BatchRow};

/// A source of batches that a background thread fills. If it is dropped early, the thread lasts
/// until the process ends.
pub struct Arrivals(Arc<Shared>);

#[derive(Default)]
struct Shared {
    pending: Mutex<Pending>,
    changed: Condvar,
}

#[derive(Default)]
struct Pending {
    batch: Batch,
    bytes: usize,
    /// The result of the reading, once it has ended.
    end: Option<Result<()>>,
}

impl Arrivals {
    /// Starts reading. A batch takes at most about `bytes` of memory, counting `top` answers for
    /// each row.
    pub fn start(
        paths: Vec<PathBuf>,
        reading: QueryOptions,
        id_columns: Vec<String>,
        catalogue: Catalogue,
        bytes: usize,
        top: u32,
    ) -> Self {
        let shared = Arc::new(Shared::default());
        let receiver = Self(shared.clone());
        thread::spawn(move || {
            let read = || {
                let mut reader =
                    RowReader::open_with(&paths, reading, &catalogue)?.with_id_columns(id_columns);
                while let Some(row) = reader.next_row()? {
                    let row = BatchRow::new(reader.raw_row(), row);
                    let pending = shared.pending.lock().unwrap();
                    let is_full = |pending: &mut Pending| pending.bytes >= bytes;
                    let mut pending = shared.changed.wait_while(pending, is_full).unwrap();
                    pending.bytes += row.bytes(top);
                    pending.batch.push(row);
                    if pending.batch.queries.len() == 1 {
                        shared.changed.notify_all();
                    }
                }
                Ok(())
            };
            let end = read();
            shared.pending.lock().unwrap().end = Some(end);
            shared.changed.notify_all();
        });
        receiver
    }

    /// Waits for a row, and returns all that have arrived. An error comes after the rows before it.
    pub fn next_batch(&self) -> Result<Option<Batch>> {
        let is_idle =
            |pending: &mut Pending| pending.batch.queries.is_empty() && pending.end.is_none();
        let pending = self.0.pending.lock().unwrap();
        let mut pending = self.0.changed.wait_while(pending, is_idle).unwrap();
        if let (Some(end), []) = (&pending.end, &pending.batch.queries[..]) {
            return end.clone().map(|()| None);
        }
        pending.bytes = 0;
        self.0.changed.notify_all();
        Ok(Some(std::mem::take(&mut pending.batch)))
    }
}
