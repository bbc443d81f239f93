//! Times single-row queries until stdin is closed, and then checks every answer against the
//! exported model. `benches/cluster` runs it while a job trains and nodes die.
//!
//!     query_latency CLUSTER JOB ROWS
//!
//! It prints a line for each query: when it was due, in seconds since 1970, and how long after that
//! it was answered. Queries are due at a steady rate whether or not earlier ones have been answered,
//! so a stall counts against every query that a user would have sent during it.

use std::{
    io::{self, Read},
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Error, Result};
use rotamax_client::Blocking;
use rotamax_model::{Batches, LocalModel, Scorer};
use rotamax_sources::Format;

const BETWEEN_QUERIES: Duration = Duration::from_millis(50);
const MOST_AT_ONCE: usize = 200;
const TOP: u32 = 5;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [cluster, job, rows] = &arguments[..] else {
        return Err(Error::bad_input("usage: query_latency CLUSTER JOB ROWS"));
    };
    let cluster = Blocking::connect(Path::new(cluster))?;
    let model = &cluster.run(cluster.model(job.parse()?))?;
    let batch =
        Batches::open(&[rows], Format::Auto, model.catalogue())?.next_batch(4 << 20, TOP)?;
    let queries = batch.ok_or_else(|| Error::bad_input("there are no rows"))?.queries;

    let stdin = thread::spawn(|| io::stdin().read_to_end(&mut Vec::new()));
    let (started, origin) = (Instant::now(), SystemTime::now());
    let due = stream::iter((0..).zip(queries.chunks(1).cycle())).then(|(turn, row)| async move {
        tokio::time::sleep_until((started + BETWEEN_QUERIES * turn).into()).await;
        (BETWEEN_QUERIES * turn, row)
    });
    let asked = due.take_while(|_| std::future::ready(!stdin.is_finished()));
    let timed = asked.map(|(due, row)| async move {
        let answer = model.score(row, TOP).await?;
        Ok((due, started.elapsed() - due, row, answer))
    });
    let answers: Vec<_> = cluster.run(timed.buffer_unordered(MOST_AT_ONCE).try_collect())?;

    let scratch = tempfile::tempdir()?;
    cluster.run(model.export(
        &scratch.path().join("model"),
        rotamax_model::Parts::WithoutNormalizers,
        &|| {},
    ))?;
    let exported = LocalModel::open(&scratch.path().join("model"), None)?;
    let rows: Vec<_> = answers.iter().map(|(_, _, row, _)| row[0].clone()).collect();
    for ((due, waited, _, answer), expected) in answers.iter().zip(exported.score(&rows, TOP)?) {
        if answer[..] != [expected] {
            return Err(Error::damaged(format!("the query due at {due:?} was answered wrongly")));
        }
        let due = (origin + *due).duration_since(UNIX_EPOCH).unwrap_or_default();
        println!("{:.3} {:.6}", due.as_secs_f64(), waited.as_secs_f64());
    }
    Ok(())
}
