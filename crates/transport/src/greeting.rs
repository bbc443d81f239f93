//! What a caller's first TLS record says about it, before a handshake has been spent on it.
//!
//! Anyone can send a TLS greeting. So rotamax's own callers put a *pass* in theirs: some random
//! bytes, and a hash of those and of the authority's certificate. A handshake never shows that
//! certificate, so only someone who has been given credentials can make a pass. It decides only who
//! goes first when there is no room for all. The handshake still decides who gets in.

use std::io;

use rotamax_base::{Digest, Result};

use crate::pem::certificates;

/// A handshake reads no more than this from a stranger.
pub(crate) const MAX_GREETING_BYTES: usize = 8 << 10;
/// A pass is offered as the name of an application protocol, which a server is free to ignore. It is
/// this mark, the random bytes and the hash.
const MARK: &[u8] = b"rotamax pass ";
const RANDOM_BYTES: usize = 16;

/// Makes and checks the passes of one cluster.
#[derive(Clone, Copy)]
pub(crate) struct PassKey(Digest);

impl PassKey {
    /// `authority` is the certificate of the nodes' authority, in PEM.
    pub fn new(authority: &str) -> Result<Self> {
        Ok(Self(Digest::of(certificates(authority)?.first().map_or(&[], |first| first))))
    }

    pub fn new_pass(&self) -> Vec<u8> {
        let mut random = [0; RANDOM_BYTES];
        getrandom::fill(&mut random).expect("the system has a source of randomness");
        [MARK, &random, &self.sign(&random).0].concat()
    }

    fn sign(&self, random: &[u8]) -> Digest {
        Digest::of(&[&self.0.0, random].concat())
    }

    /// Returns the hash in the record's pass, if it has a valid one.
    fn find_pass(&self, record: &[u8]) -> Option<Digest> {
        let start = record.windows(MARK.len()).position(|bytes| bytes == MARK)? + MARK.len();
        let (random, rest) = record[start..].split_at_checked(RANDOM_BYTES)?;
        Some(self.sign(random)).filter(|hash| rest.starts_with(&hash.0))
    }
}

/// A whole TLS greeting.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Greeting {
    pub has_pass: bool,
    /// It is the same for copies of one greeting, and for greetings with one pass.
    pub id: Digest,
}

impl Greeting {
    /// Reads a caller's first bytes. It fails with `WouldBlock` if the first record is not all there
    /// yet, and with `InvalidData` if that cannot hold a whole greeting.
    pub fn read(bytes: &[u8], key: &PassKey) -> io::Result<Self> {
        const HANDSHAKE_RECORD: u8 = 22;
        const CLIENT_HELLO: u8 = 1;
        const HEADER_BYTES: usize = 5;
        let length = |high, low| usize::from(u16::from_be_bytes([high, low]));
        let record = match *bytes {
            [HANDSHAKE_RECORD, _, _, high, low, ref rest @ ..] => {
                if HEADER_BYTES + length(high, low) > MAX_GREETING_BYTES {
                    return Err(io::ErrorKind::InvalidData.into());
                }
                rest.get(..length(high, low))
            }
            [HANDSHAKE_RECORD, ..] => None,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        match *record.ok_or(io::ErrorKind::WouldBlock)? {
            [CLIENT_HELLO, 0, high, low, ref body @ ..] if body.len() == length(high, low) => {
                let pass = key.find_pass(body);
                Ok(Self { has_pass: pass.is_some(), id: pass.unwrap_or_else(|| Digest::of(body)) })
            }
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PassKey = PassKey(Digest([1; 32]));

    #[test]
    fn only_a_whole_greeting_begins_a_handshake() {
        let too_long = [&[22, 3, 1, 64, 0][..], &[1; 3000]].concat();
        let parts: [&[u8]; 5] = [
            &[22, 3, 1, 0, 1, 1],
            &[22, 3, 1, 0, 5, 1, 0, 0, 200, 3],
            &[22, 3, 1, 0, 0],
            &[23],
            &too_long,
        ];
        let problem = |bytes| Greeting::read(bytes, &KEY).unwrap_err().kind();
        for part in parts {
            assert_eq!(problem(part), io::ErrorKind::InvalidData, "{part:?}");
        }
        let whole = [&[22, 3, 1, 12, 4, 1, 0, 12, 0][..], &[3; 12 << 8]].concat();
        assert!(!Greeting::read(&whole, &KEY).unwrap().has_pass);
        for count in 1..whole.len() {
            assert_eq!(problem(&whole[..count]), io::ErrorKind::WouldBlock);
        }
    }

    #[test]
    fn a_pass_cannot_be_changed_or_used_in_another_cluster() {
        let mut pass = KEY.new_pass();
        let found = KEY.find_pass(&[b"before", &pass[..], b"after"].concat());
        assert!(found.is_some() && found == KEY.find_pass(&pass));
        assert_ne!(found, KEY.find_pass(&KEY.new_pass()));
        assert_eq!(PassKey(Digest([2; 32])).find_pass(&pass), None);
        pass[MARK.len()] ^= 1;
        assert_eq!(KEY.find_pass(&pass), None);
    }
}
