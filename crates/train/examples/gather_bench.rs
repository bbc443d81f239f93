//! How fast an epoch reads weights, against a loop that does nothing but read them.
//!
//!     cargo run --release --example gather_bench -- DATA [THREADS] [WIDTH] [ROUNDS]
//!
//! Epochs and bare passes take turns, so that a busy machine slows both alike. An epoch is timed
//! whole: exp, updates, tallies, packing and normalizers are all in it.

use std::{hint::black_box, path::PathBuf, time::Instant};

use multiversion::multiversion;
use rayon::prelude::*;
use rotamax_algorithm::{Config, Layout};
use rotamax_base::{Buffer, Result};
use rotamax_data::{IngestOptions, ingest};
use rotamax_kernel::FeatureNumber;
use rotamax_train::{Event, Machine, Options, Source, train};

/// Every row's non-zeros, end to end in the order of the shuffle.
enum Nonzeros {
    Narrow(Vec<u16>, Vec<f32>),
    Wide(Vec<u32>, Vec<f32>),
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let paths = [PathBuf::from(arguments.get(1).expect("give the data's path"))];
    let number = |i: usize| arguments.get(i).map(|word| word.parse::<u32>().expect("a number"));
    let threads = number(2).unwrap_or(8) as usize;
    let config =
        Config { block_width: number(3), epochs: number(4).unwrap_or(3) + 1, ..Config::default() };
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().expect("it is the first");
    let (layout, nonzeros) = read(&paths, &config)?;

    let bytes =
        4.0 * layout.shape.nonzeros as f64 * f64::from(layout.class_blocks * layout.block_width);
    println!(
        "{threads} threads, {} class blocks of width {}",
        layout.class_blocks, layout.block_width
    );
    let compare = |event: Event| {
        // The last epoch also hashes the model, which the others do not.
        if let Event::Epoch(report) = event
            && report.epoch < config.epochs
        {
            let bare = std::thread::scope(|outside| {
                outside.spawn(|| bare_pass(&layout, &nonzeros)).join()
            });
            let (epoch, bare) = (report.seconds, bare.expect("it does not panic"));
            let [epoch_rate, bare_rate] = [epoch, bare].map(|seconds| bytes / seconds / 1e9);
            println!(
                "epoch {}: {epoch:.2} s, {epoch_rate:.0} GB/s; bare loop: {bare:.2} s, \
                 {bare_rate:.0} GB/s; {:.0}%",
                report.epoch,
                100.0 * bare / epoch
            );
        }
        Ok(())
    };
    let machine = Machine { threads: threads.try_into().ok(), ..Machine::default() };
    train(Source::Files(&paths), &config, &Options { machine, ..Options::default() }, &compare)
        .map(drop)
}

fn read(paths: &[PathBuf], config: &Config) -> Result<(Layout, Nonzeros)> {
    let data = ingest(paths, &IngestOptions::default())?;
    let shape = data.catalogue().shape();
    let mut all: (Vec<u32>, Vec<f32>) = Default::default();
    for index in 0..shape.example_blocks {
        all.extend(data.block(index)?.iter().flat_map(|row| row.nonzeros()));
    }
    let nonzeros = match all.0.iter().map(|&feature| feature.try_into()).collect() {
        Ok(narrow) => Nonzeros::Narrow(narrow, all.1),
        Err(_) => Nonzeros::Wide(all.0, all.1),
    };
    Ok((Layout::new(config, shape), nonzeros))
}

/// The seconds that it takes to pass every non-zero by every class block's worth of weights.
fn bare_pass(layout: &Layout, nonzeros: &Nonzeros) -> f64 {
    let bytes = 4 * layout.shape.features as usize * layout.block_width as usize;
    let blocks = rayon::broadcast(|_| {
        let mut weights = Buffer::zeroed(bytes);
        weights.fill(0x3c);
        weights
    });
    let started = Instant::now();
    (0..layout.class_blocks).into_par_iter().with_max_len(1).for_each(|_| {
        let weights =
            bytemuck::cast_slice(&blocks[rayon::current_thread_index().expect("in a pool")]);
        match nonzeros {
            Nonzeros::Narrow(features, values) => at_width(layout, weights, features, values),
            Nonzeros::Wide(features, values) => at_width(layout, weights, features, values),
        }
    });
    started.elapsed().as_secs_f64()
}

fn at_width<F: FeatureNumber>(layout: &Layout, weights: &[f32], features: &[F], values: &[f32]) {
    match layout.block_width {
        8 => gather::<8, F>(weights.as_chunks().0, features, values),
        16 => gather::<16, F>(weights.as_chunks().0, features, values),
        32 => gather::<32, F>(weights.as_chunks().0, features, values),
        64 => gather::<64, F>(weights.as_chunks().0, features, values),
        width => panic!("there is no bare loop of width {width}"),
    }
}

/// Two sums and no breaks between rows, so nothing but the loads can hold it up.
#[multiversion(targets("x86_64+avx512f+fma", "x86_64+avx2+fma"))]
fn gather<const W: usize, F: FeatureNumber>(weights: &[[f32; W]], features: &[F], values: &[f32]) {
    let (mut even, mut odd) = ([0.0_f32; W], [0.0_f32; W]);
    for (&[a, b], &[x, y]) in features.as_chunks().0.iter().zip(values.as_chunks().0) {
        let (a, b) = (&weights[a.index()], &weights[b.index()]);
        for lane in 0..W {
            even[lane] = a[lane].mul_add(x, even[lane]);
        }
        for lane in 0..W {
            odd[lane] = b[lane].mul_add(y, odd[lane]);
        }
    }
    black_box((even, odd));
}
