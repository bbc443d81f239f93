use std::fs;

use proptest::prelude::*;
use rotamax_algorithm::{BlockStream, ClassBlock, Config};
use rotamax_base::{ByteSize, ErrorKind, Result};
use rotamax_model::{
    BlockSummary, LocalModel, Partial, Query, ReadAt, ScoreTable, Scorer, Selection, evaluate,
    streamed_squared_norm,
};
use rotamax_sources::Format;

use crate::fixture::Fixture;

fn queries(value: impl Strategy<Value = f32>) -> impl Strategy<Value = Vec<Query>> {
    let nonzeros = prop::collection::vec((0..80_u32, value), 0..12);
    let query = (prop::option::of(0..70_u32), nonzeros);
    prop::collection::vec(
        query.prop_map(|(class, nonzeros)| Query { class, nonzeros, allowed: None }),
        1..6,
    )
}

/// Computes every class's score directly, in double precision.
fn plain_scores(fixture: &Fixture, query: &Query) -> Vec<f64> {
    let mut scores = vec![0.0; fixture.data.catalogue().labels().len()];
    for block in &fixture.blocks {
        let mut add = |lane: usize, term: f64| scores[block.classes()[lane] as usize] += term;
        block.intercepts().iter().enumerate().for_each(|(lane, &c)| add(lane, c.into()));
        let visited = block.visit_rows(|row| {
            for &(_, value) in query.nonzeros.iter().filter(|(f, _)| *f == row.feature) {
                row.nonzeros().for_each(|(lane, w)| add(lane, f64::from(w) * f64::from(value)));
            }
        });
        visited.unwrap();
    }
    scores
}

fn stream(block: &ClassBlock) -> Result<BlockStream<impl ReadAt>> {
    BlockStream::open(block.as_bytes().len() as u64, |offset, bytes: &mut [u8]| {
        bytes.copy_from_slice(&block.as_bytes()[offset as usize..][..bytes.len()]);
        Ok(())
    })
}

/// What one node of a cluster answers for its share of the blocks.
fn node_answer(blocks: &[ClassBlock], queries: &[Query], top: u32, memory: usize) -> Vec<Partial> {
    let mut partials = vec![Partial::new(top); queries.len()];
    let mut rest = &mut partials[..];
    for selection in Selection::cut(queries.to_vec(), memory) {
        let own = rest.split_off_mut(..selection.queries()).unwrap();
        selection.score(blocks.iter().map(stream), own).unwrap();
    }
    postcard::from_bytes(&postcard::to_stdvec(&partials).unwrap()).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Like a cluster, this streams blocks in any grouping, and merges partials in any order.
    #[test]
    fn every_way_of_scoring_gives_the_same_bits(
        (classes, features, width, group) in (2..140_u64, 1..70_u64, 0..6_u32, 1..9_usize),
        queries in queries(prop_oneof![20 => -30.0..30_f32, 1 => prop::num::f32::ANY]),
        (top, order, memory_bytes) in (0..9_u32, any::<u64>(), prop_oneof![Just(0), Just(1 << 20)]),
    ) {
        let fixture = Fixture::random(classes, features, 1 << width, 0);
        let from_folder = fixture.model().score(&queries, top).unwrap();

        let mut blocks = fixture.blocks.clone();
        blocks.sort_by_key(|block| rotamax_kernel::hash_words(&[order, block.index().into()]));
        let empty = vec![Partial::new(top); queries.len()];
        let (mut alone, mut grouped, mut merged) = (empty.clone(), empty.clone(), empty);
        for block in &blocks {
            ScoreTable::new([block]).unwrap().score(&queries, &mut alone);
            let norm = (block.index(), BlockSummary::of(block).unwrap().squared_norm);
            prop_assert_eq!(streamed_squared_norm(stream(block).unwrap()).unwrap(), norm);
        }
        for blocks in blocks.chunks(group) {
            ScoreTable::new(blocks).unwrap().score(&queries, &mut grouped);
            let sent = node_answer(blocks, &queries, top, memory_bytes);
            merged.iter_mut().zip(&sent).for_each(|(total, partial)| total.merge(partial));
        }
        let bits = |partials: &[Partial]| postcard::to_stdvec(partials).unwrap();
        prop_assert_eq!(bits(&alone), bits(&from_folder));
        prop_assert_eq!(bits(&grouped), bits(&from_folder));
        prop_assert_eq!(bits(&merged), bits(&from_folder));
        for partial in &merged {
            prop_assert!(partial.loss().is_none_or(f64::is_finite));
            prop_assert!(partial.best().iter().all(|&b| (0.0..=1.0).contains(&partial.probability(b))));
        }
    }

    #[test]
    fn it_is_softmax(width in 0..6_u32, queries in queries(-3.0..3_f32)) {
        let fixture = Fixture::random(70, 60, 1 << width, 0);
        for (query, partial) in queries.iter().zip(fixture.model().score(&queries, 5).unwrap()) {
            let scores = plain_scores(&fixture, query);
            let log_sum = scores.iter().map(|score| score.exp()).sum::<f64>().ln();
            let mut ranked = scores.clone();
            ranked.sort_by(|a, b| b.total_cmp(a));
            prop_assert_eq!(partial.best().len(), 5);
            for (&best, expected) in partial.best().iter().zip(ranked) {
                prop_assert!((scores[best.class as usize] - expected).abs() < 1e-5);
                prop_assert!((partial.probability(best) - (expected - log_sum).exp()).abs() < 1e-5);
            }
            let loss = query.class.map(|class| log_sum - scores[class as usize]);
            prop_assert!((partial.loss().unwrap_or(-1.0) - loss.unwrap_or(-1.0)).abs() < 2e-5);
        }
    }
}

