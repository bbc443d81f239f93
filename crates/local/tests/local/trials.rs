//! What a job chooses on held-out rows is right, and is a pure function of its data.

use rotamax_algorithm::Config;
use rotamax_kernel::mix;
use rotamax_local::Options;

use crate::rows::{Fixture, synth_text};

const CLASSES: u32 = 40;

/// Half of the rows weigh a hundredth, and have their labels moved by `shift`.
fn rows_with_light_half(shift: u32) -> Vec<String> {
    let line = |(number, line): (usize, &str)| {
        let (label, features) = line.split_once(' ').unwrap();
        let is_light = mix(number as u64).is_multiple_of(2);
        let label = (label.parse::<u32>().unwrap() + shift * u32::from(is_light)) % CLASSES;
        format!("{label} cost:{} {features}\n", if is_light { 0.01 } else { 1.0 })
    };
    synth_text(3000, 2000, CLASSES).lines().enumerate().map(line).collect()
}

#[test]
fn the_power_of_the_weights_follows_whether_light_rows_are_sound() {
    let power = |shift| {
        let fixture = Fixture::of(&rows_with_light_half(shift).concat());
        let report = fixture.train(&Config::default(), &Options::default()).unwrap();
        report.findings.weight_power.unwrap()
    };
    assert_eq!(power(0), 0.0);
    assert!(power(1) > 0.0);
}

#[test]
fn a_chosen_power_gives_the_bits_of_a_given_one_in_any_order_of_rows() {
    let mut rows = rows_with_light_half(0);
    let fixture = Fixture::of(&rows.concat());
    let chosen = fixture.train(&Config::default(), &fixture.saving("model")).unwrap();
    fixture.assert_passes_audit("model", None);

    rows.reverse();
    let (reversed, reference) =
        (Fixture::of(&rows.concat()), Options { reference: true, ..Options::default() });
    let again = reversed.train(&Config::default(), &reference).unwrap();
    assert_eq!((again.fingerprint, again.findings), (chosen.fingerprint, chosen.findings));

    let with_power = |weight_power| {
        fixture.train(&Config { weight_power, ..Config::default() }, &Options::default()).unwrap()
    };
    let given = with_power(chosen.findings.weight_power);
    assert_eq!((given.fingerprint, given.findings.weight_power), (chosen.fingerprint, None));
    assert_ne!(with_power(Some(1.0)).fingerprint, chosen.fingerprint);
}
