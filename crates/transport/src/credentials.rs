//! Creates and reads a cluster's certificates.
//!
//! There are two certificate authorities. One signs for nodes and etcd members, and the other for
//! clients. etcd trusts only the first, so a client cannot reach it. A node tells a client from
//! another node by which authority signed its certificate. The first authority's key is thrown away
//! once it has signed. The second's key is kept in the folder, to sign for new users.
//!
//! Admins hold the second key, so its signature proves little, and a user must also be registered.
//! The first admin cannot be. So the nodes' certificate, which nobody can sign again, holds the hash
//! of theirs.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rotamax_base::{
    Digest, Error, Result, UserCertificate,
    guard::{WorkFolder, create_folders},
};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::{GeneralName, ParsedExtension};

const CLIENT_AUTHORITY: &str = "rotamax clients";
/// One of the nodes' alternative names is this, followed by the hash of the first admin's certificate.
const FIRST_ADMIN_URI: &str = "urn:rotamax:first-admin:";
const FIRST_ADMIN_LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The kinds of certificate that are made together with a cluster's credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The certificate that all nodes share.
    Node,
    /// The certificate that all etcd members share.
    Etcd,
    /// The certificate of the first admin, who is the person that made the credentials.
    Client,
}

impl Role {
    fn file_stem(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Etcd => "etcd",
            Self::Client => "client",
        }
    }

    /// Returns the name that a caller expects in the certificate. It is checked instead of the
    /// host's name, so that one certificate serves any machine.
    pub fn server_name(self) -> String {
        format!("{}.rotamax.internal", self.file_stem())
    }
}

/// What one end of a connection needs for mutual TLS. Every field is PEM text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The certificate of the authority that must have signed for the other end.
    pub authority: String,
    /// This end's certificate.
    pub certificate: String,
    /// The private key that belongs to `certificate`.
    pub key: String,
}

impl Identity {
    /// Reads an identity from three PEM files.
    pub fn read(authority: &Path, certificate: &Path, key: &Path) -> Result<Self> {
        Ok(Self { authority: read(authority)?, certificate: read(certificate)?, key: read(key)? })
    }

    /// Returns the hash of the authority's certificate, which tells one cluster's credentials from another's.
    pub fn authority_digest(&self) -> Result<Digest> {
        Ok(Digest::of(
            crate::pem::certificates(&self.authority)?.first().map_or(&[], |first| first),
        ))
    }

    /// Returns the user that the certificate names.
    pub fn user(&self) -> Result<UserCertificate> {
        let chain = crate::pem::certificates(&self.certificate)?;
        read_user_certificate(chain.first().map_or(&[], |leaf| leaf))
    }
}

/// Reads a certificate in DER form. It does not check the signature.
pub(crate) fn read_user_certificate(der: &[u8]) -> Result<UserCertificate> {
    let read = || {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        let authority =
            certificate.extensions().iter().find_map(|it| match it.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(authority) => {
                    authority.key_identifier.as_ref()
                }
                _ => None,
            });
        Some(UserCertificate {
            name: certificate.subject().iter_common_name().next()?.as_str().ok()?.to_owned(),
            serial: u64::try_from(&certificate.serial).ok()?,
            expires_at: u64::try_from(certificate.validity().not_after.timestamp()).ok()?,
            digest: Digest::of(der),
            authority: Digest::of(authority.map_or(&[], |identifier| identifier.0)),
            is_first_admin: false,
        })
    };
    read().ok_or_else(|| {
        Error::bad_input("the certificate names no user; make one with `rotamax user add`")
    })
}

/// Returns the login name of the person who runs this process, if it is valid as a user's name.
pub fn login_name() -> Option<String> {
    let names = ["USER", "LOGNAME"].into_iter().filter_map(|variable| std::env::var(variable).ok());
    names.into_iter().find(|name| UserCertificate::check_name(name).is_ok())
}

/// A folder of PEM files with a cluster's certificates and keys. A machine needs only the
/// authorities' certificates, and the certificate and key of its own [`Role`].
#[derive(Clone, Debug)]
pub struct Credentials {
    folder: PathBuf,
}

