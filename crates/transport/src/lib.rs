//! Real time, threads, sockets and TLS, behind the traits of `rotamax-runtime`. A client needs
//! nothing more. A node also needs a disk and etcd, which `rotamax-server` supplies. This crate
//! knows nothing about the messages that it carries.

#![warn(missing_docs)]

mod arrivals;
mod connection_file;
mod credentials;
mod greeting;
mod link;
mod listener;
mod network;
mod own_key;
mod pem;
mod places;
mod runtime;
mod socket;
mod tls;

pub use connection_file::ConnectionFile;
pub use credentials::{Credentials, Identity, Role, check_absent, login_name, write_private};
pub use link::{BitRate, Link};
pub use listener::{Listener, Standing};
pub use network::TcpNetwork;
pub use own_key::{OwnKey, Roster};
pub use runtime::TokioRuntime;
pub use tls::ServerTls;
