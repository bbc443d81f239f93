//! Real time, threads and sockets behind the traits of `rotamax-runtime`: all that a client needs from
//! the world, and the first half of what a node needs. It knows nothing about what is said.

mod connection_file;
mod credentials;
mod link;
mod listener;
mod network;
mod pem;
mod runtime;
mod socket;
mod tls;

pub use connection_file::ConnectionFile;
pub use credentials::{Credentials, Identity, Role, login_name, write_private};
pub use link::{BitRate, Link};
pub use listener::Listener;
pub use network::TcpNetwork;
pub use runtime::TokioRuntime;
pub use tls::ServerTls;
