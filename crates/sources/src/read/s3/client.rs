//! Makes requests to S3, repeats those that may yet succeed, and explains those that fail.

use std::{
    collections::BTreeMap,
    io, iter, process,
    sync::{Arc, LazyLock, Mutex, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use object_store::{
    RetryError,
    aws::AmazonS3,
    path::{Path, PathPart},
};
use rotamax_base::{Error, Result, address::S3};
use tokio::runtime::Runtime;

use super::{
    answers::{FAULTY_ANSWER, text_in},
    settings,
};

/// A store that asks for fewer requests, or is briefly out of service, is given this long.
const PATIENCE_WITH_BUSY_STORE: Duration = Duration::from_secs(120);
/// The pause before a busy store is asked again doubles from the first of these to the second.
const BUSY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
/// A request whose answer is faulty is made again this many times. Each wait is longer than the last
/// by this much.
pub(super) const RETRIES: u32 = 10;
const BACKOFF: Duration = Duration::from_millis(50);
/// The client retries a request that fails, but not a listing that ends early, or an answer that lacks a
/// header or ignores the range. Only these words of its errors tell them apart.
const FAULTY_ANSWERS: [&str; 5] = [
    FAULTY_ANSWER,
    "list response",
    "Header missing",
    "non-partial response",
    "Content-Range header",
];
/// The runtime has few threads with small stacks, because a node's memory limit counts stacks in
/// full.
const THREADS: usize = 2;
const STACK_BYTES: usize = 512 << 10;

/// The threads and connections through which one process reaches S3.
pub(super) struct Connections {
    process: u32,
    /// Requests run on threads of their own, so a caller may be inside another runtime or none.
    runtime: io::Result<Runtime>,
    /// A client for each bucket that has been used, so that its connections are reused.
    pub buckets: Mutex<BTreeMap<String, Arc<AmazonS3>>>,
    /// The settings from which those clients were made.
    settings: Mutex<settings::Stamp>,
    /// A forked child has none of its parent's threads, and must neither use nor close its sockets.
    /// So it leaves those alone, and keeps its own here.
    after_fork: OnceLock<Box<Self>>,
}

impl Connections {
    fn new() -> Self {
        // An error means that the program has chosen a provider already.
        #[allow(deprecated, reason = "ring builds without CMake, and the cluster uses it already")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .worker_threads(THREADS)
            .max_blocking_threads(THREADS)
            .thread_stack_size(STACK_BYTES);
        Self {
            process: process::id(),
            runtime: builder.thread_name("s3").enable_all().build(),
            buckets: Mutex::default(),
            settings: Mutex::new(settings::Stamp::now()),
            after_fork: OnceLock::new(),
        }
    }

    pub fn of_this_process() -> &'static Self {
        static FIRST: LazyLock<Connections> = LazyLock::new(Connections::new);
        let mut newest = &*FIRST;
        while newest.after_fork.get().is_some() || newest.process != process::id() {
            newest = newest.after_fork.get_or_init(|| Box::new(Self::new()));
        }
        newest
    }
}

/// Splits an address into its bucket's name, that bucket's client, and the key or the prefix.
pub(super) fn resolve(address: &str) -> Result<(&str, Arc<AmazonS3>, &str)> {
    let rest = &address[S3.len()..];
    let (name, key) = rest.split_once('/').unwrap_or((rest, ""));
    let (connections, stamp) = (Connections::of_this_process(), settings::Stamp::now());
    let mut buckets = connections.buckets.lock().expect("no thread panicked");
    let mut settings = connections.settings.lock().expect("no thread panicked");
    if *settings != stamp {
        *settings = stamp;
        buckets.clear();
    }
    if !buckets.contains_key(name) {
        let bucket = settings::connect(name).map_err(|error| error.at(address))?;
        buckets.insert(name.to_owned(), Arc::new(bucket));
    }
    Ok((name, buckets[name].clone(), key))
}

/// Returns the library's name for exactly this key. `Path::parse` would refuse two slashes in a row.
pub(super) fn path_of(key: &str) -> Result<Path> {
    let parts = key.split('/').map(|part| PathPart::parse(part).ok());
    let path = parts
        .collect::<Option<Vec<_>>>()
        .map(|it| it.into_iter().fold(Path::default(), Path::join));
    path.filter(|path| path.as_ref() == key).ok_or_else(|| {
        Error::bad_input(format!(
            "the key {key:?} cannot be asked for, because it starts with a slash, or has `.`, `..` \
             or a control character between its slashes; copy the object to another key"
        ))
    })
}

/// Why a request has failed.
pub(super) struct Failure {
    pub error: Error,
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// There is no such object.
    Missing,
    /// The store will not answer this request, for lack of permission or another lasting reason.
    Refused,
    /// The store asks for fewer requests, or is out of service.
    Busy,
    /// The answer is one of the [`FAULTY_ANSWERS`].
    Faulty,
    Other,
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let mut sources =
            iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let answer = sources.find_map(|it| it.downcast_ref::<RetryError>());
        let status = answer.and_then(RetryError::status).map(|status| status.as_u16());
        let body = answer.and_then(RetryError::body).unwrap_or_default().as_bytes();
        let [code, message] = ["Code", "Message"]
            .map(|name| String::from_utf8_lossy(text_in(body, name).unwrap_or_default()));
        let is_about_an_object = matches!(error, object_store::Error::NotFound { .. });
        let (error, cause) = match (status, &*code) {
            (_, "NoSuchBucket") => (Error::bad_input("no such bucket"), Cause::Other),
            _ if is_about_an_object => (Error::bad_input("no such object"), Cause::Missing),
            (Some(412), _) => (changed(), Cause::Other),
            (Some(429 | 500 | 502..=504), _) | (_, "RequestTimeout") => {
                (Error::unavailable(error), Cause::Busy)
            }
            (Some(400 | 401 | 403), _) => (refusal(&code, &message), Cause::Refused),
            _ if FAULTY_ANSWERS.iter().any(|it| error.to_string().contains(it)) => {
                (Error::unavailable(error), Cause::Faulty)
            }
            _ => (Error::unavailable(error), Cause::Other),
        };
        Self { error, cause }
    }
}

