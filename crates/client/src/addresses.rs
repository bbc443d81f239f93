//! The nodes that a client may ask, and the order in which it tries them.

use std::sync::Arc;

/// One round of retries asks at most this many nodes.
pub(crate) const NODES_PER_ROUND: usize = 4;

/// The addresses that a client was given, and those of the members that it has last heard of.
pub(crate) struct Addresses {
    given: Vec<Arc<str>>,
    learnt: Vec<Arc<str>>,
    /// The turn with which the next request begins.
    preferred: usize,
}

impl Addresses {
    /// The first turn is drawn by `random`.
    pub fn new(given: &[String], random: u64) -> Self {
        assert!(!given.is_empty(), "a client needs a node to ask");
        let preferred = random as usize % given.len();
        Self {
            given: given.iter().map(|it| (**it).into()).collect(),
            learnt: Vec::new(),
            preferred,
        }
    }

    pub fn given(&self) -> &[Arc<str>] {
        &self.given
    }

    pub fn count(&self) -> usize {
        self.given.len() + self.learnt.len()
    }

    pub fn preferred(&self) -> usize {
        self.preferred
    }

    pub fn prefer(&mut self, turn: usize) {
        self.preferred = turn;
    }

    /// The address whose turn it is.
    pub fn in_turn(&self, turn: usize) -> &Arc<str> {
        let position = position_in_turn(turn, self.count());
        self.given.get(position).unwrap_or_else(|| &self.learnt[position - self.given.len()])
    }

    /// Notes that the node at `address` has answered, and has named these members. It is asked first next
    /// time, unless it is neither given nor named any more.
    pub fn note_answer(&mut self, address: &str, contacts: &[Arc<str>]) {
        if !contacts.is_empty() {
            self.learnt = contacts.iter().filter(|it| !self.given.contains(it)).cloned().collect();
        }
        if **self.in_turn(self.preferred) != *address {
            let turn = (0..self.count()).find(|&turn| **self.in_turn(turn) == *address);
            self.preferred = turn.unwrap_or(self.preferred);
        }
    }
}

/// Returns the position of the node whose turn it is, among `count`. Neighbours in a long list often
/// share a rack, and fall silent together. So successive turns are far apart, and yet `count` of them
/// reach every node.
fn position_in_turn(turn: usize, count: usize) -> usize {
    let is_coprime = |stride: &usize| (2..=*stride).all(|it| stride % it + count % it > 0);
    let stride = (count * 3 / 8..count).find(is_coprime).filter(|_| count > 2 * NODES_PER_ROUND);
    turn % count * stride.unwrap_or(1) % count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_members_last_named_are_tried_beside_the_given_nodes() {
        let mut addresses = Addresses::new(&["a".into(), "b".into()], 0);
        let from_first = |it: &Addresses| {
            String::from_iter((0..it.count()).map(|turn| &**it.in_turn(it.preferred() + turn)))
        };
        addresses.note_answer("b", &["b", "c", "d"].map(Arc::from));
        assert_eq!(from_first(&addresses), "bcda");
        addresses.note_answer("d", &["d", "e"].map(Arc::from));
        addresses.note_answer("d", &[]);
        assert_eq!(from_first(&addresses), "deab");
    }

    #[test]
    fn turns_reach_every_node_and_two_rounds_leave_any_half_of_the_list() {
        for count in 1..=100 {
            let turns =
                |turns: std::ops::Range<usize>| turns.map(move |it| position_in_turn(it, count));
            assert_eq!(std::collections::BTreeSet::from_iter(turns(0..count)).len(), count);
            for first in 0..count {
                assert!(turns(first..first + 2 * NODES_PER_ROUND).any(|it| it >= count / 2));
            }
        }
    }
}
