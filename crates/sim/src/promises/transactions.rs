//! The checks that are made as etcd applies each transaction.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rotamax_base::ErrorKind;
use rotamax_protocol::{
    EpochView, JobId, Object, Source, Submission, Term, Ticket,
    plan::strand_length,
    record::{BatchRecord, DataRecord, JobKey, Key, ParentRecord, Progress, RingRecord},
};
use serde::de::DeserializeOwned;

use super::{JobRecords, LEDGER, Ledger};
use crate::{
    Moment,
    diary::{self, require},
    world::disk,
};

type Changes = Vec<(JobKey, Option<Vec<u8>>)>;

/// `term` is the sender's, if it is the leader. Writes that change nothing are left out.
pub(crate) fn check_transaction(
    node: usize,
    term: Option<Term>,
    changes: Vec<(Key, Option<Vec<u8>>)>,
) {
    let mut by_job: BTreeMap<JobId, Changes> = BTreeMap::new();
    for (key, value) in changes {
        diary::note(format_args!("etcd: {} {key}", if value.is_some() { "put" } else { "delete" }));
        require!(term.is_some(), "promise 3: node{node} does not lead, and has changed {key}");
        if let Key::Job(job, key) = key {
            by_job.entry(job).or_default().push((key, value));
        }
    }
    let Some(term) = term else { return };
    for (id, changes) in by_job {
        LEDGER.with_borrow_mut(|ledger| Step { id, node, term }.apply(ledger, &changes));
    }
}

fn parse<T: DeserializeOwned>(value: &[u8]) -> T {
    serde_json::from_slice(value).expect("records are as docs/records.md describes them")
}

fn written<T: DeserializeOwned>(changes: &Changes, key: JobKey) -> Option<T> {
    changes.iter().find(|change| change.0 == key)?.1.as_deref().map(parse)
}

/// One transaction's effect on one job.
struct Step {
    id: JobId,
    node: usize,
    term: Term,
}

impl Step {
    fn apply(&self, ledger: &mut Ledger, changes: &Changes) {
        let id = self.id;
        if let Some(submission) = written(changes, JobKey::Submission) {
            self.submit(ledger, submission);
        }
        let given_up = ledger.given_up.contains(&id);
        let Some(records) = ledger.jobs.get_mut(&id) else { return };
        let progress: Option<Progress> = written(changes, JobKey::Progress);
        let before = records.batches.clone();
        self.take_writes(records, changes, progress.as_ref());
        if let Some(progress) = progress {
            require!(given_up || !progress.cancelled, "job {id} was cancelled unasked");
            self.check_progress(records, &progress, changes, &before);
            records.progress = progress;
        }
        for (key, _) in changes.iter().filter(|(_, value)| value.is_none()) {
            match key {
                JobKey::Ring(generation) => drop(records.rings.remove(generation)),
                JobKey::Batch(_) => {}
                JobKey::Blocks(epoch, _) if *epoch > records.progress.committed_epoch => {}
                _ => require!(given_up, "{} was deleted unasked", Key::Job(id, *key)),
            }
        }
        records.needed = records.kept().iter().map(|object| object.digest).collect();
        if changes.contains(&(JobKey::Submission, None)) {
            diary::count("jobs: deleted");
            ledger.deleted.extend(ledger.jobs.remove_entry(&id));
        }
    }

