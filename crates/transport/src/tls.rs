//! Configures mutual TLS 1.3 for clients and servers.

use std::sync::Arc;

use rotamax_base::{Caller, Digest, Error, Result, UserCertificate};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{
    Credentials, Identity, Role,
    credentials::read_user_certificate,
    greeting::PassKey,
    pem::{certificates, unusable},
};

/// Chooses the cheapest cipher, because every class block is encrypted at every hop. It also
/// prefers the cheapest key exchange, because ingest on a large cluster makes a million
/// connections. The library's first choice, P-384, took over half of that ingest's processor time.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but is small and quick to build"
)]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn key(identity: &Identity) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(identity.key.as_bytes()).map_err(unusable)
}

fn roots(authorities: &[&str]) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(&authorities.join("\n"))? {
        roots.add(certificate).map_err(unusable)?;
    }
    Ok(roots)
}

fn verifier(authorities: &[&str]) -> Result<Arc<dyn ClientCertVerifier>> {
    let roots = Arc::new(roots(authorities)?);
    WebPkiClientVerifier::builder_with_provider(roots, provider()).build().map_err(unusable)
}

pub(crate) fn connector(identity: &Identity) -> Result<TlsConnector> {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(unusable)?
        .with_root_certificates(roots(&[&identity.authority])?)
        .with_client_auth_cert(certificates(&identity.certificate)?, key(identity)?)
        .map_err(unusable)?;
    // All nodes share a name but not a session cache, so a resumption would only be refused.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// The server side of TLS on a node. It accepts both nodes and clients, and tells them apart.
#[derive(Clone)]
pub struct ServerTls {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) pass_key: PassKey,
    members: Arc<dyn ClientCertVerifier>,
    /// The hash of the first admin's certificate.
    first_admin: Option<Digest>,
}

impl ServerTls {
    /// Reads the node's certificate and key, and the certificates of both authorities.
    pub fn new(credentials: &Credentials) -> Result<Self> {
        Self::accepting(credentials, &credentials.client_authority()?)
    }

    /// Like [`Self::new`], but a client's certificate fails the handshake.
    pub fn without_clients(credentials: &Credentials) -> Result<Self> {
        Self::accepting(credentials, "")
    }

    fn accepting(credentials: &Credentials, client_authority: &str) -> Result<Self> {
        let node = credentials.identity(Role::Node)?;
        let everyone = verifier(&[&node.authority, client_authority])?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(unusable)?
            .with_client_cert_verifier(everyone)
            .with_single_cert(certificates(&node.certificate)?, key(&node)?)
            .map_err(unusable)?;
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        let members = verifier(&[&node.authority])?;
        Ok(Self {
            acceptor: Arc::new(config).into(),
            pass_key: PassKey::new(&node.authority)?,
            members,
            first_admin: credentials.first_admin(),
        })
    }

    /// Identifies the caller. `chain` has passed the handshake, so one of the two authorities
    /// signed it.
    pub(crate) fn caller(&self, chain: &[CertificateDer<'_>]) -> Result<Caller> {
        let (leaf, rest) = chain.split_first().ok_or_else(|| Error::denied("no certificate"))?;
        match self.members.verify_client_cert(leaf, rest, UnixTime::now()) {
            Ok(_) => Ok(Caller::Node),
            Err(_) => {
                let certificate = read_user_certificate(leaf)?;
                let is_first_admin = self.first_admin == Some(certificate.digest);
                Ok(Caller::User(UserCertificate { is_first_admin, ..certificate }))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn two_nodes_agree_on_the_cheapest_key_exchange() {
        let folder = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(folder.path(), &[]).unwrap();
        let connector = connector(&credentials.identity(Role::Node).unwrap()).unwrap();
        let acceptor = ServerTls::new(&credentials).unwrap().acceptor;
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = Role::Node.server_name().try_into().unwrap();
        let (client, _) =
            tokio::try_join!(connector.connect(name, near), acceptor.accept(far)).unwrap();
        let group = client.get_ref().1.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
    }

    #[test]
    fn a_node_knows_the_first_admin_from_its_own_certificate() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, other] = [&own, &other].map(|it| Credentials::create(it.path(), &[]).unwrap());
        let added = own.issue_user("ann", std::time::Duration::from_secs(60)).unwrap();
        let [first, lookalike] = [&own, &other].map(|it| it.identity(Role::Client).unwrap());
        std::fs::remove_file(own.certificate_path(Role::Client)).unwrap();
        let node = ServerTls::new(&own).unwrap();
        let users = [first, added, lookalike].map(|identity| {
            match node.caller(&certificates(&identity.certificate).unwrap()).unwrap() {
                Caller::User(certificate) => certificate,
                Caller::Node => panic!("a user passed for a node"),
            }
        });
        assert_eq!(users.each_ref().map(|it| it.is_first_admin), [true, false, false]);
        assert_eq!(
            users.each_ref().map(|it| it.authority == users[0].authority),
            [true, true, false]
        );
    }
}
