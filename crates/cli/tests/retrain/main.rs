//! Retrains from submission to committed model, through the command, on real processes and etcd.

mod advice;
mod capacity;
mod drains;
mod early_refusal;
mod faulty_jobs;
mod guide;
mod harness;
mod jobs;
mod keys;
mod least_capacity;
mod metadata;
mod operations;
mod queries;
mod recovery;
mod small_disks;
mod sources;
mod tables;
mod training;
mod tune;
mod users;
mod watching;
