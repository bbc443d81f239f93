//! One attempt at the model, as the leader's process sees it: which files it has dealt out, and which have come.

use std::{collections::BTreeSet, time::Duration};

use rotamax_client::{FileOrder, ModelOutline};
use rotamax_model::{Delivery, OpenDraft, SharedFile, Stretch};

use crate::{
    bulletin::{Done, Errand, Share},
    context::Context,
    crew::{Crew, Setback},
    decisions::{Helper, deal},
};

/// A round of errands takes about this long by itself. So a file that one link carries in this time is read back by its writer.
const ROUND_SECONDS: f64 = 0.25;
const USUAL_BYTES_PER_SECOND: f64 = 125e6;

/// Dropping it ends its errands, and then removes its files.
pub(crate) struct Draft<'a> {
    context: &'a Context,
    pub crew: Crew<'a>,
    pub open: OpenDraft,
    round: u32,
    pub outline: ModelOutline,
    /// The files that somebody is writing, or has written. None is ever given to another.
    dealt: BTreeSet<SharedFile>,
    pub deliveries: Vec<Delivery>,
    /// The stretches that nobody has been asked to read back.
    unread: Vec<Stretch>,
    /// Those that have been read back.
    pub read: Vec<Stretch>,
}

impl<'a> Draft<'a> {
    pub fn new(
        context: &'a Context,
        (open, round): (OpenDraft, u32),
        outline: ModelOutline,
    ) -> Self {
        let (dealt, deliveries, unread, read) = Default::default();
        Self {
            context,
            crew: Crew::new(context),
            open,
            round,
            outline,
            dealt,
            deliveries,
            unread,
            read,
        }
    }

    /// Deals those of these files that have not been dealt to the `helpers` that are idle. Returns how many get some.
    pub fn deal(
        &mut self,
        (mut files, is_early): (Vec<FileOrder>, bool),
        helpers: &[Helper],
        longest_silence: Duration,
    ) -> usize {
        files.retain(|it| self.dealt.insert(it.file));
        let idle = self.crew.idle_among(helpers);
        let shares = deal(files, |it| it.bytes, idle.len());
        let link = self.context.post.0.link_rate();
        let link = link.map_or(USUAL_BYTES_PER_SECOND, |it| it.bytes_per_second());
        // A writer of several files reads one back while it sends the next. But if one is most of the largest share, there
        // is a round of reading anyway.
        let sizes = || shares.iter().map(|share| share.iter().map(|it| it.bytes));
        let half_share = sizes().map(Iterator::sum::<u64>).max().unwrap_or(0) / 2;
        let has_round = sizes().flatten().any(|bytes| bytes > half_share);
        let most_read_back_bytes = if has_round { (ROUND_SECONDS * link) as u64 } else { u64::MAX };
        let (count, draft, round, outline) =
            (shares.len(), self.open.name(), self.round, self.outline);
        let errand = |files| {
            let draft = draft.clone();
            Errand::Write(Share { draft, round, outline, files, most_read_back_bytes, is_early })
        };
        self.crew.hand_out(idle.into_iter().zip(shares.into_iter().map(errand)), longest_silence);
        count
    }

    /// Returns whether the files' writers have left stretches to others, which have yet to be dealt.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Deals the reading back of those to the `helpers` that are idle, if any is.
    pub fn deal_stretches(&mut self, helpers: &[Helper], longest_silence: Duration) {
        let idle = self.crew.idle_among(helpers);
        if !idle.is_empty() {
            let shares = deal(std::mem::take(&mut self.unread), Stretch::bytes, idle.len());
            let errand = |own| Errand::Read(self.open.name().clone(), self.outline, own);
            self.crew
                .hand_out(idle.into_iter().zip(shares.into_iter().map(errand)), longest_silence);
        }
    }

    /// Takes in the errands that have ended, until the crew `is_ready`. Returns the files that were declined.
    pub fn collect_until(
        &mut self,
        is_ready: impl Fn(&Crew) -> bool,
    ) -> Result<Vec<FileOrder>, Setback> {
        let mut declined = Vec::new();
        for (errand, Done { deliveries, .. }) in self.crew.collect_until(is_ready)? {
            match errand {
                Errand::Write(share) if deliveries.is_empty() => declined.extend(share.files),
                Errand::Read(_, _, stretches) => self.read.extend(stretches),
                _ => {
                    self.unread.extend(deliveries.iter().flat_map(Delivery::unread).cloned());
                    self.deliveries.extend(deliveries);
                }
            }
        }
        declined.iter().for_each(|it| _ = self.dealt.remove(&it.file));
        Ok(declined)
    }
}
