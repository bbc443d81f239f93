//! Decides what a name means, over a cluster's jobs and its archive's models together.
//!
//! A job has the same place in a name's history before and after it expires, and no clock orders the
//! history. So a meaning changes only when the name's owner finishes a job or deletes one.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
};

use rotamax_base::{Error, Result};
use rotamax_wire::{
    JobId,
    archive::file_name,
    name_history::{Left, NameView, NamedJob, Note},
};

use crate::archive::Listing;

/// Every job and archived model that has one name.
pub(crate) struct NameHistory {
    name: String,
    entries: Vec<Entry>,
    /// The identity of the cluster that is asked, and the number of its present era.
    cluster: u64,
    present_era: u64,
    /// See [`NameView::recovered_at`].
    recovered_at: Option<String>,
}

/// One job, whether or not it still exists.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    /// The [`file_name`] of its owner.
    user: String,
    origin: Origin,
    fate: Fate,
    /// Its number in the cluster that ran it.
    pub job: JobId,
    pub remains: Remains,
    /// If a note names it, the id of the era that archived it, and the time in its folder's name.
    archived: Option<(u64, String)>,
}

/// What there is of a job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Remains {
    /// This cluster has the job.
    Job,
    /// The archive has its model, in this folder.
    Model(PathBuf),
    /// It has expired, and the archive lacks its model.
    Nothing,
}

/// How a job has ended. The later ones have the better claim to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Unfinished,
    Deleted,
    Done,
}

/// Where a job has run. The later ones have the better claim to a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// A cluster that first archived its owner's name after this one had come to the archive.
    Beside(Other),
    /// Its model has no note, as release 0.6.0 wrote none, and no event says that it expired here. Only its time is known.
    Unknown(String),
    /// A cluster that had archived its owner's name when this one came.
    Before(Other),
    /// This cluster, in the era of this number.
    Here(u64),
}

/// An era of another cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Other {
    arrival: u64,
    cluster: u64,
    era: u64,
    /// How many clusters had come when it last archived a model of this owner's name.
    clusters_at_last: u64,
}

/// Whether the archive may have a better claim to a name than the jobs of `user`.
pub(crate) fn needs_archive(view: &NameView, user: &str) -> bool {
    // A restored backup knows nothing of the jobs that came after it.
    let is_newest = |it: &NamedJob| {
        it.expired_namesake < Some(it.job)
            && !view.expiries.iter().any(|later| {
                later.user == user && later.job > it.job && later.left != Left::NoModel
            })
            && view.record.era_of(it.job) == view.record.present_era()
    };
    !view.jobs.iter().rfind(|it| it.user == user && it.is_done).is_some_and(is_newest)
}

impl NameHistory {
    pub fn new(name: &str, view: &NameView, archive: &Listing) -> Self {
        let here = |user: &str, job, fate, remains| Entry {
            user: file_name(user),
            origin: Origin::Here(view.record.era_of(job).number),
            fate,
            job,
            remains,
            archived: None,
        };
        let jobs = view.jobs.iter().map(|it| {
            let fate = if it.is_done { Fate::Done } else { Fate::Unfinished };
            here(&it.user, it.job, fate, Remains::Job)
        });
        let expired = view.jobs.iter().filter_map(|it| {
            Some(here(&it.user, it.expired_namesake?, Fate::Done, Remains::Nothing))
        });
        // Any other expiry only keeps the name its owner's.
        let expired = expired.chain(view.expiries.iter().map(|it| {
            let fate = if matches!(it.left, Left::LostModel | Left::Archived) {
                Fate::Done
            } else {
                Fate::Unfinished
            };
            here(&it.user, it.job, fate, Remains::Nothing)
        }));
        // Of the entries for one job, the last is chosen.
        let entries = expired.chain(archived(view, archive)).chain(jobs).collect();
        Self {
            name: name.to_owned(),
            entries,
            cluster: view.cluster,
            present_era: view.record.present_era().number,
            recovered_at: view.recovered_at.clone(),
        }
    }

    /// Returns the job that the name means as a model.
    pub fn model(&self, caller: &str) -> Result<&Entry> {
        let own = self.of_owner(caller)?;
        let chosen = *own.iter().max_by_key(|it| it.claim()).ok_or_else(|| self.unknown())?;
        let is_trained_here = own
            .iter()
            .any(|it| matches!(it.origin, Origin::Here(_)) && it.fate != Fate::Unfinished);
        let is_rival = |it: &Entry| {
            it.rivals(chosen, is_trained_here) || self.may_be_lost_successor(it, chosen)
        };
        match own.iter().filter(|it| is_rival(it)).max_by_key(|it| it.claim()) {
            None => Ok(chosen),
            Some(rival) => Err(Error::bad_input(format!(
                "two other clusters have each archived a `{}`; give the address of \
                 {rival} or of {chosen}",
                self.name
            ))),
        }
    }

