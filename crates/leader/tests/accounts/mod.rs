//! What the audit log and the list of users say about the users.

use rotamax_base::{Digest, UserCertificate};
use rotamax_wire::{AdminChange, ListUsers};

use super::*;

#[test]
fn a_flood_of_several_kinds_of_event_pushes_out_none_of_a_user_who_has_fewer() {
    let mut etcd = records(0, 4);
    let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
    etcd.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    etcd.extend((1..=20_000).map(|number| {
        let (user, action) = match number {
            ..=7000 => ("ann", AuditAction::Submit),
            _ if number % 2 == 0 => (Caller::OPERATOR, AuditAction::Keep),
            _ => (Caller::OPERATOR, AuditAction::Release),
        };
        let (user, detail) = (Some(user.to_owned()), String::new());
        let event = AuditEvent { number, time: 0, user, action, job: Some(1), detail };
        (Key::Event(number), serde_json::to_vec(&event).unwrap())
    }));
    let mut leader = leader_of_two(etcd.clone());
    let flood = (0..100).map(|turn| asked(KeepJob { job: 1, kept: turn % 2 == 0 }));
    tell_and_record(&mut leader, flood, &mut etcd);
    let kept = |numbers: std::ops::RangeInclusive<u64>| {
        numbers.filter(|&number| etcd.contains_key(&Key::Event(number))).count()
    };
    assert_eq!([kept(1..=7000), kept(7001..=20_100)], [7000, 13_000]);
}

#[test]
fn the_list_of_users_shows_whose_certificates_are_from_former_credentials() {
    let certificate = |name: &str, credentials: &str| UserCertificate {
        name: name.into(),
        serial: 2,
        expires_at: u64::MAX,
        digest: Digest::of(format!("{name} {credentials}").as_bytes()),
        authority: Digest::of(credentials.as_bytes()),
        is_first_admin: false,
    };
    let mut leader = leader_of_two(BTreeMap::new());
    for certificate in [certificate("ann", "old"), certificate("bob", "new")] {
        ask(&mut leader, AdminChange::AddUser { certificate, admin: true }).unwrap();
    }
    let request = Event::Requested(0, Caller::User(certificate("bob", "new")), ListUsers.into());
    let (users, _) = ListUsers::unwrap(tell(&mut leader, [request]).unwrap().unwrap()).unwrap();
    let users = serde_json::to_value(users).unwrap();
    assert_eq!([&users[0]["outdated"], &users[1]["outdated"]], [true, false]);
}
