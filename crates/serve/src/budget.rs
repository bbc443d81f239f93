//! Bounds the memory that requests and answers hold.
//!
//! Every request may use a small amount without asking, which the limit on connections bounds. So
//! large requests cannot crowd out small ones. Beyond that amount a request must reserve memory from
//! a shared budget before it uses it, and is refused if the budget is spent.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, HttpBody},
    http::StatusCode,
};
use http_body_util::BodyExt;
use rotamax_base::{ByteSize, Error, Result};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::refusal::Refusal;

/// What a request and its answer may use without reserving it.
const FREE_BYTES: usize = 64 << 10;
/// A body is charged at this many times its size, to cover the list of its rows too.
const BODY_FACTOR: usize = 4;
/// A client has this long to send a body.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The memory that all requests share.
pub(crate) struct Budget {
    /// The free memory, with one permit for each KiB.
    permits: Arc<Semaphore>,
    total_bytes: usize,
    largest_body: usize,
}

/// The memory of one request. Dropping it gives the memory back.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    bytes: usize,
    permit: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(total: ByteSize, largest_body: ByteSize) -> Result<Arc<Self>> {
        let least = ByteSize(largest_body.0.saturating_mul(2 * BODY_FACTOR as u64));
        if total.0 < least.0 {
            return Err(Error::bad_input(format!(
                "requests of {largest_body} need a --request-memory of at least {least}"
            )));
        }
        let kibibytes = (total.0 >> 10).min(u32::MAX.into()) as usize;
        Ok(Arc::new(Self {
            permits: Arc::new(Semaphore::new(kibibytes)),
            total_bytes: kibibytes << 10,
            largest_body: largest_body.0 as usize,
        }))
    }

    /// Returns how much memory is reserved now.
    pub fn reserved_bytes(&self) -> usize {
        self.total_bytes - (self.permits.available_permits() << 10)
    }

    /// Reads a request's body, if it is small enough, arrives in time and can have its memory.
    pub async fn receive(
        self: &Arc<Self>,
        mut body: Body,
    ) -> Result<(Vec<u8>, Reservation), Refusal> {
        let receive = async {
            let received = self.read(&mut body).await;
            if received.is_err() {
                // Most clients read no answer until they have sent their whole request.
                let discard = async { while let Some(Ok(_)) = body.frame().await {} };
                let _ = timeout(BODY_TIMEOUT / 6, discard).await;
            }
            received
        };
        timeout(BODY_TIMEOUT, receive).await.unwrap_or_else(|_| {
            Err(Refusal::new(StatusCode::REQUEST_TIMEOUT, "the request arrived too slowly"))
        })
    }

    async fn read(self: &Arc<Self>, body: &mut Body) -> Result<(Vec<u8>, Reservation), Refusal> {
        let mut reservation = Reservation { budget: self.clone(), bytes: 0, permit: None };
        let mut bytes = Vec::new();
        let mut make_room = |bytes: &mut Vec<u8>, needed: usize| {
            if needed > self.largest_body {
                let limit = ByteSize(self.largest_body as u64);
                return Err(Refusal::too_large(format!("a request may have at most {limit}")));
            }
            if needed > bytes.capacity() {
                let capacity = needed.max(2 * bytes.capacity()).min(self.largest_body);
                reservation.add((capacity - bytes.capacity()) * BODY_FACTOR)?;
                bytes.reserve_exact(capacity - bytes.len());
            }
            Ok(())
        };
        make_room(&mut bytes, body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
        while let Some(frame) = body.frame().await {
            if let Ok(data) = frame.map_err(Refusal::bad_request)?.into_data() {
                let needed = bytes.len() + data.len();
                make_room(&mut bytes, needed)?;
                bytes.extend_from_slice(&data);
            }
        }
        Ok((bytes, reservation))
    }
}

impl Reservation {
    /// Reserves this many more bytes.
    pub fn add(&mut self, bytes: usize) -> Result<(), Refusal> {
        let total = self.bytes.saturating_add(bytes);
        if total > self.budget.total_bytes {
            return Err(Refusal::too_large(
                "the answer would be too large; send fewer rows, or ask for fewer labels",
            ));
        }
        let held = self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let lacking = total.saturating_sub(FREE_BYTES).div_ceil(1 << 10) - held;
        if lacking > 0 {
            let more = self.budget.permits.clone().try_acquire_many_owned(lacking as u32);
            let more = more.map_err(|_| Refusal::overloaded("other requests hold its memory"))?;
            match &mut self.permit {
                Some(permit) => permit.merge(more),
                None => self.permit = Some(more),
            }
        }
        self.bytes = total;
        Ok(())
    }

    /// Makes the body of a response, which keeps the memory reserved until it has been sent.
    pub fn into_body(self, answer: Vec<u8>) -> Body {
        struct Held {
            answer: Vec<u8>,
            _reservation: Reservation,
        }
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.answer
            }
        }
        Bytes::from_owner(Held { answer, _reservation: self }).into()
    }
}
