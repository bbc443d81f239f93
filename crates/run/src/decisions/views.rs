//! Whether the files that one leader has pinned in a folder are those that the other machines see there.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_wire::PinnedFiles;
use serde::{Deserialize, Serialize};

/// How one machine's listing stands to the pinned one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum View {
    /// It has the pinned files, and any others have come since.
    Same,
    /// It lacks some of them.
    Fewer,
    /// It has them with other contents.
    Other,
    /// It has this file too, which the leader should have seen.
    Overlooked(String),
    /// The same, unless the file's folder has been moved in, or all the files have been touched.
    MaybeOverlooked(String),
}

/// What is to become of a pin.
#[derive(Debug, PartialEq)]
pub enum PinsFate {
    /// The job may read it.
    Stands,
    /// It was made from part of the data, so it must be made again.
    Incomplete(Error),
    /// The machines cannot read it.
    Disputed(Error),
}

impl View {
    /// `changes` gives, for each listed file, its name, whether it is pinned, and when it was last changed. `matches` says whether
    /// those that are pinned are all of them, and if so, whether they look the same. `may_be_new` says whether a file, or
    /// a folder above it that has no pinned file, has changed since the pin.
    pub fn of<'a>(
        pinned_at: Duration,
        changes: impl Iterator<Item = (&'a str, bool, Duration)> + Clone,
        matches: Option<bool>,
        may_be_new: impl Fn(&str) -> bool,
    ) -> Self {
        // The times of a copy that was made later say nothing of what was there.
        let is_later_copy = changes.clone().filter(|it| it.1).all(|it| it.2 > pinned_at);
        let others = changes.filter(|it| !it.1 && (is_later_copy || it.2 <= pinned_at));
        match (matches, others.map(|it| (may_be_new(it.0), it.0)).min()) {
            (Some(false), _) => Self::Other,
            (None, _) => Self::Fewer,
            (Some(true), Some((false, file))) => Self::Overlooked(file.to_owned()),
            (Some(true), Some((true, file))) => Self::MaybeOverlooked(file.to_owned()),
            (Some(true), None) => Self::Same,
        }
    }
}

/// Judges a pin by the views of some machines, each with its name. The first is the leader's. One that cannot list the files has no say.
pub fn weigh_views(views: &[(String, Result<View>)]) -> PinsFate {
    let count = |view: View| views.iter().filter(|it| it.1.as_ref() == Ok(&view)).count();
    // A pin is made again only if machines differ now. If the leader has more files too, they may have come since.
    let has_more =
        matches!(views.first(), Some((_, Ok(View::Overlooked(_) | View::MaybeOverlooked(_)))));
    for (node, view) in views {
        match view {
            Ok(View::MaybeOverlooked(_)) if has_more => {}
            Ok(View::Overlooked(file)) if has_more => {
                return PinsFate::Disputed(PinnedFiles::changed(format!(
                    "{file} is not among its files, and is not new"
                )));
            }
            Ok(View::Overlooked(file) | View::MaybeOverlooked(file)) => {
                return PinsFate::Incomplete(Error::bad_input(format!(
                    "the machines' copies of the data differ: {node} sees {file}, and the one that listed them did not"
                )));
            }
            Ok(View::Other) => {
                return PinsFate::Disputed(PinnedFiles::changed(format!(
                    "{node} sees other contents"
                )));
            }
            _ => {}
        }
    }
    match 2 * count(View::Fewer) > views.iter().filter(|it| it.1.is_ok()).count() {
        true => PinsFate::Disputed(PinnedFiles::changed("most machines lack some of its files")),
        false => PinsFate::Stands,
    }
}

#[cfg(test)]
mod tests {
    use super::{super::seconds, *};

    #[test]
    fn only_a_file_that_has_come_since_the_pin_is_left_out() {
        let view = |pinned, other| {
            let files = [("europe", true, seconds(pinned)), ("asia", false, seconds(other))];
            View::of(seconds(100), files.into_iter(), Some(true), |_| false)
        };
        assert_eq!(view(50, 101), View::Same);
        assert_eq!([view(50, 99), view(110, 120)], [0; 2].map(|_| View::Overlooked("asia".into())));
    }

    #[test]
    fn a_few_machines_may_lack_files() {
        let fate = |views: &[View]| {
            weigh_views(&Vec::from_iter(views.iter().map(|it| ("n".to_owned(), Ok(it.clone())))))
        };
        assert_eq!(fate(&[View::Fewer, View::Same]), PinsFate::Stands);
        let (old, moved) = (View::Overlooked("a".into()), View::MaybeOverlooked("a".into()));
        assert_eq!(fate(&[moved.clone(), moved.clone()]), PinsFate::Stands);
        assert!(matches!(fate(&[View::Same, moved]), PinsFate::Incomplete(_)));
        assert!(matches!(fate(&[old.clone(), old]), PinsFate::Disputed(_)));
        assert!(matches!(fate(&[View::Fewer, View::Fewer, View::Same]), PinsFate::Disputed(_)));
        assert!(matches!(fate(&[View::Same, View::Other]), PinsFate::Disputed(_)));
        assert!(matches!(
            fate(&[View::Same, View::Overlooked("a".into())]),
            PinsFate::Incomplete(_)
        ));
    }
}
