//! Promise 3, as it can be seen in the leader's log of its decisions (see `docs/records.md`).
//!
//! No result is written to etcd within an epoch, and a node that has been fenced off may not have
//! been told yet. So only this log shows whether a result was accepted before or after its slice
//! replica's fence.

use std::collections::BTreeMap;

use rotamax_wire::{JobId, SavedBlock};

use super::CHECKER;
use crate::trace::{self, require};

/// The digest of each accepted result and its writer's fencing token, by the result's name, such as
/// "class block 3 part 1".
type Accepted = BTreeMap<String, (String, String)>;

/// What the leaders have logged.
#[derive(Default)]
pub(super) struct Decisions {
    /// The node of each replica that has not been fenced off, by leader, job and token.
    replicas: BTreeMap<(String, JobId, String), String>,
    /// What was accepted in each run of an epoch, by leader, job and epoch.
    runs: BTreeMap<(String, JobId, u32), Vec<Accepted>>,
}

impl Decisions {
    /// Whether `blocks` are exactly the class blocks that this leader accepted in one run of `epoch`.
    pub fn has_accepted<'a>(
        &self,
        leader: &str,
        job: JobId,
        epoch: u32,
        blocks: impl Iterator<Item = &'a SavedBlock>,
    ) -> bool {
        let describe = |(index, block): (usize, &SavedBlock)| {
            let result = (block.object.digest.to_string(), block.writer.to_string());
            (format!("class block {index}"), result)
        };
        let committed = Accepted::from_iter(blocks.enumerate().map(describe));
        let mut runs = self.runs.get(&(leader.to_owned(), job, epoch)).into_iter().flatten();
        runs.any(|run| run.iter().filter(|it| !it.0.contains("part")).eq(&committed))
    }

    fn present_run(&mut self, leader: &str, job: JobId, epoch: u32) -> &mut Accepted {
        let runs = self.runs.get_mut(&(leader.to_owned(), job, epoch));
        runs.and_then(|runs| runs.last_mut()).expect("an epoch's start is logged first")
    }
}

/// Checks a line that the node `leader` has logged. Returns `None` if the line is not a decision.
pub(crate) fn see_log_line(leader: &str, line: &str) -> Option<()> {
    let words = Vec::from_iter(line.split(' ').map(|word| word.trim_end_matches([':', ','])));
    CHECKER.with_borrow_mut(|checker| {
        let decisions = &mut checker.decisions;
        if let [node, "is", "down"] = words[..] {
            decisions.replicas.retain(|key, replica| key.0 != leader || replica != node);
        }
        let ["job", job, rest @ ..] = &words[..] else { return None };
        let job: JobId = job.parse().ok()?;
        let replica = |token: &str| (leader.to_owned(), job, token.to_owned());
        let (epoch, step) = match rest {
            [node, "holds", "slice", .., "token", token] => {
                decisions.replicas.insert(replica(token), node.to_string());
                return Some(());
            }
            ["fenced", _, "the", "replica", "of", "slice", _, "under", "token", token, ..] => {
                decisions.replicas.remove(&replica(token));
                return Some(());
            }
            ["epoch", epoch, step @ ..] => (epoch.parse().ok()?, step),
            _ => return None,
        };
        match step {
            ["starting", ..] => {
                let runs = decisions.runs.entry((leader.to_owned(), job, epoch)).or_default();
                runs.push(Accepted::new());
            }
            ["dropped", piece @ ..] => {
                trace::count("recovered: lost results made again");
                decisions.present_run(leader, job, epoch).remove(&piece.join(" "));
            }
            [
                "accepted",
                piece @ ..,
                "as",
                digest,
                "from",
                "writer",
                writer,
                "of",
                "replica",
                hold,
            ] => {
                let what = format!("job {job}'s {} of epoch {epoch}", piece.join(" "));
                require!(
                    decisions.replicas.contains_key(&replica(hold)),
                    "promise 3: {what} was accepted after replica {hold} was fenced off"
                );
                let result = (digest.to_string(), writer.to_string());
                let (run, name) = (decisions.present_run(leader, job, epoch), piece.join(" "));
                let has_block = run.contains_key(&piece[..3].join(" "));
                require!(
                    !has_block && !run.contains_key(&name),
                    "promise 3: {what} has two writers"
                );
                // A class block takes the place of the parts that it was combined from.
                let parts = format!("{name} part ");
                run.retain(|other, _| !other.starts_with(&parts));
                run.insert(name, result);
                trace::count("results accepted");
                if let (["class", "block", index], Some(records)) = (piece, checker.jobs.get(&job))
                {
                    let oracle = records.job.oracle(epoch).zip(index.parse::<usize>().ok());
                    let oracle = oracle.map(|(oracle, index)| oracle.blocks[index].to_string());
                    require!(oracle.as_deref() == Some(*digest), "promise 2: {what} is wrong");
                }
            }
            _ => return None,
        }
        Some(())
    })
}
