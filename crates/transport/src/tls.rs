//! Configures mutual TLS 1.3 for clients and servers.

use std::sync::Arc;

use rotamax_base::{Caller, Digest, Error, Result, UserCertificate};
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, SignatureScheme, WantsVerifier,
    client::{Resumption, WantsClientCert},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::Signer,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{
    Credentials, Identity, OwnKey, Role, Roster,
    credentials::read_user_certificate,
    greeting::{Pass, PassKey},
    own_key::AnyKeyHolder,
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

fn leaf(identity: &Identity) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(identity.certificate.as_bytes()).map_err(unusable)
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

fn any_key_holder() -> Arc<AnyKeyHolder> {
    Arc::new(AnyKeyHolder(provider().signature_verification_algorithms))
}

fn client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>> {
    let builder = ClientConfig::builder_with_provider(provider());
    builder.with_protocol_versions(&[&rustls::version::TLS13]).map_err(unusable)
}

pub(crate) fn connector(identity: &Identity) -> Result<TlsConnector> {
    connector_of(client_builder()?.with_root_certificates(roots(&[&identity.authority])?), identity)
}

/// Whoever uses it must ask the key's roster about the other end.
pub(crate) fn connector_without_authority(key: &OwnKey) -> Result<TlsConnector> {
    let builder = client_builder()?.dangerous().with_custom_certificate_verifier(any_key_holder());
    connector_of(builder, &key.identity)
}

fn connector_of(
    builder: ConfigBuilder<ClientConfig, WantsClientCert>,
    identity: &Identity,
) -> Result<TlsConnector> {
    let mut config = builder
        .with_client_auth_cert(certificates(&identity.certificate)?, key(identity)?)
        .map_err(unusable)?;
    // All nodes share a name but not a session cache, so a resumption would only be refused.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Makes the passes that a caller puts in its greetings.
pub(crate) struct PassMaker {
    key: PassKey,
    certificate: Vec<u8>,
    signer: Box<dyn Signer>,
}

impl PassMaker {
    pub fn new(identity: &Identity) -> Result<Self> {
        Self::with_key(identity, PassKey::new(&identity.authority)?)
    }

    pub fn with_key(identity: &Identity, pass_key: PassKey) -> Result<Self> {
        let provider = provider();
        let key = provider.key_provider.load_private_key(key(identity)?).map_err(unusable)?;
        let schemes = provider.signature_verification_algorithms.supported_schemes();
        Ok(Self {
            key: pass_key,
            certificate: leaf(identity)?.to_vec(),
            signer: key.choose_scheme(&schemes).ok_or_else(|| unusable("the key cannot sign"))?,
        })
    }

    /// Returns the names of the protocols that carry a new pass.
    pub fn new_pass(&self) -> Result<Vec<Vec<u8>>, rustls::Error> {
        let (certificate, scheme) = (self.certificate.clone(), self.signer.scheme().into());
        let mut pass = Pass { random: [0; _], certificate, scheme, signature: Vec::new() };
        getrandom::fill(&mut pass.random).expect("the system has a source of randomness");
        pass.signature = self.signer.sign(&pass.message())?;
        Ok(self.key.write(&pass))
    }
}

/// Returns whether the pass was signed with the key of its certificate.
fn is_signed(pass: &Pass) -> bool {
    let Ok((_, certificate)) = x509_parser::parse_x509_certificate(&pass.certificate) else {
        return false;
    };
    let key = &certificate.public_key().subject_public_key.data;
    let mut schemes = provider().signature_verification_algorithms.mapping.iter();
    let scheme = schemes.find(|(scheme, _)| *scheme == SignatureScheme::from(pass.scheme));
    (scheme.and_then(|(_, algorithms)| algorithms.first()))
        .is_some_and(|it| it.verify_signature(key, &pass.message(), &pass.signature).is_ok())
}

/// The server side of TLS on a node. It accepts both nodes and clients, and tells them apart.
#[derive(Clone)]
pub struct ServerTls {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) pass_key: PassKey,
    heeds_passes: bool,
    /// The certificate that all nodes share.
    own: CertificateDer<'static>,
    members: Arc<dyn ClientCertVerifier>,
    everyone: Arc<dyn ClientCertVerifier>,
    /// The hash of the first admin's certificate.
    first_admin: Option<Digest>,
    /// If there is one, any key passes the handshake, and the listener must ask this about the caller.
    pub(crate) roster: Option<Arc<dyn Roster>>,
}

fn acceptor(node: &Identity, callers: Arc<dyn ClientCertVerifier>) -> Result<TlsAcceptor> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(unusable)?
        .with_client_cert_verifier(callers)
        .with_single_cert(certificates(&node.certificate)?, key(node)?)
        .map_err(unusable)?;
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(config).into())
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

    /// Accepts those whom the key's roster lists, and takes each of them for a node.
    pub fn with_own_key(key: &OwnKey) -> Result<Self> {
        Ok(Self {
            acceptor: acceptor(&key.identity, any_key_holder())?,
            pass_key: key.pass_key,
            heeds_passes: true,
            own: leaf(&key.identity)?,
            members: any_key_holder(),
            everyone: any_key_holder(),
            first_admin: None,
            roster: Some(key.roster.clone()),
        })
    }

    /// For a port whose callers cannot make passes. A user who did would go before them all.
    #[must_use]
    pub fn for_browsers(self) -> Self {
        Self { heeds_passes: false, ..self }
    }

    fn accepting(credentials: &Credentials, client_authority: &str) -> Result<Self> {
        let node = credentials.identity(Role::Node)?;
        let everyone = verifier(&[&node.authority, client_authority])?;
        let members = verifier(&[&node.authority])?;
        Ok(Self {
            acceptor: acceptor(&node, everyone.clone())?,
            pass_key: PassKey::new(&node.authority)?,
            heeds_passes: true,
            own: leaf(&node)?,
            members,
            everyone,
            first_admin: credentials.first_admin(),
            roster: None,
        })
    }

    /// Returns who made the pass, if it is genuine. `is_welcome` is asked first, with whoever the pass
    /// claims to be from, so that a revoked user's passes are cheap to dismiss.
    pub(crate) fn maker_of(
        &self,
        pass: &Pass,
        is_welcome: impl Fn(&Caller) -> bool,
    ) -> Option<Caller> {
        let leaf = self.heeds_passes.then(|| CertificateDer::from(&pass.certificate[..]))?;
        let caller = self.caller(std::slice::from_ref(&leaf)).ok().filter(is_welcome)?;
        let is_issued = caller == Caller::Node
            || self.everyone.verify_client_cert(&leaf, &[], UnixTime::now()).is_ok();
        (is_issued && is_signed(pass)).then_some(caller)
    }

    /// Identifies the caller. It takes for granted that one of the two authorities signed `chain`,
    /// and that the caller has its key.
    pub(crate) fn caller(&self, chain: &[CertificateDer<'_>]) -> Result<Caller> {
        let (leaf, rest) = chain.split_first().ok_or_else(|| Error::denied("no certificate"))?;
        if *leaf == self.own {
            return Ok(Caller::Node);
        }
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
    fn a_pass_counts_only_if_the_key_of_its_certificate_signed_it() {
        let folder = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(folder.path(), &[]).unwrap();
        let server = ServerTls::new(&credentials).unwrap();
        let identities = [Role::Node, Role::Etcd, Role::Client].map(|it| credentials.identity(it));
        let passes = identities.map(|identity| {
            let PassMaker { certificate, signer, .. } = PassMaker::new(&identity.unwrap()).unwrap();
            let (scheme, signature) = (signer.scheme().into(), Vec::new());
            let pass = Pass { random: [1; _], certificate, scheme, signature };
            Pass { signature: signer.sign(&pass.message()).unwrap(), ..pass }
        });
        let is_node = |pass: &Pass| server.maker_of(pass, |_| true).map(|it| it == Caller::Node);
        assert_eq!(passes.each_ref().map(is_node), [Some(true), Some(true), Some(false)]);

        let [node, _, user] = passes;
        // Every handshake shows the nodes' certificate.
        assert_eq!(is_node(&Pass { certificate: node.certificate, ..user.clone() }), None);
        assert_eq!(is_node(&Pass { random: [2; _], ..user.clone() }), None);
        assert_eq!(server.maker_of(&user, |_| false), None);
        assert_eq!(server.clone().for_browsers().maker_of(&user, |_| true), None);
        let probe_port = ServerTls::without_clients(&credentials).unwrap();
        assert_eq!(probe_port.maker_of(&user, |_| true), None);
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
