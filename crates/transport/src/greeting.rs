//! What a caller's first TLS record says about it, before a handshake has been spent on it.
//!
//! Anyone can send a TLS greeting. So rotamax's own callers put a *pass* in theirs: their certificate,
//! and their signature of some random bytes. A pass decides only who goes first when there is no room
//! for all, and in whose share a handshake counts. The handshake still decides who gets in.
//!
//! A greeting is not encrypted, so the pass is masked with hashes of the authority's certificate. A
//! handshake never shows that certificate, so only someone who has been given credentials can read a
//! pass, or make a node check one.

use std::io;

use rotamax_base::{Digest, Hasher, Result};

use crate::pem::certificates;

/// A handshake reads no more than this from a stranger.
pub(crate) const MAX_GREETING_BYTES: usize = 8 << 10;
/// A longer pass is not sent, because it might leave too little of that for the rest of the handshake.
const MAX_PASS_BYTES: usize = 1536;
/// A pass is offered as names of application protocols, which a server is free to ignore. The first
/// name is this mark, the random bytes and the number of names that hold the masked fields.
const MARK: &[u8] = b"rotamax pass ";
const RANDOM_BYTES: usize = 16;

/// A caller's claim to hold the key of a certificate. Reading one does not check it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pass {
    pub random: [u8; RANDOM_BYTES],
    /// In DER form.
    pub certificate: Vec<u8>,
    /// The number that TLS gives to the kind of signature.
    pub scheme: u16,
    pub signature: Vec<u8>,
}

impl Pass {
    /// Returns the bytes that are signed. Nothing that TLS signs begins like them.
    pub fn message(&self) -> Vec<u8> {
        [MARK, &self.random].concat()
    }

    /// Leaves out the signature, because anyone can turn a valid one into another.
    fn id(&self) -> Digest {
        Hasher::default().update(&self.message()).update(&self.certificate).finish()
    }
}

/// Writes and reads the passes of one cluster.
#[derive(Clone, Copy)]
pub(crate) struct PassKey(Digest);

impl PassKey {
    /// `authority` is the certificate of the nodes' authority, in PEM.
    pub fn new(authority: &str) -> Result<Self> {
        Ok(Self(Digest::of(certificates(authority)?.first().map_or(&[], |first| first))))
    }

    /// For a cluster that has no authority, but a secret that only its nodes know.
    pub fn of_secret(secret: Digest) -> Self {
        Self(secret)
    }

    /// Returns the names of the protocols that a greeting must offer to carry this pass.
    pub fn write(&self, pass: &Pass) -> Vec<Vec<u8>> {
        let numbers = [pass.scheme, pass.certificate.len() as u16].map(u16::to_be_bytes);
        let mut fields = [numbers.as_flattened(), &pass.certificate, &pass.signature].concat();
        if fields.len() > MAX_PASS_BYTES {
            return Vec::new();
        }
        self.mask(&pass.random, &mut fields);
        let names = fields.chunks(u8::MAX.into()).map(Vec::from);
        let first = [MARK, &pass.random, &[names.len() as u8]].concat();
        std::iter::once(first).chain(names).collect()
    }

    /// Returns the pass in a greeting, in which each name follows a byte with its length.
    fn find(&self, record: &[u8]) -> Option<Pass> {
        let start = record.windows(MARK.len()).position(|bytes| bytes == MARK)? + MARK.len();
        let (&random, mut rest) = record[start..].split_first_chunk()?;
        let mut fields = Vec::new();
        for _ in 0..*rest.split_off_first()? {
            let length = usize::from(*rest.split_off_first()?);
            fields.extend_from_slice(rest.split_off(..length)?);
        }
        self.mask(&random, fields.get_mut(..).filter(|it| it.len() <= MAX_PASS_BYTES)?);
        let (&[a, b, c, d], rest) = fields.split_first_chunk()?;
        let [scheme, length] = [[a, b], [c, d]].map(u16::from_be_bytes);
        let (certificate, signature) = rest.split_at_checked(length.into())?;
        Some(Pass { random, certificate: certificate.into(), scheme, signature: signature.into() })
    }

    /// Masks the bytes, or unmasks them.
    fn mask(&self, random: &[u8], bytes: &mut [u8]) {
        for (part, number) in bytes.chunks_mut(size_of::<Digest>()).zip(0_u8..) {
            let mask = Digest::of(&[&self.0.0, random, &[number]].concat());
            part.iter_mut().zip(mask.0).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}

/// A whole TLS greeting.
#[derive(Clone, Debug)]
pub(crate) struct Greeting {
    pub pass: Option<Pass>,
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
                let pass = key.find(body);
                Ok(Self { id: pass.as_ref().map_or_else(|| Digest::of(body), Pass::id), pass })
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
        assert_eq!(Greeting::read(&whole, &KEY).unwrap().pass, None);
        for count in 1..whole.len() {
            assert_eq!(problem(&whole[..count]), io::ErrorKind::WouldBlock);
        }
    }

    #[test]
    fn a_pass_can_be_read_only_whole_and_in_its_own_cluster() {
        let (certificate, signature) = (b"ann".repeat(150), vec![9; 70]);
        let pass = Pass { random: [7; RANDOM_BYTES], certificate, scheme: 1027, signature };
        let names = KEY.write(&pass).into_iter().map(|it| [vec![it.len() as u8], it].concat());
        let record = Vec::from_iter(names.flatten());
        assert!(!record.windows(6).any(|bytes| bytes == b"annann"));
        assert_eq!(KEY.find(&[b"before", &record[..], b"after"].concat()), Some(pass.clone()));
        assert_ne!(PassKey(Digest([2; 32])).find(&record), Some(pass));
        assert!((0..record.len()).all(|count| KEY.find(&record[..count]).is_none()));
    }
}
