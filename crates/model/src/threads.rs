//! Shares work among the threads of the current rayon pool.
//!
//! Outside a pool, the work stays on the calling thread. Rayon would start a global pool there, for
//! whose stacks a node has no memory, and which does not survive a fork in Python.

use rayon::prelude::*;

use crate::{Partial, Query, ScoreTable, scorer::USUAL_BATCH_BYTES};

/// Returns the result of `map` for each item, in order. A task has at least `items_per_task` of
/// them.
pub(crate) fn map_in_pool<T: Sync, R: Send>(
    items: &[T],
    items_per_task: usize,
    map: impl Fn(&T) -> R + Sync + Send,
) -> Vec<R> {
    match rayon::current_thread_index() {
        Some(_) => items.par_iter().with_min_len(items_per_task).map(map).collect(),
        None => items.iter().map(map).collect(),
    }
}

/// Adds the tables' share to each query's partial.
pub(crate) fn score_tables(tables: &[ScoreTable], queries: &[Query], partials: &mut [Partial]) {
    // All threads work on one table at a time, so that its common features stay in their shared cache.
    for table in tables {
        if rayon::current_thread_index().is_none() {
            table.score(queries, partials);
            continue;
        }
        let rows = rows_per_task(queries);
        let tasks = queries.par_chunks(rows).zip(partials.par_chunks_mut(rows));
        tasks.for_each(|(queries, partials)| table.score(queries, partials));
    }
}

/// Returns the memory for a batch that keeps the threads busy, although they meet after each table.
pub(crate) fn ample_batch_bytes() -> usize {
    let threads = rayon::current_thread_index().map_or(1, |_| rayon::current_num_threads());
    USUAL_BATCH_BYTES * (threads / 4).max(1)
}

/// Returns how many rows one task scores. Several tasks for each thread even out the load.
pub(crate) fn rows_per_task(queries: &[Query]) -> usize {
    queries.len().div_ceil(4 * rayon::current_num_threads()).clamp(1, 2048)
}
