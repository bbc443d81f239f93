//! Why a job does not fit in the nodes' memory.

use std::fmt;

use rotamax_base::{ByteSize, Error};

/// How every refusal begins.
pub(crate) const CANNOT_FIT: &str = "the job cannot fit: ";

/// The reason for a refusal. Its advice is kept apart from the words around it, so that admission
/// can raise it to what all its other checks need too.
pub(crate) struct Lack {
    /// What the job needs and what there is, up to where the advice begins.
    pub before: String,
    /// The `--memory` that would do, if any would.
    pub memory: Option<ByteSize>,
    /// Whether it is enough that one node has it.
    pub is_for_one_node: bool,
    pub after: String,
}

impl Lack {
    /// A lack that more memory on each node would mend.
    pub fn on_each_node(before: String, memory: ByteSize, after: String) -> Self {
        Self { before, memory: Some(memory), is_for_one_node: false, after }
    }

    /// A lack that no amount of memory would mend.
    pub fn beyond_memory(why: String) -> Self {
        Self { before: why, memory: None, is_for_one_node: false, after: String::new() }
    }
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { before, after, .. } = self;
        let nodes = if self.is_for_one_node { "one" } else { "each" };
        match self.memory {
            Some(memory) => write!(f, "{before} --memory {memory} on {nodes} node{after}"),
            None => write!(f, "{before}{after}"),
        }
    }
}

impl From<Lack> for Error {
    fn from(lack: Lack) -> Self {
        Error::no_capacity(format!("{CANNOT_FIT}{lack}"))
    }
}
