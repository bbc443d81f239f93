//! Real sockets on loopback: who gets in, what strangers can do, and whether a rate limit holds.

use std::{
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use rotamax_base::Caller;
use rotamax_runtime::{Connection, Network, PIECE_BYTES, Runtime, Stream};
use rotamax_transport::{
    ConnectionFile, Credentials, Identity, Link, Listener, Role, ServerTls, Standing, TcpNetwork,
    TokioRuntime,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::TcpStream,
    time::{Instant, timeout},
};

fn credentials() -> (TempDir, Credentials) {
    let folder = tempfile::tempdir().unwrap();
    let credentials = Credentials::create(folder.path(), &[]).unwrap();
    (folder, credentials)
}

/// Says whether the caller is a node, then reads counted runs of bytes and acknowledges each.
fn serve(credentials: &Credentials, link: Arc<Link>) -> String {
    let tls = ServerTls::new(credentials).unwrap();
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), Some(tls), link).unwrap();
    let address = listener.address().to_string();
    tokio::spawn(listener.run(|mut stream, role| async move {
        let mut answer = u8::from(role == Caller::Node);
        while stream.write_u8(answer).await.is_ok() && stream.flush().await.is_ok() {
            let Ok(length) = stream.read_u32().await else { return };
            let mut bytes = vec![0; length as usize];
            stream.read_exact(&mut bytes).await.unwrap();
            answer = u8::from(bytes == pattern(length));
        }
    }));
    address
}

fn pattern(length: u32) -> Vec<u8> {
    (0..length).map(|i| (i % 251) as u8).collect()
}

async fn call(identity: &Identity, link: Arc<Link>, address: &str) -> Option<(Stream, bool)> {
    let network = TcpNetwork::new(Some(identity), link).unwrap();
    let mut stream = network.connect(address).await.ok()?;
    let is_node = stream.read_u8().await.ok()? == 1;
    Some((stream, is_node))
}

/// Returns the first record that a real caller sends.
async fn greeting(identity: &Identity) -> Vec<u8> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let hear = async { first_record(&mut listener.accept().await.unwrap().0).await };
    tokio::join!(hear, call(identity, Link::new(None), &address)).0
}

async fn first_record(stream: &mut TcpStream) -> Vec<u8> {
    let mut record = vec![0; 5];
    stream.read_exact(&mut record).await.unwrap();
    record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
    stream.read_exact(&mut record[5..]).await.unwrap();
    record
}

/// Returns a valid greeting that differs for each number, and whose pass is not valid.
fn forged(greeting: &[u8], number: u32) -> Vec<u8> {
    let mark = greeting.windows(12).position(|bytes| bytes == b"rotamax pass").unwrap();
    let mut forged = greeting.to_vec();
    forged[mark + 13..][..8].copy_from_slice(&u64::from(number).to_le_bytes());
    forged
}

async fn send(stream: &mut Stream, length: u32) {
    stream.write_u32(length).await.unwrap();
    stream.write_all(&pattern(length)).await.unwrap();
    stream.flush().await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 1, "the bytes changed");
}

#[tokio::test]
async fn nodes_and_clients_are_told_apart_and_others_are_refused() {
    let ((_a, ours), (_b, theirs)) = (credentials(), credentials());
    let address = serve(&ours, Link::new(None));
    let role = async |identity| call(&identity, Link::new(None), &address).await.map(|c| c.1);

    let node = ours.identity(Role::Node).unwrap();
    let stranger = theirs.identity(Role::Node).unwrap();
    assert_eq!(role(node.clone()).await, Some(true));
    assert_eq!(role(ours.identity(Role::Client).unwrap()).await, Some(false));
    assert_eq!(
        role(Identity { authority: node.authority.clone(), ..stranger.clone() }).await,
        None
    );
    // And a caller does not talk to a node that it has no reason to trust.
    assert_eq!(role(Identity { authority: stranger.authority, ..node }).await, None);
}

