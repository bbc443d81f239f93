use rotamax_base::Digest;

use super::*;
use crate::testing::{cluster_of, confirm_all, spec};

fn certificate(name: &str, serial: u64) -> UserCertificate {
    UserCertificate {
        name: name.into(),
        serial,
        expires_at: u64::MAX,
        digest: Digest::of(format!("{name} {serial}").as_bytes()),
        authority: Digest::default(),
        is_first_admin: false,
    }
}

/// The first admin of the credentials that were made in this year.
fn first_admin(year: &str) -> UserCertificate {
    let (digest, authority) = (Digest::of(year.as_bytes()), Digest::of(year.as_bytes()));
    let plain = certificate("root", UserCertificate::FIRST_ADMIN_SERIAL);
    UserCertificate { digest, authority, is_first_admin: true, ..plain }
}

fn add_ann(serial: u64) -> AdminChange {
    AdminChange::AddUser { certificate: certificate("ann", serial), admin: false }
}

/// Makes the changes in order, as the operator.
fn after(changes: impl IntoIterator<Item = AdminChange>) -> (Accounts, Cluster) {
    let (mut accounts, mut cluster) = (Accounts::default(), cluster_of([0, 1].map(spec)));
    for change in changes {
        accounts.change(&mut cluster, &Caller::Node, change).unwrap();
    }
    (accounts, cluster)
}

#[test]
fn a_change_and_its_event_share_a_transaction_and_then_every_node_is_told() {
    let (_, mut cluster) = after([add_ann(77)]);
    let (transactions, actions) = confirm_all(&mut cluster.log);
    let keys = Vec::from_iter(transactions[0].iter().map(|(key, _)| key.clone()));
    assert!(keys.contains(&Key::User("ann".into())) && keys.contains(&Key::Event(1)), "{keys:?}");
    assert!(cluster.actions.is_empty());
    assert!(matches!(
        &actions[..],
        [Action::Command(0, Command::Users(users)), Action::Command(1, _)] if users.get("ann").is_some()
    ));
}

#[test]
fn a_repeated_request_is_not_recorded_and_does_not_undo_a_revocation() {
    let (revoke, expiry) = (AdminChange::RevokeUser("ann".into()), AdminChange::SetExpiry(Some(9)));
    let (mut accounts, mut cluster) =
        after([add_ann(77), revoke.clone(), revoke, add_ann(77), expiry.clone(), expiry]);
    accounts.authenticate(&mut cluster, &certificate("ann", 77)).unwrap_err();
    let actions = Vec::from_iter(accounts.events(0).iter().map(|event| event.action));
    assert_eq!(actions, [AuditAction::AddUser, AuditAction::RevokeUser, AuditAction::SetPolicy]);
}

#[test]
fn a_user_s_own_quota_overrides_the_default_and_outlasts_their_certificate() {
    let (own, default) =
        (AdminChange::SetQuota("ann".into(), Some(5)), AdminChange::SetDefaultQuota(Some(9)));
    let (mut accounts, mut cluster) = after([add_ann(77), own, default, add_ann(78)]);
    assert_eq!([accounts.quota_bytes("ann"), accounts.quota_bytes("bob")], [Some(5), Some(9)]);
    assert_eq!(accounts.authenticate(&mut cluster, &certificate("ann", 78)), Ok(false));
}

#[test]
fn the_first_admin_gets_a_record_on_first_use_and_only_someone_else_can_revoke_them() {
    let (mut accounts, mut cluster) = after([]);
    let admin = first_admin("2026");
    assert_eq!(accounts.authenticate(&mut cluster, &admin), Ok(true));
    let revoke = AdminChange::RevokeUser("root".into());
    accounts.change(&mut cluster, &Caller::User(admin.clone()), revoke.clone()).unwrap_err();
    accounts.change(&mut cluster, &Caller::Node, revoke).unwrap();
    accounts.authenticate(&mut cluster, &admin).unwrap_err();
}

