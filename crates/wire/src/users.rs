//! A cluster's users, the rules that its admins have set, and the record of who did what.

use std::{collections::BTreeMap, fmt, str::FromStr};

use rotamax_base::{ByteSize, Digest, Error, Result, UserCertificate};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

use crate::JobId;
use crate::archive::{ChosenArchive, FormerArchive};

/// What the cluster knows of one user. A record is never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserRecord {
    /// The only certificate that is accepted under this user's name.
    pub certificate: UserCertificate,
    /// Whether the user is an admin, who may manage users and every job.
    pub admin: bool,
    /// Whether the certificate has been revoked, so that it is no longer accepted.
    pub revoked: bool,
    /// The disk that the user's jobs may keep, in place of the default of the [`Policy`].
    pub quota_bytes: Option<u64>,
    /// The other authorities that have signed this user's certificates, oldest first. The operator may
    /// put their credentials back, and that must not undo a revocation.
    #[serde(default)]
    pub former_authorities: Vec<FormerAuthority>,
    /// The certificate that the present one has replaced, if any.
    #[serde(default)]
    pub replaced: Option<UserCertificate>,
}

/// An authority that signed an earlier certificate of a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerAuthority {
    /// See [`UserCertificate::authority`].
    pub authority: Digest,
    /// Whether that certificate was the first admin's, and the user has not been revoked since.
    pub admits_first_admin: bool,
}

impl UserRecord {
    /// A user remembers this many changes of the credentials.
    const MOST_FORMER_AUTHORITIES: usize = 16;

    /// Returns the record of a user who gets this certificate, in place of any `earlier` one.
    pub fn new(certificate: UserCertificate, admin: bool, earlier: Option<&Self>) -> Self {
        let mut former_authorities = Vec::new();
        if let Some(earlier) = earlier {
            let UserCertificate { authority, is_first_admin, .. } = earlier.certificate;
            former_authorities.extend(&earlier.former_authorities);
            former_authorities
                .push(FormerAuthority { authority, admits_first_admin: is_first_admin });
            former_authorities.iter_mut().for_each(|it| it.admits_first_admin &= !earlier.revoked);
            former_authorities.retain(|it| it.authority != certificate.authority);
            let surplus = former_authorities.len().saturating_sub(Self::MOST_FORMER_AUTHORITIES);
            former_authorities.drain(..surplus);
        }
        let quota_bytes = earlier.and_then(|it| it.quota_bytes);
        let replaced = earlier.map(|it| it.certificate.clone());
        Self { certificate, admin, revoked: false, quota_bytes, former_authorities, replaced }
    }

    /// Returns a record that admits no certificate of this name from `authority`, not even its first admin's.
    pub fn barred(name: &str, authority: Digest) -> Self {
        let (name, digest) = (name.to_owned(), Digest::of(b"no certificate"));
        let certificate = UserCertificate { name, digest, authority, ..Default::default() };
        Self { revoked: true, ..Self::new(certificate, false, None) }
    }

    /// Returns the record after a revocation by someone whose certificate is from `authority`, if that
    /// is known. Its first admin is barred too, even if the record is still that of former credentials.
    #[must_use]
    pub fn revoked_under(mut self, authority: Option<Digest>) -> Self {
        let is_unlisted = |&it: &Digest| {
            it != self.certificate.authority
                && self.former_authorities.iter().all(|former| former.authority != it)
        };
        if let Some(authority) = authority.filter(is_unlisted) {
            self.former_authorities.push(FormerAuthority { authority, admits_first_admin: false });
        }
        Self { revoked: true, ..self }
    }

    /// Whether a first admin of this name and of a former authority has been revoked or replaced.
    fn bars_first_admin_of(&self, authority: Digest) -> bool {
        let former = self.former_authorities.iter().find(|it| it.authority == authority);
        former.is_some_and(|it| self.revoked || !it.admits_first_admin)
    }
}

/// Every user, by name. The leader keeps the users in etcd, and gives each node a copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Users(BTreeMap<String, UserRecord>);

impl Users {
    /// Accepts a certificate only if it is the one on record, so that losing the records cannot
    /// bring a revoked user back. Only the first admin may be let in
    /// [without one](Self::lacks_first_admin).
    pub fn admit(&self, certificate: &UserCertificate, unix_seconds: u64) -> Result<()> {
        let problem = match self.0.get(&certificate.name) {
            _ if unix_seconds > certificate.expires_at => return Err(certificate.expired()),
            _ if self.lacks_first_admin(certificate) => return Ok(()),
            None if certificate.serial == UserCertificate::FIRST_ADMIN_SERIAL => {
                "is not registered with this cluster, and the nodes' credentials do not name it as \
                 the first admin's; register a new one with `rotamax user add --admin --as-operator`"
            }
            None => "is not registered with this cluster",
            Some(user) if user.revoked => "has been revoked",
            Some(user) if !user.certificate.matches(certificate) => {
                "has been replaced by a newer one"
            }
            Some(_) => return Ok(()),
        };
        Err(Error::denied(format!("the certificate of {} {problem}", certificate.name)))
    }

