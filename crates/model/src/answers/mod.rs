//! Writes a model's answers: as one table, or as the parts that a cluster's nodes put in a folder.

mod folder;
mod ids;
mod in_use;
mod parquet_file;
mod table;
mod waiting_groups;

pub use self::{
    folder::{AnswerFolder, Draft, MayMake, WriteAccess},
    ids::{IdType, WrittenIds},
    table::{AnswerColumns, AnswerTable},
};
