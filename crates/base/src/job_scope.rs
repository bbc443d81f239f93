//! Records which job the current thread is working for, so that a bug can be charged to that job.
//!
//! A node's panic hook and signal handler read the scope. A panic inside [`JobScope::catch`]
//! unwinds to that call and the node carries on. Any other panic ends the process.

use std::{
    any::Any,
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
};

thread_local! {
    // Constant and without a destructor, so that a signal handler may read it.
    static CURRENT: Cell<JobScope> = const { Cell::new(JobScope { job: None, catches: false }) };
}

/// The message of the panic with which work stops if it is refused memory that others have taken.
pub(crate) const NODE_IS_OUT_OF_MEMORY: &str = "the node has run out of memory";

/// The job that some code runs for, and whether a panic in that code will be caught.
#[derive(Clone, Copy, Debug)]
pub struct JobScope {
    job: Option<u64>,
    catches: bool,
}

/// A panic that has been caught.
pub struct Panic(Box<dyn Any + Send>);

impl JobScope {
    /// The scope of the calling thread.
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// The number of the job, if the code runs for one.
    pub fn job(self) -> Option<u64> {
        self.job
    }

    /// Whether a panic in this scope will be caught.
    pub fn catches_panics(self) -> bool {
        self.catches
    }

    /// Runs `work` for `job`. A panic in it is not caught.
    pub fn enter<T>(job: Option<u64>, work: impl FnOnce() -> T) -> T {
        Self { job, catches: false }.set_during(work)
    }

    /// Runs `work` for `job`, and catches a panic in it.
    pub fn catch<T>(job: Option<u64>, work: impl FnOnce() -> T) -> Result<T, Panic> {
        let scope = Self { job, catches: true };
        catch_unwind(AssertUnwindSafe(|| scope.set_during(work))).map_err(Panic)
    }

    /// Runs `work` in this scope, which was taken from another thread.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> Result<T, Panic> {
        if self.catches { Self::catch(self.job, work) } else { Ok(self.set_during(work)) }
    }

    fn set_during<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(JobScope);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(self));
        work()
    }
}

impl Panic {
    /// The text that was given to `panic!`.
    pub fn message(&self) -> &str {
        let text = self.0.downcast_ref::<String>().map(String::as_str);
        text.or(self.0.downcast_ref::<&str>().copied()).unwrap_or("a panic with no message")
    }

    /// Whether the work was refused memory through no fault of its own. It is then worth trying
    /// again, unlike after any other panic.
    pub fn is_lack_of_memory(&self) -> bool {
        self.message() == NODE_IS_OUT_OF_MEMORY
    }

    /// Continues the panic on the calling thread.
    pub fn resume(self) -> ! {
        resume_unwind(self.0)
    }
}