#[test]
fn a_certificate_that_only_copies_anothers_fields_is_refused() {
    let (mut accounts, mut cluster) = after([add_ann(77)]);
    let twin = UserCertificate { digest: Digest::of(b"another key"), ..certificate("ann", 77) };
    for forged in [certificate("eve", UserCertificate::FIRST_ADMIN_SERIAL), twin] {
        accounts.authenticate(&mut cluster, &forged).unwrap_err();
    }
    let unreadable = AdminChange::AddUser { certificate: certificate("a/b", 5), admin: true };
    accounts.change(&mut cluster, &Caller::Node, unreadable).unwrap_err();
}

#[test]
fn a_replaced_first_admin_stays_out_until_the_credentials_are_new() {
    let old = first_admin("2026");
    let certificate = UserCertificate { authority: old.authority, ..certificate("root", 77) };
    let (mut accounts, mut cluster) = after([AdminChange::AddUser { certificate, admin: false }]);
    accounts.authenticate(&mut cluster, &old).unwrap_err();
    assert_eq!(accounts.authenticate(&mut cluster, &first_admin("2027")), Ok(true));
    accounts.change(&mut cluster, &Caller::Node, AdminChange::RevokeUser("root".into())).unwrap();
    accounts.authenticate(&mut cluster, &first_admin("2027")).unwrap_err();
}

#[test]
fn a_revocation_bars_the_first_admin_of_new_credentials_who_has_not_connected_yet() {
    let (mut accounts, mut cluster) = after([]);
    assert_eq!(accounts.authenticate(&mut cluster, &first_admin("2026")), Ok(true));
    let new = first_admin("2027");
    let bob = Caller::User(UserCertificate { authority: new.authority, ..certificate("bob", 77) });
    accounts.change(&mut cluster, &bob, AdminChange::RevokeUser("root".into())).unwrap();
    accounts.authenticate(&mut cluster, &new).unwrap_err();
    assert_eq!(accounts.authenticate(&mut cluster, &first_admin("2028")), Ok(true));
}

#[test]
fn former_credentials_bring_back_only_a_first_admin_who_was_never_revoked_or_replaced() {
    let (old, new) = (first_admin("2026"), first_admin("2027"));
    let revoke = AdminChange::RevokeUser("root".into());
    let certificate = UserCertificate { authority: old.authority, ..certificate("root", 77) };
    let replace = AdminChange::AddUser { certificate, admin: false };
    for (before, between, returns) in [
        (None, None, true),
        (Some(revoke.clone()), None, false),
        (Some(replace), None, false),
        (None, Some(revoke), false),
    ] {
        let (mut accounts, mut cluster) = after([]);
        for (admin, change) in [(&old, before), (&new, between)] {
            assert_eq!(accounts.authenticate(&mut cluster, admin), Ok(true));
            change.map(|it| accounts.change(&mut cluster, &Caller::Node, it)).transpose().unwrap();
        }
        assert_eq!(accounts.authenticate(&mut cluster, &old).is_ok(), returns);
        assert_eq!(accounts.authenticate(&mut cluster, &first_admin("2028")), Ok(true));
        assert_eq!(accounts.authenticate(&mut cluster, &old).is_ok(), returns);
    }
}

#[test]
fn a_record_without_a_hash_gets_one_at_first_use_and_keeps_its_revocation() {
    let mut users = Users::default();
    for (name, serial, revoked) in [("ann", 77, false), ("root", 1, true)] {
        let certificate =
            serde_json::json!({ "name": name, "serial": serial, "expires_at": u64::MAX });
        let certificate = serde_json::from_value(certificate).unwrap();
        users.insert(UserRecord { revoked, ..UserRecord::new(certificate, false, None) });
    }
    let mut accounts = Accounts::restored(users, Policy::default(), Vec::new());
    let mut admits = |it| accounts.authenticate(&mut cluster_of([spec(0)]), &it).is_ok();
    assert!(admits(certificate("ann", 77)));
    assert!(!admits(UserCertificate { digest: Digest::of(b"a twin"), ..certificate("ann", 77) }));
    assert!(!admits(first_admin("2026")));
    assert!(admits(UserCertificate { expires_at: u64::MAX - 1, ..first_admin("2027") }));
}
