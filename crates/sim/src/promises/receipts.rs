//! What makes it safe for a new leader to adopt the steps of an earlier one's ingest: all steps that
//! have one name save the same objects, and a receipt names only those.

use std::{cell::RefCell, collections::BTreeMap};

use rotamax_base::Digest;
use rotamax_wire::{
    Command, FencingToken, Object, Outcome, Receipt, Remembered, Report, StepName, StepOutput, Task,
};

use crate::trace::{self, require};

#[derive(Default)]
struct Steps {
    running: BTreeMap<FencingToken, StepName>,
    /// By the kind, the inputs, the index and the parts of their names.
    outputs: BTreeMap<(String, Digest, u32, u32), Vec<Object>>,
}

thread_local! {
    static STEPS: RefCell<Steps> = RefCell::default();
}

pub(super) fn reset() {
    STEPS.take();
}

pub(super) fn see_command(command: &Command) {
    if let Command::Start(token, _, task) = command
        && let Task::Ingest(ingest) = &**task
    {
        STEPS.with_borrow_mut(|steps| {
            steps.running.extend(ingest.name.clone().map(|it| (*token, it)))
        });
    }
}

pub(super) fn see_report(report: &Report) {
    match report {
        Report::Finished(token, Ok(Outcome::Ingest(output))) => {
            let name = STEPS.with_borrow_mut(|steps| steps.running.remove(token));
            name.into_iter().for_each(|name| check(&Receipt { name, output: (**output).clone() }));
        }
        Report::Remembered(_, Remembered::Receipt(receipt)) => {
            trace::count("ingest: receipts checked");
            check(receipt);
        }
        _ => {}
    }
}

fn check(receipt: &Receipt) {
    let StepName { kind, inputs, index, parts } = &receipt.name;
    let outputs = match &receipt.output {
        // A file may have changed, which the leader finds by comparing its chunks. And summaries and
        // profiles are cut into parts that suit the disks.
        StepOutput::Parse(_) | StepOutput::MergeSummaries(_) | StepOutput::ProfileClasses(_) => {
            return;
        }
        StepOutput::Assemble(_) => receipt.objects().into_iter().map(|it| vec![it]).collect(),
        _ => vec![receipt.objects()],
    };
    for (index, objects) in (*index..).zip(outputs) {
        let key = (kind.clone(), *inputs, index, *parts);
        let before = STEPS.with_borrow_mut(|steps| steps.outputs.insert(key, objects.clone()));
        require!(
            before.is_none_or(|before| before == objects),
            "promise 2: two steps {kind} {index} of {parts} have one name, and have saved different objects"
        );
    }
}
