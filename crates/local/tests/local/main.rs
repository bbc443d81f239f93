//! Checks the one-machine trainer against the reference.

mod added_rows;
mod audit;
mod columns;
mod destination;
mod fingerprint;
mod forgery;
mod known_truth;
mod laps;
mod optimum;
mod order;
mod quality;
mod resume;
mod rows;
mod same_bits;
mod solver;
mod tables;
mod trials;
mod vectors;
mod warm_start;
