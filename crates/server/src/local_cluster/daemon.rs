//! One detached process of a local cluster, with its folder, its log and its pid file.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{Cursor, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use rotamax_base::{Error, Result};

/// A node or an etcd launcher that runs in the background, and outlives the command that started
/// it.
pub struct Daemon {
    /// A name such as `node-3` or `etcd-0`, which its folder and its log also have.
    pub name: String,
    /// The folder that it is given as `--dir`.
    pub folder: PathBuf,
    pub(super) log: PathBuf,
    pub(super) pid_file: PathBuf,
    /// Its command line, without the program's name.
    pub arguments: Vec<OsString>,
    /// The limit that the system is told to enforce on its memory.
    pub(super) memory_bytes: Option<u64>,
}

impl Daemon {
    /// Returns its process id if it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        live_pid(&self.pid_file, &self.folder)
    }

    /// Returns the process id of etcd itself, and not of its launcher, if this is an etcd member.
    pub fn etcd_pid(&self) -> Option<u32> {
        live_pid(&self.folder.join("etcd.pid"), &self.folder.join("data"))
    }

    /// Whether it is running, or the etcd that it launched is.
    pub(super) fn is_running(&self) -> bool {
        self.pid().or(self.etcd_pid()).is_some()
    }

    /// Whether it is running, and still looks for its folder under a former name.
    pub(super) fn has_been_moved(&self) -> bool {
        // A process that is ending has an empty command line, and may still have its files open.
        let words = self.pid().map(command_line).unwrap_or_default();
        !words.is_empty() && !names_folder(&words, &self.folder)
    }

    pub(super) fn spawn(&self) -> Result<Child> {
        let log = File::options().append(true).create(true).open(&self.log)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&self.arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let memory_bytes = self.memory_bytes;
        // The child writes its own pid before it leaves this session. Otherwise an interrupted
        // command could leave a process that no later one can find.
        let mut pid_file = File::create(&self.pid_file)
            .map_err(|error| Error::from(error).at(self.pid_file.display()))?;
        // SAFETY: `getpid`, `write`, `setsid` and `setrlimit` are async-signal-safe, and nothing here
        // allocates.
        unsafe {
            command.pre_exec(move || {
                let mut line = Cursor::new([0; 16]);
                writeln!(line, "{}", std::process::id())?;
                pid_file.write_all(&line.get_ref()[..line.position() as usize])?;
                libc::setsid();
                memory_bytes.map_or(Ok(()), |bytes| rlimit::Resource::DATA.set(bytes, bytes))
            });
        }
        command.spawn().map_err(|error| Error::from(error).at(&self.name))
    }

    /// Sends SIGKILL. Nodes and etcd are built to be killed at any moment, so no gentler way is
    /// needed.
    pub(super) fn kill(&self) {
        for pid in [self.pid(), self.etcd_pid()].into_iter().flatten() {
            // SAFETY: `kill` takes no pointer.
            unsafe { libc::kill(pid as i32, libc::SIGKILL) };
        }
    }

    /// Describes the last line of its log, for an error message.
    pub(super) fn last_log_line(&self) -> String {
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned();
        format!("{} ends: {}", self.log.display(), log.lines().last().unwrap_or_default())
    }
}

/// Reads a pid file, and returns the pid if the process is alive. A pid may have been reused, so the
/// process must also have been started in `folder`, or be using it under a name that it had before.
fn live_pid(pid_file: &Path, folder: &Path) -> Option<u32> {
    let pid = fs::read_to_string(pid_file).ok()?.trim().parse().ok()?;
    (names_folder(&command_line(pid), folder) || has_open_file_in(pid, folder)).then_some(pid)
}

/// The words of a process's command line, each followed by a zero byte.
fn command_line(pid: u32) -> Vec<u8> {
    fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default()
}

fn names_folder(command_line: &[u8], folder: &Path) -> bool {
    command_line.split(|&byte| byte == 0).any(|word| word == folder.as_os_str().as_encoded_bytes())
}

/// Whether the process has a file under `folder` open, as a daemon has its lock. The kernel gives each
/// file's present path, so this holds for a folder that has been renamed, and not for a copy.
fn has_open_file_in(pid: u32, folder: &Path) -> bool {
    let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    files.any(|file| fs::read_link(file.path()).is_ok_and(|path| path.starts_with(folder)))
}
