//! The uploads that have not been submitted as a job yet.
//!
//! A client stores its files on the nodes before it submits its job. Until then no job wants those
//! copies, so the upload pins them, and counts them towards its owner's quota.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_planner::Metadata;
use rotamax_wire::{Pin, StoredCopy};

/// An upload that is not renewed for this long is taken to be abandoned.
const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_UPLOADS_PER_USER: usize = 1000;
/// A user may always have this many copies in unfinished uploads, whatever the others hold.
const LEAST_COPIES_PER_USER: u64 = 128;
/// So this many are part of what a node keeps for its process, and take nothing from the jobs.
const UNCOUNTED_COPIES: u64 = 4 * LEAST_COPIES_PER_USER;

struct Upload {
    /// It is `None` if a new leader has seen the upload's copies, but no request from its owner yet.
    owner: Option<String>,
    pinned_until: Duration,
    /// The disk that nodes have been allowed to use for it, or that they do use if that is more.
    bytes: u64,
    /// How many copies nodes have been allowed to store for it, or have reported if that is more.
    copies: u64,
    /// Whether a node has left or joined since it began. Pieces are then sent and allowed again, so each review
    /// counts only what is stored.
    may_repeat_pieces: bool,
}

/// The uploads in progress, by their keys. Their copies are kept although no job wants them yet.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<u64, Upload>);

impl Uploads {
    /// Begins an upload or extends its pin, and adds `more_bytes` to its size.
    pub fn renew(&mut self, key: u64, user: &str, more_bytes: u64, now: Duration) -> Result<()> {
        if !self.0.contains_key(&key) {
            let pinned = self.owned_by(user).filter(|upload| upload.pinned_until > now);
            if pinned.count() >= MAX_UPLOADS_PER_USER {
                return Err(Error::no_capacity(format!(
                    "{user} has {MAX_UPLOADS_PER_USER} unfinished uploads, which is the limit. \
                     Abandoned uploads are freed after a minute; try again then"
                )));
            }
        }
        let upload = self.entry(key, now);
        if upload.owner.get_or_insert_with(|| user.to_owned()) != user {
            return Err(Error::bad_input(
                "another user is uploading under the same key; choose another key",
            ));
        }
        upload.pinned_until = now + TIMEOUT;
        upload.bytes = upload.bytes.saturating_add(more_bytes);
        Ok(())
    }

    /// Counts one more copy of an upload that has just been renewed, unless the unfinished uploads
    /// would then have more than `most`. One user may have three quarters of that.
    pub fn add_copy(&mut self, key: u64, user: &str, most: u64, now: Duration) -> Result<()> {
        let (own, all) = (self.copies_of(user), self.copies());
        if self.has_many_copies(user) && (all >= most || own >= most - most / 4) {
            return Err(Error::no_capacity(format!(
                "the unfinished uploads have {all} copies of files, {own} of them {user}'s, and the \
                 nodes have no memory to list more. Join small files, delete old jobs, or wait for \
                 other uploads to end"
            )));
        }
        self.entry(key, now).copies += 1;
        Ok(())
    }

    /// How many copies all the unfinished uploads have.
    pub fn copies(&self) -> u64 {
        self.0.values().map(|upload| upload.copies).sum()
    }

    fn copies_of(&self, user: &str) -> u64 {
        self.owned_by(user).map(|upload| upload.copies).sum()
    }

    /// Whether a user has all the copies that anyone is sure to be allowed.
    pub fn has_many_copies(&self, user: &str) -> bool {
        self.copies_of(user) >= LEAST_COPIES_PER_USER
    }

    /// What all the unfinished uploads count as, if they get `more` copies.
    pub fn metadata(&self, more: u64) -> Metadata {
        Metadata::of_objects((self.copies() + more).saturating_sub(UNCOUNTED_COPIES), 1)
    }

    /// Pins the upload that a reported copy belongs to, if this leader had not heard of that upload.
    pub(super) fn note_copy(&mut self, copy: &StoredCopy, now: Duration) {
        if let Pin::Upload(key) = copy.pin {
            self.entry(key, now);
        }
    }

    /// Notes that a node may have been lost, with whatever it had or was being sent.
    pub(super) fn note_loss(&mut self) {
        self.0.values_mut().for_each(|upload| upload.may_repeat_pieces = true);
    }

    /// Unpins an upload's copies, unless it is another user's. Returns whether the next
    /// [`review`](Self::review) will report it.
    pub fn abandon(&mut self, key: u64, user: &str, now: Duration) -> bool {
        let is_theirs = |upload: &&mut Upload| upload.owner.as_ref().is_none_or(|it| it == user);
        let Some(upload) = self.0.get_mut(&key).filter(is_theirs) else { return false };
        upload.pinned_until = now;
        upload.owner.is_some() && upload.bytes > 0
    }

    /// Forgets an upload whose files now belong to a job.
    pub fn hand_over(&mut self, key: u64) {
        self.0.remove(&key);
    }

