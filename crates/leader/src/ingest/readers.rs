//! Decides which nodes may read a job's `--shared` files, once those have been listed.
//!
//! A node is a *reader* once it has shown that it sees the listed files, or a copy with the same bytes.
//! One that joins, restarts or fails to read them must show that again. The others are asked now and then,
//! because a volume may be mounted, or a copy brought up to date, at any time.

use std::{collections::BTreeSet, time::Duration};

use rotamax_base::Result;
use rotamax_sources::Survey;
use rotamax_wire::{ListParts, NodeName, PinnedFiles};

use super::{Context, agreement::TIMEOUTS_FOR_A_MOUNT, input::changed_files, surveys::Surveys};

/// A node that does not see the files is asked again after this many failure timeouts.
const TIMEOUTS_BETWEEN_SURVEYS: u32 = 2;

/// The readers of one listing's files.
pub(super) struct Readers {
    surveys: Surveys,
    /// The step that finds the listed files and no others, and what it must find.
    listing: ListParts,
    input: Survey,
    readers: BTreeSet<NodeName>,
    /// Since when every member has been up, and none has been a reader.
    has_had_none_since: Option<Duration>,
}

impl Readers {
    /// `surveys` has what the nodes answered before the listing.
    pub fn new(mut surveys: Surveys, listing: ListParts, input: Survey) -> Self {
        let alike = surveys.found().filter(|(_, it)| it.looks == input.looks);
        let alike = BTreeSet::from_iter(alike.map(|(node, _)| node.clone()));
        surveys.forget(|node, _| !alike.contains(node));
        Self { surveys, listing, input, readers: BTreeSet::new(), has_had_none_since: None }
    }

    /// Takes in the nodes' answers, and tells the scheduler which nodes may read. Fails if the files
    /// are on none.
    pub fn advance(&mut self, cx: &mut Context) -> Result<()> {
        let (now, timeout) = (cx.cluster.now, cx.cluster.timeouts.failure_timeout);
        self.surveys.collect(cx);
        let Self { surveys, input, readers, .. } = self;
        let doubted = cx.steps.take_doubted_readers();
        surveys.cancel(&doubted);
        // A reader vouches for the listed bytes even if, say, `chmod` has since changed the stamps.
        let of_readers = surveys.found().filter(|(node, it)| {
            it.looks == input.looks && it.contents.is_some() && readers.contains(*node)
        });
        input.contents =
            surveys.contents_of(input).or(of_readers.filter_map(|it| it.1.contents).next());

        let (mut unproven, mut others) = (BTreeSet::new(), BTreeSet::new());
        let mut is_reader = |node: &NodeName, answer: Result<Survey>| {
            match answer.map_or(Some(false), |it| it.has_same_bytes_as(input)) {
                Some(true) => return true,
                _ if readers.contains(node) => return true,
                Some(false) => others.insert(node.clone()),
                None => unproven.insert(node.clone()),
            };
            false
        };
        let now_readers =
            surveys.answers().filter_map(|(node, it)| is_reader(node, it?).then(|| node.clone()));
        *readers = now_readers.collect();
        surveys.forget(|node, at| {
            now >= at + TIMEOUTS_BETWEEN_SURVEYS * timeout && others.contains(node)
        });
        surveys.ask(cx, &self.listing, |it| !unproven.is_empty() && it.looks == input.looks);
        cx.steps.set_readers(readers);

        if !readers.is_empty() || !cx.cluster.members.are_all_up() || surveys.show_an_outage(cx) {
            self.has_had_none_since = None;
        } else if now
            >= *self.has_had_none_since.get_or_insert(now) + TIMEOUTS_FOR_A_MOUNT * timeout
            && !surveys.are_under_way()
        {
            let lacks_files = surveys.found().all(|(_, it)| it.files < input.files);
            let is_of_a_run = cx.submission.pinned_files.is_some();
            return Err(if is_of_a_run && lacks_files {
                PinnedFiles::out_of_sight()
            } else {
                changed_files()
            });
        }
        Ok(())
    }
}
