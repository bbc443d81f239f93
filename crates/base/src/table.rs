//! Tables of text for a terminal.

/// Lines up `rows` under `header`, with two spaces between columns and a line break after each row.
/// The columns whose indexes are in `right_aligned` are aligned to the right.
pub fn text_table<const N: usize>(
    header: [&str; N],
    right_aligned: &[usize],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows = Vec::from_iter([header.map(str::to_owned)].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths = Vec::from_iter((0..N).filter_map(width));
    let line = |row: &[String; N]| {
        let pad = |column: usize| match right_aligned.contains(&column) {
            true => format!("{:>1$}", row[column], widths[column]),
            false => format!("{:<1$}", row[column], widths[column]),
        };
        Vec::from_iter((0..N).map(pad)).join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