    /// Whether `other` may have followed `chosen` in this very cluster, before that was restored from an earlier
    /// backup. A drill's model looks the same, unless it is later than this cluster's last recovery.
    fn may_be_lost_successor(&self, other: &Entry, chosen: &Entry) -> bool {
        let (Origin::Beside(theirs), Origin::Here(era)) = (&other.origin, &chosen.origin) else {
            return false;
        };
        let times = other.archived.as_ref().zip(self.recovered_at.as_ref());
        let is_earlier = times.is_none_or(|((_, time), recovered_at)| time < recovered_at);
        is_earlier
            && theirs.cluster == self.cluster
            && *era < self.present_era
            && other.fate >= chosen.fate
    }

    /// Returns the job whose data the name means. A deleted job has none, nor has another cluster's.
    pub fn data(&self, caller: &str) -> Result<&Entry> {
        let had_data =
            |it: &&Entry| matches!(it.origin, Origin::Here(_)) && it.fate != Fate::Deleted;
        let own = self.of_owner(caller)?.into_iter().filter(had_data);
        own.max_by_key(|it| it.claim()).ok_or_else(|| self.unknown())
    }

    /// Returns the jobs that the cluster has of the name's owner, oldest first. There is at least one.
    pub fn jobs(&self, caller: &str) -> Result<Vec<JobId>> {
        let own = self.of_owner(caller)?.into_iter().filter(|it| it.remains == Remains::Job);
        let jobs = Vec::from_iter(own.map(|it| it.job));
        if jobs.is_empty() { Err(self.unknown()) } else { Ok(jobs) }
    }

    /// Returns the entries of the caller or, if there are none, of the one other user who has the name.
    fn of_owner(&self, caller: &str) -> Result<Vec<&Entry>> {
        let (mut claims, caller) = (Vec::from_iter(&self.entries), file_name(caller));
        let mut prefer = |is_preferred: &dyn Fn(&Entry) -> bool| {
            if claims.iter().any(|it| is_preferred(it)) {
                claims.retain(|it| is_preferred(it));
            }
        };
        prefer(&|it| it.user == caller);
        prefer(&|it| it.fate != Fate::Unfinished || it.remains != Remains::Nothing);
        prefer(&|it| !matches!(it.origin, Origin::Beside(_)));
        if claims.iter().any(|it| it.fate == Fate::Done) {
            claims.retain(|it| it.fate != Fate::Deleted);
        }
        let last = claims.last().ok_or_else(|| self.unknown())?;
        match claims.iter().rfind(|it| it.user != last.user) {
            None => Ok(self.entries.iter().filter(|it| it.user == last.user).collect()),
            Some(other) => Err(Error::bad_input(format!(
                "{} and {} both have a job called `{}` ({other} and {last}); give its number, or \
                 its address in the archive",
                other.user, last.user, self.name
            ))),
        }
    }

    fn unknown(&self) -> Error {
        let name = &self.name;
        Error::not_found(match self.entries.iter().any(|it| it.remains == Remains::Job) {
            false => format!("there is no job called `{name}`; `rotamax jobs` lists them"),
            true => format!(
                "your own `{name}` has expired, or is only in the archive; give another user's job by its number"
            ),
        })
    }
}

impl Entry {
    fn claim(&self) -> impl Ord {
        let is_beside = matches!(self.origin, Origin::Beside(_));
        // Its job may have been deleted too, so a model without a note outranks no later one.
        let fate =
            if matches!(self.origin, Origin::Unknown(_)) { Fate::Deleted } else { self.fate };
        (fate != Fate::Unfinished, !is_beside, fate, &self.origin, self.job)
    }

    /// Whether this one's cluster went on archiving the name after that of `chosen` had come. Then
    /// neither has taken over from the other. Nor can a cluster that has only found a model tell
    /// whether a later cluster's is the next week's or a trial.
    fn rivals(&self, chosen: &Self, is_trained_here: bool) -> bool {
        use Origin::{Before, Beside, Unknown};
        if let (Beside(_), Before(_) | Unknown(_)) = (&self.origin, &chosen.origin) {
            return !is_trained_here && self.fate >= chosen.fate;
        }
        let ((Before(own), Before(theirs)) | (Beside(own), Beside(theirs))) =
            (&self.origin, &chosen.origin)
        else {
            return false;
        };
        // A restored copy has its original's identity. Only the times show that the original has gone on.
        let outlived_its_copy = || {
            let both = self.archived.as_ref().zip(chosen.archived.as_ref());
            both.is_some_and(|(own, theirs)| own.0 != theirs.0 && own.1 >= theirs.1)
        };
        self.fate == chosen.fate
            && match own.cluster == theirs.cluster {
                true => outlived_its_copy(),
                false => own.clusters_at_last > theirs.arrival,
            }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.remains {
            Remains::Model(path) => path.display().fmt(f),
            Remains::Job | Remains::Nothing => self.job.fmt(f),
        }
    }
}

