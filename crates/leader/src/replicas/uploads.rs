//! The uploads that have not been submitted as a job yet.
//!
//! A client stores its files on the nodes before it submits its job. Until then no job wants those
//! copies, so the upload holds a *lease*, which pins them, counts them towards its owner's quota, and
//! reserves disk for the rest of the upload. The client renews the lease every few seconds.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_planner::Metadata;
use rotamax_wire::{ChargeUpload, NodeName, Pin, StoredCopy};

/// An upload that is not renewed for this long is taken to be abandoned.
const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_UPLOADS_PER_USER: usize = 1000;
/// A user may always have this many copies in unfinished uploads, whatever the others hold.
const LEAST_COPIES_PER_USER: u64 = 128;
/// So this many are part of what a node keeps for its process, and take nothing from the jobs.
const UNCOUNTED_COPIES: u64 = 4 * LEAST_COPIES_PER_USER;

#[derive(Default)]
struct Upload {
    /// It is `None` if a new leader has seen the upload's copies, but no request from its owner yet.
    owner: Option<String>,
    pinned_until: Duration,
    /// The disk that it has reserved. It is 0 until its client has been given places.
    reserved_bytes: u64,
    /// See [`rotamax_wire::Origin::Client`].
    begun_bytes: u64,
    /// What each node has been allowed to store for it, or does store if that is more.
    charges: BTreeMap<NodeName, Charge>,
}

#[derive(Clone, Copy, Default)]
struct Charge {
    bytes: u64,
    copies: u64,
}

impl Upload {
    /// Whether its lease is running, and it is this user's if one is given.
    fn is_rival(&self, user: Option<&str>, now: Duration) -> bool {
        self.pinned_until > now && (user.is_none() || self.owner.as_deref() == user)
    }

    fn charged_bytes(&self) -> u64 {
        self.charges.values().fold(0, |sum, charge| sum.saturating_add(charge.bytes))
    }

    /// The disk that it takes, with the pieces that are on their way.
    fn bytes(&self) -> u64 {
        self.charged_bytes().max(self.begun_bytes)
    }

    fn copies(&self) -> u64 {
        self.charges.values().map(|charge| charge.copies).sum()
    }
}

/// The uploads in progress, by their keys. Their copies are kept although no job wants them yet.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<u64, Upload>);

impl Uploads {
    /// Begins an upload, or renews its lease.
    pub fn renew(&mut self, key: u64, user: &str, now: Duration) -> Result<()> {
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
        Ok(())
    }

    /// Whether an upload has reserved its disk.
    pub fn has_reservation(&self, key: u64) -> bool {
        self.0.get(&key).is_some_and(|upload| upload.reserved_bytes > 0)
    }

    /// Reserves disk for an upload that has just been renewed.
    pub fn reserve(&mut self, key: u64, bytes: u64, now: Duration) {
        self.entry(key, now).reserved_bytes = bytes;
    }

    /// The disk that the uploads other than `key` take or have reserved. With a `user`, only theirs count.
    pub fn bytes_beside(&self, key: u64, user: Option<&str>, now: Duration) -> u64 {
        let rivals = self.0.iter().filter(|(other, it)| **other != key && it.is_rival(user, now));
        rivals.fold(0, |sum, (_, it)| sum.saturating_add(it.bytes().max(it.reserved_bytes)))
    }

    /// Ends the leases that have not been renewed for `silence`, because their disk is wanted. With a
    /// `user`, only theirs end.
    pub fn end_silent_leases(&mut self, user: Option<&str>, silence: Duration, now: Duration) {
        for upload in self.0.values_mut().filter(|it| it.is_rival(user, now)) {
            if upload.pinned_until + silence <= now + TIMEOUT {
                upload.pinned_until = now;
            }
        }
    }

    /// How much more disk an upload would take if this piece were allowed.
    pub fn growth(&self, piece: &ChargeUpload) -> u64 {
        let upload = &self.0[&piece.upload];
        let bytes = upload.charged_bytes().saturating_add(piece.bytes).max(piece.begun_bytes);
        bytes.saturating_sub(upload.bytes())
    }

    /// Counts one more copy of an upload that has just been renewed, unless the unfinished uploads
    /// would then have more than `most`. One user may have three quarters of that.
    pub fn charge(
        &mut self,
        piece: ChargeUpload,
        user: &str,
        most: u64,
        now: Duration,
    ) -> Result<()> {
        let (own, all) = (self.copies_of(user), self.copies());
        if self.has_many_copies(user) && (all >= most || own >= most - most / 4) {
            return Err(Error::no_capacity(format!(
                "the unfinished uploads have {all} copies of files, {own} of them {user}'s, and the \
                 nodes have no memory to list more. Join small files, delete old jobs, or wait for \
                 other uploads to end"
            )));
        }
        let upload = self.entry(piece.upload, now);
        upload.begun_bytes = upload.begun_bytes.max(piece.begun_bytes);
        let charge = upload.charges.entry(piece.node).or_default();
        *charge =
            Charge { bytes: charge.bytes.saturating_add(piece.bytes), copies: charge.copies + 1 };
        Ok(())
    }

    /// How many copies all the unfinished uploads have.
    pub fn copies(&self) -> u64 {
        self.0.values().map(Upload::copies).sum()
    }

