//! Carries requests to one store, and learns whether it can be reached and how long a write takes.

use std::{
    sync::{
        Mutex, OnceLock,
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
const LARGE_BYTES: usize = 256 << 10;
/// Until a large write has been timed, it is allowed to be this slow. Many machines may share the store's link.
const SLOWEST_BYTES_PER_SECOND: f64 = 50e3;

/// The connections to one store.
///
/// A download goes on from where its time ran out, but a write must start again, and nothing shows how far it has come.
/// So a write has a limit of its own, which [`WritePace`] sets.
#[derive(Debug)]
pub(super) struct Link {
    options: ClientOptions,
    usual: HttpClient,
    /// It has the longest limit, and is made when a write first needs more than the usual one.
    patient: OnceLock<Option<HttpClient>>,
    pace: Mutex<WritePace>,
    has_answered: AtomicBool,
    has_served: AtomicBool,
}

/// What the writes so far say about the time that the next will need.
#[derive(Debug, Default)]
struct WritePace {
    /// The rate of the last large write.
    bytes_per_second: Option<f64>,
    /// Twice the time of a write that ran out of it, and that write's size. It holds until one as large is quick.
    doubled: Option<(Duration, usize)>,
}

impl WritePace {
    /// A large write also gets four times what its bytes would take at the last one's rate.
    fn limit(&self, bytes: usize) -> Duration {
        let rate = self.bytes_per_second.map_or(0.0, |it| it / 4.0).max(SLOWEST_BYTES_PER_SECOND);
        let for_bytes = if bytes < LARGE_BYTES { 0 } else { (bytes as f64 / rate) as u64 };
        let limit = USUAL_LIMIT + Duration::from_secs(for_bytes);
        self.doubled.map_or(limit, |it| limit.max(it.0)).min(LONGEST_LIMIT)
    }

    fn note_answer(&mut self, bytes: usize, took: Duration) {
        self.doubled.take_if(|it| bytes >= it.1 && took < USUAL_LIMIT / 2);
        if bytes >= LARGE_BYTES {
            self.bytes_per_second = Some(bytes as f64 / took.as_secs_f64());
        }
    }

    fn note_time_out(&mut self, bytes: usize, took: Duration) {
        if took >= USUAL_LIMIT {
            self.doubled = Some((2 * took, bytes));
        }
    }
}

impl Link {
    pub fn new(options: ClientOptions) -> object_store::Result<Self> {
        let usual = ReqwestConnector::default().connect(&options)?;
        let (patient, pace, has_answered, has_served) = Default::default();
        Ok(Self { options, usual, patient, pace, has_answered, has_served })
    }

    /// Whether any request has succeeded.
    pub fn has_served(&self) -> bool {
        self.has_served.load(Ordering::Relaxed)
    }

    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (is_write, bytes) = (!request.method().is_safe(), request.body().content_length());
        let pace = || self.pace.lock().expect("no thread panicked");
        let limit = if is_write { pace().limit(bytes) } else { USUAL_LIMIT };
        let began = Instant::now();
        let answer = self.send_within(limit, request).await;
        let took = began.elapsed();
        match answer {
            Ok(answer) => {
                self.has_answered.store(true, Ordering::Relaxed);
                self.has_served.fetch_or(answer.status().is_success(), Ordering::Relaxed);
                if is_write && answer.status().is_success() {
                    pace().note_answer(bytes, took);
                }
                Ok(answer)
            }
            Err(error) if !self.has_answered.load(Ordering::Relaxed) => {
                Err(HttpError::new(error.kind(), Flaw::NeverReached(error)))
            }
            Err(error) => {
                if is_write && error.kind() == HttpErrorKind::Timeout {
                    pace().note_time_out(bytes, took);
                }
                Err(error)
            }
        }
    }

    async fn send_within(
        &self,
        limit: Duration,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let connect = || {
            ReqwestConnector::default()
                .connect(&self.options.clone().with_timeout(LONGEST_LIMIT))
                .ok()
        };
        let Some(Some(patient)) = (limit > USUAL_LIMIT).then(|| self.patient.get_or_init(connect))
        else {
            return self.usual.execute(request).await;
        };
        // The answer to a write is short, and must come within the limit too.
        let exchange = async {
            let (head, body) = patient.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let answer = tokio::time::timeout(limit, exchange).await;
        answer.unwrap_or_else(|elapsed| Err(HttpError::new(HttpErrorKind::Timeout, elapsed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_write_has_more_time_unless_the_store_is_known_to_be_quick() {
        let (mut pace, part, seconds) = (WritePace::default(), 8_000_000, Duration::from_secs);
        assert_eq!([pace.limit(100), pace.limit(part)], [seconds(30), seconds(190)]);
        pace.note_answer(part, seconds(20));
        assert_eq!(pace.limit(part), seconds(110));
        pace.note_answer(part, Duration::from_millis(100));
        assert_eq!(pace.limit(part), seconds(30));
        pace.note_time_out(part, seconds(30));
        assert_eq!([pace.limit(100), pace.limit(part)], [seconds(60); 2]);
        pace.note_answer(part, Duration::from_millis(100));
        assert_eq!(pace.limit(part), seconds(30));
    }
}
