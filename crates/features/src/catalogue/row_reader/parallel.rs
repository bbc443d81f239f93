//! Reads rows for a model on all the threads of the current rayon pool.
//!
//! Finding a row's cells is quick, but must be done in order. Cutting its texts into terms and
//! looking them up is slow, and needs no other row. So the threads take turns at the file, a few
//! rows at a time, and do the rest side by side. This works for compressed files too.

use std::{mem, sync::Mutex};

use rayon::prelude::*;
use rotamax_base::Result;

use super::RowReader;
use crate::featuriser::Featuriser;
use rotamax_sources::{EncodedRow, RawRow};

/// One turn at the file ends after this many rows, or once they hold this many bytes.
const ROWS_PER_TURN: usize = 64;
const BYTES_PER_TURN: usize = 16 << 10;
/// A turn that holds more than this has a long row. A memory limit allows for one such row, so no
/// other turn begins until it is done, and its buffers are not kept.
const LONG_TURN_BYTES: usize = 64 << 10;

/// The state that the threads share.
struct Turns<'r, 'a> {
    reader: &'r mut RowReader<'a>,
    /// The number of turns that have been taken, by which their results are put back in order.
    taken: usize,
    /// The memory that further rows may take. It is zero after the last row, or after an error.
    bytes_left: usize,
}

impl RowReader<'_> {
    /// Reads a batch of rows, and returns what `make` makes of each, in order. `make` also returns
    /// the size of its result, and reading stops a few rows after the sizes add up to `bytes`. The
    /// batch is empty only at the end of the data.
    pub fn next_rows<T: Send>(
        &mut self,
        bytes: usize,
        make: impl Fn(&RawRow, EncodedRow) -> (T, usize) + Sync,
    ) -> Result<impl Iterator<Item = T>> {
        let (catalogue, featuriser) = (self.catalogue.clone(), Featuriser::new(&self.options));
        let turns = Mutex::new(Turns { reader: self, taken: 0, bytes_left: bytes.max(1) });
        let work = |_| -> Result<Vec<(usize, Vec<T>)>> {
            let buffers = || (featuriser.clone(), vec![RawRow::default(); ROWS_PER_TURN]);
            let ((mut featuriser, mut rows), mut done, mut used) = (buffers(), Vec::new(), 0);
            loop {
                let mut lock = turns.lock().unwrap();
                let (turn, count, bytes) = lock.take(mem::take(&mut used), &mut rows)?;
                let is_alone = bytes > LONG_TURN_BYTES && lock.reader.memory_limit.is_some();
                let _lock = is_alone.then_some(lock);
                if count == 0 {
                    return Ok(done);
                }
                let made = rows[..count].iter_mut().map(|row| {
                    featuriser.add_deferred_texts(row)?;
                    let encoded = catalogue.encode(row)?;
                    let (value, size) = make(row, encoded);
                    used += size;
                    Ok(value)
                });
                done.push((turn, made.collect::<Result<_>>()?));
                if bytes > LONG_TURN_BYTES {
                    (featuriser, rows) = buffers();
                }
            }
        };
        // Use threads only if the caller is in a rayon pool. A node has none, and has no memory for
        // the stacks of one.
        let by_thread: Vec<_> = match rayon::current_thread_index() {
            Some(_) => (0..rayon::current_num_threads())
                .into_par_iter()
                .map(work)
                .collect::<Result<_>>()?,
            None => vec![work(0)?],
        };
        let mut done = Vec::from_iter(by_thread.into_iter().flatten());
        done.sort_unstable_by_key(|&(turn, _)| turn);
        Ok(done.into_iter().flat_map(|(_, values)| values))
    }
}

impl Turns<'_, '_> {
    /// Records that the caller's last rows took `used` bytes, and overwrites the first few of
    /// `rows` with its next ones. Returns the turn's number, its count of rows, and their size.
    fn take(&mut self, used: usize, rows: &mut [RawRow]) -> Result<(usize, usize, usize)> {
        self.bytes_left = self.bytes_left.saturating_sub(used);
        let (mut count, mut bytes) = (0, 0);
        while count < rows.len() && bytes < BYTES_PER_TURN.min(self.bytes_left) {
            // Held-out rows are chosen by a hash that the featuriser computes, so their texts
            // cannot be deferred.
            self.reader.row.deferred_texts = (!self.reader.only_held_out).then(Vec::new);
            if !self.reader.advance().inspect_err(|_| self.bytes_left = 0)? {
                self.bytes_left = 0;
                break;
            }
            let row = &mut self.reader.row;
            let texts = row.deferred_texts.iter().flatten().map(|(_, text)| text.len());
            bytes += row.label.len() + size_of_val(&*row.keys) + texts.sum::<usize>();
            bytes += size_of_val(row.vectors.numbers());
            mem::swap(row, &mut rows[count]);
            count += 1;
        }
        self.reader.row.deferred_texts = None;
        self.taken += 1;
        Ok((self.taken, count, bytes))
    }
}