/// Gives the store's own reason, if it has given one.
fn refusal(code: &str, message: &str) -> Error {
    let advice = match code {
        "InvalidObjectState" => "; restore the object from its archive first",
        "" | "AccessDenied" => "; check the credentials, and what their policy allows",
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" => {
            "; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        }
        _ => "",
    };
    Error::bad_input(match code {
        "" => format!("access denied{advice}"),
        _ => format!("the store refuses, with {code} ({}){advice}", message.trim_end_matches('.')),
    })
}

/// Like [`wait_for`], and makes the request again if its answer is faulty or the store is busy. The
/// library's own retries, which also cover broken connections, last only a few seconds.
pub(super) fn ask<
    T: Send + 'static,
    F: Future<Output = object_store::Result<T>> + Send + 'static,
>(
    request: impl Fn() -> F,
) -> Result<T, Failure> {
    let (began, mut faulty_answers, [mut pause, longest_pause]) = (Instant::now(), 0, BUSY_PAUSES);
    loop {
        let answer = wait_for(request());
        match answer.as_ref().err().map(|failure| failure.cause) {
            Some(Cause::Faulty) if faulty_answers < RETRIES => {
                faulty_answers += 1;
                thread::sleep(BACKOFF * faulty_answers);
            }
            Some(Cause::Busy) if began.elapsed() < PATIENCE_WITH_BUSY_STORE => {
                thread::sleep(pause);
                pause = longest_pause.min(2 * pause);
            }
            _ => return answer,
        }
    }
}

/// Runs a request on the S3 runtime, and blocks until it is answered.
pub(super) fn wait_for<T: Send + 'static>(
    work: impl Future<Output = object_store::Result<T>> + Send + 'static,
) -> Result<T, Failure> {
    let failure = |error| Failure { error, cause: Cause::Other };
    let (sender, receiver) = mpsc::sync_channel(1);
    let runtime = Connections::of_this_process().runtime.as_ref();
    let runtime = runtime.map_err(|error| failure(Error::unavailable(error)))?;
    runtime.spawn(async move { sender.send(work.await).is_ok() });
    let stopped =
        |_| failure(Error::unavailable("the S3 client stopped before it answered a request"));
    Ok(crate::read::reading_thread::while_waiting(|| receiver.recv()).map_err(stopped)??)
}

pub(super) fn changed() -> Error {
    Error::bad_input("the object changed while it was being read")
}
