//! A cluster's certificates.
//!
//! There are two authorities. One signs for nodes and etcd members, and the other for clients. etcd
//! trusts only the first, so a client cannot reach it, and a node tells a client from a peer by who
//! signed. Both authorities' keys are thrown away once they have signed.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Node,
    Etcd,
    Client,
}

impl Holder {
    fn file_stem(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Etcd => "etcd",
            Self::Client => "client",
        }
    }

    /// What a caller checks instead of the host's name, so that one certificate serves any machine.
    pub fn server_name(self) -> String {
        format!("{}.rotamax.internal", self.file_stem())
    }
}

/// What a caller needs for mutual TLS, as PEM text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// Who must have signed for the other end.
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Identity {
    pub fn read(authority: &Path, certificate: &Path, key: &Path) -> Result<Self> {
        Ok(Self { authority: read(authority)?, certificate: read(certificate)?, key: read(key)? })
    }
}

/// A folder of PEM files. A machine needs only the authorities and its own pair.
#[derive(Clone, Debug)]
pub struct Credentials {
    folder: PathBuf,
}

impl Credentials {
    pub fn at(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    /// `hosts` are the names or addresses of the etcd members' machines, which etcd insists on
    /// finding in its peers' certificates, and of any node that a browser will visit.
    pub fn create(folder: &Path, hosts: &[String]) -> Result<Self> {
        let credentials = Self::at(folder);
        if credentials.exist() {
            let message = "holds credentials already, and new ones would lock their users out";
            return Err(Error::bad_input(format!("{} {message}", folder.display())));
        }
        let files = credentials.issue(hosts).map_err(|e| Error::bad_input(e).at("a host name"))?;
        fs::create_dir_all(folder).map_err(|error| Error::from(error).at(folder.display()))?;
        for (path, text) in files {
            write_private(&path, &text)?;
        }
        Ok(credentials)
    }

    pub fn exist(&self) -> bool {
        self.authority_path().exists()
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn authority_path(&self) -> PathBuf {
        self.folder.join("ca.pem")
    }

    pub fn certificate_path(&self, holder: Holder) -> PathBuf {
        self.folder.join(holder.file_stem()).with_extension("pem")
    }

    pub fn key_path(&self, holder: Holder) -> PathBuf {
        self.folder.join(holder.file_stem()).with_extension("key")
    }

    pub fn identity(&self, holder: Holder) -> Result<Identity> {
        Identity::read(
            &self.authority_path(),
            &self.certificate_path(holder),
            &self.key_path(holder),
        )
    }

    pub(crate) fn client_authority(&self) -> Result<String> {
        read(&self.client_authority_path())
    }

    fn client_authority_path(&self) -> PathBuf {
        self.folder.join("client-ca.pem")
    }

    fn issue(&self, hosts: &[String]) -> Result<Vec<(PathBuf, String)>, rcgen::Error> {
        let (members, clients) = (authority("rotamax members")?, authority("rotamax clients")?);
        let mut files = Vec::new();
        for (holder, issuer) in
            [(Holder::Node, &members), (Holder::Etcd, &members), (Holder::Client, &clients)]
        {
            let key = new_key()?;
            let certificate = leaf(holder, hosts)?.signed_by(&key, issuer)?;
            files.push((self.certificate_path(holder), certificate.pem()));
            files.push((self.key_path(holder), key.serialize_pem()));
        }
        files.push((self.client_authority_path(), clients.pem()));
        // Last, because it marks the folder as complete.
        files.push((self.authority_path(), members.pem()));
        Ok(files)
    }
}

/// Not the default, P-384, which ring has no fast code for. A new leader shakes hands with every node.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority(name: &str) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(params, new_key()?)
}

fn leaf(holder: Holder, hosts: &[String]) -> Result<CertificateParams, rcgen::Error> {
    let mut names = vec![holder.server_name()];
    let mut uses = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if holder != Holder::Client {
        names.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
        names.extend_from_slice(hosts);
        uses.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, holder.server_name());
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = uses;
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).map_err(|error| Error::bad_input(error).at(path.display()))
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
