//! Chooses an instruction set at run time. The choice changes the speed, and never the results.

use super::{Portable, Routine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

/// An instruction set that this processor supports, with which the hot loops can be run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(Instructions);

impl Kernel {
    /// Every kernel that this processor can run, slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let faster = {
            let avx2 = is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("fma")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("popcnt");
            let avx512 = avx2
                && is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512bitalg")
                && is_x86_feature_detected!("avx512vnni");
            [avx2.then_some(Instructions::Avx2), avx512.then_some(Instructions::Avx512)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let faster = [None];
        std::iter::once(Instructions::Portable).chain(faster.into_iter().flatten()).map(Self)
    }

    /// The fastest kernel that this processor can run.
    pub fn fastest() -> Self {
        Self::available().last().expect("the portable kernel runs everywhere")
    }

    /// The name of the instruction set.
    pub fn name(self) -> &'static str {
        match self.0 {
            Instructions::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => "avx512",
        }
    }

    /// Runs the version of `routine` that was compiled for this instruction set.
    pub(crate) fn dispatch<R: Routine>(self, routine: R) -> R::Output {
        match self.0 {
            Instructions::Portable => routine.run::<Portable>(),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only `available` makes kernels, and it found these instructions.
            Instructions::Avx2 => unsafe { super::x86::run_avx2(routine) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Instructions::Avx512 => unsafe { super::x86::run_avx512(routine) },
        }
    }
}
