//! Lists and reads files in S3, or in any store that speaks its protocol. The `AWS_*` environment
//! variables configure it.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    ops::Range,
    process,
    sync::{Arc, LazyLock, Mutex, OnceLock, mpsc},
    thread,
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures::{TryStreamExt, stream::BoxStream};
use object_store::{
    GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use rotamax_base::{Error, ErrorKind, Result};
use tokio::runtime::Runtime;

use crate::{
    read::{
        s3_answers::{CheckingConnector, FAULTY_ANSWER},
        version::FileVersion,
    },
    support::file_name::is_bookkeeping,
};

const SCHEME: &str = "s3://";
/// The first request is small, because often only the start of a file is wanted, to detect its
/// format.
const FIRST_REQUEST_BYTES: u64 = 32 << 10;
const FULL_REQUEST_BYTES: u64 = 16 << 20;
/// A download fails once this many answers in a row have brought no bytes. The client has already
/// retried each of them.
const MOST_EMPTY_ANSWERS: u32 = 3;
/// A request whose answer is faulty is made again this many times. Each wait is longer than the last
/// by this much.
const RETRIES: u32 = 10;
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
struct Connections {
    process: u32,
    /// Requests run on threads of their own, so a caller may be inside another runtime or none.
    runtime: io::Result<Runtime>,
    /// A client for each bucket that has been used, so that its connections are reused.
    buckets: Mutex<BTreeMap<String, Arc<AmazonS3>>>,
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
            after_fork: OnceLock::new(),
        }
    }

    fn of_this_process() -> &'static Self {
        static FIRST: LazyLock<Connections> = LazyLock::new(Connections::new);
        let mut newest = &*FIRST;
        while newest.after_fork.get().is_some() || newest.process != process::id() {
            newest = newest.after_fork.get_or_init(|| Box::new(Self::new()));
        }
        newest
    }
}

/// Whether `name` is an `s3://` address, and not a local path.
pub fn is_address(name: &str) -> bool {
    name.starts_with(SCHEME)
}

/// What a listing says about an object.
pub struct Listed {
    pub bytes: u64,
    pub version: Option<FileVersion>,
}

fn version_of(object: &ObjectMeta) -> Option<FileVersion> {
    object.e_tag.as_deref().map(|e_tag| FileVersion::of_object(object.size, e_tag))
}

/// Lists the object at `address`, or the objects under it as if it were a folder. It is a folder if it
/// ends in a slash, or if it has no bytes of its own and there is something under it.
pub fn list(address: &str) -> Result<Vec<(String, Listed)>> {
    let (bucket_name, bucket, key) = resolve(address)?;
    let is_folder = key.parts().count() == 0 || address.ends_with('/');
    let objects = objects_at(&bucket, &key, is_folder).map_err(|error| error.at(address))?;
    let name = |object: &ObjectMeta| format!("{SCHEME}{bucket_name}/{}", object.location);
    let listed = |object: &ObjectMeta| Listed { bytes: object.size, version: version_of(object) };
    Ok(objects.iter().map(|object| (name(object), listed(object))).collect())
}

fn objects_at(bucket: &Arc<AmazonS3>, key: &Path, is_folder: bool) -> Result<Vec<ObjectMeta>> {
    let head = || {
        let (bucket, key) = (bucket.clone(), key.clone());
        async move {
            match bucket.head(&key).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        }
    };
    // A store may give a blank answer about a folder, which does not matter if that has objects.
    let named = match if is_folder { Ok(None) } else { ask(head) } {
        Err(error) if !error.message.contains(FAULTY_ANSWER) => return Err(error),
        named => named,
    };
    let has_bytes = matches!(&named, Ok(Some(object)) if object.size > 0);
    let mut objects = if has_bytes { Vec::new() } else { objects_under(bucket, key)? };
    if objects.is_empty() {
        return Ok(Vec::from_iter(named?));
    }
    let depth = key.parts().count();
    objects.retain(|object| {
        let mut names = object.location.parts().skip(depth);
        // Web consoles and Hadoop create an empty object for each folder.
        object.size > 0 && !names.any(|name| is_bookkeeping(name.as_ref()))
    });
    Ok(objects)
}

