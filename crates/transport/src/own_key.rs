//! Mutual TLS without an authority, for machines that exist only for one job.
//!
//! Each process makes a key, which never leaves its memory, and signs its own certificate. A [`Roster`] lists
//! the certificates of those who belong. A handshake proves only that the other end has its certificate's
//! key, so both ends ask the roster before they use the connection.

use std::{io, sync::Arc};

use rcgen::CertificateParams;
use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::async_trait;
use rustls::{
    DigitallySignedStruct, DistinguishedName, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};

use crate::{Identity, Role, credentials::new_key, greeting::PassKey};

/// Says who belongs to a cluster whose nodes have keys of their own.
#[async_trait]
pub trait Roster: Send + Sync + 'static {
    /// Returns whether the certificate with this hash has been admitted. It may take a request to find out.
    async fn lists(&self, certificate: Digest) -> Result<bool>;

    /// Returns whether that is known already.
    fn knows(&self, certificate: Digest) -> bool;
}

/// A process's key, and the roster of those whom it trusts.
#[derive(Clone)]
pub struct OwnKey {
    /// It has no authority.
    pub(crate) identity: Identity,
    pub(crate) pass_key: PassKey,
    pub(crate) roster: Arc<dyn Roster>,
    digest: Digest,
}

impl OwnKey {
    /// Makes a new key. `cluster` must be the same on every node, and strangers should not know it. It only
    /// lets the nodes' handshakes go before theirs, and spares the roster their certificates.
    pub fn generate(cluster: Digest, roster: Arc<dyn Roster>) -> Result<Self> {
        let key = new_key().map_err(Error::internal)?;
        let params = CertificateParams::new([Role::Node.server_name()]);
        let certificate = params.and_then(|it| it.self_signed(&key)).map_err(Error::internal)?;
        let identity = Identity {
            authority: String::new(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        };
        let digest = Digest::of(certificate.der());
        Ok(Self { identity, pass_key: PassKey::of_secret(cluster), roster, digest })
    }

    /// Returns the hash by which the others' rosters must list this process, and its certificate as PEM.
    pub fn certificate(&self) -> (Digest, &str) {
        (self.digest, &self.identity.certificate)
    }
}

/// Fails unless the roster, if there is one, lists the certificate that a handshake has shown. Only if
/// `may_look_up` is that worth a request, so that strangers cannot make a node flood its store.
pub(crate) async fn check_listed(
    roster: Option<&dyn Roster>,
    may_look_up: bool,
    chain: Option<&[CertificateDer<'_>]>,
) -> io::Result<()> {
    let Some(roster) = roster else { return Ok(()) };
    let leaf = chain.and_then(<[_]>::first).ok_or_else(|| io::Error::other("no certificate"))?;
    let leaf = Digest::of(leaf);
    match roster.knows(leaf)
        || (may_look_up && roster.lists(leaf).await.map_err(io::Error::other)?)
    {
        true => Ok(()),
        false => Err(io::Error::other("the other end's key is not in this run's state")),
    }
}

/// Checks only that the other end has its certificate's key. [`check_listed`] must follow the handshake.
#[derive(Debug)]
pub(crate) struct AnyKeyHolder(pub WebPkiSupportedAlgorithms);

macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls12_signature(message, certificate, signature, &self.0)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature(message, certificate, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_schemes()
        }
    };
}

impl ServerCertVerifier for AnyKeyHolder {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for AnyKeyHolder {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        Ok(ClientCertVerified::assertion())
    }

    verify_signatures!();
}
