//! Finds the columns that are out of scale with the rest. See journal/columns.md.

use rotamax_math::ln;
use rotamax_schedule::Column;

use crate::{Summary, key_map::KeyMap, sample::Sample};

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |v| v.parse().unwrap())
}

/// What the sample says of one column.
struct Profile {
    feature: u32,
    density: f64,
    size: f64,
    centre: f64,
    spread: f64,
    constant: bool,
}

fn clipped_rms(values: &[f32], centre: f64, zeros: f64) -> f64 {
    let mut squares: Vec<f64> = values.iter().map(|&v| (f64::from(v) - centre).powi(2)).collect();
    squares.sort_unstable_by(f64::total_cmp);
    let top = squares[((squares.len() - 1) as f64 * knob("CLIP", 0.99)) as usize];
    let mean = squares.iter().map(|s| s.min(top)).sum::<f64>() / squares.len() as f64;
    (mean * (1.0 - zeros) + centre * centre * zeros).sqrt()
}

impl Profile {
    fn new(feature: u32, density: f64, values: &[f32]) -> Self {
        let size = clipped_rms(values, 0.0, 0.0);
        let mut sorted = values.to_vec();
        sorted.sort_unstable_by(f32::total_cmp);
        let (lo, hi) = (sorted[sorted.len() / 100], sorted[sorted.len() - 1 - sorted.len() / 100]);
        let mean = sorted.iter().map(|v| f64::from(v.clamp(lo, hi))).sum::<f64>() / values.len() as f64;
        let dense = density >= knob("DENSE", 0.875);
        let centre = if dense { f64::from((mean * density) as f32) } else { 0.0 };
        let spread = if dense { clipped_rms(values, centre, 1.0 - density) } else { size };
        Self { feature, density, size, centre, spread: spread.max(size / 4096.0), constant: spread < size / 4096.0 }
    }
    fn energy(&self) -> f64 {
        self.spread * self.spread * if self.centre == 0.0 { self.density } else { 1.0 }
    }
}

/// The columns to rescale, and `q` once they are. `counts` are by feature number.
pub(crate) fn choose(summary: &Summary, numbers: &KeyMap, count: impl Fn(u32) -> u64) -> Option<(Vec<Column>, f32)> {
    let sample: &Sample = &summary.sample;
    let rows: Vec<(Vec<u32>, Vec<f32>)> = sample.rows.iter().map(|row| {
        row.keys.iter().zip(row.values()).filter_map(|(&k, &v)| Some((numbers.get(k).checked_sub(1)?, v))).unzip()
    }).collect();
    let mut cells: Vec<(u32, f32)> = rows.iter().flat_map(|(f, v)| f.iter().copied().zip(v.iter().copied())).collect();
    cells.sort_by_key(|c| c.0);
    let profiles: Vec<_> = cells.chunk_by(|a, b| a.0 == b.0).map(|c| {
        Profile::new(c[0].0, count(c[0].0) as f64 / summary.rows() as f64, &c.iter().map(|c| c.1).collect::<Vec<_>>())
    }).collect();
    let mut spreads: Vec<_> = profiles.iter().filter(|p| !p.constant).map(|p| p.spread).collect();
    spreads.sort_unstable_by(f64::total_cmp);
    let level = *spreads.get((spreads.len().saturating_sub(1) as f64 * knob("QUANT", 0.5)) as usize)?;
    let top = profiles.iter().filter(|p| p.spread <= level).map(Profile::energy).fold(0.0, f64::max);
    let out = |p: &Profile| p.size > level * if p.density > 1.0 / 32.0 { knob("THRESH", 2.0) } else { knob("RARE", 4.0) };
    let rest: f64 = profiles.iter().filter(|p| !out(p)).map(Profile::energy).sum();
    let n: f64 = profiles.iter().filter(|p| out(p)).map(|p| p.density).sum();
    let top = (top * knob("ENERGY", 1.0)).max(rest * knob("EACH", 0.05).min(knob("ALL", 0.5) / n));
    let columns: Vec<_> = profiles.iter().filter(|p| out(p) || p.centre != 0.0 && knob("CENTREALL", 1.0) > 0.0).map(|p| {
        let wanted = if !out(p) { 1.0 } else { (knob("TARGET", 1.0) * level / p.spread).min((top / p.energy()).sqrt()) };
        let factor = f32::from_bits((((wanted * std::f64::consts::SQRT_2).clamp(1e-19, 1.0)) as f32).to_bits() & 0x7f80_0000);
        Column { feature: p.feature, centre: p.centre as f32, factor }
    }).filter(|c| c.factor < 1.0 || c.centre != 0.0).collect();
    let rescaler = Rescaler::new(&columns);
    let norm = |v: &[f32]| v.iter().map(|&v| f64::from(v).powi(2)).sum::<f64>().max(1e-37);
    let (mut gain, mut norms) = (0.0, vec![]);
    for (mut f, mut v) in rows {
        let before = norm(&v);
        rescaler.apply(&columns, &mut f, &mut v);
        norms.push(norm(&v));
        gain += f64::from(u8::from(ln(before / norm(&v)) > 0.69));
    }
    let share = sample.offered as f64 / summary.rows() as f64;
    gain *= share / norms.len() as f64;
    norms.sort_unstable_by(f64::total_cmp);
    let q = if share < 0.5 { 1.0 } else { norms[norms.len() / 2] };
    if knob("SHOW", 0.0) > 0.0 { eprintln!("level {level:.3} top {top:.4} gain {gain:.3} q {q:.3} columns {} {:?}", columns.len(), &columns[..columns.len().min(2)]); }
    (gain > knob("GAIN", 0.0)).then_some((columns, q as f32))
}

/// Turns rows into what example blocks hold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rescaler {
    /// One more than each feature's place among the columns.
    places: KeyMap,
    /// The columns up to here are given to every row, since a missing value is not at the centre.
    filled: usize,
}

impl Rescaler {
    pub fn new(columns: &[Column]) -> Self {
        let places = columns.iter().enumerate().map(|(i, c)| (c.feature.into(), i as u32 + 1));
        let filled = columns.iter().rposition(|column| column.centre != 0.0).map_or(0, |i| i + 1);
        Self { places: KeyMap::from_pairs(places), filled }
    }

    pub fn filled(&self) -> usize {
        self.filled
    }

    pub fn apply(&self, columns: &[Column], features: &mut Vec<u32>, values: &mut Vec<f32>) {
        if columns.is_empty() {
            return;
        }
        let (given, mut kept) = (features.len(), 0);
        features.extend(columns[..self.filled].iter().map(|column| column.feature));
        values.extend(columns[..self.filled].iter().map(|column| column.rescale(0.0)));
        for i in 0..given {
            let place = (self.places.get(features[i].into()) as usize).checked_sub(1);
            let value = place.map_or(values[i], |place| columns[place].rescale(values[i]));
            if let Some(place) = place.filter(|&place| place < self.filled) {
                values[given + place] = value;
            } else {
                (features[kept], values[kept]) = (features[i], value);
                kept += 1;
            }
        }
        features.drain(kept..given);
        values.drain(kept..given);
    }
}
