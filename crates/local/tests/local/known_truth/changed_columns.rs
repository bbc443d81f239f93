//! Warm starts whose numbered columns have another range than in the parent's rows.

use rotamax_algorithm::{Config, NewRows};
use rotamax_local::Options;

use super::{
    Drawn, Row, Truth, UNSEEN, dense, draw_with, normal, quality, quality_with, rewritten,
    with_columns, with_spikes,
};
use crate::rows::{Fixture, epochs, exact};

fn adding(count: u32) -> Config {
    Config { new_rows: Some(NewRows::Add), ..epochs(count) }
}

/// The parent has given the tiny columns large weights, which must still fit beside the others.
#[test]
fn a_warm_start_learns_although_tiny_columns_that_its_parent_used_have_become_noise() {
    let row_with = |size: f64| {
        move |row| with_columns(dense(10)(row), 2, |index| size * normal(&[5, row, index]))
    };
    let (useful, noisy) = (row_with(1.0), row_with(1.0 / UNSEEN));
    let units = [1e-7, 1e-7 * UNSEEN].map(|unit| move |index| if index > 100 { unit } else { 1.0 });
    let parent = Truth { unit: &units[0], ..Truth::new(5, 0.6, &useful) }.draw(0..5000).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();

    let truth = Truth { unit: &units[1], ..Truth::new(5, 0.6, &noisy) };
    let (train, test) = (truth.draw(5000..15_000), truth.draw(15_000..25_000));
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let (top1, _) = quality_with(&train, &test, &epochs(10), warm);
    assert!(top1 > test.top1 - 0.02, "{top1} against {}", test.top1);
}

/// This week's rows have spikes, and last week's had none.
#[test]
fn spikes_do_not_wreck_a_warm_start_that_inherits_a_tiny_column() {
    let (row, unit) = (dense(10), |index| if index == 10 { 1e-6 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
    let parent = truth.draw(0..10_000).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    let [train, test] =
        [10_000..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), 500, 0.5));
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let (_, log_loss) = quality_with(&train, &test, &epochs(3), warm);
    assert!(log_loss < 1.1 * test.log_loss, "{log_loss} against {}", test.log_loss);
}

/// The children have no limit for the column, because its spikes are too many or the recipe is exact.
#[test]
fn weights_that_need_their_limits_do_not_wreck_a_child_that_lacks_them() {
    let (row, unit) = (dense(10), |index| if index == 10 { 1e-6 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
    let parent = with_spikes(truth.draw(0..10_000), 100, 0.5).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    for (every, config) in [(10, epochs(3)), (200, exact(3))] {
        let [train, test] =
            [10_000..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), every, 0.5));
        assert_as_good_as_cold(&parent, &train, &test, &config);
    }
}

/// The options of a warm start from the model that `parent` has saved.
fn warm_from(parent: &Fixture) -> Options {
    let mut warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    warm.read.same_indices = true;
    warm
}

#[track_caller]
fn assert_as_good_as_cold(parent: &Fixture, train: &Drawn, test: &Drawn, config: &Config) {
    let (_, warm) = quality_with(train, test, config, warm_from(parent));
    let (_, cold) = quality(train, test, &Config { new_rows: None, ..config.clone() });
    assert!(warm < 1.05 * cold, "{warm} against {cold}, with {config:?}");
}

/// Trains on these rows, and saves the model for a warm start.
fn parent_of(drawn: Drawn) -> Fixture {
    drawn.fixture.train(&epochs(10), &drawn.fixture.saving("model")).unwrap();
    drawn.fixture
}

