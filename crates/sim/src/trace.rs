//! What happened in a run: counts, the first broken promise, and the log if it is asked for.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt::{Arguments, Debug, Display},
    sync::{LazyLock, Once},
    time::Duration,
};

use tracing::{Event, Level, Metadata, Subscriber, field::Field, span};

use crate::{promises, random, world::executor};

pub type Counts = BTreeMap<&'static str, u64>;

/// `ROTAMAX_SIM_LOG=1` prints every fault, record and log line, with its time and its node.
static VERBOSE: LazyLock<bool> = LazyLock::new(|| std::env::var_os("ROTAMAX_SIM_LOG").is_some());

/// How some lines of the nodes' own logs begin, and what each is counted as.
const PHRASES: [(&str, &str); 10] = [
    ("rejected a transaction", "rejected: a deposed leader's transaction"),
    ("rejected a transfer", "rejected: a transfer"),
    ("rejected a write", "rejected: a write"),
    ("rejected the work", "rejected: a result"),
    ("rebuilding", "recovered: rebuilds begun"),
    ("running ", "recovered: stages counted again"),
    ("discarding a damaged copy", "recovered: damaged copies found"),
    ("pre-empts the other jobs", "recovered: full disks, by pre-emption"),
    ("starts its step again", "recovered: full disks, by starting over"),
    ("quarantining", "recovered: nodes quarantined"),
];

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// The first promise that was broken, or the first panic.
    pub violation: Option<String>,
    pub counts: Counts,
    pub simulated: Duration,
    /// A hash of every byte that was sent and when, so equal traces mean an exact replay.
    pub trace: u64,
}

impl Run {
    #[track_caller]
    pub fn assert_clean(&self) {
        if let Some(violation) = &self.violation {
            panic!("after {:.3?}: {violation}", self.simulated);
        }
    }
}

thread_local! {
    static RUN: RefCell<Run> = RefCell::default();
}

pub fn reset() {
    static LISTEN: Once = Once::new();
    LISTEN
        .call_once(|| tracing::subscriber::set_global_default(Listener).expect("it is the first"));
    RUN.take();
}

pub fn close(simulated: Duration) -> Run {
    trace(random::bits());
    Run { simulated, ..RUN.take() }
}

pub fn trace(value: u64) {
    RUN.with_borrow_mut(|run| run.trace = rotamax_kernel::mix(run.trace ^ value));
}

pub fn count(what: &'static str) {
    RUN.with_borrow_mut(|run| *run.counts.entry(what).or_default() += 1);
}

/// How often something has happened so far in this run.
pub fn count_of(what: &str) -> u64 {
    RUN.with_borrow(|run| run.counts.get(what).copied().unwrap_or(0))
}

pub fn note(line: Arguments) {
    if *VERBOSE {
        eprintln!("{:10.4} {:>7} {line}", executor::now().as_secs_f64(), executor::running_name());
    }
}

/// Ends the run after this step.
pub fn violate(what: impl Display) {
    note(format_args!("VIOLATION: {what}"));
    RUN.with_borrow_mut(|run| run.violation = run.violation.take().or(Some(what.to_string())));
}

pub fn is_violated() -> bool {
    RUN.with_borrow(|run| run.violation.is_some())
}

/// Like `assert!`, but without unwinding through the code under test.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            $crate::trace::violate(format_args!($($message)+));
        }
    };
}
pub(crate) use require;

/// Hears the nodes' logs. Events come on the thread of the run that they belong to.
struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *VERBOSE || *metadata.level() <= Level::INFO || metadata.target() == "decisions"
    }

    fn event(&self, event: &Event) {
        event.record(&mut |_: &Field, message: &dyn Debug| {
            let message = format!("{message:?}");
            note(format_args!("{message}"));
            promises::see_log_line(&executor::running_name(), &message);
            let line = message.strip_prefix("job ").and_then(|rest| rest.split_once(": "));
            let line = line.map_or(&*message, |(_, line)| line);
            if let Some((_, what)) = PHRASES.iter().find(|(phrase, _)| line.starts_with(phrase)) {
                count(what);
            }
        });
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
