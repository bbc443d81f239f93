//! `rotamax synth`.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rotamax_base::{Error, Result, address::is_address};
use rotamax_sources::list_parts;
use rotamax_synth::{Spec, Synth};
use serde::Serialize;

use crate::Global;

/// Generate an imaginary product catalogue to try rotamax on
///
/// It writes DIR/train/part-*.svm and DIR/test.svm, or tables with --listings. The rows depend
/// only on the sizes and the seed, so many machines can each make some of the parts.
#[derive(clap::Args)]
pub struct Args {
    /// Write a table of raw listings: sku, title, brand, price and category
    // It gives raw text and columns, so that a trial includes the reading of tables. It is off
    // because ready-made features are the simpler trial, and let you choose their number. Turn it
    // on to try text and tables. Its gain was not measured. See journal/listings.md.
    #[arg(long, conflicts_with_all = ["features", "nnz"])]
    listings: bool,
    /// Write the listings as Parquet, with a description and an embedding of 64 numbers as well. A
    /// tenth have wrong labels, and 30% are near-duplicates
    // It lets a trial include vectors and long text. It is off because its rows are about four
    // times as large. Turn it on to try --vector-column. See journal/listings.md.
    #[arg(long, requires = "listings")]
    whole: bool,
    /// The number of training rows. The test file has a tenth as many, and at most 100,000
    #[arg(long, value_name = "N")]
    rows: u64,
    /// The number of features
    #[arg(long, value_name = "D", required_unless_present = "listings")]
    features: Option<u32>,
    /// The number of classes
    #[arg(long, value_name = "K")]
    classes: u32,
    /// The number of non-zeros in a row
    #[arg(long, default_value_t = 40)]
    nnz: u32,
    /// The seed from which the rows are drawn
    #[arg(long, default_value_t = 0, value_name = "S")]
    seed: u64,
    /// How many files share the training rows [default: one for every 100,000 rows]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    parts: Option<u64>,
    /// Write only this part, counted from 0, and no test file
    #[arg(long, value_name = "I")]
    part: Option<u64>,
    /// Write only the test file
    // It saves writing the training rows. It is off because a trial needs those too. Turn it on
    // when other machines write them with --part. Its gain was not measured, and no journal entry
    // covers it.
    #[arg(long, conflicts_with = "part")]
    test_only: bool,
    /// The folder to write the files in
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(Serialize)]
struct Written {
    train_rows: u64,
    test_rows: u64,
    parts: u64,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let Args { rows, features, classes, nnz: nonzeros, seed, ref out, .. } = args;
    rotamax_model::check_output_place(&out.join("train"))?;
    let synth = match features {
        Some(features) => Synth::new(Spec { rows, features, classes, nonzeros, seed })?,
        None if args.whole => Synth::whole_listings(rows, classes, seed)?,
        None => Synth::listings(rows, classes, seed)?,
    };
    let parts = args.parts.unwrap_or(synth.default_parts());
    let test_rows = synth.test_rows().count() as u64;
    let write = |rows, path: PathBuf| match is_address(&path) {
        true => crate::output::replace_file(&path, |file| Ok(synth.write_to(rows, file)?)),
        false => synth.write_file(rows, &path),
    };
    let write_part = |part| write(synth.part_rows(part, parts), synth.part_path(out, part));
    let write_test = || write(synth.test_rows(), synth.test_path(out));
    let written = if args.test_only {
        write_test()?;
        Written { train_rows: 0, test_rows, parts }
    } else if let Some(part) = args.part {
        if part >= parts {
            return Err(Error::bad_input(format!("the parts are numbered 0 to {}", parts - 1)));
        }
        let rows = synth.part_rows(part, parts);
        write_part(part)?;
        Written { train_rows: rows.count() as u64, test_rows: 0, parts }
    } else {
        refuse_leftovers(&synth, out, parts)?;
        let write_nth = |nth| if nth == parts { write_test() } else { write_part(nth) };
        (0..=parts).into_par_iter().try_for_each(write_nth)?;
        Written { train_rows: rows, test_rows, parts }
    };
    global.report(&written, |Written { train_rows, test_rows, .. }| {
        format!("Wrote {train_rows} training rows and {test_rows} test rows to {}", out.display())
    })
}

/// Fails if the folder has parts from an earlier, larger run, which would silently become part of
/// the new data set.
fn refuse_leftovers(synth: &Synth, out: &Path, parts: u64) -> Result<()> {
    let ours: Vec<_> = (0..parts).map(|part| synth.part_path(out, part)).collect();
    let present = list_parts(&[out.join("train")]).unwrap_or_default();
    match present.iter().find(|part| !ours.iter().any(|path| path == Path::new(&part.name))) {
        Some(part) => {
            Err(Error::bad_input("it would mix with the new parts; remove it").at(&part.name))
        }
        None => Ok(()),
    }
}