#[test]
fn blocks_that_are_streamed_in_many_pieces_give_the_same_bits() {
    let fixture = Fixture::random(40, 30_000, 32, 0);
    assert!(fixture.blocks[0].as_bytes().len() > 4 * rotamax_algorithm::STREAM_PIECE_BYTES);
    let query = |step: usize| Query {
        class: Some(3),
        nonzeros: (0..30_000).step_by(step).map(|feature| (feature, 0.01)).collect(),
        allowed: None,
    };
    let queries = [query(1), query(7), query(1000)];
    let expected = fixture.model().score(&queries, 5).unwrap();
    assert_eq!(node_answer(&fixture.blocks, &queries, 5, 0), expected);
    let norm = streamed_squared_norm(stream(&fixture.blocks[0]).unwrap()).unwrap().1;
    assert_eq!(norm, BlockSummary::of(&fixture.blocks[0]).unwrap().squared_norm);
}

#[test]
fn ties_go_to_the_earlier_class() {
    let text: String = (0..20).map(|class| format!("{class} 1:1\n")).collect();
    let config = Config { block_width: Some(4), ..Config::default() };
    let fixture = Fixture::new(&text, config, |label, _| f32::from(["17", "5"].contains(&label)));
    let answer = &fixture.model().score(&[Query::default()], 4).unwrap()[0];
    assert_eq!(answer.best().iter().map(|best| best.class).collect::<Vec<_>>(), [5, 17, 0, 1]);
}

#[test]
fn metrics_match_a_sum_done_by_hand() {
    let ln3 = 3_f32.ln();
    // Feature 1 makes the odds 3 to 1 for `a`, and feature 2 makes them 3 to 1 for `b`.
    let weight = |label: &str, key| {
        if [("a", Some(1)), ("b", Some(2))].contains(&(label, key)) { ln3 } else { 0.0 }
    };
    let fixture =
        Fixture::new("a 1:1\nb 2:1\n", Config { c: Some(4.0), ..Config::default() }, weight);
    fs::write(fixture.path("test.svm"), "a 1:1\na 1:1 9:5\na 2:1\nb 2:1\nstranger 1:1\n").unwrap();
    let found = evaluate(&fixture.model(), &[fixture.path("test.svm")], Format::Auto).unwrap();

    assert_eq!((found.rows, found.unknown_label_rows, found.top1, found.top5), (5, 1, 0.6, 0.8));
    assert_eq!(found.macro_recall, (2.0 / 3.0 + 1.0 + 0.0) / 3.0);
    let log_loss = -(3.0 * 0.75_f64.ln() + 0.25_f64.ln()) / 4.0;
    let penalty = 2.0 * f64::from(ln3).powi(2) / (2.0 * 4.0 * 2.0);
    assert!((found.log_loss - log_loss).abs() < 1e-5);
    assert!((found.objective - log_loss - penalty).abs() < 1e-5);
}

#[test]
fn weights_that_do_not_fit_give_the_same_answers() {
    let fixture = Fixture::random(1024, 6000, 32, 0);
    let resident = fixture.model();
    let open = |mib: u64| LocalModel::open(&fixture.path("model"), Some(ByteSize(mib << 20)));
    assert_eq!(open(30).err().unwrap().kind, ErrorKind::NoCapacity);

    let streamed = open(38).unwrap();
    assert!(streamed.streamed_bytes().is_some() && resident.streamed_bytes().is_none());
    let metrics = |model| evaluate(model, &[fixture.path("rows.svm")], Format::Auto).unwrap();
    assert_eq!(metrics(&streamed), metrics(&resident));
}
