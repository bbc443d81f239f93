//! Starts the log, which goes to stderr.

use std::io::{self, IsTerminal};

use rotamax_base::Log;
use tracing_subscriber::EnvFilter;

/// Starts logging. `ROTAMAX_LOG` takes a level or a filter, such as `debug` or
/// `rotamax_worker=trace`.
pub fn start() {
    // A file that has reached `ulimit -f` then gives an error, and does not end the process.
    // SAFETY: no handler is installed, so no code of ours runs for the signal.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let filter = EnvFilter::try_from_env("ROTAMAX_LOG")
        .unwrap_or_else(|_| EnvFilter::new("warn,rotamax=info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| Log)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // These would be reported with `eprintln!`, which panics if stderr cannot be written.
        .log_internal_errors(false)
        .init();
}
