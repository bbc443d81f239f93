//! The unit of packing: the rows of 32 consecutive features.
//!
//! Rows of zeros are left out. Each weight of the others becomes a signed byte that counts
//! spacings of the grid. One that does not fit becomes an escape, and follows the bytes as an
//! `f32`. Where that would save nothing, the rows are stored as they are. Nothing is ever lost.

use std::ops::Range;

use bytemuck::{Pod, cast_slice, cast_slice_mut, pod_read_unaligned};
use memchr::memchr_iter;
use rotamax_kernel::MAX_WIDTH;

pub const GROUP_FEATURES: usize = u32::BITS as usize;
pub(crate) const MAX_GROUP_WEIGHTS: usize = GROUP_FEATURES * MAX_WIDTH;

const ESCAPE: u8 = i8::MIN as u8;

/// Adding this to a small number rounds it to an integer, which lands in the low bits.
const ROUNDER: f32 = (3 << 22) as f32;

/// A weight in one of the [forms](rotamax_kernel::Form) that tiles use. Both pack to the same bytes.
pub(crate) trait Weight: Pod {
    fn code(self, spacing: f32) -> u8;
    fn from_code(code: i8, spacing: f32) -> Self;
    fn float(self, spacing: f32) -> f32;
    /// `None` if this form cannot hold it exactly.
    fn from_float(float: f32, spacing: f32) -> Option<Self>;
}

impl Weight for f32 {
    #[inline(always)]
    fn code(self, spacing: f32) -> u8 {
        let rounded = self * (1.0 / spacing) + ROUNDER;
        let count = rounded - ROUNDER;
        let fits = (count.abs() <= 127.0) & ((count * spacing).to_bits() == self.to_bits());
        if fits { rounded.to_bits() as u8 } else { ESCAPE }
    }

    #[inline(always)]
    fn from_code(code: i8, spacing: f32) -> Self {
        f32::from(code) * spacing
    }

    #[inline(always)]
    fn float(self, _: f32) -> f32 {
        self
    }

    #[inline(always)]
    fn from_float(float: f32, _: f32) -> Option<Self> {
        Some(float)
    }
}

impl Weight for i16 {
    #[inline(always)]
    fn code(self, _: f32) -> u8 {
        if self.unsigned_abs() <= 127 { self as u8 } else { ESCAPE }
    }

    #[inline(always)]
    fn from_code(code: i8, _: f32) -> Self {
        code.into()
    }

    #[inline(always)]
    fn float(self, spacing: f32) -> f32 {
        f32::from(self) * spacing
    }

    #[inline(always)]
    fn from_float(float: f32, spacing: f32) -> Option<Self> {
        let count = (float * (1.0 / spacing)) as i16;
        (count.float(spacing).to_bits() == float.to_bits()).then_some(count)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Codec {
    pub width: usize,
    pub spacing: f32,
}

/// A bit for each row that is not all +0.
#[inline(always)]
pub(crate) fn present_rows<W: Weight>(rows: &[W], width: usize) -> u32 {
    #[inline(always)]
    fn scan<W: Weight>(rows: &[W], width: usize) -> u32 {
        let (mut present, zeros) = (0, &[0; 4 * MAX_WIDTH][..size_of::<W>() * width]);
        for (i, row) in rows.chunks_exact(width).enumerate() {
            // Comparing bytes keeps the compiler from vectorising across rows, with slow gathers.
            present |= u32::from(cast_slice::<_, u8>(row) != zeros) << i;
        }
        present
    }
    // A width that is known when compiling makes a row one or two instructions.
    match width {
        16 => scan(rows, 16),
        32 => scan(rows, 32),
        _ => scan(rows, width),
    }
}

impl Codec {
    /// Packs the `present` rows into `out`, and returns how many of its words that took.
    #[inline(always)]
    pub fn encode<W: Weight>(
        self,
        rows: &[W],
        present: u32,
        out: &mut [u32; MAX_GROUP_WEIGHTS],
    ) -> usize {
        let weights = present.count_ones() as usize * self.width;
        let (codes, escapes) = out[..weights].split_at_mut(weights.div_ceil(4));
        codes.last_mut().into_iter().for_each(|padded| *padded = 0);
        let (mut codes, mut escaped): (&mut [u8], _) = (cast_slice_mut(codes), 0);
        for run in self.runs(present) {
            let (run, own) =
                (&rows[run.clone()], codes.split_off_mut(..run.len()).expect("counted"));
            if !self.encode_run(run, own) {
                continue;
            }
            for at in memchr_iter(ESCAPE, own) {
                if let Some(escape) = escapes.get_mut(escaped) {
                    *escape = run[at].float(self.spacing).to_bits();
                }
                escaped += 1;
            }
        }
        if escaped < escapes.len() {
            return weights.div_ceil(4) + escaped;
        }
        let mut raw = &mut out[..];
        for run in self.runs(present) {
            let own = raw.split_off_mut(..run.len()).expect("counted");
            for (word, weight) in own.iter_mut().zip(&rows[run]) {
                *word = weight.float(self.spacing).to_bits();
            }
        }
        weights
    }

    /// Returns whether any weight escaped.
    #[inline(always)]
    fn encode_run<W: Weight>(self, weights: &[W], codes: &mut [u8]) -> bool {
        let mut any_escaped = false;
        for (code, &weight) in codes.iter_mut().zip(weights) {
            *code = weight.code(self.spacing);
            any_escaped |= *code == ESCAPE;
        }
        any_escaped
    }

    /// Overwrites all of `rows`. `None` if `bytes` are not what `encode` gives for such rows.
    #[inline(always)]
    pub fn decode<W: Weight>(self, bytes: &[u8], present: u32, rows: &mut [W]) -> Option<()> {
        let weights = present.count_ones() as usize * self.width;
        let read = |word: &[u8]| W::from_float(pod_read_unaligned(word), self.spacing);
        if weights < rows.len() {
            rows.fill(W::zeroed());
        }
        if bytes.len() == 4 * weights {
            let mut raw = bytes;
            for run in self.runs(present) {
                let own = raw.split_off(..4 * run.len())?.chunks_exact(4);
                for (weight, word) in rows.get_mut(run)?.iter_mut().zip(own) {
                    *weight = read(word)?;
                }
            }
            return Some(());
        }
        let (mut codes, mut escapes) = bytes.split_at_checked(weights.next_multiple_of(4))?;
        for run in self.runs(present) {
            let (own, run) = (codes.split_off(..run.len())?, rows.get_mut(run)?);
            for (weight, &code) in run.iter_mut().zip(own) {
                *weight = W::from_code(code as i8, self.spacing);
            }
            if !escapes.is_empty() {
                for at in memchr_iter(ESCAPE, own) {
                    run[at] = read(escapes.split_off(..4)?)?;
                }
            }
        }
        escapes.is_empty().then_some(())
    }

    /// Where each run of present rows is, among the group's weights.
    #[inline(always)]
    fn runs(self, present: u32) -> impl Iterator<Item = Range<usize>> {
        let mut bits = u64::from(present);
        std::iter::from_fn(move || {
            if bits == 0 {
                return None;
            }
            let start = bits.trailing_zeros();
            let end = start + (bits >> start).trailing_ones();
            bits = bits >> end << end;
            Some(start as usize * self.width..end as usize * self.width)
        })
    }
}