/// Returns an archive's notes, with the clusters counted as its list counts them now. A cluster that moves to
/// an empty archive writes notes there as its first, until it has taken the former archive's list.
fn counted_by_list(archive: &Listing) -> Vec<Note> {
    let place = |note: &Note| archive.clusters.iter().position(|&it| it == note.cluster);
    let is_early =
        |note: &Note| place(note).is_some_and(|it| it as u64 > note.arrival && note.clusters == 1);
    let copied = archive.notes.iter().filter(|it| !is_early(it));
    let copied = BTreeMap::from_iter(copied.map(|it| ((&it.model, it.cluster), it.clusters)));
    let recount = |note: &Note| match place(note).filter(|_| is_early(note)) {
        None => note.clone(),
        Some(place) => {
            let (arrival, known) = (place as u64, copied.get(&(&note.model, note.cluster)));
            Note { arrival, clusters: known.copied().unwrap_or(arrival + 1), ..note.clone() }
        }
    };
    archive.notes.iter().map(recount).collect()
}

/// Returns an entry for each archived model. Two clusters that write one folder get one each.
fn archived(view: &NameView, archive: &Listing) -> Vec<Entry> {
    // For each model and cluster, its first note and whether its job was deleted.
    let mut noted = BTreeMap::<_, BTreeMap<u64, (&Note, bool)>>::new();
    let notes = counted_by_list(archive);
    for note in &notes {
        let by_cluster = noted.entry(&note.model).or_default();
        let (first, is_deleted) = by_cluster.entry(note.cluster).or_insert((note, false));
        // What a restored copy of this cluster finishes or deletes is not finished or deleted here.
        let counts = |era| note.cluster != view.cluster || view.record.has_era(era);
        *first = std::cmp::min_by_key(*first, note, |it| (!counts(it.era.id), it.clusters));
        *is_deleted |= note.deleted_in.is_some_and(counts);
    }
    // For each cluster and user, how many clusters had come at its first model and at its last.
    let mut spans = BTreeMap::new();
    for (note, _) in noted.values().flat_map(BTreeMap::values) {
        let span = spans.entry((note.cluster, &note.model.user)).or_insert([note.clusters; 2]);
        *span = [span[0].min(note.clusters), span[1].max(note.clusters)];
    }
    let own_arrival = archive.clusters.iter().position(|&it| it == view.cluster);
    let origin = |note: &Note| {
        let [clusters_at_first, clusters_at_last] = spans[&(note.cluster, &note.model.user)];
        let Note { arrival, cluster, era, .. } = *note;
        let other = Other { arrival, cluster, era: era.number, clusters_at_last };
        match cluster == view.cluster {
            true if view.record.has_era(era.id) => Origin::Here(era.number),
            false if own_arrival.is_none_or(|it| clusters_at_first <= it as u64) => {
                Origin::Before(other)
            }
            _ => Origin::Beside(other),
        }
    };
    let mut entries = Vec::new();
    let present = archive.models.iter().map(|(model, path)| (model, Remains::Model(path.clone())));
    let has_folder = BTreeSet::from_iter(archive.models.iter().map(|it| &it.0));
    let missing = noted.keys().filter(|it| !has_folder.contains(*it));
    for (model, remains) in missing.map(|&it| (it, Remains::Nothing)).chain(present) {
        let deletion = view.record.unnoted_deletions.iter().find(|it| it.model == *model);
        let origins = match (deletion, noted.get(model)) {
            (Some(deletion), _) => vec![(Origin::Here(deletion.era.number), true)],
            (None, Some(notes)) => notes.values().map(|it| (origin(it.0), it.1)).collect(),
            (None, None)
                if view
                    .expiries
                    .iter()
                    .any(|it| it.job == model.job && file_name(&it.user) == model.user) =>
            {
                vec![(Origin::Here(view.record.era_of(model.job).number), false)]
            }
            (None, None) => vec![(Origin::Unknown(model.time.clone()), false)],
        };
        let era = noted.get(model).and_then(|it| it.values().next()).map(|it| it.0.era.id);
        entries.extend(origins.into_iter().map(|(origin, is_deleted)| Entry {
            user: model.user.clone(),
            origin,
            fate: if is_deleted { Fate::Deleted } else { Fate::Done },
            job: model.job,
            remains: remains.clone(),
            archived: era.map(|it| (it, model.time.clone())),
        }));
    }
    entries.retain(|it| it.fate != Fate::Deleted || it.remains != Remains::Nothing);
    entries
}
