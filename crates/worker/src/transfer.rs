//! Reading and saving objects, here or on a peer, and the peer's side of both.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use futures::{StreamExt, stream::FuturesUnordered};
use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_runtime::{Connection, PIECE_BYTES, Responder};
use rotamax_wire::{
    Destination, Durability, Failure, FencingToken, Located, Object, Peer, Pin, ReadRanges,
    WriteObject,
};

use crate::{
    Node,
    range_reader::RangeReader,
    store::{Traffic, Writer},
};

pub(crate) type Ranges = Vec<(Digest, Range<u64>)>;

pub(crate) fn blame(peer: &Peer, error: Error) -> Failure {
    let unreachable = error.kind == rotamax_base::ErrorKind::Unavailable;
    Failure { peer: unreachable.then(|| peer.name.clone()), ..error.at(&peer.name).into() }
}

/// The same items, starting at a place that is far from that of the fencing tokens issued just
/// before. Tasks that read the same storage nodes would otherwise all queue at the first, then at
/// the second.
pub(crate) fn staggered<T>(items: impl IntoIterator<Item = T>, token: FencingToken) -> Vec<T> {
    const GOLDEN_FRACTION: u64 = 0x9E37_79B9_7F4A_7C15;
    let mut items: Vec<T> = items.into_iter().collect();
    let fraction = token.serial.wrapping_mul(GOLDEN_FRACTION) >> 32;
    let first = (fraction * items.len() as u64) >> 32;
    items.rotate_left(first as usize);
    items
}

