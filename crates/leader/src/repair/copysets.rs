//! Gathers a finished model on a few groups of machines, so that few sets of lost disks can harm it.
//!
//! A job saves each object where it is made, so nearly any few disks have both copies of something. Once
//! the job has ended, each object of its model is given a **copyset** (Cidon et al., 2013), which is the
//! first machines after a point on the hash ring. A node that joins or goes therefore moves only the
//! copysets beside it. `journal/copysets.md` has the measurements.

use rotamax_base::Digest;
use rotamax_wire::{NodeName, Object};

use crate::membership::{Member, Membership};

/// A model gets a copyset for each so many bytes, because the nodes that have it also answer its queries.
const BYTES_PER_COPYSET: u64 = 32 << 20;
/// But it gets at most one for each so many nodes.
const NODES_PER_COPYSET: usize = 4;

/// Names a copyset by its point on the hash ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Copyset([u8; 2]);

impl Copyset {
    /// Gives each object of a model its copyset. Models of one data set share objects, so they share
    /// copysets too.
    pub fn assign<'a>(
        members: &Membership,
        data_hash: Digest,
        objects: Vec<&'a Object>,
    ) -> impl Iterator<Item = (&'a Object, Self)> + use<'a> {
        let bytes: u64 = objects.iter().map(|object| object.bytes).sum();
        let most = (members.len() / NODES_PER_COPYSET).max(1) as u64;
        // A power of two seldom changes as nodes come and go.
        let count = 1 << bytes.div_ceil(BYTES_PER_COPYSET).clamp(1, most).ilog2();
        let point_of = |Digest([high, low, ..])| u16::from_be_bytes([high, low]);
        objects.into_iter().map(move |object| {
            let offset = ((u32::from(point_of(object.digest)) % count) << 16) / count;
            (object, Self(point_of(data_hash).wrapping_add(offset as u16).to_be_bytes()))
        })
    }

    /// Its nodes, each on another machine. No node has an earlier notice than the first. The second is in
    /// another zone than the first, if there is one.
    pub fn nodes(self, members: &Membership, copies: u8) -> Vec<&NodeName> {
        let ring = members.hash_ring();
        let place = ring.partition_point(|node| Digest::of(node.as_bytes()).0[..2] < self.0[..]);
        let ring = ring[place..].iter().chain(&ring[..place]).map(|node| &members[node]);
        let first = ring.clone().min_by_key(|it| it.notice);
        let elsewhere =
            ring.clone().find(|it| first.is_some_and(|first| it.spec.zone != first.spec.zone));
        let mut chosen: Vec<&Member> = Vec::new();
        for member in first.into_iter().chain(elsewhere).chain(ring) {
            if chosen.len() == usize::from(copies) {
                break;
            } else if chosen.iter().all(|it| it.spec.host != member.spec.host) {
                chosen.push(member);
            }
        }
        chosen.into_iter().map(Member::name).collect()
    }
}
