//! Describes a job that is yet to be submitted.

use rotamax_algorithm::Config;
use rotamax_base::{Digest, Error, Result};
use rotamax_ingest::Bounds;
use rotamax_model::ParentFolder;
use rotamax_sources::{Format, ReadOptions};
use rotamax_wire::{PinnedFiles, Priority, Source, Submission};

use crate::{Input, ModelName};

/// A job's training data, and how it gets to the nodes.
pub enum Data {
    /// The client uploads these pieces.
    Streamed(Vec<Input>),
    /// The nodes have the data already, or can read it themselves.
    InPlace(Source),
}

impl Data {
    /// If the nodes read the files and there is one of the labels' names, returns the data with that. Files that are
    /// streamed have been listed with it.
    pub(crate) fn with_label_names(&self, options: &ReadOptions) -> Option<Self> {
        let (Self::InPlace(source), Some(names)) = (self, &options.label_names) else {
            return None;
        };
        let paths = [source.paths(), std::slice::from_ref(names)].concat();
        match source {
            Source::Shared(_) => Some(Source::Shared(paths)),
            Source::Local { parts, .. } => {
                Some(Source::Local { paths, parts: parts.saturating_add(1) })
            }
            Source::Uploaded(_) | Source::SameAs(_) => None,
        }
        .map(Self::InPlace)
    }

    /// The pieces that the client has to upload.
    pub fn inputs(&self) -> &[Input] {
        match self {
            Self::Streamed(inputs) => inputs,
            Self::InPlace(_) => &[],
        }
    }
}

/// A job to submit, without its data. The client turns it into a [`Submission`].
#[derive(Clone, Debug)]
pub struct NewJob {
    /// Submitting the same data and options with the same key again gives the same job. If it is
    /// `None`, a random key is used.
    pub key: Option<u64>,
    /// See [`rotamax_wire::SubmitJob::holder`]. [`crate::Client::submit_and_hold`] sets it.
    pub holder: Option<u64>,
    /// The job's owner. Only an admin may name someone else.
    pub user: String,
    /// A name by which users can refer to the job.
    pub name: Option<String>,
    /// The job's priority in the queue.
    pub priority: Priority,
    /// The training options.
    pub config: Config,
    /// How to read the data.
    pub options: ReadOptions,
    /// See [`Submission::given_options`]. [`crate::Client::inherit_options`] sets it.
    pub given_options: Vec<String>,
    /// Whether the user has named the recipe, so that no upgrade may train the job with another.
    pub pins_recipe: bool,
    /// The declared limits on the data's size. See [`Submission::bounds`].
    pub bounds: Bounds,
    /// How many nodes hold each slice in memory. If it is `None`, the planner chooses.
    pub replicas_per_slice: Option<u32>,
    /// How many copies of each object are saved on disk.
    pub replicas: u8,
    /// Whether to keep every epoch's weights, and not only the latest.
    // Off by default. `--keep-epochs` in crates/cli/src/commands/submit.rs says what it gains, why
    // it is off and when to turn it on. No journal entry covers it.
    pub keep_epochs: bool,
    /// A limit on the model's size. See [`Submission::max_model_bytes`].
    pub max_model_bytes: Option<u64>,
    /// The model to start from. `config.parent`, if it is set, must be its fingerprint.
    pub parent: Option<ModelName>,
    /// In place of `parent`, a model on this machine to start from. It is uploaded with the job.
    pub parent_folder: Option<ParentFolder>,
    /// A limit on the memory for the pieces that are being uploaded. One is sent however large it is.
    pub most_sending_bytes: Option<u64>,
    /// See [`Submission::pinned_files`].
    pub pinned_files: Option<Box<PinnedFiles>>,
    /// Held-out rows, on which the cluster scores the finished model. They are always uploaded.
    pub validation: Vec<Input>,
    /// The format of those rows, if it is not the one in `options`.
    pub validation_format: Option<Format>,
}

impl NewJob {
    /// A job of this user's, with defaults for everything except the training options.
    pub fn new(user: &str, config: Config) -> Self {
        Self {
            key: None,
            holder: None,
            user: user.to_owned(),
            name: None,
            priority: Priority::default(),
            config,
            options: ReadOptions::default(),
            given_options: Vec::new(),
            pins_recipe: false,
            bounds: Bounds::default(),
            replicas_per_slice: None,
            replicas: 2,
            keep_epochs: false,
            max_model_bytes: None,
            parent: None,
            parent_folder: None,
            most_sending_bytes: None,
            pinned_files: None,
            validation: Vec::new(),
            validation_format: None,
        }
    }

    pub(crate) fn held_out_format(&self) -> Format {
        self.validation_format.unwrap_or(self.options.format)
    }

    /// Turns a text that a user has chosen into a [`key`](Self::key). The same text gives another
    /// key for another user.
    pub fn key_of(user: &str, words: &str) -> u64 {
        bytemuck::pod_read_unaligned(&Digest::of(format!("{user}\0{words}").as_bytes()).0[..8])
    }

    /// Records the fingerprint of the parent, which must be the one that the configuration names.
    pub(crate) fn start_from(
        &mut self,
        found: Digest,
        parent: impl std::fmt::Display,
    ) -> Result<()> {
        let Some(named) = self.config.parent.replace(found).filter(|&named| named != found) else {
            return Ok(());
        };
        let (named, found) = (named.short(), found.short());
        Err(Error::bad_input(format!("the job starts from model {named}, but {parent} is {found}")))
    }

    pub(crate) fn submission(&self, key: u64, nonce: u64, source: Source) -> Box<Submission> {
        let Self {
            user,
            name,
            priority,
            config,
            options,
            bounds,
            replicas_per_slice,
            replicas,
            keep_epochs,
            max_model_bytes,
            parent,
            key: _,
            parent_folder: _,
            most_sending_bytes: _,
            pinned_files,
            validation: _,
            validation_format: _,
            mut given_options,
            pins_recipe,
            holder: _,
        } = self.clone();
        given_options.extend(pins_recipe.then(|| rotamax_wire::PINNED_RECIPE.to_owned()));
        Box::new(Submission {
            key,
            nonce,
            user,
            name,
            priority,
            config,
            source,
            uploaded_from: Vec::new(),
            options,
            bounds,
            replicas_per_slice,
            replicas,
            keep_epochs,
            max_model_bytes,
            parent: parent.map(|parent| parent.job),
            uploaded_parent: None,
            pinned_files,
            validation: Vec::new(),
            validation_needs: Default::default(),
            validation_format: self.held_out_format(),
            given_options,
        })
    }
}
