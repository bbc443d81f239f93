//! One generation of one ring. It is the unit of failure: after any fault it is dropped whole,
//! with its open batches, and its members are seated afresh.

use std::{collections::BTreeMap, ops::Range};

use rotamax_base::Error;

use super::{
    cluster::Cluster,
    tickets::{Claim, Fault},
};
use crate::{
    Durability, Located, NodeName, Open, Outcome, Peer, SavedBlock, Span, Spent, Task, Ticket,
    plan::{RingCost, SeatPlan, strand_length},
    record::BatchRecord,
};

pub(super) struct Place {
    pub peer: Peer,
    pub session: super::SessionId,
    pub plan: SeatPlan,
    /// The member's `Seat` task, once it has been started.
    pub seat: Option<Claim>,
}

impl Place {
    pub fn node(&self) -> &NodeName {
        &self.peer.name
    }
}

pub(super) struct Ring {
    pub generation: Claim,
    /// Strand after strand, if it is a braid.
    pub places: Vec<Place>,
    /// Every member holds its slice.
    pub seated: bool,
    /// Oldest first. Laps go to the newest one that every member has opened.
    pub batches: Vec<Batch>,
    /// Its nodes are wanted elsewhere: it finishes what it has, and takes no more.
    pub retiring: bool,
    pub cost: RingCost,
}

/// Laps whose mass is tallied together, and so are accepted or lost together.
pub(super) struct Batch {
    pub claim: Claim,
    epoch: u32,
    opens: Vec<Claim>,
    pub is_open: bool,
    /// By class block, with the place at which each started.
    pub running: BTreeMap<u32, (Claim, usize)>,
    pub finished: BTreeMap<u32, SavedBlock>,
    seals: Vec<Claim>,
}

pub(super) struct Sealed {
    pub ticket: Ticket,
    pub batch: BatchRecord,
    pub spent: Vec<(NodeName, Spent)>,
}

/// What a ring has to tell its job.
#[derive(Default)]
pub(super) struct News {
    pub sealed: Vec<Sealed>,
    /// Laps that could not read their weights. They touched no tally, so the batch is unharmed.
    pub not_started: Vec<Fault>,
}

impl Ring {
    pub fn members(&self) -> Vec<(NodeName, Range<u32>)> {
        self.places.iter().map(|place| (place.node().clone(), place.plan.slice.clone())).collect()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.batches.iter().map(|batch| batch.running.len()).sum()
    }

    /// The batch that takes new laps.
    pub fn feeding(&self) -> Option<usize> {
        let newest = self.batches.iter().rposition(|batch| batch.is_open)?;
        (!self.retiring && self.batches[newest].seals.is_empty()).then_some(newest)
    }

    fn strand_length(&self) -> usize {
        strand_length(self.places.iter().map(|place| &place.plan.slice))
    }

