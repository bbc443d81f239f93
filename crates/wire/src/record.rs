//! The records that the leader keeps in etcd, as JSON. They are all that the next leader needs.
//!
//! No record says where copies are. A new leader learns that from the nodes themselves.

use std::{borrow::Cow, collections::VecDeque, fmt, str::FromStr, sync::Arc};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Error};
use serde::{Deserialize, Serialize};

use crate::{
    FencingToken, JobId, NodeName, Object, Peer, ScoringRequest, SliceView,
    name_history::NameRecord,
};

/// A model's class blocks are listed in records of this many, each of which is one etcd value.
pub const BLOCKS_PER_PAGE: usize = 1024;

/// A record's key, below the prefix of the cluster's state. Each variant says what the value is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A [`ClusterRecord`].
    Cluster,
    /// A [`NodeSpec`](crate::NodeSpec).
    Node(NodeName),
    /// One of a job's records.
    Job(JobId, JobKey),
    /// A [`UserRecord`](crate::UserRecord).
    User(String),
    /// The [`Policy`](crate::Policy), once an admin has set one or etcd has been recovered.
    Policy,
    /// An [`AuditEvent`](crate::AuditEvent), by its number.
    Event(u64),
    /// One page of a long record, by the hash and the page number that its
    /// [`Pages`](crate::pages::Pages) give.
    Page(u64, u32),
    /// An [`AbsentNode`], by its name and any address, as `NAME@ADDRESS`.
    Absent(NodeName),
    /// A [`LeaderMemory`], which is missing or all zeros while there are only a few records.
    LeaderMemory,
}

/// Which of a job's records a key names. Each variant says what the value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKey {
    /// A [`Submission`](crate::Submission). The job exists for as long as this does.
    Submission,
    /// The job's [`Progress`].
    Progress,
    /// A [`DataRecord`], once the job's data is stored.
    Data,
    /// The [`Object`] that holds the job's schedule: all that decides its bits, besides the data.
    Schedule,
    /// A [`ParentRecord`], for a warm start.
    Parent,
    /// The [`EpochView`](crate::EpochView) of this epoch, which its commit writes.
    Epoch(u32),
    /// For an epoch and a page number, a list of up to [`BLOCKS_PER_PAGE`]
    /// [`SavedBlock`](crate::SavedBlock)s. A long list is deleted once its weights are collected.
    Blocks(u32, u32),
    /// An epoch's normalizers: a list of [`NormalizerShard`](crate::NormalizerShard).
    Normalizers(u32),
    /// A [`PlacementRecord`], while the job has nodes.
    Placement,
    /// For a job that took another job's data, the [`Source`](crate::Source) from which the nodes
    /// read that data, if they did.
    Files,
    /// For a scoring job, its [`ScoringRecord`].
    Scoring,
    /// The [`FileNames`](crate::FileNames) of its [`Progress`], if they are too many for that record.
    FileNames,
}

/// What belongs to the cluster as a whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// A random number that identifies the cluster. A node refuses the leader of any other cluster,
    /// which would delete all its copies as garbage.
    pub id: u64,
    /// The number that the next job will get.
    pub next_job: JobId,
    /// The [nonces](crate::Submission::nonce) of the jobs that were deleted most recently, oldest
    /// first.
    pub deleted: VecDeque<u64>,
    /// The numbers of those jobs.
    #[serde(default)]
    pub deleted_numbers: VecDeque<JobId>,
    /// The highest number of any deleted job that has dropped out of those lists.
    #[serde(default)]
    pub highest_forgotten: JobId,
    /// Guards the changes that only an admin may make.
    #[serde(default)]
    pub revision: Revision,
    /// The nodes that were forgotten most recently, oldest first. They tell a repeated request to
    /// forget a node from a mistyped one.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub forgotten_nodes: VecDeque<NodeName>,
    /// What the jobs' names need to keep their meanings.
    #[serde(default, skip_serializing_if = "NameRecord::is_empty")]
    pub names: NameRecord,
    /// The incarnations of the nodes that were most recently drained while they were down, oldest first.
    /// Such a process may only have been paused or cut off, and does not know that it is drained.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub drained_while_down: VecDeque<u64>,
    /// The nodes that were most recently drained, and have not said that their folders are marked with a
    /// [`Notice`](crate::Notice), oldest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub owed_notice: VecDeque<NodeName>,
}

