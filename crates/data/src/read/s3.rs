//! Lists and reads files in S3, or in any store that speaks its protocol. The `AWS_*` environment
//! variables configure it.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    ops::Range,
    sync::{Arc, LazyLock, Mutex, mpsc},
};

use bytes::{Buf, Bytes};
use futures::{TryStreamExt, stream::BoxStream};
use object_store::{
    GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
};
use rotamax_base::{Error, Result};
use tokio::runtime::Runtime;

use crate::read::store::{Entry, is_bookkeeping};

const SCHEME: &str = "s3://";
/// The first request is small, because often only the start of a file is wanted, to detect its
/// format.
const FIRST_REQUEST_BYTES: u64 = 32 << 10;
const FULL_REQUEST_BYTES: u64 = 16 << 20;
/// The runtime has few threads with small stacks, because a node's memory limit counts stacks in
/// full.
const THREADS: usize = 2;
const STACK_BYTES: usize = 512 << 10;

/// Requests run on threads of their own, so a caller may be inside another runtime or none.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    // An error means that the program has chosen a provider already.
    #[allow(deprecated, reason = "ring builds without CMake, and the cluster uses it already")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(THREADS).max_blocking_threads(THREADS).thread_stack_size(STACK_BYTES);
    builder.thread_name("s3").enable_all().build()
});
/// A client for each bucket that has been used, so that its connections are reused.
static BUCKETS: Mutex<BTreeMap<String, Arc<AmazonS3>>> = Mutex::new(BTreeMap::new());

pub fn is_address(name: &str) -> bool {
    name.starts_with(SCHEME)
}

/// Lists the object at `address` or, if there is none, the objects under it as if it were a folder.
pub fn list(address: &str) -> Result<Vec<Entry>> {
    let (bucket_name, bucket, key) = resolve(address)?;
    let depth = key.parts().count();
    let objects = wait_for(async move {
        match if depth == 0 { None } else { Some(bucket.head(&key).await) } {
            Some(Ok(object)) => Ok(vec![object]),
            None | Some(Err(object_store::Error::NotFound { .. })) => {
                bucket.list(Some(&key)).try_collect().await
            }
            Some(Err(error)) => Err(error),
        }
    });
    let mut objects: Vec<ObjectMeta> = objects.map_err(|error| error.at(address))?;
    objects.retain(|object| {
        let mut names = object.location.parts().skip(depth);
        // Web consoles and Hadoop create an empty object for each folder.
        object.size > 0 && !names.any(|name| is_bookkeeping(name.as_ref()))
    });
    let name = |object: &ObjectMeta| format!("{SCHEME}{bucket_name}/{}", object.location);
    Ok(objects.iter().map(|object| (name(object), Some(object.size))).collect())
}

/// Splits an address into its bucket's name, that bucket's client, and the object's key.
fn resolve(address: &str) -> Result<(&str, Arc<AmazonS3>, Path)> {
    let bad = |error: &dyn std::fmt::Display| Error::bad_input(error).at(address);
    let rest = &address[SCHEME.len()..];
    let (name, key) = rest.split_once('/').unwrap_or((rest, ""));
    let key = Path::parse(key).map_err(|error| bad(&error))?;
    LazyLock::force(&RUNTIME);
    let mut buckets = BUCKETS.lock().expect("no thread panicked");
    if !buckets.contains_key(name) {
        buckets.insert(name.to_owned(), Arc::new(connect(name).map_err(|error| bad(&error))?));
    }
    Ok((name, buckets[name].clone(), key))
}

fn connect(bucket: &str) -> object_store::Result<AmazonS3> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Plain HTTP is allowed only if the user has configured an `http://` endpoint.
    let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    let mut endpoints = endpoints.iter().filter_map(|key| builder.get_config_value(key));
    let plain = endpoints.any(|endpoint| endpoint.starts_with("http://"));
    builder.with_allow_http(plain).build()
}

/// Runs a request on the S3 runtime, and blocks until it is answered.
fn wait_for<T: Send + 'static>(
    work: impl Future<Output = object_store::Result<T>> + Send + 'static,
) -> Result<T> {
    use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME
        .as_ref()
        .map_err(Error::unavailable)?
        .spawn(async move { sender.send(work.await).is_ok() });
    let answer = receiver
        .recv()
        .map_err(|_| Error::unavailable("the S3 client stopped before it answered a request"))?;
    answer.map_err(|error| match error {
        _ if error.to_string().contains("NoSuchBucket") => Error::bad_input("no such bucket"),
        NotFound { .. } => Error::bad_input("no such object"),
        Precondition { .. } => Error::bad_input("the object changed while it was being read"),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::bad_input("access denied; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        }
        other => Error::unavailable(other),
    })
}

/// One version of an object. Reading fails if the object has been replaced since it was opened.
pub struct Object {
    bucket: Arc<AmazonS3>,
    about: ObjectMeta,
}

impl Object {
    pub fn open(address: &str) -> Result<Self> {
        let (_, bucket, key) = resolve(address)?;
        let request = wait_for(async move { Ok(Self { about: bucket.head(&key).await?, bucket }) });
        request.map_err(|error| error.at(address))
    }

    pub fn len(&self) -> u64 {
        self.about.size
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let response = self.get(range);
        wait_for(async move { response.await?.bytes().await })
    }

    pub fn stream_from(self, start: u64) -> impl Read + Send {
        let request_bytes = FIRST_REQUEST_BYTES;
        Download {
            object: self,
            requested_to: start,
            request_bytes,
            ready: Bytes::new(),
            body: None,
        }
    }

    fn get(
        &self,
        range: Range<u64>,
    ) -> impl Future<Output = object_store::Result<GetResult>> + use<> {
        let (bucket, key) = (self.bucket.clone(), self.about.location.clone());
        let options =
            GetOptions::new().with_range(Some(range)).with_if_match(self.about.e_tag.clone());
        async move { bucket.get_opts(&key, options).await }
    }
}

type Body = BoxStream<'static, object_store::Result<Bytes>>;

/// Reads an object as a stream. It takes bytes only when they are wanted, and leaves reading ahead
/// to the socket's buffer, which is outside our memory budget.
struct Download {
    object: Object,
    requested_to: u64,
    request_bytes: u64,
    ready: Bytes,
    body: Option<Body>,
}

impl Download {
    fn fill(&mut self) -> Result<()> {
        while self.ready.is_empty() {
            if let Some(mut body) = self.body.take() {
                let next = wait_for(async move { Ok(body.try_next().await?.zip(Some(body))) })?;
                (self.ready, self.body) =
                    next.map_or((Bytes::new(), None), |(bytes, body)| (bytes, Some(body)));
            } else if self.requested_to < self.object.len() {
                let end = self.object.len().min(self.requested_to + self.request_bytes);
                self.body = Some(wait_for(self.object.get(self.requested_to..end))?.into_stream());
                (self.requested_to, self.request_bytes) = (end, FULL_REQUEST_BYTES);
            } else {
                break;
            }
        }
        Ok(())
    }
}

impl Read for Download {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.fill().map_err(io::Error::other)?;
        let count = out.len().min(self.ready.len());
        self.ready.copy_to_slice(&mut out[..count]);
        Ok(count)
    }
}
