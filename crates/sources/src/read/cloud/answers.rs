//! Checks the answers of an S3 store that the client library takes on trust.
//!
//! It reads any well-formed XML as the last page of a listing, and any blank answer to `HEAD` as an
//! empty object. Files would then be left out in silence. It also fails on a whole listing if one key is
//! not a tidy path, as with two slashes in a row, so it is given the keys escaped.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use async_trait::async_trait;
use memchr::memmem;
use object_store::{
    Certificate, ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
    path::Path,
};
use percent_encoding::{AsciiSet, percent_decode_str, percent_encode};
use rotamax_base::address::Cloud;

use super::{flaw::Flaw, link::Link, region::Region, requests::BucketRequests};

/// Among a request's extensions, this keeps the library from sending it a second time. It notes the status of
/// the first answer.
#[derive(Clone, Default)]
pub struct SendOnce(Arc<OnceLock<Option<u16>>>);

/// Makes the usual HTTP clients, but with their answers checked.
#[derive(Debug)]
pub struct CheckingConnector {
    /// The certificate authorities that are trusted beside the system's.
    pub authorities: Vec<Certificate>,
    pub region: Region,
    pub cloud: Cloud,
}

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = self
            .authorities
            .iter()
            .cloned()
            .fold(options.clone(), ClientOptions::with_root_certificate);
        // A small image has no authorities of its own, and the library then makes no client at all.
        let (link, has_authorities) = match Link::new(options.clone()) {
            Ok(link) => (link, true),
            Err(error) => {
                let link = Link::new(options.with_no_system_certificates(true));
                (link.map_err(|_| error)?, !self.authorities.is_empty())
            }
        };
        Ok(HttpClient::new(CheckingClient {
            link,
            has_authorities,
            region: self.region.clone(),
            cloud: self.cloud,
        }))
    }
}

#[derive(Debug)]
struct CheckingClient {
    link: Link,
    has_authorities: bool,
    region: Region,
    cloud: Cloud,
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let once = request.extensions().get::<SendOnce>().cloned();
        if let Some(&status) = once.as_ref().and_then(|it| it.0.get()) {
            return Err(Flaw::NotRepeated(status).into());
        }
        if !self.has_authorities && request.uri().scheme_str() == Some("https") {
            return Err(Flaw::NoAuthorities.into());
        }
        let is_head = request.method() == "HEAD";
        let asks_for =
            |word| request.uri().query().is_some_and(|it| it.split('&').any(|it| it == word));
        let is_azures_listing = asks_for("comp=list");
        let is_listing = is_azures_listing || asks_for("list-type=2");
        let is_read = request.method() == "GET" && !is_listing;
        // Google otherwise unpacks an object that is stored with `Content-Encoding: gzip`, and ignores ranges.
        // Its listings and tokens must not be asked for in that way, because nothing here unpacks them.
        let is_of_object =
            (is_read || is_head) && !request.headers().contains_key("metadata-flavor");
        if self.cloud == Cloud::Google && is_of_object {
            request
                .headers_mut()
                .insert("accept-encoding", "gzip".try_into().expect("it is valid"));
        }
        let has = |header: &str| request.headers().contains_key(header);
        // Unsigned requests may go to a plain web server, which has no listings and no error codes.
        let expects_no_404 = has("authorization")
            && !is_head
            && (is_listing
                || has("if-match")
                || (matches!(request.method().as_str(), "PUT" | "POST")
                    && !has("x-amz-copy-source")));
        let sent_at = Instant::now();
        let answer = self.link.send(request).await;
        let status = answer.as_ref().ok().map(|it| it.status().as_u16());
        BucketRequests::note(status, sent_at.elapsed());
        if let Some(once) = once {
            once.0.get_or_init(|| status);
        }
        let answer = answer?;
        if answer.status() == 404 && expects_no_404 {
            let (head, body) = answer.into_parts();
            let body = body.bytes().await?;
            let may_be_true = body.is_empty() && (is_read || !self.link.has_served());
            if may_be_true || text_in(&body, "Code").is_some() {
                return Ok(HttpResponse::from_parts(head, body.into()));
            }
            return Err(Flaw::NotTheStore { has_served: self.link.has_served() }.into());
        }
        if answer.status() == 301 {
            return Err(Flaw::Moved(self.region.learn_from(&answer)).into());
        }
        if !answer.status().is_success() {
            return Ok(answer);
        }
        if is_head && is_blank(&answer) {
            return Err(faulty("it gives an object no bytes and no ETag"));
        }
        // Azure may answer before it has copied.
        if !is_head
            && !is_read
            && answer.headers().get("x-ms-copy-status").is_some_and(|it| it == "pending")
        {
            return Err(faulty("a copy has not finished"));
        }
        if !is_listing {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let page = body.bytes().await.map_err(|_| faulty("a listing ends early"))?;
        let key_tag = match is_azures_listing {
            true => check_azures_page(&page).map(|()| "Name")?,
            false => check_page(&page).map(|()| "Key")?,
        };
        Ok(HttpResponse::from_parts(head, with_keys_escaped(&page, key_tag).into()))
    }
}