impl ClusterRecord {
    /// The lists are bounded, because this record is written with every submission.
    const DELETIONS_REMEMBERED: usize = 256;
    const DRAINS_REMEMBERED: usize = 256;
    const NODES_REMEMBERED: usize = 64;

    /// The record of a cluster that has had no job yet.
    pub fn new(id: u64) -> Self {
        let (deleted, deleted_numbers, revision, forgotten_nodes) = Default::default();
        Self {
            id,
            next_job: 1,
            deleted,
            deleted_numbers,
            highest_forgotten: 0,
            revision,
            forgotten_nodes,
            names: NameRecord::default(),
            drained_while_down: VecDeque::new(),
            owed_notice: VecDeque::new(),
        }
    }

    /// Remembers that a process which has no session has been drained. Returns whether that is news.
    pub fn note_drained_while_down(&mut self, incarnation: u64) -> bool {
        Self::note_drain(&mut self.drained_while_down, incarnation)
    }

    /// Remembers that a drained node's folder may not say so. Returns whether that is news.
    pub fn note_owed_notice(&mut self, node: NodeName) -> bool {
        Self::note_drain(&mut self.owed_notice, node)
    }

    fn note_drain<T: PartialEq>(drains: &mut VecDeque<T>, drain: T) -> bool {
        let is_news = !drains.contains(&drain);
        drains.extend(is_news.then_some(drain));
        if drains.len() > Self::DRAINS_REMEMBERED {
            drains.pop_front();
        }
        is_news
    }

    /// Remembers that a node has been forgotten.
    pub fn note_forgotten(&mut self, node: &NodeName) {
        self.forgotten_nodes.retain(|other| other != node);
        self.forgotten_nodes.push_back(node.clone());
        if self.forgotten_nodes.len() > Self::NODES_REMEMBERED {
            self.forgotten_nodes.pop_front();
        }
    }

    /// Remembers a deleted job. A paused node may deliver a repeat of its submission much later, and
    /// that must not bring the job back.
    pub fn note_deleted(&mut self, job: JobId, nonce: u64) {
        self.deleted.push_back(nonce);
        self.deleted_numbers.push_back(job);
        if self.deleted.len() > Self::DELETIONS_REMEMBERED {
            self.deleted.pop_front();
        }
        if self.deleted_numbers.len() > Self::DELETIONS_REMEMBERED {
            let forgotten = self.deleted_numbers.pop_front().expect("it is not empty");
            self.highest_forgotten = self.highest_forgotten.max(forgotten);
        }
    }

    /// Fails if the submission with this nonce has, or may have, made a job that has been deleted since.
    /// `next_job` is the number that was next before it was first sent.
    pub fn check_not_deleted(&self, nonce: u64, next_job: JobId) -> Result<(), Error> {
        if self.deleted.contains(&nonce) {
            return Err(Error::not_found("the job was submitted, and has been deleted since"));
        }
        if self.highest_forgotten >= next_job {
            return Err(Error::not_found(format!(
                "over {} jobs have been deleted since this submission was first sent, and its own \
                 job may be one of them. Submit it again if you still want it",
                Self::DELETIONS_REMEMBERED
            )));
        }
        Ok(())
    }
}

/// Counts the [`Guarded`](crate::Guarded) requests that have been carried out on one thing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revision {
    number: u64,
    /// The nonces of the latest that succeeded, oldest first.
    nonces: VecDeque<u64>,
}

impl Revision {
    /// A client whose reply was lost asks again within seconds, so a few nonces are enough. Older
    /// copies are stopped by the number.
    const NONCES_KEPT: usize = 16;

    /// How many requests have been carried out.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether a request with this nonce has succeeded lately.
    pub fn was_made_by(&self, nonce: u64) -> bool {
        self.nonces.contains(&nonce)
    }

    /// Counts one more request. It has a nonce if it succeeded.
    pub fn advance(&mut self, nonce: Option<u64>) {
        self.number += 1;
        self.nonces.extend(nonce);
        if self.nonces.len() > Self::NONCES_KEPT {
            self.nonces.pop_front();
        }
    }
}

/// A node that is no longer a member, and whose disk may have copies that are missing. It was down
/// for too long, or another process has taken its name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AbsentNode {
    /// The name that it had.
    pub name: NodeName,
    /// The address that it had, unless its record could not be read.
    pub address: Option<Arc<str>>,
    /// Whether another process has joined under its name since.
    pub is_displaced: bool,
}

