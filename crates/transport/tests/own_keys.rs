//! Nodes with keys of their own, on real sockets.

use std::sync::{Arc, Mutex};

use rotamax_base::{Digest, Result};
use rotamax_runtime::{Network, Stream, async_trait};
use rotamax_transport::{Link, Listener, OwnKey, Roster, ServerTls, TcpNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[derive(Default)]
struct Listed(Mutex<Vec<Digest>>);

#[async_trait]
impl Roster for Listed {
    async fn lists(&self, certificate: Digest) -> Result<bool> {
        Ok(self.0.lock().unwrap().contains(&certificate))
    }

    fn knows(&self, _: Digest) -> bool {
        false
    }
}

#[tokio::test]
async fn a_connection_is_used_only_if_the_roster_lists_both_ends() {
    let roster = Arc::new(Listed::default());
    let [server, caller] =
        [(); 2].map(|()| OwnKey::generate(Digest::of(b"a run"), roster.clone()).unwrap());
    let tls = ServerTls::with_own_key(&server).unwrap();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), Some(tls), Link::new(None)).unwrap();
    let address = listener.address().to_string();
    tokio::spawn(listener.run(|mut stream: Stream, _| async move {
        let _ = stream.write_u8(7).await;
        let _ = stream.shutdown().await;
    }));
    let network = TcpNetwork::with_own_key(&caller, Link::new(None)).unwrap();
    let heard_if_listed = async |keys: &[&OwnKey]| {
        *roster.0.lock().unwrap() = Vec::from_iter(keys.iter().map(|it| it.certificate().0));
        network.connect(&address).await.ok()?.read_u8().await.ok()
    };
    assert_eq!(heard_if_listed(&[&server]).await, None);
    assert_eq!(heard_if_listed(&[&caller]).await, None);
    assert_eq!(heard_if_listed(&[&server, &caller]).await, Some(7));

    // The roster is not even asked about a caller who lacks the run's secret.
    let stranger = OwnKey::generate(Digest::of(b"another run"), roster.clone()).unwrap();
    roster.0.lock().unwrap().push(stranger.certificate().0);
    let network = TcpNetwork::with_own_key(&stranger, Link::new(None)).unwrap();
    assert!(network.connect(&address).await.unwrap().read_u8().await.is_err());
}
