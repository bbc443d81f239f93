//! Foresees which machines will be last with their own files, long before any other is idle.
//!
//! A slow machine ships a piece only a little sooner than it parses one. So if it began once others were idle, it
//! would still end long after them. See `journal/overlapping-the-shuffle.md`.

use rotamax_wire::NodeName;

/// How far one machine has got with its own files.
pub(super) struct MachineProgress<'a> {
    pub nodes: &'a [NodeName],
    /// See [`super::paces::Paces::step_seconds_per_byte`].
    pub step_seconds_per_byte: Option<f64>,
    /// The size of the pieces that it has parsed itself, and of those that it is parsing.
    pub parsed_bytes: u64,
    pub running_bytes: u64,
    /// The number and the size of each piece that is neither begun nor shipped, in order.
    pub waiting: Vec<(usize, u64)>,
}

/// What is expected of one machine.
struct Prospect {
    /// Its first node.
    node: NodeName,
    step_seconds_per_byte: f64,
    steps_at_once: f64,
    /// How long it will go on parsing.
    seconds: f64,
}

/// The machines that have ended a piece.
pub(super) struct Outlook {
    machines: Vec<Prospect>,
    /// The median machine's.
    usual_seconds: f64,
}

impl Outlook {
    /// `about` gives the steps that a machine runs at once, and the bytes that others have shipped to it.
    pub fn new(
        machines: &[MachineProgress],
        about: impl Fn(&MachineProgress) -> (u32, u64),
    ) -> Self {
        let prospect = |it: &MachineProgress| {
            let (step_seconds_per_byte, (steps, shipped_bytes)) =
                (it.step_seconds_per_byte?, about(it));
            let waiting_bytes: u64 = it.waiting.iter().map(|it| it.1).sum();
            let bytes = waiting_bytes + shipped_bytes + it.running_bytes / 2;
            let (node, steps_at_once) = (it.nodes[0].clone(), f64::from(steps.max(1)));
            let seconds = step_seconds_per_byte * bytes as f64 / steps_at_once;
            Some(Prospect { node, step_seconds_per_byte, steps_at_once, seconds })
        };
        let mut machines = Vec::from_iter(machines.iter().filter_map(prospect));
        machines.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
        let usual_seconds = machines.get(machines.len() / 2).map_or(0.0, |it| it.seconds);
        Self { machines, usual_seconds }
    }

    /// Returns a machine that `can_help`, and will end soon enough to parse a piece of `bytes` for this one, and
    /// expects it to. There is none unless this one will end a whole step after that one and after the median.
    pub fn find_helper(
        &mut self,
        machine: &NodeName,
        bytes: u64,
        can_help: impl Fn(&NodeName) -> bool,
    ) -> Option<NodeName> {
        let slow = self.machines.iter().position(|it| it.node == *machine)?;
        let others = self.machines.iter().enumerate().filter(|it| can_help(&it.1.node));
        let (quick, helper) = others.min_by(|a, b| a.1.seconds.total_cmp(&b.1.seconds))?;
        let step_seconds = helper.step_seconds_per_byte * bytes as f64;
        if self.machines[slow].seconds <= helper.seconds.max(self.usual_seconds) + step_seconds {
            return None;
        }
        for (place, sign) in [(slow, -1.0), (quick, 1.0)] {
            let it = &mut self.machines[place];
            it.seconds += sign * it.step_seconds_per_byte * bytes as f64 / it.steps_at_once;
        }
        Some(self.machines[quick].node.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::node;

    /// The helpers that the first machine finds, if each machine has 30 pieces left and takes these seconds for one.
    fn helpers(step_seconds: &[f64]) -> Vec<NodeName> {
        let nodes = Vec::from_iter((0..step_seconds.len()).map(|it| [node(it as _)]));
        let machines = nodes.iter().zip(step_seconds).map(|(nodes, &seconds)| MachineProgress {
            nodes,
            step_seconds_per_byte: Some(seconds),
            parsed_bytes: 18,
            running_bytes: 0,
            waiting: vec![(0, 1); 30],
        });
        let mut outlook = Outlook::new(&Vec::from_iter(machines), |_| (10, 0));
        std::iter::from_fn(|| outlook.find_helper(&node(0), 1, |_| true)).collect()
    }

    #[test]
    fn only_a_machine_that_will_end_a_step_late_finds_helpers_and_they_are_the_quickest() {
        assert!(helpers(&[5.0, 4.0, 3.5, 4.0, 4.0]).is_empty());
        assert_eq!(helpers(&[6.0, 4.0, 3.8, 4.1, 4.1]), [2, 2, 1, 2].map(node));
    }
}