impl AbsentNode {
    /// Returns the record of a node that had this name and address.
    pub fn new(peer: &Peer, is_displaced: bool) -> Self {
        Self { name: peer.name.clone(), address: Some(peer.address.clone()), is_displaced }
    }

    /// The key of its record.
    pub fn key(&self) -> Key {
        Key::Absent(self.full_name())
    }

    /// What messages and `cluster forget` call it. That is `NAME@ADDRESS` if another has its name.
    pub fn label(&self) -> NodeName {
        if self.is_displaced { self.full_name() } else { self.name.clone() }
    }

    fn full_name(&self) -> NodeName {
        match &self.address {
            Some(address) => format!("{}@{address}", self.name).into(),
            None => self.name.clone(),
        }
    }
}

/// How much memory a node needs to become the leader. A node looks at this before it stands for
/// election, because reading all the other records might be too much for it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeaderMemory {
    /// The least `--memory` with which a node can lead.
    pub leading_bytes: u64,
    /// The memory that reading the records takes.
    pub reading_bytes: u64,
    /// What it takes if their JSON is kept compressed.
    #[serde(default)]
    pub compressed_bytes: u64,
}

/// A record as a new leader is given it. Its JSON need be in memory only while it is parsed.
pub trait StoredRecord {
    /// The bytes that etcd has.
    fn json(&self) -> Cow<'_, [u8]>;
}

impl StoredRecord for Vec<u8> {
    fn json(&self) -> Cow<'_, [u8]> {
        Cow::Borrowed(self)
    }
}

