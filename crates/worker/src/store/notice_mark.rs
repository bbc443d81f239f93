//! The empty files by which a folder remembers its node's latest [notice](rotamax_wire::Notice).
//!
//! `notice` says that there is one, and an operator removes it to end the notice. `notice.N` has its number,
//! and gives way to `notice.N.stale` once the notice is no longer fresh.

use rotamax_base::Result;
use rotamax_runtime::Disk;

const NOTICE_FILE: &str = "notice";
const STALE_SUFFIX: &str = ".stale";

/// What a folder says of its node's notice. Each mark is greater than the one that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NoticeMark {
    pub number: u64,
    pub is_stale: bool,
}

impl NoticeMark {
    fn parse(name: &str) -> Option<Self> {
        let rest = name.strip_prefix(NOTICE_FILE)?.strip_prefix('.')?;
        let stale = rest.strip_suffix(STALE_SUFFIX);
        Some(Self { number: stale.unwrap_or(rest).parse().ok()?, is_stale: stale.is_some() })
    }

    fn file(self) -> String {
        format!("{NOTICE_FILE}.{}{}", self.number, if self.is_stale { STALE_SUFFIX } else { "" })
    }
}

/// The names of those files in one folder.
pub(super) struct NoticeFiles(Vec<String>);

impl NoticeFiles {
    pub fn among<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let is_own = |name: &&str| *name == NOTICE_FILE || NoticeMark::parse(name).is_some();
        Self(names.filter(is_own).map(str::to_owned).collect())
    }

    pub fn mark(&self) -> Option<NoticeMark> {
        let numbered = self.0.iter().filter_map(|name| NoticeMark::parse(name)).max();
        // Release 0.7.0 did not number its notices.
        let mark = numbered.unwrap_or(NoticeMark { number: 1, is_stale: false });
        self.0.iter().any(|name| name == NOTICE_FILE).then_some(mark)
    }

    /// Durably replaces the mark. If that is interrupted, the folder has the old mark or the new one.
    pub fn write(&mut self, disk: &dyn Disk, mark: NoticeMark) -> Result<()> {
        let wanted = [mark.file(), NOTICE_FILE.to_owned()];
        for name in &wanted {
            if !self.0.contains(name) {
                disk.create()?.finish(name, true)?;
                self.0.push(name.clone());
            }
        }
        self.0.retain(|name| wanted.contains(name) || disk.remove(name).is_err());
        Ok(())
    }
}

/// Returns the number of the notice that a folder with these files records, or 0 if it has none.
pub fn notice_number<'a>(names: impl Iterator<Item = &'a str>) -> u64 {
    NoticeFiles::among(names).mark().map_or(0, |mark| mark.number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_its_latest_notice_until_the_operator_removes_the_mark() {
        let mark = |names: &[&str]| {
            NoticeFiles::among(names.iter().copied()).mark().map(|it| (it.number, it.is_stale))
        };
        assert_eq!(mark(&["notice"]), Some((1, false)));
        assert_eq!(mark(&["notice", "notice.9.stale", "notice.10"]), Some((10, false)));
        assert_eq!(mark(&["notice", "notice.9.stale", "notice.9"]), Some((9, true)));
        assert_eq!(mark(&["notice.9"]), None);
    }
}
