//! The weights of a few classes, stored feature by feature so that a vector's lanes are classes.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use rotamax_base::{Buffer, Digest, Hasher};
use rotamax_kernel::{Form, rescale};

use crate::{
    Layout,
    group::{GROUP_FEATURES, present_rows},
    packed::{Header, MAGIC, Regions},
};

/// The intercept of a lane beyond the last class. Its `exp` is zero, so the lane never learns.
const UNUSED_LANE: f32 = -1e30;

/// A class block, unpacked. It lives in one buffer, which [`ClassBlock::pack`] gives back.
#[derive(Clone, Debug)]
pub struct ClassBlock {
    pub(crate) header: Header,
    pub(crate) buffer: Buffer,
    pub(crate) form: Form,
}

/// What a tile changes.
pub(crate) struct Parts<'a> {
    /// For every lane, used or not.
    pub intercepts: &'a mut [f32],
    pub weights: &'a mut [f32],
    pub form: &'a mut Form,
    pub scale: &'a mut f64,
}

impl ClassBlock {
    /// A block whose weights and intercepts are zero. The buffer may be dirty, and is replaced if
    /// it is too small.
    pub fn zeroed(layout: &Layout, index: u32, mut buffer: Buffer) -> Self {
        assert!(index < layout.class_blocks, "there is no class block {index}");
        let bytes = layout.block_buffer_bytes as usize;
        if buffer.capacity() < bytes {
            buffer = Buffer::zeroed(bytes);
        } else {
            buffer.set_len(bytes);
            buffer.fill(0);
        }
        let header = Header {
            magic: MAGIC,
            index,
            width: layout.block_width,
            classes: layout.classes_of(index).len() as u32,
            features: layout.shape.features,
            packed_words: 0,
            spacing: 1.0,
            scale: 1.0,
        };
        let mut block = Self { header, buffer, form: Form::Fresh };
        block.parts_mut().intercepts[header.classes as usize..].fill(UNUSED_LANE);
        block
    }

    pub fn index(&self) -> u32 {
        self.header.index
    }

    pub fn classes(&self) -> Range<u32> {
        self.header.class_range()
    }

    /// The distance between rows in [`Self::weights`]. The last block may have fewer classes.
    pub fn width(&self) -> usize {
        self.header.width as usize
    }

    pub fn features(&self) -> u32 {
        self.header.features
    }

    /// One for each class.
    pub fn intercepts(&self) -> &[f32] {
        &cast_slice(&self.buffer[self.regions().intercepts()])[..self.header.classes as usize]
    }

    pub fn intercepts_mut(&mut self) -> &mut [f32] {
        let classes = self.header.classes as usize;
        &mut self.parts_mut().intercepts[..classes]
    }

    /// `features × width` numbers. They can be read only between laps, or after unpacking.
    pub fn weights(&self) -> &[f32] {
        assert!(!matches!(self.form, Form::Counts { .. }), "the block is in the middle of a lap");
        cast_slice(&self.buffer[self.regions().rows..])
    }

    /// One feature's weight for each class.
    pub fn row(&self, feature: u32) -> &[f32] {
        &self.weights()[feature as usize * self.width()..][..self.header.classes as usize]
    }

    pub fn row_mut(&mut self, feature: u32) -> &mut [f32] {
        let (width, classes) = (self.width(), self.header.classes as usize);
        &mut self.floats_mut()[feature as usize * width..][..classes]
    }

    /// The hash of the intercepts and then each feature's row, as little-endian `f32`, with −0 as
    /// +0. How the block is stored or sent does not change it.
    pub fn digest(&self) -> Digest {
        /// Enough at a time for the hash to use its widest instructions.
        const BATCH: usize = 16 << 10;
        let (width, classes) = (self.width(), self.header.classes as usize);
        let scale = self.header.scale as f32;
        let mut hasher = Hasher::default();
        let mut canonical: Vec<f32> = self.intercepts().iter().map(|c| c + 0.0).collect();
        for rows in self.weights().chunks(BATCH) {
            for row in rows.chunks_exact(width) {
                canonical.extend(row[..classes].iter().map(|w| w * scale + 0.0));
            }
            // Whole batches keep the hash's tree aligned.
            let whole = canonical.len() / BATCH * BATCH;
            hasher.update(cast_slice(&canonical[..whole]));
            canonical.drain(..whole);
        }
        hasher.update(cast_slice(&canonical)).finish()
    }

    /// Gives up the weights, to use the memory again.
    pub fn into_buffer(self) -> Buffer {
        self.buffer
    }

    /// Multiplies the L2 factor into the weights, which are rounded by draws that `key` seeds.
    pub(crate) fn fold_scale(&mut self, key: u64) {
        let (width, spacing) = (self.width(), self.header.spacing);
        let scale = std::mem::replace(&mut self.header.scale, 1.0) as f32;
        rescale_rows(self.floats_mut(), width, scale, spacing, key);
    }

    /// The weights as `f32`s, whatever form the last tile left them in.
    pub(crate) fn floats_mut(&mut self) -> &mut [f32] {
        let spacing = self.header.spacing;
        let Parts { weights, form, .. } = self.parts_mut();
        form.restore(weights, spacing);
        weights
    }

    pub(crate) fn parts_mut(&mut self) -> Parts<'_> {
        let regions = self.regions();
        let (front, rows) = self.buffer.split_at_mut(regions.rows);
        Parts {
            intercepts: cast_slice_mut(&mut front[regions.intercepts()]),
            weights: cast_slice_mut(rows),
            form: &mut self.form,
            scale: &mut self.header.scale,
        }
    }

    fn regions(&self) -> Regions {
        self.header.regions()
    }
}

/// Rows of zeros are not written, so their pages need never exist.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq", "x86_64+avx2"))]
fn rescale_rows(weights: &mut [f32], width: usize, scale: f32, spacing: f32, key: u64) {
    for (group, rows) in weights.chunks_mut(GROUP_FEATURES * width).enumerate() {
        let mut present = present_rows(rows, width);
        while present != 0 {
            let row = present.trailing_zeros() as usize;
            let key = key.wrapping_add((group * GROUP_FEATURES + row) as u64);
            let row = &mut rows[row * width..][..width];
            match width {
                16 => rescale(&mut row[..16], scale, spacing, key),
                32 => rescale(&mut row[..32], scale, spacing, key),
                _ => rescale(row, scale, spacing, key),
            }
            present &= present - 1;
        }
    }
}

/// A model's name: the hash of its class blocks' digests, in order.
pub fn fingerprint(class_blocks: &[Digest]) -> Digest {
    let mut hasher = Hasher::default();
    for digest in class_blocks {
        hasher.update(&digest.0);
    }
    hasher.finish()
}
