//! What a node does when its own code goes wrong.
//!
//! - A panic that a [`JobScope`] will catch is only logged. The job fails, and the node carries on.
//! - Any other panic, an abort (which is how running out of memory ends) or a memory fault ends the
//!   process. If the thread was working for a job, the process replaces itself with a new node,
//!   which names that job to the leader. The leader stops a job that keeps doing this.
//! - After running out of memory, it names the job that had taken more than its permits, whichever
//!   thread was refused. If no job had, it names none.
//!
//! A signal from another process, a power loss and a pause never pass through here, so no job is
//! blamed for them. See journal/faulty-jobs.md.

use std::{
    ffi::{CString, c_char, c_int, c_void},
    io::Write,
    os::unix::ffi::OsStringExt,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use rotamax_base::{Error, JobScope, Result, job_memory};
use rotamax_wire::JobId;

/// The environment variable in which a process tells its replacement which job crashed it.
const CRASHED_BY: &str = "ROTAMAX_CRASHED_BY_JOB";
const CRASH_SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL];

/// The arguments of `execve`. They are made in advance because a signal handler must not allocate.
struct Restart {
    program: CString,
    arguments: *const *const c_char,
    /// The first entry is reserved for the setting of `CRASHED_BY`.
    environment: *mut *const c_char,
    /// The signal that the launcher asked for when the node's parent dies. Only the first thread has
    /// this setting, so the thread that restarts the node must make it again.
    parent_death_signal: c_int,
}

// SAFETY: the lists are leaked, and only the one thread that sets `RESTARTING` uses them.
unsafe impl Send for Restart {}
// SAFETY: as for `Send`.
unsafe impl Sync for Restart {}

static RESTART: OnceLock<Restart> = OnceLock::new();
static RESTARTING: AtomicBool = AtomicBool::new(false);

/// Returns the job whose work crashed the process that this one replaced, if there was one.
pub fn crashed_by() -> Option<JobId> {
    std::env::var(CRASHED_BY).ok()?.parse().ok()
}

/// Installs the panic hook and the signal handlers. Call it once, before any thread is started.
pub fn install() -> Result<()> {
    let restart = Restart::prepare()?;
    RESTART.get_or_init(|| restart);
    // The default hook is not called, because printing a backtrace deadlocks if memory has run out.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("a thread {panic}");
        // rayon passes a panic on to the thread that asked for the work.
        if !JobScope::current().catches_panics() && rayon::current_thread_index().is_none() {
            restart_if_working_for_a_job();
            // tokio would end only the task, and leave a node that sends heartbeats but does no work.
            // SAFETY: `_exit` takes no pointer, and runs no code of ours.
            unsafe { libc::_exit(101) }
        }
    }));
    for signal in CRASH_SIGNALS {
        // SAFETY: all zeros is a valid `sigaction`, and the handler fits the flag `SA_SIGINFO`.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_signal as *const () as usize;
            // Without `SA_NODEFER` the new node would start with the signal blocked.
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
    Ok(())
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and these calls are all allowed in a signal handler.
    unsafe {
        // A positive code means that the kernel raised the signal because of a fault.
        if (*info).si_code > 0 || (*info).si_pid() == libc::getpid() {
            restart_if_working_for_a_job();
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Replaces this process with a new node. It returns only if no job is involved, or if the
/// program cannot be started again. It takes no lock and allocates nothing, so a signal handler can
/// call it.
fn restart_if_working_for_a_job() {
    let job = JobScope::current().job();
    let culprit = job_memory::last_refusal().map_or(job, |refusal| refusal.culprit);
    let (Some(_), Some(restart)) = (job.or(culprit), RESTART.get()) else { return };
    if RESTARTING.swap(true, Ordering::SeqCst) {
        // Another thread has crashed too, and is about to replace the process.
        // SAFETY: `sleep` takes no pointer.
        unsafe { libc::sleep(5) };
        return;
    }
    let (mut line, mut setting) = ([0; 96], [0; 64]);
    let _ = match culprit {
        Some(job) => {
            writeln!(&mut line[..], "the work of job {job} crashed this node, which is restarting")
                .and(write!(&mut setting[..], "{CRASHED_BY}={job}"))
        }
        None => writeln!(&mut line[..], "this node has run out of memory, and is restarting")
            .and(write!(&mut setting[..], "{CRASHED_BY}=")),
    };
    let length = line.iter().take_while(|&&byte| byte != 0).count();
    // SAFETY: the lists end with a null pointer and their texts with a zero, as does `setting`.
    unsafe {
        libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), length);
        libc::prctl(libc::PR_SET_PDEATHSIG, restart.parent_death_signal as libc::c_ulong);
        *restart.environment = setting.as_ptr().cast();
        libc::execve(restart.program.as_ptr(), restart.arguments, restart.environment);
    }
}

impl Restart {
    fn prepare() -> Result<Self> {
        let arguments = std::env::args_os().map(OsStringExt::into_vec);
        let others = std::env::vars_os().filter(|(name, _)| name != CRASHED_BY);
        let others = others.map(|(name, value)| [name.into_vec(), value.into_vec()].join(&b'='));
        let program = std::env::current_exe()?.into_os_string().into_vec();
        let mut parent_death_signal: c_int = 0;
        // SAFETY: this request writes one `c_int` through the pointer.
        unsafe { libc::prctl(libc::PR_GET_PDEATHSIG, &raw mut parent_death_signal) };
        Ok(Self {
            parent_death_signal,
            program: CString::new(program).map_err(Error::bad_input)?,
            arguments: leak_list(arguments)?,
            environment: leak_list([Vec::new()].into_iter().chain(others))?,
        })
    }
}

/// Makes a list of C strings that ends with a null pointer, and is never freed.
fn leak_list(texts: impl Iterator<Item = Vec<u8>>) -> Result<*mut *const c_char> {
    let leak = |text| Ok(CString::new(text).map_err(Error::bad_input)?.into_raw().cast_const());
    let list: Vec<_> = texts.map(leak).chain([Ok(ptr::null())]).collect::<Result<_>>()?;
    Ok(list.leak().as_mut_ptr())
}
