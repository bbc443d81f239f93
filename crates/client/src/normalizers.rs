//! Downloads one committed epoch's normalizers, several shards at a time.

use std::{ops::Range, sync::Mutex, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Error, Result};
use rotamax_wire::{GetNormalizers, JobId, Located, NormalizerShard};

use crate::{
    Client,
    client::ASK_LIMIT,
    read_pin::{FETCH_LIMIT, REFRESH_LIMIT, ReadPin},
};

const MOST_SHARDS_IN_FLIGHT: u64 = 8;

/// Calls `take` with the packed normalizers of each example block in turn. It fetches ahead as many
/// shards as fit in `memory_bytes`.
pub async fn read_normalizers(
    read_pin: &ReadPin,
    epoch: u32,
    memory_bytes: u64,
    take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let shards = locate(read_pin.client(), (read_pin.view().job, epoch), ASK_LIMIT).await?;
    let runs = Vec::from_iter(shards.iter().map(|shard| shard.blocks.clone()));
    let (in_flight, shards) = (in_flight(&shards, memory_bytes), Mutex::new(shards));
    let fetches = runs.into_iter().map(|run| fetch_run(read_pin, epoch, &shards, run));
    take_sections(epoch, (fetches.collect(), in_flight), take).await
}

/// Like [`read_normalizers`], for one `run` of example blocks. If the `shards` that cover it are known, nothing is asked of
/// the leader, and `read_pin` is not called, unless one cannot be read.
pub async fn read_run<'a>(
    (client, read_pin): (&Client, impl AsyncFn() -> Result<&'a ReadPin>),
    (job, epoch, run): (JobId, u32, Range<u32>),
    (shards, memory_bytes): (Option<&[NormalizerShard<Located>]>, u64),
    take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let shards = match shards {
        Some(known) => known.to_vec(),
        None => covering(&locate(client, (job, epoch), ASK_LIMIT).await?, &run).to_vec(),
    };
    let (read_pin, fresh) = (&read_pin, &Mutex::new(shards.clone()));
    let fetch = async |shard: &NormalizerShard<Located>| {
        let run = run.start.max(shard.blocks.start)..run.end.min(shard.blocks.end);
        let (located, sections) = sections_from(std::slice::from_ref(shard), run.clone());
        match client.fetch("the normalizers", &located).await {
            Ok(bytes) => Ok(vec![(bytes, sections)]),
            Err(_) => fetch_run(read_pin().await?, epoch, fresh, run).await,
        }
    };
    let fetches = shards.iter().map(&fetch).collect();
    take_sections(epoch, (fetches, in_flight(&shards, memory_bytes)), take).await
}

/// Returns those of an epoch's shards that have some of this run's example blocks.
pub fn covering<'a, T>(
    shards: &'a [NormalizerShard<T>],
    run: &Range<u32>,
) -> &'a [NormalizerShard<T>] {
    let first = shards.partition_point(|it| it.blocks.end <= run.start);
    &shards[first..shards.partition_point(|it| it.blocks.start < run.end)]
}

fn in_flight(shards: &[NormalizerShard<Located>], memory_bytes: u64) -> usize {
    let largest = shards.iter().map(|shard| shard.object.object.bytes).fold(1, u64::max);
    (memory_bytes / largest).clamp(1, MOST_SHARDS_IN_FLIGHT) as usize
}

/// Shards, each with the sections that are wanted of it.
type Fetched = Vec<(Buffer, Range<usize>)>;

async fn take_sections(
    epoch: u32,
    (fetches, in_flight): (Vec<impl Future<Output = Result<Fetched>>>, usize),
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let mut fetches = stream::iter(fetches).buffered(in_flight);
    while let Some(fetched) = fetches.try_next().await? {
        for (shard, sections) in fetched {
            for section in sections {
                let garbled = || {
                    Error::damaged(format!(
                        "a shard of epoch {epoch}'s normalizers lacks a section"
                    ))
                };
                take(section_of(&shard, section).ok_or_else(garbled)?)?;
            }
        }
    }
    Ok(())
}

/// Fetches the shards that cover a run of example blocks, each with the sections that are wanted of
/// it. That is one whole shard, unless the epoch's normalizers have been rebuilt in the meantime.
async fn fetch_run(
    read_pin: &ReadPin,
    epoch: u32,
    shards: &Mutex<Vec<NormalizerShard<Located>>>,
    mut run: Range<u32>,
) -> Result<Fetched> {
    let (what, mut fetched) = (format!("epoch {epoch}'s normalizers"), Vec::new());
    while !run.is_empty() {
        let attempt = |_| async {
            let (located, sections) = sections_from(&shards.lock().unwrap(), run.clone());
            let read = read_pin.client().fetch(&what, &located).await;
            if read.is_err()
                && let Ok(fresh) =
                    locate(read_pin.client(), (read_pin.view().job, epoch), REFRESH_LIMIT).await
            {
                *shards.lock().unwrap() = fresh;
            }
            Ok((read?, sections))
        };
        let (bytes, sections) = read_pin.retry(FETCH_LIMIT, attempt).await?;
        run.start += sections.len() as u32;
        fetched.push((bytes, sections));
    }
    Ok(fetched)
}

pub async fn locate(
    client: &Client,
    (job, epoch): (JobId, u32),
    limit: Duration,
) -> Result<Vec<NormalizerShard<Located>>> {
    client.ask_within(limit, GetNormalizers { job, epoch }).await
}

/// The shard that has the first example block of a run, and its sections that are in the run.
/// Rebuilt normalizers may be cut into other shards, so none is ever found by its position.
fn sections_from<T: Clone>(shards: &[NormalizerShard<T>], run: Range<u32>) -> (T, Range<usize>) {
    let shard = shards.iter().find(|shard| shard.blocks.contains(&run.start));
    let NormalizerShard { blocks, object } =
        shard.expect("an epoch's shards cover every example block");
    let place = |block: u32| (block - blocks.start) as usize;
    (object.clone(), place(run.start)..place(run.end.min(blocks.end)))
}

/// Returns one section of a shard. A shard starts with the offset of each section and of its own
/// end.
fn section_of(shard: &[u8], section: usize) -> Option<&[u8]> {
    let offset = |index: usize| {
        Some(u64::from_le_bytes(*shard.get(index * size_of::<u64>()..)?.first_chunk()?) as usize)
    };
    shard.get(offset(section)?..offset(section + 1)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_goes_on_from_where_it_was_when_the_shards_are_cut_again() {
        let shard = |blocks, object| NormalizerShard { blocks, object };
        assert_eq!(
            sections_from(&[shard(0..3, 'a'), shard(3..5, 'b'), shard(5..8, 'c')], 0..3),
            ('a', 0..3)
        );
        let again = [shard(0..4, 'x'), shard(4..8, 'y')];
        assert_eq!(sections_from(&again, 3..5), ('x', 3..4));
        assert_eq!(sections_from(&again, 4..5), ('y', 0..1));
        assert_eq!([3..4, 3..5, 4..8].map(|it| covering(&again, &it).len()), [1, 2, 1]);
    }
}
