//! The two ends of one call, each typed by the request, so that they agree on the reply.
//!
//! The caller sends a request, and the peer sends back the reply that the request names. If the
//! caller has bulk bytes to send, it first waits for a *go-ahead*, which says that the peer has
//! room for them. On the wire a reply is `Some(reply)` and a go-ahead is `None`.

use std::{
    marker::PhantomData,
    ops::{Deref, DerefMut},
};

use rotamax_base::{Error, Replies, Result, Variant};

use crate::Connection;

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
    request: PhantomData<fn(R)>,
}

impl<'a, R: Variant> Responder<'a, R> {
    /// For a request that has just been received on this connection.
    pub fn new(connection: &'a mut Connection, _: &R) -> Self {
        Self { connection, request: PhantomData }
    }

    /// Tells the caller to send its bulk bytes.
    pub async fn go_ahead(&mut self) -> Result<()> {
        self.connection.reply(Ok(None::<Replies<R>>)).await
    }

    /// Sends the reply. An error may also be sent in place of a go-ahead.
    pub async fn reply(&mut self, result: Result<R::Reply>) -> Result<()> {
        self.connection.reply(result.map(|reply| Some(R::wrap(reply)))).await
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