impl Credentials {
    /// Refers to the credentials in `folder`. Nothing is read until it is needed.
    pub fn at(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    /// Makes new credentials in `folder`, unless it already has a file with one of their names.
    ///
    /// `hosts` are the names or addresses to put in the certificates. They must include the
    /// machines of the etcd members, because etcd checks its peers' addresses, and any node that a
    /// browser will visit.
    pub fn create(folder: &Path, hosts: &[String]) -> Result<Self> {
        let credentials = Self::at(folder);
        if credentials.exist() {
            let message = "holds credentials already, and new ones would lock their users out";
            return Err(Error::bad_input(format!("{} {message}", folder.display())));
        }
        let files = credentials.issue(hosts).map_err(|e| Error::bad_input(e).at("a host name"))?;
        create_folders(folder).map_err(|error| Error::from(error).at(folder.display()))?;
        // Each file is first copied here. So if this run is interrupted, the next one can tell the
        // files that it left from anyone else's.
        let mut work = WorkFolder::beside(&credentials.authority_path(), "partial", |_| false)?;
        let copy_of = |path: &Path| work.path().join(path.file_name().unwrap_or_default());
        let is_leftover = |path: &Path| read(path).is_ok_and(|it| Ok(it) == read(&copy_of(path)));
        let write = || {
            for (path, _) in &files {
                if is_leftover(path) {
                    fs::remove_file(path)?
                }
            }
            files.iter().try_for_each(|(path, _)| check_absent(path))?;
            files.iter().try_for_each(|(path, text)| write_private(&copy_of(path), text))?;
            files.iter().try_for_each(|(path, text)| write_private(path, text))
        };
        let written = write().map_err(|error| work.explain(error));
        if written.is_err() && files.iter().any(|(path, _)| is_leftover(path)) {
            work.keep();
        }
        written.map(|()| credentials)
    }

    /// Returns whether the folder holds a complete set of credentials.
    pub fn exist(&self) -> bool {
        self.authority_path().exists()
    }

    /// Returns the folder that holds the files.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Returns the path of the certificate of the authority that signs for nodes and etcd members.
    pub fn authority_path(&self) -> PathBuf {
        self.folder.join("ca.pem")
    }

    /// Returns the path of the certificate for `role`.
    pub fn certificate_path(&self, role: Role) -> PathBuf {
        self.folder.join(role.file_stem()).with_extension("pem")
    }

    /// Returns the path of the private key for `role`.
    pub fn key_path(&self, role: Role) -> PathBuf {
        self.folder.join(role.file_stem()).with_extension("key")
    }

    /// Reads the files that `role` needs to make a connection.
    pub fn identity(&self, role: Role) -> Result<Identity> {
        Identity::read(&self.authority_path(), &self.certificate_path(role), &self.key_path(role))
    }

    /// Signs a certificate for a user. The cluster accepts it only once an admin has registered it.
    pub fn issue_user(&self, name: &str, lifetime: Duration) -> Result<Identity> {
        UserCertificate::check_name(name)?;
        let key = KeyPair::from_pem(&read(&self.client_authority_key_path())?);
        let issuer =
            Issuer::new(authority_params(CLIENT_AUTHORITY), key.map_err(Error::bad_input)?);
        // The serial has 53 bits, so that any reader of JSON can hold it exactly.
        let serial = getrandom::u64().map_err(Error::unavailable)? >> 12 | 1 << 52;
        let key = new_key().map_err(Error::bad_input)?;
        let certificate = user_leaf(name, serial, lifetime).signed_by(&key, &issuer);
        Ok(Identity {
            authority: read(&self.authority_path())?,
            certificate: certificate.map_err(Error::bad_input)?.pem(),
            key: key.serialize_pem(),
        })
    }

    /// Returns the hash of the first admin's certificate. Credentials from release 0.2.0 or earlier
    /// do not have it in the nodes' certificate, so then it is that of `client.pem`, if that is here.
    pub(crate) fn first_admin(&self) -> Option<Digest> {
        let leaf = |role| {
            let text = read(&self.certificate_path(role)).ok()?;
            crate::pem::certificates(&text).ok()?.into_iter().next()
        };
        let pinned = leaf(Role::Node).and_then(|der| {
            let (_, node) = x509_parser::parse_x509_certificate(&der).ok()?;
            let names = &node.subject_alternative_name().ok()??.value.general_names;
            names.iter().find_map(|name| match name {
                GeneralName::URI(uri) => uri.strip_prefix(FIRST_ADMIN_URI)?.parse().ok(),
                _ => None,
            })
        });
        pinned.or_else(|| Some(Digest::of(&leaf(Role::Client)?)))
    }

    fn client_authority_key_path(&self) -> PathBuf {
        self.folder.join("client-ca.key")
    }

    pub(crate) fn client_authority(&self) -> Result<String> {
        read(&self.client_authority_path())
    }

    fn client_authority_path(&self) -> PathBuf {
        self.folder.join("client-ca.pem")
    }

    fn issue(&self, hosts: &[String]) -> Result<Vec<(PathBuf, String)>, rcgen::Error> {
        let (members, clients) = (authority("rotamax members")?, authority(CLIENT_AUTHORITY)?);
        let (mut files, mut first_admin) = (Vec::new(), None);
        for (role, issuer) in
            [(Role::Client, &clients), (Role::Node, &members), (Role::Etcd, &members)]
        {
            let (key, mut params) = (new_key()?, leaf(role, hosts)?);
            if let (Role::Node, Some(digest)) = (role, first_admin) {
                let uri = format!("{FIRST_ADMIN_URI}{digest}");
                params.subject_alt_names.push(SanType::URI(uri.try_into()?));
            }
            let certificate = params.signed_by(&key, issuer)?;
            if role == Role::Client {
                first_admin = Some(Digest::of(certificate.der()));
            }
            files.push((self.certificate_path(role), certificate.pem()));
            files.push((self.key_path(role), key.serialize_pem()));
        }
        files.push((self.client_authority_path(), clients.pem()));
        files.push((self.client_authority_key_path(), clients.key().serialize_pem()));
        // This file is written last, because it marks the folder as complete.
        files.push((self.authority_path(), members.pem()));
        Ok(files)
    }
}

/// Makes a P-256 key. The default is P-384, for which `ring` has no fast code, and a new leader
/// must do a handshake with every node.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority(name: &str) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    CertifiedIssuer::self_signed(authority_params(name), new_key()?)
}

fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn user_leaf(name: &str, serial: u64, lifetime: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(serial.into());
    params.not_after = (SystemTime::now() + lifetime).into();
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    params
}

fn leaf(role: Role, hosts: &[String]) -> Result<CertificateParams, rcgen::Error> {
    if role == Role::Client {
        let name = login_name().unwrap_or_else(|| "admin".to_owned());
        return Ok(user_leaf(&name, UserCertificate::FIRST_ADMIN_SERIAL, FIRST_ADMIN_LIFETIME));
    }
    let mut names = vec![role.server_name()];
    names.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
    names.extend_from_slice(hosts);
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, role.server_name());
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).map_err(|error| Error::bad_input(error).at(path.display()))
}

/// Fails if there is anything at `path`, where a new key is about to be written.
pub fn check_absent(path: &Path) -> Result<()> {
    let problem =
        "it exists already, and may be the only copy of a key; move it, or write elsewhere";
    match path.symlink_metadata() {
        Ok(_) => Err(Error::bad_input(problem).at(path.display())),
        Err(_) => Ok(()),
    }
}

/// Replaces a file atomically and durably. Only its owner can read the new one.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(folder)?.sync_all()
    };
    write().map_err(|error| Error::from(error).at(path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_replaced_only_if_an_interrupted_run_left_it() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("client-ca.key");
        fs::write(&key, "a key").unwrap();
        let error = Credentials::create(folder.path(), &[]).unwrap_err();
        assert!(error.message.contains("client-ca.key"), "{error}");
        assert_eq!((fs::read_dir(&folder).unwrap().count(), &*read(&key).unwrap()), (1, "a key"));

        let mut work =
            WorkFolder::beside(&folder.path().join("ca.pem"), "partial", |_| false).unwrap();
        fs::write(work.path().join("client-ca.key"), "a key").unwrap();
        work.keep();
        drop(work);
        Credentials::create(folder.path(), &[]).unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 9);
    }
}