impl Node {
    /// Calls `write` for as many candidates as are asked for, and for the next whenever one fails. One
    /// copy is success. `object` names what is written, for the log.
    pub(crate) async fn write_copies<'a, F: Future<Output = Result<(), Failure>>>(
        &self,
        to: &'a Destination,
        object: Object,
        write: impl Fn(&'a Peer) -> F,
    ) -> Result<(), Failure> {
        let attempt = |peer: &'a Peer| {
            let (began, writing) = (self.runtime.now(), write(peer));
            async move {
                writing.await.inspect_err(|failure| {
                    tracing::warn!(
                        "a copy of {:?} was not saved: {}",
                        object.digest,
                        failure.error
                    );
                    self.note_failed_write(&peer.name, began);
                })
            }
        };
        let (mut candidates, now) = (Vec::from_iter(&to.candidates), self.runtime.now());
        candidates.sort_by_key(|peer| self.suspected_peers.has_timed_out(&peer.name, now));
        let mut candidates = candidates.into_iter();
        let mut writes: FuturesUnordered<_> =
            candidates.by_ref().take(to.copies.into()).map(&attempt).collect();
        let mut result = Err(Error::no_capacity("no node has room on its disk").into());
        while let Some(written) = writes.next().await {
            if written.is_err() {
                writes.extend(candidates.next().map(&attempt));
            }
            result = result.or(written);
        }
        result
    }

    /// How many peers one task may be calling, when it wants a little from each of very many.
    /// Such calls are mostly waiting, but each connection has buffers.
    pub(crate) fn calls_at_once(&self) -> usize {
        (self.spec.memory_bytes / (32 << 20)).clamp(8, 32) as usize
    }

    /// Fills `into` with these ranges, end to end. The buffer comes back either way.
    pub(crate) async fn read_ranges(
        &self,
        storage_node: &Peer,
        ranges: Ranges,
        mut into: Buffer,
    ) -> (Buffer, Result<(), Failure>) {
        debug_assert_eq!(
            into.len() as u64,
            ranges.iter().map(|(_, it)| it.end - it.start).sum::<u64>()
        );
        let (into, result) = if storage_node.name == self.spec.peer.name {
            let store = self.store.clone();
            let read = move || {
                let result = RangeReader::new(store, ranges).fill(&mut into);
                (into, result)
            };
            self.runtime.blocking(read).await
        } else {
            let result = self
                .unless_suspected(
                    storage_node,
                    self.read_from_peer(storage_node, ranges, &mut into[..]),
                )
                .await;
            (into, result)
        };
        (into, result.map_err(|error| blame(storage_node, error)))
    }

    async fn read_from_peer(
        &self,
        storage_node: &Peer,
        ranges: Ranges,
        into: &mut [u8],
    ) -> Result<()> {
        let (mut call, ()) = self.dialer.open(&storage_node.address, ReadRanges { ranges }).await?;
        for piece in into.chunks_mut(PIECE_BYTES) {
            call.next_reply().await?;
            call.receiver.receive_bytes(piece).await?;
        }
        call.end();
        Ok(())
    }

    /// Reads part of an object from the first storage node that has it sound, starting with this
    /// node.
    pub(crate) async fn read_part(
        &self,
        from: &Located,
        range: Range<u64>,
        mut into: Buffer,
    ) -> Result<Buffer, Failure> {
        let digest = from.object.digest;
        let here = self.store.find(digest).map(|_| &self.spec.peer);
        let others = from
            .storage_nodes
            .iter()
            .filter(|storage_node| storage_node.name != self.spec.peer.name);
        let mut failure = Failure::from(Error::unavailable("no node that is up has it"));
        for storage_node in here.into_iter().chain(others) {
            match self.read_ranges(storage_node, vec![(digest, range.clone())], into).await {
                (filled, Ok(())) => return Ok(filled),
                (spoilt, Err(this)) => (into, failure) = (spoilt, this),
            }
        }
        Err(Failure {
            input: Some(digest),
            error: failure.error.at(format!("reading {digest:?}")),
            ..failure
        })
    }

    /// Reads a whole object into `into`, and checks its hash.
    pub(crate) async fn fetch_into(
        &self,
        from: &Located,
        mut into: Buffer,
    ) -> Result<Buffer, Failure> {
        let Object { digest, bytes } = from.object;
        into.set_len(bytes as usize);
        let into = self.read_part(from, 0..bytes, into).await?;
        let checked =
            self.runtime.blocking(move || (Digest::of(&into) == digest).then_some(into)).await;
        checked.ok_or_else(|| Failure {
            input: Some(digest),
            ..Error::damaged(format!("{digest:?} does not match its hash")).into()
        })
    }

    pub(crate) async fn fetch(&self, from: &Located) -> Result<Buffer, Failure> {
        self.fetch_into(from, Buffer::zeroed(from.object.bytes as usize)).await
    }

    /// Copies an object to this disk a piece at a time, so it needs no memory to speak of.
    pub(crate) async fn copy_here(
        &self,
        from: &Located,
        durability: Durability,
        token: FencingToken,
    ) -> Result<(), Failure> {
        let Object { digest, bytes } = from.object;
        let _turn = self.store.permit(Traffic::PeerWrite).await;
        let mut failure =
            Failure::from(Error::unavailable(format!("no node that is up has {digest:?}")));
        for storage_node in &from.storage_nodes {
            let mut writer =
                self.begin_write(from.object, durability, Pin::FencingToken(token)).await?;
            let copy = async {
                let request = ReadRanges { ranges: vec![(digest, 0..bytes)] };
                let (mut call, ()) = self.dialer.open(&storage_node.address, request).await?;
                let mut piece = Vec::new();
                for offset in (0..bytes).step_by(PIECE_BYTES) {
                    call.next_reply().await?;
                    (writer, piece) =
                        self.receive_piece(&mut call, bytes - offset, writer, piece).await?;
                }
                call.end();
                Ok(writer)
            };
            match self.unless_suspected(storage_node, copy).await {
                Ok(writer) => return Ok(self.runtime.blocking(move || writer.finish()).await?),
                Err(error) => failure = blame(storage_node, error),
            }
        }
        Err(failure)
    }

    /// Saves to as many candidates as are asked for. One copy is success: the leader counts them
    /// itself, and has more made before it commits.
    pub(crate) async fn save<B>(
        &self,
        bytes: Arc<B>,
        to: &Destination,
        token: FencingToken,
    ) -> Result<Object, Failure>
    where
        B: Deref<Target = [u8]> + Send + Sync + 'static,
    {
        if bytes.len() <= PIECE_BYTES {
            return Ok(self.save_batch(&[&bytes], to, token).await?[0]);
        }
        let hashed = bytes.clone();
        let object = self.runtime.blocking(move || Object::of(&hashed)).await;
        let write = |peer| {
            self.write_to(peer, bytes.clone(), object, to.durability, Pin::FencingToken(token))
        };
        self.write_copies(to, object, write).await.map(|()| object)
    }

    async fn write_to<B>(
        &self,
        peer: &Peer,
        bytes: Arc<B>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<(), Failure>
    where
        B: Deref<Target = [u8]> + Send + Sync + 'static,
    {
        if peer.name == self.spec.peer.name {
            let store = self.store.clone();
            let write =
                move || Writer::create(&store, object, durability, pin)?.write_trusted(&bytes);
            return Ok(self.runtime.blocking(write).await?);
        }
        let send = async {
            let sender = Some(self.spec.peer.clone());
            let request = WriteObject { object, durability, pin, sender };
            let mut call = self.dialer.open_to_send(&peer.address, request).await?;
            call.sender.send_bytes(&bytes).await?;
            call.next_reply().await?;
            call.end();
            Ok(())
        };
        self.unless_suspected(peer, send).await.map_err(|error| blame(peer, error))
    }

    pub(crate) async fn serve_read(
        &self,
        mut connection: Responder<'_, ReadRanges>,
        ranges: Ranges,
        traffic: Traffic,
    ) -> Result<()> {
        let _turn = connection.keep_waiting(self.store.permit(traffic)).await?;
        connection.reply(Ok(())).await?;
        let (mut reader, mut piece) = (RangeReader::new(self.store.clone(), ranges), Vec::new());
        while reader.bytes_left() > 0 {
            piece.resize(reader.bytes_left().min(PIECE_BYTES as u64) as usize, 0);
            let read =
                self.runtime.blocking(move || reader.fill(&mut piece).map(|()| (reader, piece)));
            (reader, piece) = match connection.keep_waiting(read).await? {
                Ok(read) => read,
                Err(error) => return connection.reply(Err(error)).await,
            };
            connection.reply(Ok(())).await?;
            connection.sender.send_bytes(&piece).await?;
        }
        Ok(())
    }

    pub(crate) async fn serve_write(
        &self,
        mut connection: Responder<'_, WriteObject>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<()> {
        if let Pin::FencingToken(token) = pin
            && let Err(fenced) = self.check_writer(token)
        {
            return connection.reply(Err(fenced)).await;
        }
        let traffic =
            if matches!(pin, Pin::Upload(_)) { Traffic::Upload } else { Traffic::PeerWrite };
        let _turn = connection.keep_waiting(self.store.permit(traffic)).await?;
        let mut writer =
            match connection.keep_waiting(self.begin_write(object, durability, pin)).await? {
                Ok(writer) => writer,
                Err(error) => return connection.reply(Err(error)).await,
            };
        connection.go_ahead().await?;
        let mut piece = Vec::new();
        for offset in (0..object.bytes).step_by(PIECE_BYTES) {
            // The sender is not listening now, so the only way to tell it of an error is to hang up.
            (writer, piece) =
                self.receive_piece(&mut connection, object.bytes - offset, writer, piece).await?;
        }
        let finished =
            connection.keep_waiting(self.runtime.blocking(move || writer.finish())).await?;
        connection.reply(finished).await
    }

    /// Refuses a write by a task that an earlier leader started.
    pub(crate) fn check_writer(&self, token: FencingToken) -> Result<()> {
        let term = self.follower.lock().unwrap().term;
        match token.term < term {
            true => Err(self.reject(format!("a write under token {token}"))),
            false => Ok(()),
        }
    }

    async fn begin_write(
        &self,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<Writer> {
        let store = self.store.clone();
        self.runtime.blocking(move || Writer::create(&store, object, durability, pin)).await
    }

    async fn receive_piece(
        &self,
        connection: &mut Connection,
        bytes_left: u64,
        mut writer: Writer,
        mut piece: Vec<u8>,
    ) -> Result<(Writer, Vec<u8>)> {
        piece.resize(bytes_left.min(PIECE_BYTES as u64) as usize, 0);
        connection.receiver.receive_bytes(&mut piece).await?;
        self.runtime.blocking(move || writer.append(&piece).map(|()| (writer, piece))).await
    }
}
