//! Finds a column by its name, in any format.

use rotamax_base::{Error, Result};

use crate::row::cell::composed;

/// Returns the place among `names` of the column `name`. `wanted` has all the names that are looked for.
///
/// A data frame may have both `a` and ` a`, or `a` and `A`, so the exact spelling comes first. Failing
/// that, spaces around a name are ignored, and then its case and its Unicode spelling, if only one column can be meant.
pub fn find_column<'a>(
    names: impl Iterator<Item = &'a [u8]> + Clone,
    name: &str,
    wanted: &[String],
) -> Result<Option<usize>> {
    let is_wanted = |it: &[u8]| wanted.iter().any(|other| other.as_bytes() == it);
    let is_alike = |it: &[u8]| differ_only_in_case(it.trim_ascii(), name);
    let has_rival = || wanted.iter().any(|other| other != name && is_alike(other.as_bytes()));
    let tests = [
        &(|it: &[u8]| it == name.as_bytes()) as &dyn Fn(&[u8]) -> bool,
        &|it| it.trim_ascii() == name.as_bytes() && !is_wanted(it),
        &|it| is_alike(it) && !has_rival(),
    ];
    for is_it in tests {
        let mut found = names.clone().enumerate().filter(|(_, it)| is_it(it));
        match (found.next(), found.next()) {
            (None, _) => {}
            (Some((place, _)), None) => return Ok(Some(place)),
            _ => {
                let problem = format!("two columns are called `{name}`; rename one of them");
                return Err(Error::bad_input(problem));
            }
        }
    }
    Ok(None)
}

fn differ_only_in_case(spelt: &[u8], name: &str) -> bool {
    if name.is_ascii() {
        return spelt.eq_ignore_ascii_case(name.as_bytes());
    }
    str::from_utf8(spelt)
        .is_ok_and(|spelt| composed(spelt).to_lowercase() == composed(name).to_lowercase())
}
