//! Finds out whether a job's files still have its rows, for a submission that repeats the job's key.
//!
//! The nodes list the files again. If none has been touched, that settles it. Otherwise they also
//! parse the files, because an export that was run again may well have written the same rows.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_wire::{Comparison, Source, limits::printable, record::Progress};

use super::Job;
use crate::{cluster::Cluster, ingest::Ingest, repair::DesiredObjects};

/// A job has at most this many comparisons under way.
const MAX_COMPARISONS: usize = 4;
/// A comparison is dropped when its client has not asked for this long.
const PATIENCE: Duration = Duration::from_secs(5);

enum State {
    Reading(Box<Ingest>),
    Ended(Result<Comparison>),
}

/// A job's comparisons by their nonces, each with when it was last asked for.
#[derive(Default)]
pub(super) struct Comparisons(BTreeMap<u64, (Duration, State)>);

impl Comparisons {
    fn readings(&self) -> impl Iterator<Item = &Ingest> {
        self.0.values().filter_map(|(_, state)| match state {
            State::Reading(ingest) => Some(&**ingest),
            State::Ended(_) => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_desired(&self, cluster: &Cluster, desired: &mut DesiredObjects, replicas: u8) {
        self.readings().for_each(|ingest| ingest.add_desired(cluster, desired, replicas));
    }

    /// Ends those that are under way with this error, and returns whether there were any.
    pub fn fail(&mut self, error: &Error) -> bool {
        let reading = self.0.values_mut().filter(|(_, it)| matches!(it, State::Reading(_)));
        reading.map(|(_, state)| *state = State::Ended(Err(error.clone()))).count() > 0
    }
}

impl Job {
    /// Starts the comparison with this nonce, or says how far it has got.
    pub fn compare_files(&mut self, cluster: &Cluster, nonce: u64) -> Result<Comparison> {
        let id = self.id;
        self.check_undamaged()?;
        if !matches!(self.submission.source, Source::Shared(_) | Source::Local { .. }) {
            return Err(Error::bad_input(format!("the nodes have read no files for job {id}")));
        }
        let is_full = self.comparisons.readings().count() >= MAX_COMPARISONS;
        if is_full && !self.comparisons.0.contains_key(&nonce) {
            return Err(Error::unavailable(format!(
                "the files of job {id} are being compared for {MAX_COMPARISONS} other submissions"
            )));
        }
        let start = || (cluster.now, State::Reading(Box::new(Ingest::beside_the_jobs(nonce))));
        let (asked_at, state) = self.comparisons.0.entry(nonce).or_insert_with(start);
        *asked_at = cluster.now;
        match state {
            State::Ended(result) => result.clone(),
            State::Reading(ingest) => {
                ingest.waiting_for().map_or(Ok(Comparison::Pending), |what| {
                    Err(Error::unavailable(format!(
                        "to compare the files with those of job {id}, it waits for {what}"
                    )))
                })
            }
        }
    }

    pub(super) fn advance_comparisons(&mut self, cluster: &mut Cluster) {
        let mut comparisons = std::mem::take(&mut self.comparisons);
        let (now, patience) = (cluster.now, cluster.timeouts.stretch(PATIENCE));
        comparisons.0.retain(|_, (asked_at, _)| now < *asked_at + patience);
        for (_, state) in comparisons.0.values_mut() {
            let State::Reading(ingest) = state else { continue };
            match self.compare(cluster, ingest) {
                Ok(Comparison::Pending) => {}
                result => *state = State::Ended(result),
            }
        }
        self.comparisons = comparisons;
    }

    fn compare(&self, cluster: &mut Cluster, ingest: &mut Ingest) -> Result<Comparison> {
        let different = |how: &str| Ok(Comparison::Different(printable(how)));
        match ingest.advance(
            cluster,
            (&self.submission, self.parent.as_ref()),
            &Progress::default(),
        ) {
            Err(error) if error.kind.blames_input() || error.kind == ErrorKind::NotFound => {
                return different(&format!(
                    "the nodes cannot read its files as they are now: {error}"
                ));
            }
            advanced => drop(advanced?),
        }
        let Progress { shape, measured, rows_digest, files_digest, .. } = self.progress;
        match (ingest.listed_files().map(|it| it.digest), shape.zip(rows_digest)) {
            (None, _) => Ok(Comparison::Pending),
            (Some(listed @ Some(_)), _) if listed == files_digest => Ok(Comparison::Same),
            (_, None) if self.is_active() && !self.is_admitted() => Ok(Comparison::Pending),
            (_, None) => different("its files have changed"),
            (_, Some((shape, _))) if ingest.has_outgrown(shape, measured) => {
                different("its files have more rows now")
            }
            (_, Some((_, admitted))) => match ingest.rows_digest() {
                Some(read) if read == admitted => Ok(Comparison::Same),
                Some(_) if files_digest.is_none() && self.progress.input.is_none() => {
                    different("an earlier release read its files, so they cannot be compared")
                }
                Some(_) => different("its files give other rows now"),
                None if ingest.largest_size().is_some() => different(
                    "its files have been written again, and the nodes have no room to read them",
                ),
                None => Ok(Comparison::Pending),
            },
        }
    }
}