/// How far a job has got. It is the part of a job's records that changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// How many epochs are saved. It is raised only when every object of an epoch is fsynced on two
    /// machines, and it never goes back.
    pub committed_epoch: u32,
    /// The most that one copy of any committed epoch's class blocks takes.
    #[serde(default)]
    pub largest_epoch_bytes: u64,
    /// The latest plan that may have left a replica's work out. A new leader adopts no work of an
    /// earlier plan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_plan: Option<FencingToken>,
    /// The job's place in the queue, in which users take turns.
    pub turn: u64,
    /// The size of the job's data. It is set when the job is admitted.
    pub shape: Option<Shape>,
    /// The epochs that were chosen for that shape, if the submission left them open. The schedule of a
    /// warm start may lower them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chosen_epochs: Option<u32>,
    /// The sizes that ingest has measured. They are set together with `shape`.
    #[serde(default)]
    pub measured: crate::Measured,
    /// Identifies the rows with which it was admitted. Until its data is stored, the files may have to
    /// be read again, and must then give the same.
    #[serde(default)]
    pub rows_digest: Option<Digest>,
    /// Identifies the files that the nodes listed for it, and their versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files_digest: Option<Digest>,
    /// Lets a later reading find those files as they were, on whichever nodes have them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input: Option<crate::FixedInput>,
    /// Lets a later reading leave out the files that have been added since.
    #[serde(default, skip_serializing_if = "crate::FileNames::is_left_out")]
    pub file_names: Option<crate::FileNames>,
    /// The size of the job's data, if it has been refused for that size.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_shape: Option<Shape>,
    /// The release under which it has failed. Another may read the same bytes differently.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_in_release: Option<String>,
    /// The most nodes that it trains on, if its records would not fit with more. Each node that
    /// trains adds a shard of normalizers to every epoch.
    #[serde(default)]
    pub most_nodes: Option<u32>,
    /// Whether it fits only because no disk is reserved for reading its files a second time.
    #[serde(default)]
    pub reads_once: bool,
    /// The `--memory` of the largest member when the job was admitted. A task that would fit on such
    /// a node waits for one, even if that member has been forgotten.
    #[serde(default)]
    pub admitted_memory_bytes: u64,
    /// Whether an earlier release had admitted it. It is measured again, but keeps its input and its quota.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_admitted_earlier: bool,
    /// Whether the job has left the queue, and so has its disk reserved.
    pub started: bool,
    /// Whether a user has stopped the job.
    pub cancelled: bool,
    /// Why the job has failed, if it has.
    pub failure: Option<Error>,
    /// The time from submission to the first tile, if one leader saw both.
    #[serde(default)]
    pub loading_seconds: Option<f64>,
    /// Whether the job is exempt from expiry.
    #[serde(default)]
    pub kept: bool,
    /// Whether a client [holds](crate::HoldJob) the job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
    /// The newest done job of its owner and its name that has expired, if this job would otherwise
    /// have taken the name from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_namesake: Option<JobId>,
    /// Guards the changes to `kept`.
    #[serde(default)]
    pub revision: Revision,
    /// The crashes that the job's work has caused. Each has a node, and the incarnation of that
    /// node that reported the crash.
    #[serde(default)]
    pub crashes: Vec<(NodeName, u64)>,
    /// Things in the data that look like mistakes. They are saved when the job is admitted.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The rows of the data that were skipped. They are saved with the warnings.
    #[serde(default)]
    pub bad_rows: rotamax_sources::BadRows,
    /// See [`rotamax_ingest::ReadReport::chosen_features`].
    #[serde(default)]
    pub chosen_features: Option<String>,
    /// What the job has chosen on held-out rows, once it has its schedule.
    #[serde(default)]
    pub findings: rotamax_algorithm::Findings,
    /// Whether its last model's distance from the optimum is still to be measured.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_distance: bool,
    /// See [`rotamax_ingest::ReadReport::dialect`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dialect: Option<String>,
    /// Where the data was read.
    #[serde(default)]
    pub sources: Vec<rotamax_sources::DataSource>,
    /// The names of the jobs whose model and data it took, which may since have been deleted.
    #[serde(default)]
    pub input_names: Option<std::collections::BTreeMap<JobId, String>>,
    /// Whether some of the data is Parquet, whose numbered features have columns, unlike LIBSVM's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_parquet: bool,
    /// Whether it is known that none of the data is a table.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_no_tables: bool,
    /// The columns that its models remember, if it has taken the data of a job that has others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_columns: Option<rotamax_sources::ModelColumns>,
    /// See [`rotamax_ingest::ReadReport::lists`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lists: Option<rotamax_sources::Lists>,
    /// When the job was submitted, in seconds since 1970 by the leader's clock.
    #[serde(default)]
    pub submitted_at: Option<u64>,
    /// Who submitted it, if that was not its owner. Its uploads are filed under that name.
    #[serde(default)]
    pub submitted_by: Option<String>,
    /// When it was done, failed or was cancelled, on the same clock.
    #[serde(default)]
    pub ended_at: Option<u64>,
    /// The result of scoring the submission's held-out rows, once there is one.
    #[serde(default)]
    pub validation: Option<crate::Validation>,
    /// When each step of ingest ended, in seconds from submission.
    #[serde(default)]
    pub ingest_steps: Vec<(crate::IngestPhase, f64)>,
    /// Each client that is [reading](crate::NoteReader) an epoch which may be replaced, with that
    /// epoch. A client that is paused cannot tell a new leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub readers: Vec<(u64, u32)>,
    /// The header of its models, if that is not its data set's. It is made and recorded with the
    /// schedule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_header: Option<crate::ModelHeader>,
    /// What it trains on in place of example blocks that have been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_ins: Option<StandIns>,
    /// Where its finished model has been archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_address: Option<String>,
    /// The [mark](crate::archive::ChosenArchive::mark) of that archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_mark: Option<String>,
    /// What the nodes have given up since the model was archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Dropped>,
    /// How far a scoring job has got. No other job has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scoring: Option<crate::ScoringProgress>,
}

/// Example blocks as a node had them in memory, saved because their stored bytes were nowhere any more.
///
/// They have been rounded and indexed for one schedule. So they give their own job the same bits, and are of no
/// use to any other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandIns {
    /// The release that saved them. Another may lay its memory out otherwise, and so does not load them.
    pub release: String,
    /// Each one, by the number of its example block.
    pub blocks: std::collections::BTreeMap<u32, Object>,
}

impl StandIns {
    /// They are listed in a record that every commit writes, so a job has at most this many.
    pub const MOST: usize = 2048;
}

/// Which objects of an archived job the nodes no longer have. The records that listed them are gone too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dropped {
    /// Its class blocks, its normalizers, its schedule and its parent.
    Model,
    /// Those, and the data set that the nodes had read from its files.
    ModelAndData,
}

impl Progress {
    /// The value of the job's [`JobKey::FileNames`], if it needs that record.
    pub fn names_stored_apart(&self) -> Option<&crate::FileNames> {
        let plan = self.scoring.as_ref().and_then(|it| it.plan.as_ref());
        plan.map_or(&self.file_names, |it| &it.names).as_ref().filter(|it| it.is_stored_apart())
    }

