//! Keeps a node away from the records of a cluster that has other credentials.
//!
//! An etcd that `rotamax etcd` runs admits only its own cluster. Any other may be given to a second
//! cluster by mistake, so there the records name the credentials of the cluster that owns them.

use rotamax_base::{Error, Result};
use rotamax_runtime::{Compare, Transaction};

use super::{RecordReplica, alarm::is_stranger};
use crate::etcd::{OWNER_KEY, put};

impl RecordReplica {
    /// Fails unless the records are owned by this node's credentials. The node claims them if there
    /// are none yet, or if its disk shows that it is a member, whose credentials have been renewed.
    pub async fn check_owner(&self) -> Result<()> {
        let Some(own) = self.machine.credentials().map(|it| it.to_string()) else { return Ok(()) };
        let owner = self.etcd.peek(OWNER_KEY).await?.pop();
        if owner.as_ref().is_some_and(|it| it.value == own.as_bytes()) {
            return Ok(());
        }
        let position = self.positions().latest;
        let may_claim = match self.peek_lineage().await? {
            Some(lineage) => position.is_some() && !is_stranger(position, &lineage),
            None => owner.is_none(),
        };
        if !may_claim {
            return Err(Error::bad_input(format!(
                "the records are those of a cluster with other credentials, so give this cluster an \
                 etcd or a --state of its own. If you have renewed the credentials or upgraded, start a node that \
                 has kept its --dir. If none has, run `etcdctl put {OWNER_KEY} {own}`"
            )));
        }
        let revision = owner.map_or(0, |it| it.created_at);
        let when = vec![Compare::CreatedAt { key: OWNER_KEY.to_owned(), revision }];
        let claim = Transaction { when, then: vec![put(OWNER_KEY, own.into_bytes())] };
        match self.etcd.transact(claim).await?.applied {
            true => Ok(()),
            false => Err(Error::unavailable("another node has just claimed the records")),
        }
    }
}
