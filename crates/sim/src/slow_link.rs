//! A client's link that is steady but slow.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::Result;
use rotamax_runtime::{Network, Runtime, Stream, async_trait};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::world::{
    executor::Process,
    network::{CLIENTS, Interface, PACKET_BYTES},
};

/// A connection's buffer takes this much before the link has carried any of it.
const BUFFER_BYTES: usize = 256 << 10;

/// The clients' network, behind one link that all their connections share.
pub(crate) struct SlowLink {
    bytes_per_second: u64,
    /// For each direction, when it will have carried the packets that it has been given.
    busy_until: [Arc<Mutex<Duration>>; 2],
}

impl SlowLink {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, busy_until: Default::default() }
    }

    /// Starts a task that carries one direction of a connection.
    fn carry(
        &self,
        direction: usize,
        mut from: impl AsyncRead + Send + Unpin + 'static,
        mut to: impl AsyncWrite + Send + Unpin + 'static,
    ) {
        let (busy_until, rate) = (self.busy_until[direction].clone(), self.bytes_per_second);
        Process::WORLD.spawn_boxed(Box::pin(async move {
            let mut packet = [0; PACKET_BYTES];
            while let Ok(bytes @ 1..) = from.read(&mut packet).await {
                let now = Process::WORLD.now();
                let wait = {
                    let mut until = busy_until.lock().unwrap();
                    *until = now.max(*until) + Duration::from_secs_f64(bytes as f64 / rate as f64);
                    *until - now
                };
                Process::WORLD.sleep(wait).await;
                if to.write_all(&packet[..bytes]).await.is_err() {
                    break;
                }
            }
            let _ = to.shutdown().await;
        }));
    }
}

#[async_trait]
impl Network for SlowLink {
    async fn connect(&self, address: &str) -> Result<Stream> {
        let (from_node, to_node) = tokio::io::split(Interface(CLIENTS).connect(address).await?);
        let (near, far) = tokio::io::duplex(BUFFER_BYTES);
        let (from_client, to_client) = tokio::io::split(far);
        self.carry(0, from_client, to_node);
        self.carry(1, from_node, to_client);
        Ok(Box::new(near))
    }

    async fn is_refused(&self, address: &str) -> bool {
        Interface(CLIENTS).is_refused(address).await
    }
}
