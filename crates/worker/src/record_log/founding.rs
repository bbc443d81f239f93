//! Keeps one machine from beginning a log by itself.
//!
//! A shared folder that is not mounted looks just like a new state. A node that led there would answer in the place
//! of the real cluster, with no jobs and no revocations. So a log is begun, or carried on beyond a gap, only by a node
//! that has seen another machine write to the same state **meanwhile**. An old file proves nothing.

use std::sync::Mutex;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::objects::{LEASES, Objects};

/// All who wait keep rewriting this one object.
const FOUNDER: &str = "founder";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Sign {
    host: String,
    beat: u64,
}

#[derive(Default)]
enum Company {
    #[default]
    NotSought,
    /// This process has written its own sign in place of that one.
    Sought(Option<Sign>),
    Seen,
}

pub(super) struct Founding {
    host: String,
    company: Mutex<Company>,
}

impl Founding {
    pub fn new(host: String) -> Self {
        Self { host, company: Mutex::default() }
    }

    /// Forgets what it has seen. Call it whenever the log is found whole.
    pub fn reset(&self) {
        *self.company.lock().unwrap() = Company::NotSought;
    }

    /// Takes an operator's word in the place of a second machine.
    pub fn vouch(&self) {
        *self.company.lock().unwrap() = Company::Seen;
    }

    pub fn is_waiting(&self) -> bool {
        matches!(*self.company.lock().unwrap(), Company::Sought(_))
    }

    /// Fails until a second machine has been seen to write here.
    pub async fn check_company(&self, objects: &Objects) -> Result<()> {
        let found: Option<Sign> = objects.read(LEASES, FOUNDER).await?;
        let own = Sign { host: self.host.clone(), beat: objects.runtime.random() };
        objects.write(LEASES, FOUNDER, &own).await?;
        let mut company = self.company.lock().unwrap();
        let is_new = matches!(&*company, Company::Sought(before) if *before != found);
        if matches!(*company, Company::Seen)
            || (is_new && found.as_ref().is_some_and(|it| it.host != self.host))
        {
            *company = Company::Seen;
            return Ok(());
        }
        *company = Company::Sought(found);
        Err(Error::unavailable(
            "the --state has no records, and no other machine has been seen there. If it is a shared \
             folder, see that it is mounted. A new cluster begins once a node with another --host has started",
        ))
    }
}