    /// Whether the copies of this upload must be kept.
    pub fn is_pinned(&self, key: u64, now: Duration) -> bool {
        self.0.get(&key).is_some_and(|upload| upload.pinned_until > now)
    }

    /// Whether this upload's owner has renewed its pin with this leader, and it has not lapsed.
    pub fn is_under_way(&self, key: u64, now: Duration) -> bool {
        self.is_pinned(key, now) && self.0[&key].owner.is_some()
    }

    /// The disk that a user's uploads take, counting every copy.
    pub fn bytes_of(&self, user: &str) -> u64 {
        self.owned_by(user).fold(0, |sum, upload| sum.saturating_add(upload.bytes))
    }

    /// Brings the sizes up to date with `copies`, and ends the uploads that are no longer pinned.
    /// Returns the owner and the size of each upload that has ended.
    pub(super) fn review<'a>(
        &mut self,
        copies: impl Iterator<Item = &'a StoredCopy>,
        now: Duration,
    ) -> Vec<(String, u64)> {
        // An ended upload is remembered for a while, so that a late copy does not pin it again.
        self.0.retain(|_, upload| now < upload.pinned_until + TIMEOUT);
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut stored: BTreeMap<u64, (u64, u64)> = BTreeMap::new();
        for copy in copies {
            if let Pin::Upload(key) = copy.pin {
                let (bytes, count) = stored.entry(key).or_default();
                (*bytes, *count) = (*bytes + copy.object.file_bytes(), *count + 1);
            }
        }
        let mut ended = Vec::new();
        for (key, upload) in &mut self.0 {
            let (bytes, count) = stored.get(key).copied().unwrap_or_default();
            if upload.may_repeat_pieces && upload.pinned_until > now {
                (upload.bytes, upload.copies) = (0, 0);
            }
            (upload.bytes, upload.copies) = (upload.bytes.max(bytes), upload.copies.max(count));
            if upload.pinned_until <= now {
                upload.copies = 0;
                let (owner, bytes) = (upload.owner.take(), std::mem::take(&mut upload.bytes));
                ended.extend(owner.filter(|_| bytes > 0).map(|owner| (owner, bytes)));
            }
        }
        ended
    }

    fn entry(&mut self, key: u64, now: Duration) -> &mut Upload {
        self.0.entry(key).or_insert(Upload {
            owner: None,
            pinned_until: now + TIMEOUT,
            bytes: 0,
            copies: 0,
            may_repeat_pieces: false,
        })
    }

    fn owned_by(&self, user: &str) -> impl Iterator<Item = &Upload> {
        self.0.values().filter(move |upload| upload.owner.as_deref() == Some(user))
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::{Durability, Object};

    use super::*;

    const START: Duration = Duration::ZERO;

    #[test]
    fn an_upload_is_charged_to_its_owner_until_it_times_out_and_is_reported_once() {
        let mut uploads = Uploads::default();
        uploads.renew(1, "ann", 70, START).unwrap();
        uploads.renew(1, "bob", 0, START).unwrap_err();
        uploads.abandon(1, "bob", START);
        assert_eq!(uploads.review([].iter(), TIMEOUT / 2), []);
        assert_eq!([uploads.bytes_of("ann"), uploads.bytes_of("bob")], [70, 0]);
        assert_eq!(uploads.review([].iter(), TIMEOUT), [("ann".to_owned(), 70)]);
        assert_eq!(uploads.review([].iter(), TIMEOUT), []);
        assert_eq!(uploads.bytes_of("ann"), 0);
    }

    #[test]
    fn pieces_that_are_sent_again_after_the_loss_of_a_node_are_charged_once() {
        let object = Object::of(b"rows");
        let copy =
            StoredCopy { number: 0, object, durability: Durability::Fsynced, pin: Pin::Upload(1) };
        let (kept, lost, bytes) = ("kept".into(), "lost".into(), object.file_bytes());
        for is_new_leader in [false, true] {
            let mut replicas = crate::replicas::Replicas::new(TIMEOUT, START);
            if is_new_leader {
                replicas.add(&kept, vec![copy]);
                replicas.mark_up(&kept, &kept);
            } else {
                [&kept, &lost].into_iter().for_each(|node| replicas.mark_up(node, node));
                [&kept, &lost].into_iter().for_each(|node| _ = replicas.add(node, vec![copy]));
                replicas.forget(&lost);
            }
            replicas.uploads_mut().renew(1, "ann", 2 * bytes, START).unwrap();
            replicas.end_unfinished_uploads();
            assert_eq!(replicas.uploads().bytes_of("ann"), bytes);
        }
    }

    #[test]
    fn a_new_leader_charges_the_copies_that_were_stored_before_it() {
        let object = Object::of(b"rows");
        let copy =
            StoredCopy { number: 0, object, durability: Durability::Fsynced, pin: Pin::Upload(1) };
        let mut uploads = Uploads::default();
        uploads.note_copy(&copy, START);
        uploads.review([copy, copy].iter(), START);
        uploads.renew(1, "ann", 0, START).unwrap();
        assert_eq!(uploads.bytes_of("ann"), 2 * object.file_bytes());
    }
}
