//! Answers predictions over HTTP. `docs/serving.md` describes the requests.
//!
//! It knows nothing about training or clusters: a model is any [`rotamax_model::Scorer`].
//!
//! | Module | Its job |
//! |---|---|
//! | `listener` | Connections, TLS and shutting down |
//! | `routes` | Paths, the token, and the steps of a request |
//! | `budget` | Bounds the memory that requests and answers hold |
//! | `pools`, `priority` | Bounds the waiting work, and keeps batches from delaying single rows |
//! | `predict`, `inference` | The two formats of request: our own, and the Open Inference Protocol |
//! | `limits` | Which classes a row may be given |
//! | `served` | The model in use, and replacing it |

#![warn(missing_docs)]

mod budget;
mod identity;
mod inference;
mod limits;
mod listener;
mod metrics;
mod pools;
mod predict;
mod priority;
mod refusal;
mod routes;
mod served;
mod tensor;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use rotamax_base::{ByteSize, Error, Result};

pub use self::{
    limits::AnswerLimits,
    listener::TlsFiles,
    served::{Model, Source},
};

/// How a server is to run.
pub struct Options {
    /// The address to listen on. Any but a loopback address needs both `token_file` and `tls`.
    pub listen: SocketAddr,
    /// The model's name in the Open Inference Protocol's paths.
    pub name: String,
    /// The file with the bearer token that clients must send, if they must.
    pub token_file: Option<PathBuf>,
    /// The certificate and key for HTTPS. Without them the server speaks plain HTTP.
    pub tls: Option<TlsFiles>,
    /// How many threads score batches.
    pub threads: usize,
    /// The largest request body.
    pub max_request: ByteSize,
    /// The most memory that large requests and their answers may hold together.
    pub request_memory: ByteSize,
    /// Which answers it may give.
    pub limits: AnswerLimits,
}

/// Serves the model until the process gets SIGTERM or SIGINT, and then finishes the open requests.
/// `ready` is told the address and the model, once requests can be sent.
pub fn serve(
    source: Source,
    options: &Options,
    ready: impl FnOnce(SocketAddr, &Model) -> Result<()>,
) -> Result<()> {
    let is_protected = options.token_file.is_some() && options.tls.is_some();
    if !options.listen.ip().is_loopback() && !is_protected {
        return Err(Error::bad_input(format!(
            "other machines can reach {}, so give --token-file, --tls-cert and --tls-key",
            options.listen
        )));
    }
    let tls = options.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
    let app = Arc::new(routes::App::new(source, options)?);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.threads.clamp(1, 4))
        .on_thread_start(priority::wake_promptly)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let listener = listener::Listener::bind(options.listen, tls)?;
        ready(listener.address()?, &app.served().model())?;
        tokio::spawn(app.served().clone().watch());
        listener.run(app.router()).await;
        Ok(())
    });
    runtime.shutdown_background();
    result
}
