//! Ties each kind of request to the type of its reply, so that a wrong reply does not compile.
//!
//! A connection carries one enum of requests and one enum of replies. Code that sends or handles a
//! request works with the struct inside a variant, which names its own reply type through
//! [`Variant`]. [`request_enum!`](crate::request_enum) declares all of this from one list.

use std::fmt::Debug;

use serde::{Serialize, de::DeserializeOwned};

use crate::Result;

/// An enum that has a variant for each kind of request.
pub trait RequestEnum: Serialize {
    /// The enum that has a variant for the reply to each of them.
    type Replies: Clone + Debug + Serialize + DeserializeOwned;
}

/// One kind of request. The bound `T: Variant<Of = Task>` reads "`T` is one kind of task".
pub trait Variant: Into<Self::Of> {
    /// What the log calls it.
    const NAME: &str;

    /// The enum in which it is sent.
    type Of: RequestEnum;

    /// What it gives back when it succeeds.
    type Reply;

    /// Puts a reply into the enum in which it is sent.
    fn wrap(reply: Self::Reply) -> Replies<Self>;

    /// Undoes [`wrap`](Self::wrap). The reply to another kind of request is a `Damaged` error.
    fn unwrap(reply: Replies<Self>) -> Result<Self::Reply>;

    /// Gives this request to its handler, which must return the right type, and wraps the reply.
    fn answer<E>(
        self,
        handler: impl FnOnce(Self) -> Result<Self::Reply, E>,
    ) -> Result<Replies<Self>, E> {
        handler(self).map(Self::wrap)
    }
}

/// The enum in which the reply to `R` is sent.
pub type Replies<R> = <<R as Variant>::Of as RequestEnum>::Replies;

/// Declares an enum of requests and an enum of their replies, and implements [`Variant`] for each
/// request. Every variant has the name of the request's type.
///
/// ```
/// # use rotamax_base::{ErrorKind, Variant, request_enum};
/// # use serde::{Deserialize, Serialize};
/// #[derive(Clone, Debug, Serialize, Deserialize)]
/// pub struct Count;
/// #[derive(Clone, Debug, Serialize, Deserialize)]
/// pub struct Describe;
///
/// request_enum! {
///     /// A question about a list.
///     Question -> Answer {
///         Count -> u64,
///         Describe -> String,
///     }
/// }
///
/// assert_eq!(Count::unwrap(Count::wrap(7)), Ok(7));
/// assert_eq!(Describe::unwrap(Count::wrap(7)).unwrap_err().kind, ErrorKind::Damaged);
/// ```
#[macro_export]
macro_rules! request_enum {
    ($(#[$doc:meta])* $requests:ident -> $replies:ident { $($request:ident -> $reply:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, ::serde::Serialize, ::serde::Deserialize)]
        #[allow(clippy::large_enum_variant)]
        pub enum $requests {
            $(#[doc = concat!("See [`", stringify!($request), "`].")] $request($request),)*
        }

        #[doc = concat!("The reply to any [`", stringify!($requests), "`], as it is sent.")]
        #[derive(Clone, Debug, ::serde::Serialize, ::serde::Deserialize)]
        pub enum $replies {
            $(#[doc = concat!("The reply to [`", stringify!($request), "`].")] $request(Box<$reply>),)*
        }

        impl $requests {
            /// What kind of request it is, for the log.
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$request(_) => stringify!($request),)*
                }
            }
        }

        impl $crate::RequestEnum for $requests {
            type Replies = $replies;
        }

        $(impl From<$request> for $requests {
            fn from(request: $request) -> Self {
                Self::$request(request)
            }
        }

        impl $crate::Variant for $request {
            const NAME: &str = stringify!($request);
            type Of = $requests;
            type Reply = $reply;

            fn wrap(reply: $reply) -> $replies {
                $replies::$request(Box::new(reply))
            }

            fn unwrap(reply: $replies) -> $crate::Result<$reply> {
                match reply {
                    $replies::$request(reply) => Ok(*reply),
                    _ => Err($crate::Error::damaged(format!(
                        "the reply to {} is for another kind of request; check that every node \
                         and client runs the same build of rotamax",
                        Self::NAME
                    ))),
                }
            }
        })*
    };
}
