//! What it costs to hand on a class block: as frames, and as a gRPC stream over the same TLS.
//! Both ends share one thread, so the time is the processor's. See `journal/transport.md`.
//!
//!     cargo run --release -p rotamax-net --example transport

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use hyper::{client::conn::http2 as client, server::conn::http2 as server};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::bytes::Bytes;
use rotamax_host::{Connection, Network, PIECE_BYTES, Stream};
use rotamax_net::{Credentials, Holder, Link, Listener, ServerTls, TcpNetwork, TokioRuntime};
use tonic::{Request, Response, Streaming};
use tonic_prost::ProstCodec;

const BLOCK_BYTES: usize = 50 * PIECE_BYTES;
const BLOCKS: usize = 200;
const WINDOW_BYTES: u32 = 4 << 20;

#[derive(prost::Message)]
struct Piece {
    #[prost(bytes = "bytes", tag = "1")]
    bytes: Bytes,
    #[prost(fixed32, tag = "2")]
    checksum: u32,
}

fn framed(stream: Stream) -> Connection {
    Connection::new(stream, TokioRuntime::current(), Duration::from_secs(10))
}

async fn receive_frames(stream: Stream) {
    let (mut connection, mut block) = (framed(stream), vec![0; BLOCK_BYTES]);
    while connection.receiver.receive_bytes(&mut block).await.is_ok() {
        connection.reply(Ok(())).await.unwrap();
    }
}

async fn send_frames(stream: Stream, block: Bytes) {
    let mut connection = framed(stream);
    for _ in 0..BLOCKS {
        connection.sender.send_bytes(&block).await.unwrap();
        connection.await_reply::<()>().await.unwrap().unwrap();
    }
}

async fn receive_grpc(stream: Stream) {
    let block = &Arc::new(tokio::sync::Mutex::new(vec![0; BLOCK_BYTES]));
    let service = hyper::service::service_fn(move |request| {
        let block = block.clone();
        let hand_off = tower::service_fn(move |request: Request<Streaming<Piece>>| {
            let block = block.clone();
            async move {
                let mut pieces = request.into_inner();
                for into in block.lock().await.chunks_mut(PIECE_BYTES) {
                    let piece = pieces.next().await.unwrap()?;
                    into.copy_from_slice(&piece.bytes);
                    assert_eq!(crc32fast::hash(into), piece.checksum);
                }
                Ok(Response::new(()))
            }
        });
        async move {
            let mut grpc = tonic::server::Grpc::new(ProstCodec::default());
            Ok::<_, Infallible>(grpc.client_streaming(hand_off, request).await)
        }
    });
    let _ = server::Builder::new(TokioExecutor::new())
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(2 * PIECE_BYTES as u32)
        .serve_connection(TokioIo::new(stream), service)
        .await;
}

async fn send_grpc(stream: Stream, block: Bytes) {
    let handshake = client::handshake(TokioExecutor::new(), TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let service = tower::service_fn(move |request| sender.send_request(request));
    let mut grpc = tonic::client::Grpc::with_origin(service, "https://node".parse().unwrap());
    for _ in 0..BLOCKS {
        let block = block.clone();
        let pieces = stream::iter((0..BLOCK_BYTES).step_by(PIECE_BYTES)).map(move |start| {
            let bytes = block.slice(start..start + PIECE_BYTES);
            Piece { checksum: crc32fast::hash(&bytes), bytes }
        });
        let (path, codec) = ("/Node/HandOff".parse().unwrap(), ProstCodec::<_, ()>::default());
        grpc.client_streaming(Request::new(pieces), path, codec).await.unwrap();
    }
}

async fn measure<F: Future<Output = ()> + Send + 'static>(
    name: &str,
    credentials: Option<&Credentials>,
    link: impl Fn() -> Arc<Link>,
    send: impl AsyncFn(Stream, Bytes),
    receive: fn(Stream) -> F,
) {
    let tls = credentials.map(|credentials| ServerTls::new(credentials).unwrap());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), tls, link()).unwrap();
    let address = listener.address().to_string();
    tokio::spawn(listener.run(move |stream, _| receive(stream)));
    let identity = credentials.map(|credentials| credentials.identity(Holder::Node).unwrap());
    let network = TcpNetwork::new(identity.as_ref(), link()).unwrap();
    let stream = network.connect(&address).await.unwrap();
    let began = Instant::now();
    send(stream, vec![7; BLOCK_BYTES].into()).await;
    let rate = (BLOCKS * BLOCK_BYTES) as f64 / began.elapsed().as_secs_f64();
    println!("{name:24} {:6.0} MB/s {:7.0} Mbit/s", rate / 1e6, rate * 8e-6);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let folder = tempfile::tempdir().unwrap();
    let tls = Some(&Credentials::create(folder.path(), &[]).unwrap());
    let (open, capped) = (|| Link::new(None), || Link::new(Some("625Mbit".parse().unwrap())));
    for _ in 0..3 {
        measure("frames, plain", None, open, send_frames, receive_frames).await;
        measure("frames, TLS", tls, open, send_frames, receive_frames).await;
        measure("gRPC, TLS", tls, open, send_grpc, receive_grpc).await;
    }
    measure("frames, TLS, 625Mbit", tls, capped, send_frames, receive_frames).await;
}
