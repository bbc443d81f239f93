//! The two ends of one call, each typed by the request, so that they agree on the reply.
//!
//! The caller sends a request, and the peer sends back the reply that the request names. If the
//! caller has bulk bytes to send, it first waits for a *go-ahead*, which says that the peer has
//! room for them. On the wire a reply is `Some(reply)` and a go-ahead is `None`. While a client's bytes
//! are arriving, the go-ahead is repeated, because the client cannot see how far they have got.

use std::{
    marker::PhantomData,
    ops::{Deref, DerefMut},
    time::Duration,
};

use rotamax_base::{Error, Replies, Result, Variant};

use crate::{Connection, PIECE_BYTES, PROGRESS_INTERVAL, STEP_BYTES};

impl Connection {
    /// Sends a request on a connection that will not be reused, and waits for the reply. The outer
    /// error is the connection's, and the inner one is the peer's.
    pub async fn ask<R: Variant>(&mut self, request: R) -> Result<Result<R::Reply>> {
        self.sender.send(&request.into()).await?;
        Ok(self.await_reply().await?.and_then(expect_reply::<R>))
    }
}

pub(crate) fn expect_reply<R: Variant>(received: Option<Replies<R>>) -> Result<R::Reply> {
    let go_ahead = || Error::damaged(format!("{} got a go-ahead in place of its reply", R::NAME));
    received.ok_or_else(go_ahead).and_then(R::unwrap)
}

pub(crate) fn expect_go_ahead<R: Variant>(received: Option<Replies<R>>) -> Result<()> {
    match received {
        None => Ok(()),
        Some(_) => Err(Error::damaged(format!("{} got a reply in place of a go-ahead", R::NAME))),
    }
}

/// The serving end of a call: a connection on which only the reply to an `R` can be sent.
pub struct Responder<'a, R> {
    connection: &'a mut Connection,
    /// When the last go-ahead was sent.
    go_ahead_at: Duration,
    request: PhantomData<fn(R)>,
}

impl<'a, R: Variant> Responder<'a, R> {
    /// For a request that has just been received on this connection.
    pub fn new(connection: &'a mut Connection, _: &R) -> Self {
        Self { connection, go_ahead_at: Duration::ZERO, request: PhantomData }
    }

    /// Tells the caller to send its bulk bytes.
    pub async fn go_ahead(&mut self) -> Result<()> {
        self.go_ahead_at = self.connection.now();
        self.connection.reply(Ok(None::<Replies<R>>)).await
    }

    /// Fills `into` with the bulk bytes of a client, whose link may be slow. The client must use
    /// [`Call::send_and_await_reply`](crate::Call::send_and_await_reply).
    pub async fn receive_from_client(&mut self, into: &mut [u8]) -> Result<()> {
        for piece in into.chunks_mut(PIECE_BYTES) {
            for step in piece.chunks_mut(STEP_BYTES) {
                self.connection.receiver.receive_step(step).await?;
                let is_due = self.connection.now() >= self.go_ahead_at + PROGRESS_INTERVAL;
                if is_due && step.len() == STEP_BYTES {
                    self.go_ahead().await?;
                }
            }
            self.connection.receiver.end_piece(piece).await?;
        }
        Ok(())
    }

    /// Sends the reply. An error may also be sent in place of a go-ahead.
    pub async fn reply(&mut self, result: Result<R::Reply>) -> Result<()> {
        self.connection.reply(result.map(|reply| Some(R::wrap(reply)))).await
    }

    /// Like [`Self::reply`], but the reply shares a write with whatever is sent next.
    pub fn reply_with_next_write(&mut self, reply: R::Reply) -> Result<()> {
        self.connection.sender.queue_reply(Some(R::wrap(reply)))
    }

    /// Sends the reply as [`Connection::reply_in_turns`] does.
    pub async fn reply_in_turns<F: Future>(
        &mut self,
        reply: R::Reply,
        take_turn: impl Fn() -> F,
    ) -> Result<()> {
        self.connection.reply_in_turns(Ok(Some(R::wrap(reply))), take_turn).await
    }
}

impl<R> Deref for Responder<'_, R> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.connection
    }
}

impl<R> DerefMut for Responder<'_, R> {
    fn deref_mut(&mut self) -> &mut Connection {
        self.connection
    }
}
