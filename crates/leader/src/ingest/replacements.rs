//! Looks on the other machines for the local parts of one that is down.

use std::time::Duration;

use rotamax_base::Result;

use super::{
    Context,
    listing::{FoundFiles, Listing},
};

/// The files may be copied at any time, so the pause between searches grows only to this many failure timeouts.
const LONGEST_PAUSE: u32 = 10;

/// The searches of one ingest.
#[derive(Default)]
pub(super) struct Replacements {
    search: Option<Listing>,
    /// When the next search may begin, or when the present one stops waiting for its slowest node.
    due_at: Duration,
    /// The next pause, in failure timeouts.
    pause: u32,
}

impl Replacements {
    /// Has the nodes list their files again and again, for as long as a machine `is_lacking`. Returns
    /// what they have whenever there is news of that.
    pub fn advance(&mut self, cx: &mut Context, is_lacking: bool) -> Result<Option<FoundFiles>> {
        let is_due = cx.cluster.now >= self.due_at;
        if self.search.is_none() && !(is_lacking && is_due) {
            self.pause = if is_due { 0 } else { self.pause };
            return Ok(None);
        }
        let search = self.search.get_or_insert_default();
        // The nodes may be full of steps that wait for the rows of those files.
        let is_over = cx.making_way(true, |cx| search.ask_every_node(cx, true))?;
        if !(is_over || is_due) {
            return Ok(None);
        }
        let found = search.found_files(cx.cluster);
        self.search.take_if(|_| is_over);
        self.pause = (self.pause + 1).min(LONGEST_PAUSE);
        self.due_at = cx.cluster.now + self.pause * cx.cluster.timeouts.failure_timeout;
        Ok(Some(found))
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }
}
