//! Certificates that have been **withdrawn**, which is to say revoked or replaced.
//!
//! A backup of the nodes' folders cannot know of a later withdrawal. So each is also noted among the
//! credentials, which a restore leaves alone, and the notes are applied to any records that lack them.

use rotamax_base::UserCertificate;
use serde::{Deserialize, Serialize};

use crate::{NodeName, UserRecord, Users};

/// Says that one cluster no longer accepts a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The cluster's identity. Several clusters may have the same credentials.
    pub cluster: u64,
    /// The certificate, as it was on record.
    pub certificate: UserCertificate,
}

impl Withdrawal {
    /// The withdrawals that one user's record shows.
    pub fn of_user(cluster: u64, users: &Users, user: &UserRecord) -> Vec<Self> {
        let known = user.replaced.iter().chain([&user.certificate]);
        let withdrawn = known.filter(|it| !is_accepted(users, it));
        withdrawn.map(|it| Self { cluster, certificate: it.clone() }).collect()
    }

    /// If these users would still let the certificate in, returns a record that revokes it.
    pub fn missing_from(&self, users: &Users) -> Option<UserRecord> {
        let UserCertificate { name, authority, .. } = &self.certificate;
        is_accepted(users, &self.certificate).then(|| match users.get(name) {
            Some(user) => user.clone().revoked_under(Some(*authority)),
            None => UserRecord::barred(name, *authority),
        })
    }
}

/// Whether the certificate is accepted for as long as it has not expired.
fn is_accepted(users: &Users, certificate: &UserCertificate) -> bool {
    users.admit(certificate, 0).is_ok()
}

/// Asks how far the withdrawal of a user's certificates has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWithdrawals {
    /// The user's name.
    pub user: String,
}

/// Has a node note the withdrawals that its own list shows for a user. It replies with them once they are saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteWithdrawals {
    /// The user's name.
    pub user: String,
}

/// The reply to [`GetWithdrawals`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The latest ones.
    pub made: Vec<Withdrawal>,
    /// A node that may still serve users by an earlier list, if there is one.
    pub unaware: Option<NodeName>,
}