    /// Whether this very certificate has been revoked. Even an old copy of the list is right about
    /// that, while it may lack a new user.
    pub fn has_revoked(&self, certificate: &UserCertificate) -> bool {
        let user = self.0.get(&certificate.name);
        user.is_some_and(|user| user.revoked && user.certificate.matches(certificate))
    }

    /// Whether this is the first admin's certificate, and nobody has been registered under its name
    /// with the present credentials, unless with this very certificate and without being revoked.
    pub fn lacks_first_admin(&self, certificate: &UserCertificate) -> bool {
        let is_former = |on_record: &UserCertificate| match on_record.lacks_digest() {
            // Such a record names no authority, but each authority has only one first admin.
            true => on_record.serial == certificate.serial && !on_record.matches(certificate),
            false => on_record.authority != certificate.authority,
        };
        certificate.is_first_admin
            && self.0.get(&certificate.name).is_none_or(|user| {
                is_former(&user.certificate) && !user.bars_first_admin_of(certificate.authority)
            })
    }

    /// The user with this name.
    pub fn get(&self, name: &str) -> Option<&UserRecord> {
        self.0.get(name)
    }

    /// The users, in the order of their names.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &UserRecord> {
        self.0.values()
    }

    /// Adds a user, or replaces the one with the same name.
    pub fn insert(&mut self, user: UserRecord) {
        self.0.insert(user.certificate.name.clone(), user);
    }
}

/// A user, as `rotamax user list` shows them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserView {
    /// The name in the certificate.
    pub name: String,
    /// Whether the user is an admin.
    pub admin: bool,
    /// Whether the certificate has been revoked.
    pub revoked: bool,
    /// Whether the certificate is from credentials that have been replaced, so that no node accepts it.
    pub outdated: bool,
    /// When the certificate expires, in seconds since 1970.
    pub expires_at: u64,
    /// The user's own quota, or else the default.
    pub quota_bytes: Option<u64>,
    /// The disk that the user's jobs keep or have reserved to keep, and that their uploads take.
    pub used_bytes: u64,
}

/// The rules that apply to every user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Policy {
    /// The quota of a user who has none of their own.
    pub default_quota_bytes: Option<u64>,
    /// A job is deleted this long after it ended, unless it is kept.
    pub expire_after_seconds: Option<u64>,
    /// When that time begins.
    pub expiry_start: ExpiryStart,
    /// The folder or `s3://` address to which every finished model is also written.
    pub archive: Option<String>,
    /// See [`ChosenArchive::mark`].
    pub archive_mark: Option<String>,
    /// The archives whose models are still to be copied to that one, oldest first.
    pub former_archives: Vec<FormerArchive>,
}

/// A record without an archive has no such key, so that a recovery, which writes the policy again,
/// changes nothing but `expiry_start`. A message cannot leave out a field.
impl Serialize for Policy {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            default_quota_bytes,
            expire_after_seconds,
            expiry_start,
            archive,
            archive_mark,
            former_archives,
        } = self;
        let is_message = !serializer.is_human_readable();
        let optional = [("archive", archive), ("archive_mark", archive_mark)];
        let optional = optional.iter().filter(|it| it.1.is_some() || is_message);
        let has_former = is_message || !former_archives.is_empty();
        let count = 3 + optional.clone().count() + usize::from(has_former);
        let mut fields = serializer.serialize_struct("Policy", count)?;
        fields.serialize_field("default_quota_bytes", default_quota_bytes)?;
        fields.serialize_field("expire_after_seconds", expire_after_seconds)?;
        fields.serialize_field("expiry_start", expiry_start)?;
        for (name, value) in optional {
            fields.serialize_field(name, value)?;
        }
        if has_former {
            fields.serialize_field("former_archives", former_archives)?;
        }
        fields.end()
    }
}

/// The moment from which a job's age is counted for its expiry.
///
/// A restored backup lacks the later marks of `keep` and the later changes of the policy, and nobody
/// can make any before the recovery. So a recovery gives every job its whole time again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpiryStart {
    /// The job's end.
    #[default]
    EndOfJob,
    /// A recovery that no leader has dated yet. No job expires until one has.
    UndatedRecovery,
    /// The job's end, or the recovery at this time if that is later, in seconds since 1970.
    Recovery(u64),
}

