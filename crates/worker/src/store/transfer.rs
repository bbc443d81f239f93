//! Moves objects between this node's disk and a connection, one piece at a time, so that a
//! transfer takes little memory however large its objects are.

use std::sync::Arc;

use rotamax_base::{Buffer, Result};
use rotamax_runtime::{Connection, PIECE_BYTES, Responder};
use rotamax_wire::{Durability, FencingToken, Object, Pin, ReadRanges, WriteBatch, WriteObject};

use super::{
    Batch, ObjectStore, Traffic, Writer,
    range_reader::{RangeReader, Ranges},
};
use crate::call::{CallError, Served, reply_with, wait_for};

impl ObjectStore {
    /// Reads these ranges of the objects on this disk, and returns their bytes end to end.
    pub async fn read_ranges(self: &Arc<Self>, ranges: Ranges) -> Result<Buffer> {
        let mut reader = RangeReader::new(self.clone(), ranges);
        let mut bytes = Buffer::with_any_contents(reader.bytes_left() as usize);
        self.runtime.blocking(move || reader.fill(&mut bytes).map(|()| bytes)).await
    }

    /// Serves [`ReadRanges`]. A reply goes before each piece, so that any piece can be refused.
    pub async fn serve_read(
        self: &Arc<Self>,
        mut connection: Responder<'_, ReadRanges>,
        ranges: Ranges,
        traffic: Traffic,
    ) -> Served {
        let _permit = connection.keep_waiting(self.permit(traffic)).await?;
        let (mut reader, mut piece) = (RangeReader::new(self.clone(), ranges), Vec::new());
        if reader.bytes_left() == 0 {
            return Ok(connection.reply(Ok(())).await?);
        }
        connection.reply_with_next_write(())?;
        while reader.bytes_left() > 0 {
            piece.resize(reader.bytes_left().min(PIECE_BYTES as u64) as usize, 0);
            let is_in_memory = reader.has_in_memory(piece.len() as u64);
            let read = move || reader.fill(&mut piece).map(|()| (reader, piece));
            (reader, piece) = match is_in_memory {
                true => read().map_err(CallError::Refused)?,
                false => wait_for(&mut connection, self.runtime.blocking(read)).await?,
            };
            connection.reply_with_next_write(())?;
            connection.sender.send_bytes(&piece).await?;
        }
        Ok(())
    }

    /// Serves [`WriteObject`]. The caller must have checked that the sender may write.
    pub async fn serve_write(
        self: &Arc<Self>,
        mut connection: Responder<'_, WriteObject>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Served {
        let traffic =
            if matches!(pin, Pin::Upload(_)) { Traffic::Upload } else { Traffic::PeerWrite };
        let _permit = connection.keep_waiting(self.permit(traffic)).await?;
        let mut writer =
            wait_for(&mut connection, self.begin_write(object, durability, pin)).await?;
        connection.go_ahead().await?;
        let mut piece = Vec::new();
        for offset in (0..object.bytes).step_by(PIECE_BYTES) {
            // The sender has more to send, so an error here closes the connection.
            let bytes_left = object.bytes - offset;
            (writer, piece) = if matches!(pin, Pin::Upload(_)) {
                piece.resize(bytes_left.min(PIECE_BYTES as u64) as usize, 0);
                connection.receive_from_client(&mut piece).await?;
                self.append_keeping(writer, piece).await?
            } else {
                self.receive_piece(&mut connection, bytes_left, writer, piece).await?
            };
        }
        reply_with(&mut connection, self.runtime.blocking(move || writer.finish())).await
    }

    /// Serves [`WriteBatch`]. The caller must have checked that the sender may write.
    pub async fn serve_write_batch(
        self: &Arc<Self>,
        mut connection: Responder<'_, WriteBatch>,
        objects: Vec<Object>,
        durability: Durability,
        token: FencingToken,
    ) -> Served {
        let _permit = connection.keep_waiting(self.permit(Traffic::PeerWrite)).await?;
        connection.go_ahead().await?;
        let mut bytes = vec![0; Object::total_bytes(&objects) as usize];
        connection.receiver.receive_bytes(&mut bytes).await?;
        let (bytes, pin) = (Arc::new(bytes), Pin::FencingToken(token));
        let batch = Batch { objects, bytes, is_trusted: false, durability, pin };
        reply_with(&mut connection, self.write_batch(batch)).await
    }

    /// Sets disk aside for a new copy, and creates its file.
    pub async fn begin_write(
        self: &Arc<Self>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<Writer> {
        let store = self.clone();
        self.runtime.blocking(move || Writer::create(&store, object, durability, pin)).await
    }

    /// Does [`Writer::append`] on a disk thread.
    pub async fn append(&self, mut writer: Writer, piece: Vec<u8>) -> Result<Writer> {
        self.runtime.blocking(move || writer.append(&piece).map(|()| writer)).await
    }

    /// Does [`Writer::finish`] on a disk thread.
    pub async fn finish_write(&self, writer: Writer) -> Result<()> {
        self.runtime.blocking(move || writer.finish()).await
    }

    /// Receives the next piece of an object into the buffer `piece`, and appends it to `writer`.
    /// Both go to a disk thread, and are returned for the next call.
    pub async fn receive_piece(
        &self,
        connection: &mut Connection,
        bytes_left: u64,
        writer: Writer,
        mut piece: Vec<u8>,
    ) -> Result<(Writer, Vec<u8>)> {
        piece.resize(bytes_left.min(PIECE_BYTES as u64) as usize, 0);
        connection.receiver.receive_bytes(&mut piece).await?;
        self.append_keeping(writer, piece).await
    }

    /// Like [`Self::append`], but gives the buffer back.
    async fn append_keeping(
        &self,
        mut writer: Writer,
        piece: Vec<u8>,
    ) -> Result<(Writer, Vec<u8>)> {
        self.runtime.blocking(move || writer.append(&piece).map(|()| (writer, piece))).await
    }
}