#[tokio::test]
async fn garbage_and_a_crowd_of_silent_callers_keep_nobody_out() {
    let (_folder, ours) = credentials();
    let address = serve(&ours, Link::new(None));
    let mut garbage = TcpStream::connect(&address).await.unwrap();
    let _ = garbage.write_all(&pattern(100_000)).await;
    let hung_up = timeout(Duration::from_secs(5), garbage.read_to_end(&mut Vec::new())).await;
    assert!(hung_up.is_ok());

    let client = ours.identity(Role::Client).unwrap();
    let (greeting, mut crowd) = (greeting(&client).await, Vec::new());
    for number in 0..400 {
        let mut caller = TcpStream::connect(&address).await.unwrap();
        // Nothing follows the greeting, so a handshake begins and stalls.
        caller.write_all(&forged(&greeting, number)).await.unwrap();
        crowd.push(caller);
    }
    let admitted = timeout(Duration::from_secs(5), call(&client, Link::new(None), &address)).await;
    assert!(admitted.unwrap().is_some());
    let oldest = timeout(Duration::from_secs(1), crowd[0].read_to_end(&mut Vec::new())).await;
    assert!(oldest.is_ok(), "the oldest has not given way");
}

/// To the listener, a caller who has sent a greeting and no more is one whose answer is on its way.
#[tokio::test]
async fn a_far_caller_keeps_its_place_while_strangers_replay_greetings() {
    let (_folder, ours) = credentials();
    let client = ours.identity(Role::Client).unwrap();
    let (own, overheard) = (greeting(&client).await, greeting(&client).await);
    // A caller without a pass, such as a browser, is safe from copies and from other addresses.
    let without_pass = forged(&own, u32::MAX);
    for (first, is_copied, addresses) in [
        (&own, false, 1..2),
        (&own, false, 1..255),
        (&without_pass, true, 1..2),
        (&without_pass, false, 2..3),
    ] {
        let address = serve(&ours, Link::new(None)).parse().unwrap();
        let greet = async |from: u8, bytes: &[u8]| {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, from], 0).into()).unwrap();
            let mut caller = socket.connect(address).await.unwrap();
            caller.write_all(bytes).await.unwrap();
            caller
        };
        let (mut far, mut crowd) = (greet(1, first).await, Vec::new());
        far.read_u8().await.unwrap();
        for (number, from) in (0..300).zip(addresses.cycle()) {
            let bytes = if is_copied { overheard.clone() } else { forged(&overheard, number) };
            crowd.push(greet(from, &bytes).await);
        }
        let closed = timeout(Duration::from_secs(1), far.read_to_end(&mut Vec::new())).await;
        assert!(closed.is_err(), "the handshake was aborted");
    }
}

/// Serves callers as a node does that has revoked `eve`.
fn serve_all_but_eve(tls: ServerTls) -> String {
    let standing = |caller: &Caller| match caller {
        Caller::Node => Standing::Node,
        _ if caller.name() == "eve" => Standing::Stranger,
        _ => Standing::User,
    };
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), Some(tls), Link::new(None));
    let listener = listener.unwrap().limiting_clients(512, standing);
    let address = listener.address().to_string();
    tokio::spawn(listener.run(|mut stream, _| async move {
        let _ = stream.write_u8(0).await.and(stream.flush().await);
    }));
    address
}

fn users<const N: usize>(credentials: &Credentials, names: [&str; N]) -> [Identity; N] {
    names.map(|name| credentials.issue_user(name, Duration::from_secs(600)).unwrap())
}

/// Sends a greeting, and nothing after it.
async fn greet(address: &str, bytes: &[u8]) -> TcpStream {
    let mut caller = TcpStream::connect(address).await.unwrap();
    caller.write_all(bytes).await.unwrap();
    caller
}

/// Returns so many real greetings, from each of these callers in turn.
async fn greetings(identities: &[&Identity], count: usize) -> Vec<Vec<u8>> {
    join_all(identities.iter().cycle().take(count).map(|it| greeting(it))).await
}

async fn greet_all(address: &str, greetings: &[Vec<u8>]) -> Vec<TcpStream> {
    join_all(greetings.iter().map(|bytes| greet(address, bytes))).await
}

async fn is_cut_off(mut caller: TcpStream) -> bool {
    timeout(Duration::from_secs(1), caller.read_to_end(&mut Vec::new())).await.is_ok()
}

