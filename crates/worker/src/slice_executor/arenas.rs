//! The memory of an accumulator, which each epoch passes on to the next.
//!
//! New pages for it took a tenth of an epoch's processor time. See journal/lanes.md.

use std::sync::{Arc, Mutex, OnceLock};

use rotamax_algorithm::{Normalizers, PartialSum};
use rotamax_base::Arena;

/// The arrays that tiles read and write at random.
pub(super) struct Arenas {
    pub normalizers: Arena,
    pub partial_sums: Arena,
}

impl Arenas {
    fn emptied(self) -> Option<Self> {
        let (normalizers, partial_sums) =
            (self.normalizers.emptied()?, self.partial_sums.emptied()?);
        Some(Self { normalizers, partial_sums })
    }
}

/// Keeps the arenas of a slice's last accumulator. A new one takes them, so they add nothing to the slice's peak.
pub(super) struct ArenaPool {
    /// How many rows each of the slice's example blocks has.
    rows: Vec<usize>,
    spare: Mutex<Option<Arenas>>,
}

impl ArenaPool {
    pub fn new(rows: Vec<usize>) -> Arc<Self> {
        Arc::new(Self { rows, spare: Mutex::default() })
    }

    pub fn lend(self: &Arc<Self>) -> ArenaLoan {
        ArenaLoan { pool: self.clone(), arenas: OnceLock::new() }
    }

    fn take(&self) -> Arenas {
        let spare = self.spare.lock().unwrap().take();
        spare.unwrap_or_else(|| {
            let sum_bytes = self.rows.iter().sum::<usize>() * size_of::<PartialSum>();
            let partial_sums = Arena::new(sum_bytes, self.rows.len());
            // A tile reads a sum before it writes it, which would take two faults for a page that nothing has cleared.
            let partial_sums = partial_sums.emptied().expect("it has no array yet");
            Arenas { normalizers: Normalizers::arena_for(self.rows.iter().copied()), partial_sums }
        })
    }
}

/// One accumulator's arenas, which go back to their pool when this is dropped.
pub(super) struct ArenaLoan {
    pool: Arc<ArenaPool>,
    arenas: OnceLock<Arenas>,
}

impl ArenaLoan {
    /// They are taken only now, because the last epoch's task may end a moment after the next has begun.
    pub fn get(&self) -> &Arenas {
        self.arenas.get_or_init(|| self.pool.take())
    }
}

impl Drop for ArenaLoan {
    fn drop(&mut self) {
        if let Some(arenas) = self.arenas.take().and_then(Arenas::emptied) {
            *self.pool.spare.lock().unwrap() = Some(arenas);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_loan_has_the_same_memory_and_one_beside_it_has_other() {
        let pool = ArenaPool::new(vec![100]);
        let start = |loan: &ArenaLoan| loan.get().partial_sums.zeroed::<PartialSum>(100).as_ptr();
        let [first, second, third] = [(); 3].map(|()| pool.lend());
        let earlier = start(&first);
        drop(first);
        assert!(start(&second) == earlier && start(&third) != earlier);
    }
}