/// The parent's intercepts make up for the column's large centre. The child's column is gone, or has moved.
#[test]
fn a_column_far_from_zero_may_go_or_move_before_a_warm_start() {
    let row = dense(10);
    let truth = Truth::new(5, 0.5, &row);
    let week = |first: u64, centre: Option<f64>| {
        rewritten(truth.draw(first..first + 5000), |number, label| {
            let cell = |(index, x): (u64, f64)| match index {
                1 => centre.map_or(String::new(), |centre| format!(" 1:{}", centre + 0.01 * x)),
                _ => format!(" {index}:{x}"),
            };
            label.to_owned() + &String::from_iter(row(first + number).into_iter().map(cell))
        })
    };
    let parent = week(0, Some(48.0)).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    for (centre, config) in [(None, epochs(3)), (Some(49.0), epochs(3)), (Some(49.0), exact(3))] {
        assert_as_good_as_cold(&parent, &week(5000, centre), &week(10_000, centre), &config);
    }
}

/// The parent scales the column up only a little. The child has too few rows to show that it is useful,
/// so its one sentinel leaves it without a limit.
#[test]
fn a_sentinel_in_a_small_column_does_not_wreck_a_small_child() {
    let row = dense(10);
    let truth = Truth::new(5, 1.0, &row);
    let week = |rows, has_sentinels: bool| {
        draw_with(&truth, rows, |number, index, x| match index {
            10 if has_sentinels && number.is_multiple_of(100) => -999.0,
            10 => 0.03 * x,
            _ => x,
        })
    };
    let parent = parent_of(week(0..5000, false));
    assert_as_good_as_cold(&parent, &week(5000..5060, true), &week(6000..16_000, true), &adding(3));
}

/// The parent has no limit for the column. This week it has sentinels, or has grown, moved or gone.
#[test]
fn an_ordinary_column_may_change_or_go_before_a_warm_start() {
    let row = dense(10);
    let truth = Truth::new(5, 0.5, &row);
    let week = |first: u64, change: fn(u64, f64) -> f64| {
        let value = |number, index, x| if index == 1 { change(number, 500.0 + x) } else { x };
        draw_with(&truth, first..first + 5000, value)
    };
    let parent = parent_of(week(0, |_, x| x));
    let with_sentinels = |number: u64, x| if number.is_multiple_of(10) { -999.0 } else { x };
    for change in
        [with_sentinels, |_, x| 500.0 + 1000.0 * (x - 500.0), |_, x| x + 200.0, |_, _| 0.0]
    {
        assert_as_good_as_cold(&parent, &week(5000, change), &week(10_000, change), &epochs(3));
    }
}

/// A warm start's first epoch changes no weight, so its loss is the parent's if every column is inherited.
#[test]
fn a_child_inherits_a_column_whenever_that_is_safe() {
    let (dense_row, large_c) = (dense(4), Config { c: Some(1e20), ..exact(1) });
    let sparse_row = |number: u64| dense_row(number)[..3 + usize::from(number % 4 == 1)].to_vec();
    for (case, row, (centre, size), rows, config) in [
        ("muted", &dense_row as &dyn Fn(u64) -> Row, (0.0, 1e-6), 5000, epochs(1)),
        ("scaled up but not clamped", &dense_row, (0.0, 1e-6), 5000, large_c),
        ("too few rows for limits", &dense_row, (0.0, 0.03), 14, adding(1)),
        ("too few values for a limit", &sparse_row, (0.0, 0.03), 40, adding(1)),
        ("too few rows for centring", &dense_row, (100.0, 1.0), 14, adding(1)),
    ] {
        let truth = Truth::new(3, 1.5, row);
        let week = |rows, is_noise| {
            draw_with(&truth, rows, |number, index, x| match index {
                4 => centre + size * if is_noise { normal(&[7, number]) } else { x },
                _ => 0.9 * x,
            })
        };
        let (last_week, test) = (week(0..5000, false), week(10_000..15_000, false));
        let ((_, expected), parent) =
            (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
        let options = Options { validation: test.fixture.data.to_vec(), ..warm_from(&parent) };
        let report = week(5000..5000 + rows, case == "muted").fixture.train(&config, &options);
        let found = report.unwrap().epochs.remove(0).validation.unwrap().log_loss;
        assert!(found < 1.05 * expected, "{case}: {found} against {expected}");
    }
}

/// The child has a limit for the column, but a far wider one, or its `C` allows no large weights.
#[test]
fn a_tiny_column_may_grow_or_be_penalised_in_a_warm_start() {
    let row = dense(5);
    let truth = Truth::new(5, 1.0, &row);
    let week = |rows, size: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { size * x } else { x })
    };
    let parent = parent_of(week(0..5000, 1e-6));
    for (size, c) in [(1e-3, None), (1e-6, Some(1.0))] {
        let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, size));
        assert_as_good_as_cold(&parent, &train, &test, &Config { c, ..epochs(3) });
    }
}