#[tokio::test]
async fn a_far_caller_keeps_its_place_while_a_revoked_or_hostile_user_sends_greetings() {
    let ((_a, ours), (_b, theirs)) = (credentials(), credentials());
    let [ann, bob, eve] = &users(&ours, ["ann", "bob", "eve"]);
    let node = &ours.identity(Role::Node).unwrap();
    let [false_ann] = users(&theirs, ["ann"]);
    let false_ann = &Identity { authority: ann.authority.clone(), ..false_ann };
    for (far, attackers) in
        [(ann, &[eve][..]), (node, &[eve]), (ann, &[bob]), (node, &[ann, bob]), (ann, &[false_ann])]
    {
        let address = serve_all_but_eve(ServerTls::new(&ours).unwrap());
        let crowd = greetings(attackers, 300).await;
        let mut far = greet(&address, &greeting(far).await).await;
        far.read_u8().await.unwrap();
        let _crowd = greet_all(&address, &crowd).await;
        assert!(!is_cut_off(far).await, "the handshake was aborted");
    }
}

/// The handshakes then never count as stalled, and each could keep its place for ten seconds.
#[tokio::test]
async fn a_user_who_finishes_some_handshakes_cannot_keep_all_the_other_places() {
    let (_folder, ours) = credentials();
    let [ann, bob, eve] = users(&ours, ["ann", "bob", "eve"]);
    let node = ours.identity(Role::Node).unwrap();
    for (honest, attacker) in [(&ann, &eve), (&ann, &bob), (&node, &bob)] {
        let address = serve_all_but_eve(ServerTls::new(&ours).unwrap());
        let (crowd, own) = (greetings(&[attacker], 300).await, greetings(&[honest], 100).await);
        // Each of these has begun its handshake, which goes on once its relay is run.
        let mut held = Vec::new();
        for _ in 0..60 {
            let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (attacker, via) = (attacker.clone(), relay.local_addr().unwrap().to_string());
            tokio::spawn(async move { call(&attacker, Link::new(None), &via).await });
            let (mut near, _) = relay.accept().await.unwrap();
            let far = greet(&address, &first_record(&mut near).await).await;
            far.readable().await.unwrap();
            held.push((near, far));
        }
        let _crowd = greet_all(&address, &crowd).await;
        let finish_one_by_one = async {
            for (mut near, mut far) in held {
                let relay = async move { copy_bidirectional(&mut near, &mut far).await };
                tokio::spawn(relay);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let take_more_places = async {
            for place in &mut greet_all(&address, &own).await {
                place.read_u8().await.expect("the greeting is answered");
            }
        };
        tokio::select! {
            () = finish_one_by_one => panic!("the honest caller had to wait for the attacker"),
            () = take_more_places => {}
        }
    }
}

#[tokio::test]
async fn a_cap_is_shared_by_all_connections_and_starves_no_heartbeat() {
    let (_folder, ours) = credentials();
    let node = ours.identity(Role::Node).unwrap();
    let capped = || Link::new(Some("32Mbit".parse().unwrap()));
    for (sender, receiver) in [(capped(), Link::new(None)), (Link::new(None), capped())] {
        let address = serve(&ours, receiver);
        let connect = async || call(&node, sender.clone(), &address).await.unwrap().0;
        let started = Instant::now();
        let bulk = join_all((0..4).map(|_| async { send(&mut connect().await, 2_000_000).await }));
        let heartbeats = async {
            let mut stream = connect().await;
            for _ in 0..10 {
                send(&mut stream, 100).await;
            }
        };
        tokio::pin!(bulk);
        tokio::select! {
            _ = &mut bulk => panic!("the heartbeats waited for the bulk"),
            () = heartbeats => drop(bulk.await),
        }
        // 8 MB at 4 MB/s.
        assert!(started.elapsed() > Duration::from_millis(1980), "{:?}", started.elapsed());
        assert!((8_000_000..8_100_000).contains(&sender.sent_bytes()));
    }
}

/// The limit on a stranger's bytes once counted these, and cut the connection.
#[tokio::test]
async fn a_big_request_may_follow_the_handshake_at_once() {
    let (_folder, ours) = credentials();
    let address = serve(&ours, Link::new(None));
    let network = TcpNetwork::new(Some(&ours.identity(Role::Node).unwrap()), Link::new(None));
    let mut stream = network.unwrap().connect(&address).await.unwrap();
    // What `send` takes for the acknowledgement is the greeting, and the real one follows.
    send(&mut stream, 100_000).await;
    assert_eq!(stream.read_u8().await.unwrap(), 1);
}

/// A new leader sees this. Ending the oldest handshakes by age alone once let almost nobody in.
#[tokio::test]
async fn a_crowd_of_honest_callers_all_get_in_to_a_busy_node() {
    let (_folder, ours) = credentials();
    let address = serve(&ours, Link::new(None));
    let busy = tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(50));
            tokio::task::yield_now().await;
        }
    });
    let node = ours.identity(Role::Node).unwrap();
    let calls = join_all((0..400).map(|_| call(&node, Link::new(None), &address))).await;
    busy.abort();
    assert_eq!(calls.iter().flatten().count(), 400);
}

