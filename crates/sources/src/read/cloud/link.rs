//! Carries requests to one store, and learns whether it can be reached and how long a write takes.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        ReqwestConnector,
    },
};

use super::flaw::Flaw;

/// The library's limit on the time of a whole request.
const USUAL_LIMIT: Duration = Duration::from_secs(30);
const LONGEST_LIMIT: Duration = Duration::from_secs(960);

/// The connections to one store.
///
/// A download goes on from where its time ran out, but a write must start again, and the library does not
/// show how far it has come. So each write that runs out of time doubles the limit for the next ones.
#[derive(Debug)]
pub(super) struct Link {
    options: ClientOptions,
    usual: HttpClient,
    slow: Mutex<Option<SlowWrites>>,
    has_answered: AtomicBool,
    has_served: AtomicBool,
}

#[derive(Debug)]
struct SlowWrites {
    client: HttpClient,
    /// The size of the write that ran out of time. Once one as large is quick, the usual limit holds again.
    bytes: usize,
}

impl Link {
    pub fn new(options: ClientOptions) -> object_store::Result<Self> {
        let usual = ReqwestConnector::default().connect(&options)?;
        let (slow, has_answered, has_served) = Default::default();
        Ok(Self { options, usual, slow, has_answered, has_served })
    }

    /// Whether any request has succeeded.
    pub fn has_served(&self) -> bool {
        self.has_served.load(Ordering::Relaxed)
    }

    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (is_write, bytes) = (!request.method().is_safe(), request.body().content_length());
        let slow = || self.slow.lock().expect("no thread panicked");
        let client = slow().as_ref().filter(|_| is_write).map(|it| it.client.clone());
        let began = Instant::now();
        let answer = client.as_ref().unwrap_or(&self.usual).execute(request).await;
        let took = began.elapsed();
        match answer {
            Ok(answer) => {
                self.has_answered.store(true, Ordering::Relaxed);
                self.has_served.fetch_or(answer.status().is_success(), Ordering::Relaxed);
                slow().take_if(|it| is_write && bytes >= it.bytes && took < USUAL_LIMIT / 2);
                Ok(answer)
            }
            Err(error) if !self.has_answered.load(Ordering::Relaxed) => {
                Err(HttpError::new(error.kind(), Flaw::NeverReached(error)))
            }
            Err(error) => {
                if is_write && error.kind() == HttpErrorKind::Timeout && took >= USUAL_LIMIT {
                    let options = self.options.clone().with_timeout(LONGEST_LIMIT.min(2 * took));
                    let client = ReqwestConnector::default().connect(&options);
                    *slow() = client.ok().map(|client| SlowWrites { client, bytes });
                }
                Err(error)
            }
        }
    }
}
