//! The entry point of the `rotamax` program.

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: rotamax_base::MappingAllocator = rotamax_base::MappingAllocator;

/// How much freed memory a command keeps for reuse, unless it has a memory budget of its own.
const KEPT_BYTES: u64 = 32 << 20;

fn main() -> ExitCode {
    rotamax_base::keep_freed_mappings(KEPT_BYTES);
    ExitCode::from(rotamax::run(std::env::args_os()))
}
