//! Chooses the instructions that run a tile. The choice changes the speed and never the bits.

use crate::{FeatureNumber, Tile, tile::run_at_width};

/// A class block's width is a power of two up to this.
pub const MAX_WIDTH: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

/// A kernel that this processor can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(Instructions);

impl Kernel {
    /// Slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let faster = {
            let avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
            let avx512 = avx2 && is_x86_feature_detected!("avx512f");
            [avx2.then_some(Instructions::Avx2), avx512.then_some(Instructions::Avx512)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let faster = [None];
        std::iter::once(Instructions::Portable).chain(faster.into_iter().flatten()).map(Self)
    }

    pub fn fastest() -> Self {
        Self::available().last().expect("the portable kernel runs everywhere")
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            Instructions::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => "avx512",
        }
    }

    pub fn run<F: FeatureNumber>(self, tile: Tile<F>) {
        match self.0 {
            Instructions::Portable => run_portable(tile),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only `available` makes kernels, and it found these instructions.
            Instructions::Avx2 => unsafe { crate::x86::run_avx2(tile) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Instructions::Avx512 => unsafe { crate::x86::run_avx512(tile) },
        }
    }
}

pub(crate) fn run_portable<F: FeatureNumber>(tile: Tile<F>) {
    match tile.intercepts.len() {
        1 => run_at_width::<f32, 1, F>(tile),
        2 => run_at_width::<f32, 2, F>(tile),
        4 => run_at_width::<f32, 4, F>(tile),
        8 => run_at_width::<f32, 8, F>(tile),
        16 => run_at_width::<f32, 16, F>(tile),
        32 => run_at_width::<f32, 32, F>(tile),
        64 => run_at_width::<f32, 64, F>(tile),
        width => panic!("{width} is not a class block's width"),
    }
}
