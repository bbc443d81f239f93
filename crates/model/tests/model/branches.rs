use std::sync::Arc;

use rotamax_algorithm::Config;
use rotamax_model::{Exclusions, Query, Restriction};

use crate::fixture::Fixture;

#[test]
fn every_spelling_of_a_branch_shares_one_set_of_classes() {
    let rows = (0..80).map(|it| format!("{}/{}\tred mug\n", 10 + it % 2, it / 2));
    let fixture = Fixture::new(
        &format!("label\ttext\n{}", String::from_iter(rows)),
        Config::default(),
        |_, _| 1.0,
    );
    let model = fixture.data.catalogue();
    let restriction = Restriction::new(&Exclusions::default(), true, Some("/"), model).unwrap();
    let [first, others @ ..] = ["10.0", "10.0", "10", " 10,0"].map(|branch| {
        let mut query = Query::new(None, Vec::new());
        restriction.apply(&mut query, branch, model);
        query.allowed.unwrap()
    });
    assert!(others.iter().all(|it| Arc::ptr_eq(it, &first)));
}