/// Lists a folder page by page, so that a faulty page can be asked for again.
fn objects_under(bucket: &Arc<AmazonS3>, folder: &Path) -> Result<Vec<ObjectMeta>> {
    let prefix = (!folder.as_ref().is_empty()).then(|| format!("{folder}/"));
    let (mut objects, mut next) = (Vec::new(), PaginatedListOptions::default());
    loop {
        let page = ask(|| {
            let (bucket, prefix, options) = (bucket.clone(), prefix.clone(), next.clone());
            async move { bucket.list_paginated(prefix.as_deref(), options).await }
        })?;
        objects.extend(page.result.objects);
        next.page_token = page.page_token.filter(|it| !it.is_empty());
        if next.page_token.is_none() {
            return Ok(objects);
        }
    }
}

/// Splits an address into its bucket's name, that bucket's client, and the object's key.
fn resolve(address: &str) -> Result<(&str, Arc<AmazonS3>, Path)> {
    let bad = |error: &dyn std::fmt::Display| Error::bad_input(error).at(address);
    let rest = &address[SCHEME.len()..];
    let (name, key) = rest.split_once('/').unwrap_or((rest, ""));
    let key = Path::parse(key).map_err(|error| bad(&error))?;
    let mut buckets = Connections::of_this_process().buckets.lock().expect("no thread panicked");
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
    builder.with_allow_http(plain).with_http_connector(CheckingConnector).build()
}

/// Like [`wait_for`], and makes the request again if its answer is one of the [`FAULTY_ANSWERS`].
fn ask<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
    request: impl Fn() -> F,
) -> Result<T> {
    let is_faulty = |error: &Error| FAULTY_ANSWERS.iter().any(|it| error.message.contains(it));
    for retry in 1..=RETRIES {
        match wait_for(request()) {
            Err(error) if is_faulty(&error) => thread::sleep(BACKOFF * retry),
            result => return result,
        }
    }
    wait_for(request())
}