impl Policy {
    /// The archive with its mark, if there is one.
    pub fn chosen_archive(&self) -> Option<ChosenArchive> {
        Some(ChosenArchive { address: self.archive.clone()?, mark: self.archive_mark.clone() })
    }

    /// Returns the time after which a job that ended at `ended_at` expires, unless it is kept.
    pub fn expiry_of(&self, ended_at: u64) -> Option<u64> {
        let start = match self.expiry_start {
            ExpiryStart::EndOfJob => ended_at,
            ExpiryStart::UndatedRecovery => return None,
            ExpiryStart::Recovery(at) => at.max(ended_at),
        };
        Some(start.saturating_add(self.expire_after_seconds?))
    }
}

/// A change that only an admin may make. The reply is the same as that to
/// [`ListUsers`](crate::ListUsers), once the change is made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminChange {
    /// Registers a certificate, in place of any earlier one with its name.
    AddUser {
        /// The user's name, and the serial number and expiry of their certificate.
        certificate: UserCertificate,
        /// Whether the user is to be an admin.
        admin: bool,
    },
    /// Stops accepting this user's certificate. Their jobs stay.
    RevokeUser(String),
    /// Sets a user's own quota, or with `None` goes back to the default.
    SetQuota(String, Option<u64>),
    /// Sets [`Policy::default_quota_bytes`].
    SetDefaultQuota(Option<u64>),
    /// Sets [`Policy::expire_after_seconds`].
    SetExpiry(Option<u64>),
    /// Sets [`Policy::archive`].
    SetArchive(Option<ChosenArchive>),
    /// Takes the archive at this address out of [`Policy::former_archives`].
    ForgetArchive(String),
}

impl fmt::Display for AdminChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AddUser { certificate: UserCertificate { name, serial, .. }, admin } => {
                let role = if *admin { "admin" } else { "user" };
                write!(f, "{role} {name}, with certificate {serial:x}")
            }
            Self::RevokeUser(name) => write!(f, "{name}"),
            Self::SetQuota(name, Some(bytes)) => write!(f, "{name} may keep {}", ByteSize(*bytes)),
            Self::SetQuota(name, None) => write!(f, "{name} has the default quota"),
            Self::SetDefaultQuota(Some(bytes)) => write!(f, "default quota {}", ByteSize(*bytes)),
            Self::SetDefaultQuota(None) => write!(f, "no default quota"),
            Self::SetExpiry(Some(seconds)) => write!(f, "jobs expire after {seconds} s"),
            Self::SetExpiry(None) => write!(f, "jobs never expire"),
            Self::SetArchive(Some(it)) => write!(f, "models are archived in {}", it.address),
            Self::SetArchive(None) => write!(f, "no archive"),
            Self::ForgetArchive(address) => write!(f, "nothing more is copied from {address}"),
        }
    }
}

/// Which jobs go first. The variants are in the order in which jobs are served. Within one
/// priority, users take turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Before every other job. Only an admin may ask for it.
    High,
    /// The default.
    #[default]
    Normal,
    /// After every other job.
    Low,
}

impl FromStr for Priority {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name {
            "high" => Ok(Self::High),
            "normal" => Ok(Self::Normal),
            "low" => Ok(Self::Low),
            _ => Err(Error::bad_input("the priority must be low, normal or high")),
        }
    }
}

/// One entry in the record of who did what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// Events are numbered from 1. A gap means that the log was full and dropped some.
    pub number: u64,
    /// When it happened, in seconds since 1970 by the leader's clock.
    pub time: u64,
    /// Who did it. It is absent if the cluster acted by itself.
    pub user: Option<String>,
    /// What they did.
    pub action: AuditAction,
    /// The job that they did it to, if any.
    pub job: Option<JobId>,
    /// More about it, for a person to read.
    pub detail: String,
}

/// The kinds of action that are recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    /// A job was submitted.
    Submit,
    /// A job was cancelled.
    Cancel,
    /// A job was deleted.
    Delete,
    /// A job was deleted because of its age.
    Expire,
    /// A job was marked never to expire.
    Keep,
    /// A job that was marked never to expire was allowed to expire again.
    Release,
    /// A user was added, or given a new certificate.
    AddUser,
    /// A user was revoked.
    RevokeUser,
    /// A user's quota was changed.
    SetQuota,
    /// The [`Policy`] was changed.
    SetPolicy,
    /// A node was declared to be gone for good.
    ForgetNode,
    /// Files were uploaded and never submitted, and have been removed.
    AbandonUpload,
    /// A node was told to hand on its copies and its work.
    DrainNode,
}

impl fmt::Display for AuditAction {
    /// Writes the same word as the JSON form has.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = serde_json::to_value(self).map_err(|_| fmt::Error)?;
        f.pad(name.as_str().unwrap_or_default())
    }
}