#[tokio::test]
async fn an_answer_that_is_too_big_to_send_is_explained() {
    let (near, far) = tokio::io::duplex(4096);
    let [mut asker, mut answerer] = [near, far]
        .map(|end| Connection::new(Box::new(end), TokioRuntime::current(), Duration::from_secs(5)));
    answerer.reply(Ok("x".repeat(rotamax_runtime::MAX_FRAME_BYTES + 1))).await.unwrap();
    let refusal = asker.await_reply::<String>().await.unwrap().unwrap_err();
    assert!(refusal.message.contains("too big"), "{refusal}");
}

#[tokio::test]
async fn byte_strings_that_are_sent_together_are_received_one_by_one() {
    let (near, far) = tokio::io::duplex(4099);
    let [mut near, mut far] = [near, far]
        .map(|end| Connection::new(Box::new(end), TokioRuntime::current(), Duration::from_secs(5)));
    let piece = PIECE_BYTES as u32;
    let strings = [1, 0, 70_000, 70_001, piece, 2 * piece + 5, 3].map(pattern);
    let slices = strings.each_ref().map(Vec::as_slice);
    let receive = async {
        for sent in &strings {
            let mut received = vec![0; sent.len()];
            far.receiver.receive_bytes(&mut received).await?;
            assert!(received == *sent, "the string of {} bytes was changed", sent.len());
        }
        Ok(())
    };
    tokio::try_join!(near.sender.send_byte_strings(&slices), receive).unwrap();
}

/// Keeps a connection open that has sent `bytes`, and opens another whenever it is closed.
async fn squat(address: String, bytes: &'static [u8]) {
    loop {
        let Ok(mut stream) = TcpStream::connect(&address).await else { continue };
        let _ = stream.write_all(bytes).await;
        let _ = stream.read_u8().await;
    }
}

/// If they did, the listener could accept only as fast as it aborts them, and an honest caller would
/// wait in the kernel's queue behind thousands.
#[tokio::test]
async fn idle_sockets_take_no_place_among_the_handshakes() {
    let (_folder, ours) = credentials();
    let address = serve(&ours, Link::new(None));
    let client = ours.identity(Role::Client).unwrap();
    let mut early = TcpStream::connect(&address).await.unwrap();
    for bytes in [&[][..], &[0x16], &[0x16, 3, 1, 0, 200, 1]].repeat(100) {
        tokio::spawn(squat(address.clone(), bytes));
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(call(&client, Link::new(None), &address).await.is_some());
    let waiting = timeout(Duration::from_millis(100), early.read_u8()).await;
    assert!(waiting.is_err(), "a connection was closed to make room");
}

#[tokio::test]
async fn a_user_who_holds_every_place_gives_one_up_to_another() {
    let (_folder, ours) = credentials();
    let tls = ServerTls::new(&ours).unwrap();
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), Some(tls), Link::new(None));
    let listener = listener.unwrap().limiting_clients(8, |_| Standing::User);
    let address = listener.address().to_string();
    tokio::spawn(listener.run(|mut stream, _| async move {
        stream.write_u8(0).await.unwrap();
        stream.flush().await.unwrap();
        std::future::pending::<()>().await;
    }));
    let [ann, bob] =
        ["ann", "bob"].map(|it| ours.issue_user(it, Duration::from_secs(600)).unwrap());
    let held = join_all((0..20).map(|_| call(&bob, Link::new(None), &address))).await;
    assert_eq!(held.iter().flatten().count(), 8);
    assert!(call(&ann, Link::new(None), &address).await.is_some());
}

