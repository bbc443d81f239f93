//! Shares work among the threads of the current rayon pool.
//!
//! Outside a pool, the work stays on the calling thread. Rayon would start a global pool there, for
//! whose stacks a node has no memory, and which does not survive a fork in Python.

use rayon::prelude::*;

use crate::{Partial, Query, ScoreTable};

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
    let score = |(queries, partials): (&[Query], &mut [Partial])| {
        tables.iter().for_each(|table| table.score(queries, partials));
    };
    if rayon::current_thread_index().is_none() {
        return score((queries, partials));
    }
    let rows = rows_per_task(queries);
    queries.par_chunks(rows).zip(partials.par_chunks_mut(rows)).for_each(score);
}

/// Returns how many rows one task scores. Long tasks find a table's common features in the cache,
/// and two tasks for each thread even out the load.
pub(crate) fn rows_per_task(queries: &[Query]) -> usize {
    queries.len().div_ceil(2 * rayon::current_num_threads()).clamp(1, 2048)
}