    /// Where the value of that record belongs, unless the job has no use for one.
    pub fn place_for_names(&mut self) -> Option<&mut Option<crate::FileNames>> {
        let place = match &mut self.scoring {
            Some(scoring) if scoring.is_settled => None,
            Some(scoring) => scoring.plan.as_mut().map(|it| &mut it.names),
            None => self.input.is_some().then_some(&mut self.file_names),
        };
        place.filter(|it| it.is_none())
    }

    /// The parts of the catalogue of the job's models, given its data set.
    pub fn catalogue(&self, data: &DataRecord) -> Vec<Object> {
        let header = self.model_header.map_or(data.catalogue[0], |header| header.object);
        [&[header], &data.catalogue[1..]].concat()
    }

    /// That catalogue's part of their fingerprints.
    pub fn catalogue_digest(
        &self,
        data: &DataRecord,
        config: &rotamax_algorithm::Config,
    ) -> Digest {
        let unlimited = data.unlimited_digest.filter(|_| !config.has_limits());
        self.model_header
            .map_or(unlimited.unwrap_or(data.catalogue_digest), |header| header.catalogue_digest)
    }
}

/// A data set that ingest has stored. Several jobs may share its objects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataRecord {
    /// The hash that identifies the data, however its files were cut.
    pub hash: Digest,
    /// The numbers of its rows, features and classes.
    pub shape: Shape,
    /// How many columns are rescaled.
    pub scaled_columns: u32,
    /// What decides which trials a job on the data has.
    #[serde(default)]
    pub traits: rotamax_algorithm::DataTraits,
    /// The parts of the catalogue, which are read end to end.
    pub catalogue: Vec<Object>,
    /// The catalogue's part of the fingerprint of the models that are trained on this data,
    /// unless they have a [`Progress::model_header`].
    pub catalogue_digest: Digest,
    /// The same for models without the data's limits, if the data has any.
    #[serde(default)]
    pub unlimited_digest: Option<Digest>,
    /// The statistics of the data that training needs.
    pub stats: Object,
    /// The classes, with similar ones next to each other: a [`rotamax_algorithm::ClassOrder`].
    pub order: Object,
    /// The example blocks, in order.
    pub example_blocks: Vec<Object>,
    /// The rows and the non-zeros of each example block. It is empty if they are sure to be so even
    /// that the blocks' stored sizes serve instead.
    #[serde(default)]
    pub block_sizes: Vec<(u64, u64)>,
    /// The recipe of the release that stored it, or zero if that was 0.6.0 or an earlier one.
    #[serde(default)]
    pub recipe: u32,
}

impl DataRecord {
    /// Whether an earlier release stored it. This one may make other data of the same files.
    pub fn is_of_earlier_release(&self) -> bool {
        self.recipe != rotamax_algorithm::RECIPE
    }

    /// How many of its example blocks, from the first, a job with these options needs to make its schedule.
    pub fn sampled_blocks(&self, config: &rotamax_algorithm::Config) -> usize {
        rotamax_algorithm::TrialPlan::new(config, self.shape, self.traits).example_blocks() as usize
    }

    /// Every object that the data set consists of.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.catalogue.iter().chain([&self.stats, &self.order]).chain(&self.example_blocks)
    }
}

/// The model that a warm start begins from. Its objects are kept even if its own job is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParentRecord {
    /// The parts of the catalogue, which are read end to end.
    pub catalogue: Vec<Object>,
    /// The catalogue's part of the parent's fingerprint. A model of format 2 has none.
    pub catalogue_digest: Option<Digest>,
    /// The parent's schedule, which says which classes each of its blocks has.
    pub schedule: Object,
    /// The parent's class blocks, in order.
    pub blocks: Vec<Object>,
    /// The size of the data that it was trained on.
    pub shape: Shape,
    /// No class block has weights for more features than this.
    pub most_block_rows: u32,
    /// Whether `catalogue` is its data's, and has limits that the model itself does not.
    #[serde(default)]
    pub ignores_limits: bool,
    /// What the model's manifest needs when it is written as a folder again. It is missing for a scoring job's models, in the
    /// records of releases before 0.7.0, and in those of 0.7.0 for a folder that it could not write.
    #[serde(default)]
    pub origin: Option<Box<ParentOrigin>>,
    /// The packed files of an uploaded folder that cannot be written from the other objects.
    #[serde(default)]
    pub packed_files: Vec<Object>,
}

