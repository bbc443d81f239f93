//! Whom a call is for.

/// Where a call goes, and which node must answer it.
///
/// All nodes have one certificate, so TLS cannot tell them apart. An address may lead to another node than the
/// one that has advertised it: `localhost` does, and so does a stale DNS record.
pub trait Callee: Sync {
    /// The `host:port` to connect to.
    fn address(&self) -> &str;

    /// The name of the node that is meant. Any other node refuses the call.
    fn name(&self) -> Option<&str>;
}

/// A bare address is for whichever node listens there.
impl Callee for str {
    fn address(&self) -> &str {
        self
    }

    fn name(&self) -> Option<&str> {
        None
    }
}

impl Callee for String {
    fn address(&self) -> &str {
        self
    }

    fn name(&self) -> Option<&str> {
        None
    }
}