/// Runs a request on the S3 runtime, and blocks until it is answered.
fn wait_for<T: Send + 'static>(
    work: impl Future<Output = object_store::Result<T>> + Send + 'static,
) -> Result<T> {
    use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
    let (sender, receiver) = mpsc::sync_channel(1);
    Connections::of_this_process()
        .runtime
        .as_ref()
        .map_err(Error::unavailable)?
        .spawn(async move { sender.send(work.await).is_ok() });
    let answer = receiver
        .recv()
        .map_err(|_| Error::unavailable("the S3 client stopped before it answered a request"))?;
    answer.map_err(|error| match error {
        _ if error.to_string().contains("NoSuchBucket") => Error::bad_input("no such bucket"),
        NotFound { .. } => Error::bad_input("no such object"),
        Precondition { .. } => changed(),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::bad_input("access denied; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        }
        other => Error::unavailable(other),
    })
}

fn changed() -> Error {
    Error::bad_input("the object changed while it was being read")
}

/// One version of an object. Reading fails if the object has been replaced since it was opened.
#[derive(Clone)]
pub struct Object {
    bucket: Arc<AmazonS3>,
    about: ObjectMeta,
}

impl Object {
    pub fn open(address: &str) -> Result<Self> {
        let (_, bucket, key) = resolve(address)?;
        let request = ask(|| {
            let (bucket, key) = (bucket.clone(), key.clone());
            async move { Ok(Self { about: bucket.head(&key).await?, bucket }) }
        });
        request.map_err(|error| error.at(address))
    }

    pub fn len(&self) -> u64 {
        self.about.size
    }

    pub fn version(&self) -> Option<FileVersion> {
        version_of(&self.about)
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut download = Download::new(self.clone(), range, FULL_REQUEST_BYTES);
        download.read_exact(&mut bytes).map_err(|it| it.downcast().unwrap_or_else(Error::from))?;
        Ok(bytes.into())
    }

    pub fn stream_from(self, start: u64) -> impl Read + Send {
        let end = self.len();
        Download::new(self, start..end, FIRST_REQUEST_BYTES)
    }

    /// Whether an answer that describes its object so is of this version. Some stores and proxies
    /// ignore `If-Match`, and some mark an ETag as weak.
    fn is_described_by(&self, answer: &ObjectMeta) -> bool {
        fn bare(e_tag: &str) -> &str {
            e_tag.trim_start_matches("W/").trim_matches('"')
        }
        let is_same = match (&self.about.e_tag, &answer.e_tag) {
            (Some(ours), Some(theirs)) => bare(ours) == bare(theirs),
            (None, None) => self.about.last_modified == answer.last_modified,
            _ => true,
        };
        is_same && self.about.size == answer.size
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

/// Reads a range of an object as a stream. It takes bytes only when they are wanted, and leaves
/// reading ahead to the socket's buffer, which is outside our memory budget.
///
/// An answer may end early, because the store cut it short, or because the link or the consumer was
/// so slow that it timed out. So each request starts at the first byte that has not arrived.
struct Download {
    object: Object,
    /// The bytes that have not arrived yet.
    missing: Range<u64>,
    request_bytes: u64,
    ready: Bytes,
    /// The answer that is being read, and the end of the range that it was asked for.
    body: Option<(Body, u64)>,
    /// How many requests have been made since bytes last arrived.
    fruitless_requests: u32,
}

impl Download {
    fn new(object: Object, missing: Range<u64>, request_bytes: u64) -> Self {
        let ready = Bytes::new();
        Self { object, missing, request_bytes, ready, body: None, fruitless_requests: 0 }
    }

    fn fill(&mut self) -> Result<()> {
        while self.ready.is_empty() && !self.missing.is_empty() {
            let (mut body, end) = match self.body.take() {
                Some(open) => open,
                None => self.request()?,
            };
            let next = wait_for(async move { Ok(body.try_next().await?.zip(Some(body))) });
            let failure = match next {
                Ok(Some((bytes, body))) => {
                    self.receive(bytes, body, end)?;
                    continue;
                }
                Ok(None) => Error::unavailable(format!(
                    "the store sends none of the bytes from {} on, although it says that the \
                     object has {}",
                    self.missing.start,
                    self.object.len()
                )),
                Err(error) => error,
            };
            if failure.kind != ErrorKind::Unavailable
                || self.fruitless_requests >= MOST_EMPTY_ANSWERS
            {
                return Err(failure);
            }
        }
        Ok(())
    }

    fn request(&mut self) -> Result<(Body, u64)> {
        let end = self.missing.end.min(self.missing.start + self.request_bytes);
        self.request_bytes = FULL_REQUEST_BYTES;
        self.fruitless_requests += 1;
        let answer = ask(|| self.object.get(self.missing.start..end))?;
        if !self.object.is_described_by(&answer.meta) {
            return Err(changed());
        }
        Ok((answer.into_stream(), end))
    }

    fn receive(&mut self, bytes: Bytes, body: Body, end: u64) -> Result<()> {
        self.missing.start += bytes.len() as u64;
        if self.missing.start > end {
            return Err(Error::unavailable("the store sent more bytes than it was asked for"));
        }
        if !bytes.is_empty() {
            self.fruitless_requests = 0;
        }
        (self.ready, self.body) = (bytes, Some((body, end)));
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

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use object_store::RetryConfig;

    use super::*;

    fn contents() -> Vec<u8> {
        Vec::from_iter((0..100_000_u32).map(|it| (it % 251) as u8))
    }

    /// An object in a store that answers a request for `n` bytes with `fault(n)`, which is the
    /// length that it states and the length that it sends. The client itself retries nothing.
    fn object_with(fault: fn(usize) -> (usize, usize)) -> Object {
        object_with_heads(fault, |_, head| head)
    }

    /// Like [`object_with`], and `edit` is given the number and the head of each answer.
    fn object_with_heads(
        fault: fn(usize) -> (usize, usize),
        edit: fn(usize, String) -> String,
    ) -> Object {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (number, mut socket) in listener.incoming().flatten().enumerate() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let range = head.iter().find_map(|line| line.strip_prefix("range: bytes="));
                let (first, last) = range.unwrap().split_once('-').unwrap();
                let (first, last): (usize, usize) = (first.parse().unwrap(), last.parse().unwrap());
                let (stated, sent) = fault(last + 1 - first);
                let head = format!(
                    "HTTP/1.1 206 Partial Content\r\nConnection: close\r\nETag: \"1\"\r\n\
                     Last-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\nContent-Length: {stated}\r\n\
                     Content-Range: bytes {first}-{last}/100000\r\n\r\n"
                );
                let head = edit(number, head);
                let _ = socket.write_all(&[head.as_bytes(), &contents()[first..][..sent]].concat());
            }
        });
        let about = ObjectMeta {
            location: "rows".into(),
            last_modified: Default::default(),
            size: 100_000,
            e_tag: Some("\"1\"".into()),
            version: None,
        };
        Object { bucket: bucket_at(endpoint), about }
    }

    fn bucket_at(endpoint: String) -> Arc<AmazonS3> {
        Connections::of_this_process();
        let bucket = AmazonS3Builder::new()
            .with_bucket_name("data")
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_http_connector(CheckingConnector)
            .with_skip_signature(true)
            .with_proxy_url("http://127.0.0.1:1")
            .with_proxy_excludes("127.0.0.1")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        Arc::new(bucket.build().unwrap())
    }

    /// Lists a folder of two pages, in a store that sends only one answer in `whole_one_in` whole.
    /// Every other answer does not state its length.
    fn list_with_cut_answers(whole_one_in: usize) -> Result<Vec<String>> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bucket = bucket_at(format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for (number, mut socket) in (1..).zip(listener.incoming().flatten()) {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let (key, next) = match request[0].contains("continuation-token=more") {
                    true => ("b", ""),
                    false => ("a", "<NextContinuationToken>more</NextContinuationToken>"),
                };
                let start = format!(
                    "<ListBucketResult><Contents><Key>rows/{key}</Key><Size>9</Size>\
                     <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
                );
                let whole = format!("{start}{next}</ListBucketResult>");
                let length = format!("Content-Length: {}\r\n", whole.len()).repeat(number % 2);
                let body = if number % whole_one_in == 0 { whole } else { start };
                let _ =
                    write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n{length}\r\n{body}");
            }
        });
        let name = format!("cut-{whole_one_in}");
        Connections::of_this_process().buckets.lock().unwrap().insert(name.clone(), bucket);
        Ok(list(&format!("s3://{name}/rows/"))?.into_iter().map(|(name, _)| name).collect())
    }

    #[test]
    fn a_page_of_a_listing_that_ends_early_is_asked_for_again() {
        assert_eq!(list_with_cut_answers(3).unwrap(), ["s3://cut-3/rows/a", "s3://cut-3/rows/b"]);
        assert_eq!(list_with_cut_answers(99).unwrap_err().kind, ErrorKind::Unavailable);
    }

    /// Returns the address of a bucket whose store gives these answers in turn, and then the last again.
    /// Each is some headers and a body.
    fn bucket_with(name: &str, answers: Vec<(&'static str, String)>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bucket = bucket_at(format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for (number, mut socket) in listener.incoming().flatten().enumerate() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                lines.take_while(|line| !line.is_empty()).for_each(drop);
                let (headers, body) = &answers[number.min(answers.len() - 1)];
                let head = format!("Connection: close\r\nContent-Length: {}\r\n", body.len());
                let _ = write!(socket, "HTTP/1.1 200 OK\r\n{head}{headers}\r\n{body}");
            }
        });
        Connections::of_this_process().buckets.lock().unwrap().insert(name.to_owned(), bucket);
        format!("s3://{name}")
    }

    fn page_with(key: &str, more: &str) -> (&'static str, String) {
        let about = "<Size>9</Size><LastModified>2020-01-01T00:00:00Z</LastModified>";
        let object = format!("<Contents><Key>{key}</Key>{about}</Contents>");
        ("", format!("<ListBucketResult>{object}{more}</ListBucketResult>"))
    }

    #[test]
    fn only_the_last_page_ends_a_listing() {
        let truncated = "<IsTruncated>true</IsTruncated>";
        let answers = vec![
            page_with("a", &format!("{truncated}<NextContinuationToken>b</NextContinuationToken>")),
            ("", "<Error><Code>InternalError</Code></Error>".into()),
            ("", "<html><body>Back soon</body></html>".into()),
            ("", "<html><body>s3:ListBucket is denied</body></html>".into()),
            ("", format!("<Reply>{}</Reply>", page_with("b", "").1)),
            page_with("b", truncated),
            ("", page_with("b", "").1.replace("ListBucketResult", "Other")),
        ];
        let listed = list(&bucket_with("pages", answers)).unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.0)), ["s3://pages/a", "s3://pages/b"]);

        let first_version = page_with("a", &format!("{truncated}<NextMarker>a</NextMarker>"));
        let refusal = list(&bucket_with("markers", vec![first_version])).err().unwrap();
        assert!(refusal.message.contains("name each object"), "{refusal}");
    }

    #[test]
    fn a_blank_answer_is_not_an_empty_object() {
        let length_in = |name, answers| {
            Object::open(&format!("{}/rows", bucket_with(name, answers))).map(|it| it.len())
        };
        let (blank, e_tag) = (|| ("", String::new()), "ETag: \"1\"\r\n");
        assert_eq!(length_in("once", vec![blank(), (e_tag, "rows".into())]), Ok(4));
        let dated = ("Last-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\n", String::new());
        assert_eq!(length_in("dated", vec![dated, (e_tag, "rows".into())]), Ok(4));
        assert_eq!(length_in("empty", vec![(e_tag, String::new())]), Ok(0));
        let mut of_folder = vec![blank(); RETRIES as usize + 1];
        of_folder.push(page_with("rows/a", ""));
        assert_eq!(list(&(bucket_with("folder", of_folder) + "/rows")).unwrap().len(), 1);
        assert_eq!(length_in("always", vec![blank()]).unwrap_err().kind, ErrorKind::Unavailable);
    }

    fn check_whole(object: Object) {
        assert!(object.read(7..90_000).unwrap() == contents()[7..90_000]);
        let mut bytes = Vec::new();
        object.stream_from(7).read_to_end(&mut bytes).unwrap();
        assert!(bytes == contents()[7..], "{} bytes came", bytes.len());
    }

    #[test]
    fn the_rest_of_a_short_answer_is_asked_for() {
        check_whole(object_with(|bytes| (bytes.min(9000), bytes.min(9000))));
    }

    /// A time-out ends an answer in the same way, once the client's own retries are used up.
    #[test]
    fn a_download_outlasts_any_number_of_broken_answers_that_bring_some_bytes() {
        check_whole(object_with(|bytes| (bytes, bytes.min(9000))));
    }

    #[test]
    fn an_answer_of_another_version_is_refused_although_the_store_ignores_if_match() {
        let changes: [fn(&mut ObjectMeta); 2] =
            [|it| it.e_tag = Some("\"0\"".into()), |it| it.size -= 1];
        for change in changes {
            let mut object = object_with(|bytes| (bytes, bytes));
            change(&mut object.about);
            assert_eq!(object.read(0..10), Err(changed()));
        }
    }

    #[test]
    fn an_answer_that_lacks_its_length_or_ignores_the_range_is_asked_for_again() {
        let now_and_then = |number, head: String| match number % 4 {
            0 => head.replace("Content-Length", "Other"),
            1 => head.replace("206 Partial Content", "200 OK"),
            2 => head.replace("Content-Range", "Other"),
            _ => head,
        };
        check_whole(object_with_heads(|bytes| (bytes, bytes), now_and_then));
        let always = |_, head: String| head.replace("206 Partial Content", "200 OK");
        let object = object_with_heads(|bytes| (bytes, bytes), always);
        assert_eq!(object.read(0..10).unwrap_err().kind, ErrorKind::Unavailable);
    }

    #[test]
    fn a_store_that_sends_nothing_is_an_error() {
        for object in [object_with(|_| (0, 0)), object_with(|bytes| (bytes, 0))] {
            assert_eq!(object.read(0..10).unwrap_err().kind, ErrorKind::Unavailable);
            assert!(object.stream_from(0).read_to_end(&mut Vec::new()).is_err());
        }
    }
}