/// Trains on all of a column's range, and then on each of some weeks, which have only a part of it.
/// The column is `centre + size * z`, and in a week `z` is `level + jitter * noise`. Half of the noise
/// follows another column. Returns the log-loss of the first and the last model on the whole range.
fn losses_after_weeks((centre, size): (f64, f64), weeks: &[(f64, f64)]) -> (f64, f64) {
    let whole = dense(5);
    let draw = |rows, week: Option<(f64, f64)>| {
        let row = |number| {
            let mut row = whole(number);
            if let Some((level, jitter)) = week {
                row[4].1 = level + jitter * 0.7 * (row[4].1 + row[0].1);
            }
            row
        };
        let value = |_, index, x| if index == 5 { centre + size * x } else { x };
        draw_with(&Truth::new(4, 1.0, &row), rows, value)
    };
    let (first, test) = (draw(0..5000, None), draw(5000..10_000, None));
    let ((_, expected), mut parent) = (quality(&first, &test, &epochs(10)), parent_of(first));
    let mut found = f64::NAN;
    for (&week, number) in weeks.iter().zip(2..) {
        let child = draw(5000 * number..5000 * (number + 1), Some(week)).fixture;
        let (out, validation) = (Some(child.path("model")), test.fixture.data.to_vec());
        let report = child.train(&epochs(3), &Options { out, validation, ..warm_from(&parent) });
        found = report.unwrap().epochs.pop().unwrap().validation.unwrap().log_loss;
        parent = child;
    }
    (expected, found)
}

#[test]
fn a_week_that_has_little_of_a_columns_range_does_not_spoil_it() {
    for column in [(0.1, 0.03), (3e-5, 1e-5), (48.0, 0.01), (0.0, 1.0), (1000.0, 300.0)] {
        for jitter in [0.0, 0.001, 0.03] {
            let (parent, child) = losses_after_weeks(column, &[(0.5, jitter)]);
            assert!(child < 1.1 * parent, "{column:?}, {jitter}: {child} against {parent}");
        }
    }
}

#[test]
fn a_long_chain_of_narrow_weeks_keeps_a_column() {
    let week = |number: u64| (normal(&[9, number]), [0.0, 0.01, 0.001][number as usize % 3]);
    for column in [(3e-5, 1e-5), (0.0, 1.0), (1000.0, 300.0)] {
        let (parent, child) = losses_after_weeks(column, &Vec::from_iter((0..15).map(week)));
        assert!(child < 1.1 * parent, "{column:?}: {child} against {parent}");
    }
}

/// Unlike that of a narrow week, such a column still has its whole effect.
#[test]
fn a_column_whose_units_have_shrunk_is_learnt_in_the_new_ones() {
    let row = dense(5);
    let truth = Truth::new(4, 1.0, &row);
    let week = |rows, size: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { size * x } else { x })
    };
    let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, 1e-4));
    assert_as_good_as_cold(&parent_of(week(0..5000, 1.0)), &train, &test, &epochs(3));
}

