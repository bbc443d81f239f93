use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: rotamax_base::HugePageAllocator = rotamax_base::HugePageAllocator;

fn main() -> ExitCode {
    ExitCode::from(rotamax::run(std::env::args_os()))
}
