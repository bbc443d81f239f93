//! Marks the failures to get credentials, so that a token service's answer is never taken for the store's.

use std::{fmt::Debug, sync::Arc};

use async_trait::async_trait;
use object_store::CredentialProvider;

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// The error of a request that was never sent to the store.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct NoCredentials(#[source] object_store::Error);

#[derive(Debug)]
struct Marked<T>(Provider<T>);

/// Returns a provider of the same credentials, whose errors have [`NoCredentials`] among their sources.
pub(super) fn marked<T: Debug + 'static>(provider: &Provider<T>) -> Provider<T> {
    Arc::new(Marked(provider.clone()))
}

#[async_trait]
impl<T: Debug + 'static> CredentialProvider for Marked<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let mark = |error| object_store::Error::Generic {
            store: "credentials",
            source: NoCredentials(error).into(),
        };
        self.0.get_credential().await.map_err(mark)
    }
}
