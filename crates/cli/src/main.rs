use std::process::ExitCode;

fn main() -> ExitCode {
    ExitCode::from(rotamax::run(std::env::args_os()))
}
