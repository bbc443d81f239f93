//! Reads the nodes' logs. It shows them to the checker, counts some lines, and prints them if asked.

use std::{
    fmt::Debug,
    sync::{LazyLock, Once},
};

use tracing::{Event, Level, Metadata, Subscriber, field::Field, span};

use crate::{promises, trace, world::executor};

/// `ROTAMAX_SIM_LOG=1` prints every fault, record and log line, with its time and its node.
// It shows why a seed failed. It is off because the lines of many seeds would bury the result. Turn
// it on to replay one seed. Its gain was not measured. See journal/simulator.md.
static VERBOSE: LazyLock<bool> = LazyLock::new(|| std::env::var_os("ROTAMAX_SIM_LOG").is_some());

/// How some lines of the nodes' logs begin, and the name under which each is counted.
const PHRASES: [(&str, &str); 27] = [
    ("starting step NumberFeatures", "numberings of features begun"),
    ("rejected a transaction", "rejected: a deposed leader's transaction"),
    ("rejected a transfer", "rejected: a transfer"),
    ("rejected a write", "rejected: a write"),
    ("rejected the work", "rejected: a result"),
    ("rebuilding", "recovered: rebuilds begun"),
    ("running ", "recovered: stages counted again"),
    ("setting aside a damaged copy", "recovered: damaged copies found"),
    ("setting aside an unreadable copy", "recovered: unreadable copies found"),
    ("the copy of ", "recovered: copies readable again"),
    ("the node's disk cannot be read", "recovered: unreadable disks found"),
    ("pre-empts the other jobs", "recovered: full disks, by pre-emption"),
    ("starts its step again", "recovered: full disks, by starting over"),
    ("etcd returned damaged records", "recovered: damaged records mended"),
    ("adopting the ingest", "ingest: adoptions"),
    ("a step finds prefetched", "ingest: steps that found their sections prefetched"),
    ("repeating a late step", "ingest: late steps repeated"),
    ("mirroring from relays", "ingest: mirrors that read relays"),
    ("shipping a piece to a busy node", "ingest: pieces shipped to busy nodes"),
    ("parsed a shipped piece", "ingest: shipped pieces parsed"),
    ("merging while laps are running", "training: early merges"),
    ("keeping its slices where", "training: first cuts at the homes"),
    ("adopting epoch", "recovered: epochs adopted"),
    ("starting fewer laps", "recovered: jams"),
    ("reading part of its data from disk", "recovered: slices paged"),
    ("taking back", "recovered: legs taken back"),
    ("quarantining", "recovered: nodes quarantined"),
];

/// Starts to receive the logs of this process, unless it already does.
pub fn listen() {
    static LISTEN: Once = Once::new();
    LISTEN
        .call_once(|| tracing::subscriber::set_global_default(Listener).expect("it is the first"));
}

/// Whether the checker sees such lines. That must not depend on whether others are printed.
fn is_checked(metadata: &Metadata) -> bool {
    *metadata.level() <= Level::INFO || metadata.target() == "decisions"
}

/// Each event arrives on the thread of the run that it belongs to.
struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *VERBOSE || is_checked(metadata)
    }

    fn event(&self, event: &Event) {
        event.record(&mut |_: &Field, message: &dyn Debug| {
            let message = format!("{message:?}");
            let node = executor::running_name();
            if *VERBOSE {
                eprintln!("{:10.4} {node:>7} {message}", executor::now().as_secs_f64());
            }
            if event.metadata().target() == trace::NOTES || !is_checked(event.metadata()) {
                return;
            }
            promises::see_log_line(&node, &message);
            let line = message.strip_prefix("job ").and_then(|rest| rest.split_once(": "));
            let line = line.map_or(&*message, |(_, line)| line);
            if let Some((kind, _)) =
                line.strip_prefix("starting step ").and_then(|it| it.split_once(' '))
            {
                trace::count(&format!("ingest: steps {kind} begun"));
            }
            if let Some((_, what)) = PHRASES.iter().find(|(phrase, _)| line.starts_with(phrase)) {
                trace::count(what);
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
