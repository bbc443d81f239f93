//! What a run's leader tells the other processes through their sessions, and what they answer.
//!
//! Each side has one message at a time, which replaces its last, and is repeated in every new session.

use std::sync::Arc;

use rotamax_base::{Digest, Error, Result};
use rotamax_client::{FileOrder, ModelOutline};
use rotamax_model::{Delivery, ModelDraft, Stretch};
use rotamax_server::RunningNode;
use serde::{Deserialize, Serialize};

use crate::{
    Trained,
    decisions::{Streak, View},
};

/// Why a process of a run exits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ending {
    /// The state has this result.
    Result(Result<Trained>),
    /// No machine can use the command's paths before any work, or its parent has changed.
    Refused(Error),
    /// The state has been deleted, or has been given to another run.
    Deleted,
    /// The machines keep failing, or this one does. The same command goes on with the run.
    GivenUp(Error),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Bulletin {
    /// There is nothing to do but to train. It says whether the run's leaders have been failing.
    Idle(Option<Streak>),
    Errand(ErrandId, Errand),
    End(Ending),
}

/// A random number. A process runs no errand twice.
pub(crate) type ErrandId = u64;

/// Something that the leader cannot do, or cannot believe, by itself.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// See whether this machine reaches the command's paths.
    Survey,
    /// Say how this machine sees the files that are pinned.
    View,
    /// Write files of the model.
    Write(Share),
    /// Read stretches of a draft's files back.
    Read(ModelDraft, ModelOutline, Vec<Stretch>),
    /// See that this model, which was that draft, is at `--out`, and read the files that the leader has written.
    Witness(Digest, ModelDraft),
    /// See that this model is at `--out`, and read all of it.
    Inspect(Digest),
}

/// The files that one process is to write.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Share {
    pub draft: ModelDraft,
    /// The draft's number among the run's.
    pub round: u32,
    pub outline: ModelOutline,
    pub files: Vec<FileOrder>,
    /// A larger file is left to be read back by others.
    pub most_read_back_bytes: u64,
    /// Whether the job still trains. A process that has no memory to spare then delivers none of the files.
    pub is_early: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The number changes whenever the errand has got further.
    Working(u64),
    Ended(Result<Done>),
}

/// What an errand gives.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Done {
    pub deliveries: Vec<Delivery>,
    pub view: Option<View>,
}

/// This process's end of the sessions.
#[derive(Clone)]
pub(crate) struct Post(pub RunningNode);

impl Post {
    /// Tells everyone that the run has ended. Nothing replaces that.
    pub fn tell_of_end(&self, ending: Ending) {
        self.0.bulletins().post_last(encode(&Bulletin::End(ending)));
    }

    /// Gives these processes errands, and all others none.
    pub fn post(
        &self,
        errands: impl IntoIterator<Item = (u64, ErrandId, Errand)>,
        streak: Option<Streak>,
    ) {
        let errands =
            errands.into_iter().map(|(to, id, it)| (to, encode(&Bulletin::Errand(id, it))));
        self.0.bulletins().post(encode(&Bulletin::Idle(streak)), errands.collect());
    }

    /// Returns what a process has last said of this errand. The outer `None` means that it is not in session.
    pub fn answer_of(&self, process: u64, id: ErrandId) -> Option<Option<Answer>> {
        let bytes = self.0.bulletins().answer_of(process)?;
        let answer = serde_json::from_slice::<(ErrandId, Answer)>(&bytes).ok();
        Some(answer.filter(|it| it.0 == id).map(|it| it.1))
    }

    /// Returns how many processes are in session with this one, itself included.
    pub fn listeners(&self) -> usize {
        self.0.bulletins().listeners()
    }

    /// Returns what a leader has said since the last call.
    pub fn take_news(&self) -> Option<Bulletin> {
        serde_json::from_slice(&self.0.bulletins().take_news()?).ok()
    }

    pub fn answer(&self, id: ErrandId, answer: &Answer) {
        self.0.bulletins().answer(encode(&(id, answer)));
    }
}

fn encode(message: &impl Serialize) -> Arc<[u8]> {
    serde_json::to_vec(message).expect("it is plain data").into()
}

pub(crate) fn random() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(0)
}