    fn copies_of(&self, user: &str) -> u64 {
        self.owned_by(user).map(Upload::copies).sum()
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

    /// Stops charging for what a node that is down had, or was being sent.
    pub(super) fn forget(&mut self, node: &NodeName) {
        self.0.values_mut().for_each(|upload| _ = upload.charges.remove(node));
    }

    /// Unpins an upload's copies, unless it is another user's. Returns whether the next
    /// [`review`](Self::review) will report it.
    pub fn abandon(&mut self, key: u64, user: &str, now: Duration) -> bool {
        let is_theirs = |upload: &&mut Upload| upload.owner.as_ref().is_none_or(|it| it == user);
        let Some(upload) = self.0.get_mut(&key).filter(is_theirs) else { return false };
        upload.pinned_until = now;
        upload.owner.is_some() && upload.bytes() > 0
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
        self.owned_by(user).fold(0, |sum, upload| sum.saturating_add(upload.bytes()))
    }

    /// Brings the sizes up to date with `copies`, and ends the uploads that are no longer pinned.
    /// Returns the owner and the size of each upload that has ended.
    pub(super) fn review<'a>(
        &mut self,
        copies: impl Iterator<Item = (&'a NodeName, &'a StoredCopy)>,
        now: Duration,
    ) -> Vec<(String, u64)> {
        // An ended upload is remembered for a while, so that a late copy does not pin it again.
        self.0.retain(|_, upload| now < upload.pinned_until + TIMEOUT);
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut stored: BTreeMap<(u64, &NodeName), Charge> = BTreeMap::new();
        for (node, copy) in copies {
            if let Pin::Upload(key) = copy.pin {
                let sum = stored.entry((key, node)).or_default();
                *sum =
                    Charge { bytes: sum.bytes + copy.object.file_bytes(), copies: sum.copies + 1 };
            }
        }
        for ((key, node), stored) in stored {
            let Some(upload) = self.0.get_mut(&key) else { continue };
            let charge = upload.charges.entry(node.clone()).or_default();
            charge.bytes = charge.bytes.max(stored.bytes);
            charge.copies = charge.copies.max(stored.copies);
        }
        let mut ended = Vec::new();
        for upload in self.0.values_mut().filter(|upload| upload.pinned_until <= now) {
            let ended_at = upload.pinned_until;
            let upload =
                std::mem::replace(upload, Upload { pinned_until: ended_at, ..Upload::default() });
            let bytes = upload.bytes();
            ended.extend(upload.owner.filter(|_| bytes > 0).map(|owner| (owner, bytes)));
        }
        ended
    }

    fn entry(&mut self, key: u64, now: Duration) -> &mut Upload {
        self.0.entry(key).or_insert(Upload { pinned_until: now + TIMEOUT, ..Upload::default() })
    }

    fn owned_by(&self, user: &str) -> impl Iterator<Item = &Upload> {
        self.0.values().filter(move |upload| upload.owner.as_deref() == Some(user))
    }
}

#[cfg(test)]
mod tests {
    use std::iter::empty;

    use rotamax_wire::{Durability, Object};

    use super::*;

    const START: Duration = Duration::ZERO;

    fn charge(uploads: &mut Uploads, node: &str, bytes: u64, begun_bytes: u64) {
        uploads.renew(1, "ann", START).unwrap();
        let piece = ChargeUpload { upload: 1, node: node.into(), bytes, begun_bytes };
        uploads.charge(piece, "ann", 1000, START).unwrap();
    }

    #[test]
    fn an_upload_is_charged_to_its_owner_until_it_times_out_and_is_reported_once() {
        let mut uploads = Uploads::default();
        charge(&mut uploads, "a", 70, 0);
        uploads.renew(1, "bob", START).unwrap_err();
        uploads.abandon(1, "bob", START);
        assert_eq!(uploads.review(empty(), TIMEOUT / 2), []);
        assert_eq!([uploads.bytes_of("ann"), uploads.bytes_of("bob")], [70, 0]);
        assert_eq!(uploads.review(empty(), TIMEOUT), [("ann".to_owned(), 70)]);
        assert_eq!(uploads.review(empty(), TIMEOUT), []);
        assert_eq!(uploads.bytes_of("ann"), 0);
    }

    #[test]
    fn the_loss_of_a_node_frees_its_own_pieces_and_none_that_are_on_their_way_to_others() {
        let mut replicas = crate::replicas::Replicas::new(TIMEOUT, START);
        for node in ["kept", "lost"] {
            replicas.mark_up(&node.into(), node);
            charge(replicas.uploads_mut(), node, 100, 0);
        }
        replicas.forget(&"lost".into());
        replicas.end_unfinished_uploads();
        assert_eq!(replicas.uploads().bytes_of("ann"), 100);
        charge(replicas.uploads_mut(), "third", 100, 200);
        assert_eq!(replicas.uploads().bytes_of("ann"), 200);
    }

    #[test]
    fn a_new_leader_charges_the_pieces_that_were_stored_or_allowed_before_it() {
        let object = Object::of(b"rows");
        let copy =
            StoredCopy { number: 0, object, durability: Durability::Fsynced, pin: Pin::Upload(1) };
        let (mut uploads, nodes) = (Uploads::default(), ["a", "b"].map(NodeName::from));
        uploads.note_copy(&copy, START);
        uploads.review(nodes.iter().zip([&copy; 2]), START);
        uploads.renew(1, "ann", START).unwrap();
        assert_eq!(uploads.bytes_of("ann"), 2 * object.file_bytes());
        charge(&mut uploads, "a", 100, 9000);
        assert_eq!(uploads.bytes_of("ann"), 9000);
    }
}
