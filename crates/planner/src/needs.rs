//! What admission and the disk reservations know about a job.

use crate::Footprint;
use crate::StepMemory;
use rotamax_wire::Measured;

#[derive(Clone, Debug)]
pub struct Needs {
    pub footprint: Footprint,
    pub epochs: u32,
    pub replicas: u8,
    pub keep_epochs: bool,
    /// The size that the job has declared its model will stay within.
    pub max_model_bytes: Option<u64>,
    pub warm_start: bool,
    pub replicas_per_slice: Option<u32>,
    /// The files that the client streamed in. They are kept until the example blocks are saved.
    pub upload_bytes: u64,
    /// It has its data still to ingest, or may have to again.
    pub reads_files: bool,
    pub measured: Measured,
    /// What the steps that run on one node need.
    pub steps: StepMemory,
}
