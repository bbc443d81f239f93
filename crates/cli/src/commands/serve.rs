//! `rotamax serve`.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    num::NonZero,
    path::PathBuf,
    thread,
};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::{Blocking, FoundModel};
use rotamax_model::{LocalModel, Scorer};
use rotamax_serve::{AnswerLimits, Options, Source, TlsFiles, serve};
use serde_json::json;

use crate::{Global, output};

/// Answer predictions over HTTP
///
/// It takes `POST /predict` with {"rows": [...], "top": 1}, and the Open Inference Protocol of KServe
/// and Triton. When MODEL is replaced, it switches to the new model without failing a request.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limits").multiple(true))]
pub struct Args {
    /// A compact file (which is fastest), a model's folder, a store or, with a cluster, JOB or JOB@EPOCH
    model: PathBuf,
    /// Where to listen. An address that is not loopback needs --token-file, --tls-cert and
    /// --tls-key. Port 0 picks a free port
    #[arg(long, default_value = "127.0.0.1:8080", value_name = "HOST:PORT", value_parser = resolve)]
    listen: SocketAddr,
    /// The model's name in the Open Inference Protocol
    #[arg(long, default_value = "model")]
    name: String,
    /// A file with the token that clients must send as `Authorization: Bearer TOKEN`
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Speak HTTPS, with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The key of each row that names its branch of the taxonomy. Only the classes of that branch are
    /// answered, and null allows all
    #[arg(long, value_name = "NAME", group = "limits", requires = "label_separator")]
    within_column: Option<String>,
    /// A file of labels that are never answered, one on each line. It is read again with each new model,
    /// and on POST /reload
    #[arg(long, value_name = "FILE", group = "limits")]
    exclude: Option<PathBuf>,
    /// The text between the parts of a label, such as ' > ', by which those two name branches
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "limits")]
    label_separator: Option<String>,
    /// Threads for scoring [default: one for each core]
    #[arg(long, value_name = "T")]
    threads: Option<NonZero<usize>>,
    /// The largest request to accept. A larger one gets status 413
    #[arg(long, default_value = "16MiB", value_name = "SIZE")]
    max_request: ByteSize,
    /// The most memory that large requests and their answers may hold together. Further ones get
    /// status 503
    #[arg(long, default_value = "512MiB", value_name = "SIZE")]
    request_memory: ByteSize,
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let mut found = address.to_socket_addrs().map_err(Error::bad_input)?;
    found.next().ok_or_else(|| Error::bad_input("the host has no address"))
}

/// A name is looked up at each reload, so it always means its newest job. Between reloads the model stays
/// the same, even if the nodes give it up and only the archive has it.
fn job_source(cluster: Blocking, job: PathBuf) -> Source {
    fn open(cluster: &Blocking, found: FoundModel) -> Result<Box<dyn Scorer + Send + Sync>> {
        Ok(match found {
            FoundModel::Job(job) => Box::new(cluster.open_model(job)?),
            FoundModel::Folder { path, .. } => Box::new(LocalModel::open(&path, None)?),
        })
    }
    let same_cluster = cluster.clone();
    Source::Other {
        open: Box::new(move || open(&cluster, crate::models::find_model(&cluster, &job)?)),
        open_copy: Box::new(move |fingerprint| {
            let found = same_cluster.find_by_fingerprint(fingerprint)?;
            found.map(|it| open(&same_cluster, it)).transpose()
        }),
    }
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let source = match global.names_job(&args.model) {
        false => Source::at(args.model),
        true => job_source(global.connect()?, args.model),
    };
    let threads = args.threads.or_else(|| thread::available_parallelism().ok());
    let options = Options {
        listen: args.listen,
        name: args.name,
        token_file: args.token_file,
        tls: args
            .tls_cert
            .zip(args.tls_key)
            .map(|(certificate, key)| TlsFiles { certificate, key }),
        threads: threads.map_or(1, usize::from),
        max_request: args.max_request,
        request_memory: args.request_memory,
        limits: AnswerLimits {
            within_column: args.within_column,
            exclude: args.exclude,
            label_separator: args.label_separator,
        },
    };
    let scheme = if options.tls.is_some() { "https" } else { "http" };
    serve(source, &options, |address, model| {
        let (url, fingerprint) =
            (format!("{scheme}://{address}"), model.scorer().provenance().fingerprint);
        // This is one line even as JSON, since a script reads it while the server keeps running.
        let line = match global.json {
            true => json!({ "url": url, "fingerprint": fingerprint }).to_string(),
            false => format!("serving {} on {url}", fingerprint.short()),
        };
        // A server's stdout is often its log, and a full disk must not keep it from starting.
        if let Err(error) = output::print_bytes(format!("{line}\n").as_bytes()) {
            tracing::warn!("{line}, but that could not be printed: {error}");
        }
        Ok(())
    })
}