/// Returns the size of the packets in which a long answer reaches this caller. On loopback, each burst
/// is one packet.
async fn burst_bytes(credentials: Option<&Credentials>) -> u32 {
    const ANSWER_BYTES: u32 = 16 << 20;
    let tls = credentials.map(|it| ServerTls::new(it).unwrap());
    let any_port = "127.0.0.1:0".parse().unwrap();
    let listener = Listener::bind(any_port, tls, Link::new(None)).unwrap();
    let node_address = listener.address().to_string();
    tokio::spawn(listener.run(|mut stream, _| async move {
        stream.write_all(&pattern(ANSWER_BYTES)).await.unwrap();
        stream.flush().await.unwrap();
        std::future::pending().await
    }));

    // The call goes through a relay, whose socket the test can ask.
    let relay = tokio::net::TcpListener::bind(any_port).await.unwrap();
    let relay_address = relay.local_addr().unwrap().to_string();
    let mut to_node = TcpStream::connect(node_address).await.unwrap();
    let descriptor = to_node.as_raw_fd();
    let pass_on = async {
        let (mut to_caller, _) = relay.accept().await.unwrap();
        copy_bidirectional(&mut to_caller, &mut to_node).await
    };
    let read_answer = async {
        let identity = credentials.map(|it| it.identity(Role::Client).unwrap());
        let network = TcpNetwork::new(identity.as_ref(), Link::new(None)).unwrap();
        let mut stream = network.connect(&relay_address).await.unwrap();
        let (mut piece, mut longest) = (vec![0; 64 << 10], 0);
        for _ in 1..ANSWER_BYTES as usize / piece.len() {
            stream.read_exact(&mut piece).await.unwrap();
            longest = longest.max(received_packet_bytes(descriptor));
        }
        longest
    };
    tokio::select! {
        ended = pass_on => panic!("the relay ended: {ended:?}"),
        longest = read_answer => longest,
    }
}

fn received_packet_bytes(socket: RawFd) -> u32 {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: zeros are a valid `tcp_info`, and the call writes at most `length` bytes to it.
    unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let place = (&raw mut info).cast();
        assert_eq!(libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, place, &mut length), 0);
        info.tcpi_rcv_mss
    }
}

#[tokio::test]
async fn a_client_sends_in_short_bursts() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let network = ConnectionFile { nodes: Vec::new(), tls: None }.network().unwrap();
    let send = async {
        let mut stream = network.connect(&address).await.unwrap();
        stream.write_all(&pattern(16 << 20)).await.unwrap();
    };
    let receive = async {
        let (mut piece, mut longest) = (vec![0; 64 << 10], 0);
        // On a busy machine the client may connect twice, and close one of the connections.
        while longest == 0 {
            let (mut stream, _) = listener.accept().await.unwrap();
            while stream.read(&mut piece).await.is_ok_and(|bytes| bytes > 0) {
                longest = longest.max(received_packet_bytes(stream.as_raw_fd()));
            }
        }
        longest
    };
    let ((), bytes) = tokio::join!(send, receive);
    assert!(bytes <= 24 << 10, "a burst had {bytes} bytes");
}

#[test]
fn work_that_hangs_apart_takes_no_thread_of_the_shared_pool() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let runtime: Arc<dyn Runtime> = TokioRuntime::current();
        let (_end, ended) = std::sync::mpsc::channel::<()>();
        let _hanging = runtime.blocking_apart(move || ended.recv()).unwrap();
        timeout(Duration::from_secs(30), runtime.blocking(|| ())).await.expect("the pool is free");
    });
}

/// A slow link's queue drops a burst that is longer than it, however often that is sent again.
#[tokio::test]
async fn a_node_answers_a_client_in_short_bursts() {
    let (_folder, credentials) = credentials();
    let bytes = burst_bytes(Some(&credentials)).await;
    assert!(bytes <= 8 << 10, "a burst had {bytes} bytes");
}

#[tokio::test]
async fn a_node_without_tls_answers_in_short_bursts() {
    let bytes = burst_bytes(None).await;
    assert!(bytes <= 8 << 10, "a burst had {bytes} bytes");
}
