//! A caller's first message is a handshake that gives its protocol version. It travels with the
//! first request, so it costs no round trip. The frame, the handshake and the encoding of a reply
//! that is a `BadInput` error must never change: they are how two versions refuse each other.

use std::time::Duration;

use rotamax_base::{Error, FormatVersion, Result};

use super::{Connection, append_frame};

/// The handshake is these bytes, the protocol's version, and an optional byte for the link. Every
/// release ignores the bytes after the version that it does not know.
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
    /// Does the caller's side of the handshake. Call it before sending anything.
    pub fn offer_version(&mut self, protocol: FormatVersion) {
        self.offer(protocol, 0);
    }

    /// Like [`Self::offer_version`], and also says that the caller's link may be slow. Without TLS,
    /// nothing else tells a node that the caller is a client.
    pub(crate) fn offer_version_over_slow_link(&mut self, protocol: FormatVersion) {
        self.offer(protocol, SLOW_LINK);
    }

    fn offer(&mut self, protocol: FormatVersion, link: u8) {
        let handshake = (HANDSHAKE_MAGIC, protocol.number(), link);
        self.sender.unsent = append_frame(Vec::new(), &handshake).expect("a handshake is small");
    }

    /// Does the server's side of the handshake, and waits up to `failure_timeout` for the caller to
    /// begin. A caller with another version is told both versions, in the reply to its first
    /// request.
    pub async fn accept_version(
        &mut self,
        protocol: FormatVersion,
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
        let Err(refusal) = protocol.check(version).map_err(|it| it.at(FormatVersion::REFUSED))
        else {
            return Ok(Handshake { may_be_slow: rest.first() == Some(&SLOW_LINK) });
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