/// Of 100 columns, the first `tiny` are tiny, and too weak for the effect of any one to be clear. In the
/// parent's rows, `in_parent` gives their values from the row's number and the true value.
#[track_caller]
fn assert_tiny_columns_are_learnt(tiny: u64, in_parent: impl Fn(u64, f64) -> f64) {
    let row = dense(100);
    let truth = Truth::new(10, 0.3, &row);
    let value = |_, index, x| if index <= tiny { 1e-3 * x } else { x };
    let parents = |number, index, x| if index <= tiny { in_parent(number, 1e-3 * x) } else { x };
    let parent = parent_of(draw_with(&truth, 0..10_000, parents));
    let [train, test] = [10_000..20_000, 20_000..25_000].map(|it| draw_with(&truth, it, value));
    let (_, warm) = quality_with(&train, &test, &epochs(10), warm_from(&parent));
    let (_, cold) = quality(&train, &test, &epochs(10));
    assert!(warm < 1.02 * cold, "{warm} against {cold}");
}

#[test]
fn tiny_columns_that_the_parent_hardly_saw_are_learnt() {
    for tiny in [4, 40] {
        assert_tiny_columns_are_learnt(tiny, |number, x| if number < 50 { x } else { 0.0 });
    }
}

#[test]
fn tiny_columns_that_were_constant_for_the_parent_are_learnt() {
    for tiny in [4, 40] {
        assert_tiny_columns_are_learnt(tiny, |_, _| 1e-3);
    }
}

#[test]
fn tiny_columns_that_sentinels_hid_from_the_parent_are_learnt() {
    assert_tiny_columns_are_learnt(4, |number, x| if number % 4 == 0 { -2.0 } else { x });
}

/// Unlike tiny columns, they have no effect together either.
#[test]
fn many_columns_may_be_narrow_in_one_week() {
    let whole = dense(16);
    let narrow = |number| {
        let narrow = |(index, x)| (index, if index <= 7 { 0.5 + 0.01 * x } else { x });
        whole(number).into_iter().map(narrow).collect()
    };
    let truth = Truth::new(10, 0.7, &whole);
    let (last_week, test) = (truth.draw(0..5000), truth.draw(5000..10_000));
    let ((_, expected), parent) = (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
    let week = Truth::new(10, 0.7, &narrow).draw(10_000..15_000);
    let (_, found) = quality_with(&week, &test, &epochs(10), warm_from(&parent));
    assert!(found < 1.1 * expected, "{found} against {expected}");
}

/// The flag is centred, because it is nearly always set and another column is large.
#[test]
fn a_flag_that_is_never_set_in_a_week_counts_as_zero() {
    let others = dense(5);
    let draw = |rows, is_set: fn(u64) -> bool| {
        let row = |number| {
            let mut row = others(number);
            row[4].1 = if is_set(number) { 2.0 } else { 0.0 };
            row
        };
        let value = |_, index, x| x * [100.0, 1.0, 1.0, 1.0, 0.5][index as usize - 1];
        draw_with(&Truth::new(4, 1.0, &row), rows, value)
    };
    let (last_week, test) = (draw(0..5000, |it| it % 10 > 0), draw(5000..10_000, |_| false));
    let ((_, expected), parent) = (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
    let options = Options { validation: test.fixture.data.to_vec(), ..warm_from(&parent) };
    let report = draw(10_000..10_100, |_| false).fixture.train(&adding(1), &options);
    let found = report.unwrap().epochs.remove(0).validation.unwrap().log_loss;
    assert!(found < 1.01 * expected, "{found} against {expected}");
}

/// The child has no need to centre the column, so its catalogue does not say where that lies.
#[test]
fn a_column_may_move_to_zero_before_a_warm_start() {
    let row = dense(5);
    let truth = Truth::new(4, 1.0, &row);
    let week = |rows, centre: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { centre + x } else { x })
    };
    let parent = parent_of(week(0..5000, 2000.0));
    for config in [epochs(3), exact(3)] {
        let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, 0.0));
        assert_as_good_as_cold(&parent, &train, &test, &config);
    }
}
