//! Puts what a store of models has recorded into words, and into an exit status.

use std::io::Write;

use rotamax_base::{Error, Result};
use rotamax_model::{Judgement, LiveModel, StoreEvent, StoreOutcome};

use crate::{Global, gate_args::WORSE_STATUS, output};

pub fn event_name(event: StoreEvent) -> &'static str {
    match event {
        StoreEvent::Promoted => "promoted",
        StoreEvent::Rejected => "rejected",
        StoreEvent::Undecided => "undecided",
        StoreEvent::RolledBack => "rolled back",
        StoreEvent::Renamed => "renamed",
    }
}

pub fn live_line(live: &LiveModel) -> String {
    format!("model {} is live, in {}", live.model.fingerprint.short(), live.folder.display())
}

/// Prints the outcome of a change, and returns the exit status.
pub fn finish(outcome: &StoreOutcome, global: &Global) -> Result<u8> {
    let printed = global.report(outcome, |outcome| {
        let report = match &outcome.report {
            Some(Judgement::Compared(it)) => format!("{it}\n"),
            _ => String::new(),
        };
        let change = match (outcome.event, outcome.entry) {
            (Some(event), Some(entry)) if outcome.changed => {
                format!("entry {entry}: {}", event_name(event))
            }
            (Some(event), Some(entry)) => {
                format!("nothing has changed, as this repeats entry {entry}: {}", event_name(event))
            }
            _ => "nothing has changed".to_owned(),
        };
        format!("{report}{change}\n{}", live_line(&outcome.live))
    });
    output::warn(outcome.report.iter().flat_map(Judgement::warnings));
    // The verdict stands even if nobody reads the report.
    match (&outcome.reason, outcome.event) {
        (None, _) => printed.map(|()| 0),
        (Some(reason), Some(StoreEvent::Undecided)) => {
            Err(Error::bad_input(format!("cannot tell whether the new model may pass: {reason}")))
        }
        (Some(reason), _) => {
            let _ = writeln!(std::io::stderr(), "error: {reason}");
            Ok(WORSE_STATUS)
        }
    }
}