/// Makes each key of a listing a path of one part. [`listed_key`] undoes that.
fn with_keys_escaped(mut page: &[u8], tag: &str) -> Vec<u8> {
    const ESCAPED: &AsciiSet = &AsciiSet::EMPTY.add(b'%').add(b'/').add(b'.');
    let mut escaped = Vec::with_capacity(page.len());
    let (opening, closing) = (format!("<{tag}>"), format!("</{tag}>"));
    while let Some(start) = memmem::find(page, opening.as_bytes()).map(|at| at + opening.len())
        && let Some(length) = memmem::find(&page[start..], closing.as_bytes())
    {
        escaped.extend(&page[..start]);
        escaped.extend(percent_encode(&page[start..][..length], ESCAPED).flat_map(str::bytes));
        page = &page[start + length..];
    }
    escaped.extend(page);
    escaped
}

/// Returns the key of an object that a listing gives this location.
pub fn listed_key(location: &Path) -> String {
    percent_decode_str(location.as_ref()).decode_utf8_lossy().into_owned()
}

fn is_blank(answer: &HttpResponse) -> bool {
    let headers = answer.headers();
    headers.get("content-length").is_some_and(|length| length == "0")
        && !headers.contains_key("etag")
}

/// Fails unless this is a page of a listing, and either the last or one that leads to the next.
fn check_page(page: &[u8]) -> Result<(), HttpError> {
    // Stores differ in the root element's name, and in what an empty page has.
    let marks = ["<ListBucket", "<Contents>", "<IsTruncated>", "<KeyCount>"];
    let is_listing = marks.iter().any(|mark| memmem::find(page, mark.as_bytes()).is_some());
    // The library would find no objects in a listing that is wrapped in another element.
    let root = page.windows(2).position(|it| it[0] == b'<' && it[1].is_ascii_alphabetic());
    let is_wrapped = memmem::find(page, b"<ListBucket").is_some_and(|it| Some(it) != root);
    if !is_listing || is_wrapped || text_in(page, "Code").is_some() {
        return Err(faulty("it is not the listing that was asked for"));
    }
    let is_truncated =
        text_in(page, "IsTruncated").is_some_and(|it| it.eq_ignore_ascii_case(b"true"));
    if is_truncated && text_in(page, "NextContinuationToken").is_none_or(<[u8]>::is_empty) {
        return Err(faulty(
            "a listing is incomplete and has no continuation token; if the store lacks \
             ListObjectsV2, name each object and not their folder",
        ));
    }
    Ok(())
}

/// Fails unless this is a page of Azure's listing, up to the marker that says whether another follows.
fn check_azures_page(page: &[u8]) -> Result<(), HttpError> {
    let has = |mark: &&str| memmem::find(page, mark.as_bytes()).is_some();
    let is_page = ["<EnumerationResults", "<NextMarker"].iter().all(has);
    is_page.then_some(()).ok_or_else(|| faulty("it is not the listing that was asked for"))
}

/// The text in the first element of this name. A key cannot pass for one, because its `<` is escaped.
pub fn text_in<'a>(page: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let tag = format!("<{name}>");
    let rest = &page[memmem::find(page, tag.as_bytes())? + tag.len()..];
    Some(rest[..memmem::find(rest, b"</")?].trim_ascii())
}

fn faulty(why: &'static str) -> HttpError {
    Flaw::Faulty(why).into()
}