    pub fn strands(&self) -> std::slice::Chunks<'_, Place> {
        self.places.chunks(self.strand_length())
    }

    /// Those to whom the member at `index` hands class blocks, starting in its own strand.
    pub fn next_after(&self, index: usize) -> Vec<Peer> {
        let length = self.strand_length();
        let next = self.strands().map(|strand| strand[(index + 1) % length].peer.clone());
        let mut next: Vec<Peer> = next.collect();
        next.rotate_left(index / length);
        next
    }

    pub fn poll(&mut self, cluster: &Cluster, news: &mut News) -> Result<(), Fault> {
        self.seated = true;
        for place in &self.places {
            let member = cluster.members.get(place.node());
            if member.is_none_or(|member| member.session != Some(place.session)) {
                return Err(Fault::down(place.node()));
            }
            let loaded = place.seat.as_ref().map(|seat| cluster.tickets.poll(seat)).transpose()?;
            self.seated &= loaded.flatten().is_some();
        }
        for index in (0..self.batches.len()).rev() {
            self.batches[index].poll_laps(cluster, news)?;
            if let Some(mass) = self.batches[index].poll_seals(cluster, &self.places)? {
                let batch = self.batches.remove(index);
                let arithmetic_seconds = mass.iter().map(|(_, it)| it.arithmetic_seconds).sum();
                let places = self.places.iter().zip(mass);
                let (mass, spent) = places
                    .map(|(place, (object, spent))| {
                        (
                            Span { blocks: place.plan.slice.clone(), object },
                            (place.node().clone(), spent),
                        )
                    })
                    .unzip();
                let (epoch, laps) = (batch.epoch, batch.finished.into_iter().collect());
                let record = BatchRecord {
                    epoch,
                    generation: self.generation.ticket,
                    laps,
                    mass,
                    arithmetic_seconds,
                };
                news.sealed.push(Sealed { ticket: batch.claim.ticket, batch: record, spent });
            }
        }
        Ok(())
    }

    pub fn open_batch(&mut self, cluster: &mut Cluster, epoch: u32, normalizers: &[Span]) {
        let claim = cluster.tickets.issue(None);
        let (generation, batch) = (self.generation.ticket, claim.ticket);
        let open = |place: &Place| {
            let normalizers: Vec<Span<Located>> =
                cluster.locate_spans(normalizers, &place.plan.slice);
            cluster.start(
                place.node(),
                Task::Open(Open { generation, batch, epoch, normalizers }),
                0,
            )
        };
        self.batches.push(Batch {
            claim,
            epoch,
            opens: self.places.iter().map(open).collect(),
            is_open: false,
            running: BTreeMap::new(),
            finished: BTreeMap::new(),
            seals: Vec::new(),
        });
    }

    /// Seals the batches that will get no more laps. While the epoch goes on their mass gets a
    /// second copy; at its end the merge follows at once, and a copy would only delay it.
    pub fn seal_idle_batches(&mut self, cluster: &mut Cluster, laps_remain: bool, mass_bytes: u64) {
        let feeding = self.feeding().filter(|_| laps_remain);
        let wanted = laps_remain && !self.retiring;
        let length = self.strand_length() as u64;
        for (index, batch) in self.batches.iter_mut().enumerate() {
            if Some(index) == feeding || !batch.running.is_empty() || !batch.seals.is_empty() {
                continue;
            }
            if !batch.finished.is_empty() {
                let (copies, bytes) = (1 + u8::from(laps_remain), mass_bytes / length);
                let seal = |place: &Place| {
                    let to = cluster.destination(place.node(), bytes, copies, Durability::Scratch);
                    cluster.start(place.node(), Task::Seal { batch: batch.claim.ticket, to }, 0)
                };
                batch.seals = self.places.iter().map(seal).collect();
            }
        }
        let newest = self.batches.last().map(|batch| batch.claim.ticket);
        self.batches
            .retain(|batch| batch.laps() > 0 || (wanted && Some(batch.claim.ticket) == newest));
    }
}

impl Batch {
    pub fn laps(&self) -> usize {
        self.running.len() + self.finished.len()
    }

    pub fn is_sealing(&self) -> bool {
        !self.seals.is_empty()
    }

    fn poll_laps(&mut self, cluster: &Cluster, news: &mut News) -> Result<(), Fault> {
        cluster.tickets.poll(&self.claim)?;
        if !self.is_open {
            let opened = self.opens.iter().map(|open| cluster.tickets.poll(open));
            self.is_open = opened.collect::<Result<Vec<_>, _>>()?.iter().all(Option::is_some);
        }
        let mut ended = Vec::new();
        for (&class_block, (lap, _)) in &self.running {
            match cluster.tickets.poll(lap) {
                Ok(Some(&Outcome::Lapped(block))) => drop(self.finished.insert(class_block, block)),
                Ok(_) => continue,
                Err(fault) if fault.failure.input.is_some() => news.not_started.push(fault),
                Err(fault) => return Err(fault),
            }
            ended.push(class_block);
        }
        self.running.retain(|class_block, _| !ended.contains(class_block));
        Ok(())
    }

    /// Each member's mass, once all have saved theirs. A slice's holders must have each lap's mass
    /// once between them.
    fn poll_seals(
        &self,
        cluster: &Cluster,
        places: &[Place],
    ) -> Result<Option<Vec<(crate::Object, Spent)>>, Fault> {
        let (mut saved, mut visitors) = (Vec::new(), BTreeMap::<u32, Vec<u32>>::new());
        for (seal, place) in self.seals.iter().zip(places) {
            if let Some(Outcome::Sealed { mass, class_blocks, spent }) =
                cluster.tickets.poll(seal)?
            {
                saved.push((*mass, *spent));
                visitors.entry(place.plan.slice.start).or_default().extend(class_blocks);
            }
        }
        if saved.len() < places.len() {
            return Ok(None);
        }
        for (mut visitors, place) in visitors.into_values().zip(places) {
            visitors.sort_unstable();
            if !visitors.iter().eq(self.finished.keys()) {
                let why = format!("batch {} has other mass than its laps'", self.claim.ticket);
                return Err(Fault {
                    node: place.node().clone(),
                    failure: Error::damaged(why).into(),
                });
            }
        }
        Ok(Some(saved))
    }
}
