//! A caller's first message is a handshake that gives its protocol version, and the node that it means to
//! call. It travels with the first request, so it costs no round trip.
//!
//! The frame, the handshake and the encoding of a reply
//! that is a `BadInput` error must never change: they are how two versions refuse each other.

use std::time::Duration;

use rotamax_base::{Digest, Error, FormatVersion, Result};

use super::{Connection, append_frame};

/// The handshake is these bytes, the protocol's version, and optionally a byte for the link and a hash of
/// the callee's name. Every release ignores the bytes after the version that it does not know.
const HANDSHAKE_MAGIC: [u8; 7] = *b"rotamax";
/// This byte follows the version if the caller's link may be slow.
const SLOW_LINK: u8 = 1;
const MAX_HANDSHAKE_BYTES: usize = 64;
/// The protocol version that is assumed for a caller that sends no handshake.
const UNNUMBERED_VERSION: u32 = 1;
/// The number that release 0.3.0 sends for its version, which is 3.
const VERSION_3_AS_SENT: u32 = 2003;

/// What a caller's handshake says, besides its version.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    /// Whether the caller says that its link may be slow.
    pub may_be_slow: bool,
}

impl Connection {
    /// Does the caller's side of the handshake. Call it before sending anything. `callee` is the name of
    /// the node that must answer, if it matters. `may_be_slow` says that the caller's link may be slow:
    /// without TLS, nothing else tells a node that the caller is a client.
    pub fn offer_handshake(
        &mut self,
        protocol: FormatVersion,
        callee: Option<&str>,
        may_be_slow: bool,
    ) {
        let link = if may_be_slow { SLOW_LINK } else { 0 };
        let handshake = (HANDSHAKE_MAGIC, protocol.number(), link, callee.map(hash_of_name));
        self.sender.unsent = append_frame(Vec::new(), &handshake).expect("a handshake is small");
    }

    /// Does the server's side of the handshake, and waits up to `failure_timeout` for the caller to
    /// begin. A caller with another version is told both versions, in the reply to its first
    /// request. One who has asked for another node than `own_name` is told that its node is unavailable.
    pub async fn accept_handshake(
        &mut self,
        protocol: FormatVersion,
        own_name: &str,
        failure_timeout: Duration,
    ) -> Result<Handshake> {
        let frame = self.receiver.receive_header(failure_timeout).await?;
        let is_checked = frame.bytes <= MAX_HANDSHAKE_BYTES;
        let body = match is_checked {
            true => self.receiver.receive_body(frame).await?,
            false => self.receiver.skip_rest(frame).await.map(|()| Vec::new())?,
        };
        let (version, rest) = match postcard::take_from_bytes(&body) {
            Ok(((HANDSHAKE_MAGIC, VERSION_3_AS_SENT), rest)) => (3, rest),
            Ok(((HANDSHAKE_MAGIC, version), rest)) => (version, rest),
            _ => (UNNUMBERED_VERSION, &[][..]),
        };
        let callee = postcard::from_bytes::<(u8, Option<[u8; 32]>)>(rest).ok().and_then(|it| it.1);
        let refusal = match protocol.check(version) {
            Err(refusal) => refusal.at(FormatVersion::REFUSED),
            Ok(()) if callee.is_some_and(|it| it != hash_of_name(own_name)) => {
                Error::unavailable(format!("another node, {own_name}, answers at this address"))
            }
            Ok(()) => return Ok(Handshake { may_be_slow: rest.first() == Some(&SLOW_LINK) }),
        };
        // A frame whose checksum was skipped may be a handshake with a damaged length, so the caller may try again.
        let refusal = if is_checked { refusal } else { Error::unavailable(refusal) };
        self.reply::<()>(Err(refusal.clone())).await?;
        // Closing a socket that has unread bytes resets it, and the caller could lose the refusal.
        if let Ok(request) = self.receiver.receive_header(self.receiver.timeout.limit).await {
            let _ = self.receiver.skip_rest(request).await;
        }
        Err(refusal)
    }
}

/// A name may be longer than a handshake.
fn hash_of_name(name: &str) -> [u8; 32] {
    Digest::of(name.as_bytes()).0
}