/// What a parent's manifest says, and its objects do not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParentOrigin {
    /// The options that it was trained with.
    pub config: rotamax_algorithm::Config,
    /// The hash of the data that it was trained on.
    pub data_hash: Digest,
    /// The mean loss of each of its epochs.
    pub losses: Vec<f64>,
}

impl ParentRecord {
    /// Every object that the model consists of.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.catalogue.iter().chain([&self.schedule]).chain(&self.blocks).chain(&self.packed_files)
    }
}

/// The record that makes a job a scoring job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoringRecord {
    /// What the client has asked for.
    pub request: ScoringRequest,
    /// Each model's objects. They are kept until this job ends, whatever happens to their own.
    pub models: Vec<ParentRecord>,
}

/// Which nodes hold a job's slices. It is written for tools, and no leader reads it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacementRecord {
    /// The slices, in the order in which a lap visits them.
    pub slices: Vec<SliceView>,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (job, key) = match self {
            Self::Cluster => return write!(f, "cluster"),
            Self::Node(name) => return write!(f, "nodes/{name}"),
            Self::User(name) => return write!(f, "users/{name}"),
            Self::LeaderMemory => return write!(f, "leader-memory"),
            Self::Policy => return write!(f, "policy"),
            Self::Absent(node) => return write!(f, "absent/{node}"),
            Self::Event(number) => return write!(f, "events/{number}"),
            Self::Page(name, page) => return write!(f, "pages/{name}/{page}"),
            Self::Job(job, key) => (job, key),
        };
        write!(f, "jobs/{job}/")?;
        match key {
            JobKey::Submission => write!(f, "submission"),
            JobKey::Progress => write!(f, "progress"),
            JobKey::Data => write!(f, "data"),
            JobKey::Scoring => write!(f, "scoring"),
            JobKey::FileNames => write!(f, "file_names"),
            JobKey::Files => write!(f, "files"),
            JobKey::Parent => write!(f, "parent"),
            JobKey::Epoch(epoch) => write!(f, "epochs/{epoch}"),
            JobKey::Blocks(epoch, page) => write!(f, "blocks/{epoch}/{page}"),
            JobKey::Normalizers(epoch) => write!(f, "normalizers/{epoch}"),
            JobKey::Placement => write!(f, "placement"),
            JobKey::Schedule => write!(f, "schedule"),
        }
    }
}

impl FromStr for Key {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse_key(text).ok_or_else(|| Error::damaged(format!("etcd has an unknown key, `{text}`")))
    }
}

fn parse_key(text: &str) -> Option<Key> {
    if let Some(name) = text.strip_prefix("nodes/") {
        return Some(Key::Node(name.into()));
    }
    if let Some(name) = text.strip_prefix("absent/") {
        return Some(Key::Absent(name.into()));
    }
    let parts: Vec<&str> = text.split('/').collect();
    let key = match parts[..] {
        ["cluster"] => return Some(Key::Cluster),
        ["users", name] => return Some(Key::User(name.to_owned())),
        ["leader-memory"] => return Some(Key::LeaderMemory),
        ["policy"] => return Some(Key::Policy),
        ["events", number] => return Some(Key::Event(number.parse().ok()?)),
        ["pages", name, page] => return Some(Key::Page(name.parse().ok()?, page.parse().ok()?)),
        ["jobs", _, "submission"] => JobKey::Submission,
        ["jobs", _, "progress"] => JobKey::Progress,
        ["jobs", _, "data"] => JobKey::Data,
        ["jobs", _, "scoring"] => JobKey::Scoring,
        ["jobs", _, "file_names"] => JobKey::FileNames,
        ["jobs", _, "files"] => JobKey::Files,
        ["jobs", _, "parent"] => JobKey::Parent,
        ["jobs", _, "epochs", epoch] => JobKey::Epoch(epoch.parse().ok()?),
        ["jobs", _, "blocks", epoch, page] => {
            JobKey::Blocks(epoch.parse().ok()?, page.parse().ok()?)
        }
        ["jobs", _, "normalizers", epoch] => JobKey::Normalizers(epoch.parse().ok()?),
        ["jobs", _, "placement"] => JobKey::Placement,
        ["jobs", _, "schedule"] => JobKey::Schedule,
        _ => return None,
    };
    Some(Key::Job(parts[1].parse().ok()?, key))
}