    fn submit(&self, ledger: &mut Ledger, submission: Submission) {
        let id = self.id;
        let is_new = !ledger.jobs.contains_key(&id) && !ledger.deleted.contains_key(&id);
        require!(is_new, "the number {id} was given to a second job");
        let index: usize = submission.name.and_then(|name| name.parse().ok()).expect("it is ours");
        let mut earlier = ledger.jobs.iter().chain(&ledger.deleted);
        if let Some((other, _)) =
            earlier.find(|(_, it)| Rc::ptr_eq(&it.job, &ledger.expected[index]))
        {
            diary::violate(format_args!("one submission made job {other}, and then job {id}"));
        }
        let uploads = match submission.source {
            Source::Uploaded(pieces) => pieces.into_iter().map(|(_, object)| object).collect(),
            _ => Vec::new(),
        };
        let records = JobRecords {
            job: ledger.expected[index].clone(),
            uploads,
            parent: Vec::new(),
            progress: Progress::default(),
            data: None,
            pages: BTreeMap::new(),
            normalizers: BTreeMap::new(),
            rings: BTreeMap::new(),
            batches: BTreeMap::new(),
            needed: BTreeSet::new(),
        };
        self.check_saved(&records, "its submission", records.uploads.iter().copied());
        ledger.jobs.insert(id, records);
        diary::count("jobs: submitted");
        Moment::Submitted.announce(self.node);
    }

    /// Keys come in order, so a ring is known before a batch that the same transaction accepts.
    fn take_writes(
        &self,
        records: &mut JobRecords,
        changes: &Changes,
        progress: Option<&Progress>,
    ) {
        records.batches.retain(|&batch, _| !changes.contains(&(JobKey::Batch(batch), None)));
        let counter = progress.unwrap_or(&records.progress).committed_epoch;
        for (key, value) in changes {
            let Some(value) = value else { continue };
            match *key {
                JobKey::Data => self.take_data(records, parse(value)),
                JobKey::Parent => {
                    records.parent = parse::<ParentRecord>(value).objects().copied().collect()
                }
                JobKey::Blocks(epoch, page) => {
                    let committed = epoch <= records.progress.committed_epoch;
                    require!(!committed, "promise 4: the blocks of epoch {epoch} were replaced");
                    records.pages.insert((epoch, page), parse(value));
                }
                JobKey::Normalizers(epoch) => {
                    records.normalizers.insert(epoch, parse(value));
                    let objects = records.normalizers[&epoch].iter().map(|span| span.object);
                    self.check_saved(
                        records,
                        &format!("the normalizers of epoch {epoch}"),
                        objects,
                    );
                }
                JobKey::Ring(generation) => {
                    let members = parse::<RingRecord>(value).members;
                    if strand_length(members.iter().map(|(_, slice)| slice)) < members.len() {
                        diary::count("rings: braids");
                    }
                    let members = members.into_iter();
                    let members = members.filter_map(|(name, _)| name["node".len()..].parse().ok());
                    let members: Vec<usize> = members.collect();
                    diary::count(match members.len() {
                        1 => "rings: of 1",
                        2..=3 => "rings: of 2 or 3",
                        _ => "rings: of 4 or more",
                    });
                    records.rings.insert(generation, members);
                }
                JobKey::Batch(ticket) => self.accept(records, ticket, parse(value), counter),
                _ => {}
            }
        }
    }

    fn take_data(&self, records: &mut JobRecords, data: DataRecord) {
        let digests = data.example_blocks.iter().map(|block| &block.digest);
        let same = digests.eq(&records.job.example_blocks);
        require!(same, "promise 2: job {} has other example blocks than the reference", self.id);
        if !records.uploads.is_empty() {
            self.check_saved(records, "its data", data.objects().copied());
        }
        records.data = Some(data);
    }

