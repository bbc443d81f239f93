//! The options of the commands that train on this machine.

use std::num::NonZero;

use rotamax_algorithm::Kernel;
use rotamax_base::ByteSize;
use rotamax_local::Machine;

#[derive(clap::Args)]
#[command(next_help_heading = "This machine (these never change the model)")]
pub struct MachineArgs {
    /// Threads for training [default: one for each core]
    #[arg(long, value_name = "T")]
    threads: Option<NonZero<usize>>,
    /// The most memory to use. Data and weights that do not fit stream from disk [default: most
    /// of what is free]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The instruction set to use: portable, avx2 or avx512 [default: the fastest that this
    /// processor has]
    #[arg(long, env = "ROTAMAX_KERNEL", value_parser = kernel)]
    kernel: Option<Kernel>,
}

impl MachineArgs {
    /// Returns `--threads` or `--memory`, if either was given. `--kernel` is not reported, because
    /// it may come from the environment.
    pub fn given_flag(&self) -> Option<&'static str> {
        self.threads.map(|_| "--threads").or(self.memory.map(|_| "--memory"))
    }

    /// Keeps the program's own code within a small `--memory`, and returns the machine to work on.
    pub fn prepare(self) -> Machine {
        let memory_bytes = self.memory.map(|size| size.0);
        memory_bytes.into_iter().for_each(rotamax_server::resident_code::limit);
        Machine { threads: self.threads, memory_bytes, kernel: self.kernel }
    }
}

fn kernel(name: &str) -> Result<Kernel, String> {
    Kernel::available().find(|kernel| kernel.name() == name).ok_or_else(|| {
        let names: Vec<_> = Kernel::available().map(Kernel::name).collect();
        format!("this processor can run: {}", names.join(", "))
    })
}
