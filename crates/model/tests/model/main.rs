//! These tests make up their weights, so a new training recipe changes nothing here.

mod branches;
mod compact;
mod compare;
mod fixture;
mod folder;
mod format_1;
mod scoring;
mod warm_start;