    /// Promise 3. A stale owner computes the right bits, so only this record can show it.
    fn accept(&self, records: &mut JobRecords, ticket: Ticket, batch: BatchRecord, counter: u32) {
        let (id, epoch, generation) = (self.id, batch.epoch, batch.generation);
        require!(
            generation.term == self.term && records.rings.contains_key(&generation),
            "promise 3: job {id} accepted batch {ticket} after generation {generation} was fenced"
        );
        require!(
            (records.progress.committed_epoch + 1..=counter + 1).contains(&epoch),
            "promise 3: job {id} accepted laps of epoch {epoch} with its counter at {counter}"
        );
        let accepted = records.batches.values().filter(|other| other.epoch == epoch);
        let written: BTreeSet<u32> = accepted.flat_map(|it| &it.laps).map(|lap| lap.0).collect();
        for (class_block, saved) in &batch.laps {
            require!(
                !written.contains(class_block),
                "promise 3: class block {class_block} of job {id} has two writers in epoch {epoch}"
            );
            let truth = records.job.truth(epoch).map(|truth| truth.blocks[*class_block as usize]);
            require!(
                truth == Some(saved.digest),
                "promise 2: class block {class_block} of job {id} is wrong in epoch {epoch}"
            );
        }
        diary::count("batches accepted");
        records.batches.insert(ticket, batch);
    }

    fn check_progress(
        &self,
        records: &JobRecords,
        new: &Progress,
        changes: &Changes,
        batches_before: &BTreeMap<Ticket, BatchRecord>,
    ) {
        let (id, old, epoch) = (self.id, &records.progress, new.committed_epoch);
        let was = old.committed_epoch;
        require!(
            epoch == was || epoch == was + 1,
            "promise 1: the counter of job {id} went from {was} to {epoch}"
        );
        if epoch > was {
            let batches = batches_before.values().chain(records.batches.values());
            let laps = batches.filter(|batch| batch.epoch == epoch).flat_map(|batch| &batch.laps);
            let accepted: BTreeMap<u32, _> = laps.map(|(block, saved)| (*block, saved)).collect();
            require!(
                accepted.into_values().eq(records.blocks(epoch)),
                "promise 3: job {id} committed other blocks in epoch {epoch} than were accepted"
            );
            self.check_commit(records, epoch, written(changes, JobKey::Epoch(epoch)));
        }
        if new.shape.is_some() && old.shape.is_none() {
            diary::count("jobs: admitted");
        }
        if new.cancelled && !old.cancelled {
            diary::count("jobs: cancelled");
        }
        if let (None, Some(error)) = (&old.failure, &new.failure) {
            let refused = error.kind == ErrorKind::NoRoom && old.shape.is_none();
            let bereft = error.kind == ErrorKind::NotFound && records.has_lost_input();
            require!(refused || bereft, "job {id} failed for no good reason: {error}");
            diary::count(if refused { "jobs: refused" } else { "jobs: failed, data destroyed" });
        }
    }

    fn check_commit(&self, records: &JobRecords, epoch: u32, view: Option<EpochView>) {
        let id = self.id;
        let Some((view, truth)) = view.zip(records.job.truth(epoch)) else {
            return diary::violate(format_args!("job {id} has no record of its epoch {epoch}"));
        };
        require!(
            records.blocks(epoch).map(|block| &block.digest).eq(&truth.blocks)
                && (view.fingerprint, view.loss) == (truth.fingerprint, truth.loss),
            "promise 2: epoch {epoch} of job {id} is not the reference's"
        );
        let spans = records.normalizers.get(&epoch).into_iter().flatten();
        require!(
            spans
                .flat_map(|span| span.blocks.clone())
                .eq(0..records.job.example_blocks.len() as u32),
            "promise 1: epoch {epoch} of job {id} lacks normalizers"
        );
        let blocks = records.blocks(epoch).map(|block| block.object);
        self.check_saved(records, &format!("the blocks of epoch {epoch}"), blocks);
        diary::count("epochs committed");
        if epoch == records.job.epochs() {
            diary::count("jobs: done");
        }
        Moment::AfterCommit.announce(self.node);
    }

    fn check_saved(&self, records: &JobRecords, what: &str, objects: impl Iterator<Item = Object>) {
        for Object { digest, .. } in objects {
            let hosts = disk::hosts_to_credit(digest, self.term);
            require!(
                hosts >= records.job.plan.replicas.into(),
                "promise 1: job {} recorded {what} with {digest:?} fsynced on {hosts} machines",
                self.id
            );
        }
    }
}
