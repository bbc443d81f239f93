//! Measures how much a warm start's new rows have to teach about columns that some rows lack.
//!
//! A few new rows may be nearly all that lack a column, or nearly all that have it. The parent then knows
//! little of such rows, however much else it knows. See `journal/bugs/new-rows-without-a-year-are-not-learnt.md`.

use rotamax_features::CatalogueHeader;

/// See [`rotamax_algorithm::RowChanges::of_absences`].
pub(super) fn novelty(child: &CatalogueHeader, parent: &CatalogueHeader) -> f64 {
    let [new, old] = [child, parent].map(|header| {
        let mut rows = Vec::from_iter(header.rows_of_absences());
        // A header has no names of features, so the columns are paired by how many rows lack them.
        rows.sort_unstable_by(|a, b| b.cmp(a));
        rows
    });
    let [rows, parent_rows] = [child, parent].map(|header| header.stats().all_rows() as f64);
    // A kind of row is as new as a class that had grown so much, but counts for less if few new rows are of it.
    let of_kind = |now: f64, before: f64| {
        let gained = (now - before).max(0.0);
        gained / (now + before).max(1.0)
            * (gained / (rows - parent_rows).max(gained).max(1.0)).sqrt()
    };
    let of_column = |column: usize| {
        let [now, before] = [&new, &old].map(|it| it.get(column).map_or(0.0, |&it| it as f64));
        of_kind(now, before).max(of_kind(rows - now, parent_rows - before))
    };
    (0..new.len()).map(of_column).fold(0.0, f64::max)
}
