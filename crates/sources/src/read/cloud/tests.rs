//! Against small stores on loopback that answer wrongly.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    sync::Arc,
};

use object_store::{ObjectMeta, RetryConfig, aws::AmazonS3Builder};
use rotamax_base::{ErrorKind, Result};

use super::{
    answers::CheckingConnector,
    client::{Client, Connections, RETRIES},
    failure::changed,
    *,
};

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

fn bucket_at(endpoint: String) -> Arc<Client> {
    Connections::of_this_process();
    let bucket = AmazonS3Builder::new()
        .with_bucket_name("data")
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_http_connector(CheckingConnector {
            authorities: Vec::new(),
            region: Default::default(),
            cloud: rotamax_base::address::Cloud::S3,
        })
        .with_skip_signature(true)
        .with_proxy_url("http://127.0.0.1:1")
        .with_proxy_excludes("127.0.0.1")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    Arc::new(Client::of("s3://data", Arc::new(bucket.build().unwrap()), Default::default()))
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
            let _ = write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n{length}\r\n{body}");
        }
    });
    let name = format!("cut-{whole_one_in}");
    Connections::of_this_process().buckets.lock().unwrap().insert(format!("s3://{name}"), bucket);
    Ok(list(&format!("s3://{name}/rows/"))?.objects.into_iter().map(|(name, _)| name).collect())
}

fn list(address: &str) -> rotamax_base::Result<super::Listing> {
    super::list(address, &pages::AnyRoom)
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
    Connections::of_this_process().buckets.lock().unwrap().insert(format!("s3://{name}"), bucket);
    format!("s3://{name}")
}

fn page_with(key: &str, more: &str) -> (&'static str, String) {
    let about = "<Size>9</Size><LastModified>2020-01-01T00:00:00Z</LastModified>";
    let object = format!("<Contents><Key>{key}</Key>{about}</Contents>");
    ("", format!("<ListBucketResult>{object}{more}</ListBucketResult>"))
}

#[test]
fn a_folders_marker_is_no_data_even_if_it_has_bytes() {
    let marker = page_with("rows/", "").1.replace("<ListBucketResult>", "");
    let page = page_with("rows/a", &marker.replace("</ListBucketResult>", ""));
    let listed = list(&format!("{}/rows/", bucket_with("folders", vec![page]))).unwrap();
    assert_eq!(Vec::from_iter(listed.objects.iter().map(|it| &it.0)), ["s3://folders/rows/a"]);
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
    assert_eq!(
        Vec::from_iter(listed.objects.iter().map(|it| &it.0)),
        ["s3://pages/a", "s3://pages/b"]
    );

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
    assert_eq!(list(&(bucket_with("folder", of_folder) + "/rows")).unwrap().objects.len(), 1);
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
