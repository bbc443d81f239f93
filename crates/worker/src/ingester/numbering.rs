//! The steps of ingest between parsing and the shuffle: merging summaries and numbering the features.

use rotamax_algorithm::{DataStats, Sampler};
use rotamax_base::{Error, Result};
use rotamax_ingest::{Counts, ExcessSearch, FeatureChoice, Numbered, Summary};
use rotamax_wire::{
    Destination, Excess, Failure, FindExcess, Located, MergeSummaries, NumberFeatures,
    NumberedData, NumberingResult, OrderNeeds, Sources, StoredSummary,
};

use super::{StepContext, read_summary, sources::Indexes};

fn stored_bytes(objects: &[Located]) -> u64 {
    objects.iter().map(|it| it.object.bytes).sum()
}

/// Adds up the summaries of some pieces, and saves the total.
pub(super) async fn merge_summaries(
    cx: &StepContext<'_>,
    step: &MergeSummaries,
) -> Result<StoredSummary, Failure> {
    let all_parts = step.summaries.concat();
    let (stored_bytes, mut total) = (stored_bytes(&all_parts), Summary::default());
    cx.reserve(stored_bytes)?;
    let mut fetched = cx.fetch_many(&all_parts).await?.into_iter();
    for parts in &step.summaries {
        let parts = Vec::from_iter(fetched.by_ref().take(parts.len()));
        cx.reserve(stored_bytes + total.memory_bytes() as u64 + step.most_memory_bytes)?;
        let part = cx.compute(move || read_summary(parts)).await?;
        cx.reserve(stored_bytes + 2 * (total.memory_bytes() + part.memory_bytes()) as u64)?;
        let merge = move || {
            total.merge(part);
            total
        };
        total = cx.compute(merge).await;
    }
    cx.save_summary(total, step.part_bytes, &step.to).await
}

/// Numbers the features from the shards' counts. It stops early if the data must be read again with
/// other options, or has passed its declared bounds.
pub(super) async fn number(
    cx: &StepContext<'_>,
    step: &NumberFeatures,
) -> Result<NumberingResult, Failure> {
    // Decoded, a shard's summary takes several times its stored size.
    let decoded_bytes = |indexes: &Indexes| 8 * indexes.section_bytes().sum::<u64>();
    let (summary, shards) = futures::try_join!(
        cx.fetch_many(&step.summary),
        cx.gather(&step.histograms, step.chunks..step.chunks + 1, decoded_bytes)
    )?;
    let mut summary = cx.compute(move || read_summary(summary)).await?;
    if let trial_bytes @ 1.. = summary.choosing_bytes() {
        let shard_bytes: usize = shards.sections(0).map(<[u8]>::len).sum();
        cx.reserve((shard_bytes + summary.memory_bytes()) as u64 + trial_bytes)?;
    }
    let options = step.options.clone();
    let (choice, summary) =
        cx.compute(move || (summary.choose_features(&options, 1), summary)).await;
    let options = match choice {
        FeatureChoice::AsRead(options) => options,
        FeatureChoice::ReadAgain(options) => {
            return Ok(NumberingResult::ReadAgain(Box::new(options)));
        }
    };
    let counts = cx.compute(move || Counts::new(summary, shards.sections(0), &options)).await?;
    if counts.exceed(&step.bounds) {
        return Ok(NumberingResult::PassedBounds);
    }
    cx.reserve(counts.memory_bytes())?;
    let mut features = cx.compute(move || counts.number_features()).await?;
    while let Some(shards) = features.wanted_shards() {
        let positions = shards.start as u32..shards.end as u32;
        let (shards, section) = (Sources { positions, ..step.shards }, step.chunks + 1);
        let indices = cx.gather(&shards, section..section + 1, |_| 0).await?;
        let add = move || {
            indices.sections(0).try_for_each(|it| features.add_indices(it)).map(|()| features)
        };
        features = cx.compute(add).await?;
    }
    let numbered = cx.compute(move || features.finish()).await?;
    let report = numbered.report.clone();
    Ok(NumberingResult::Done(Box::new(save_numbered(cx, numbered, &step.to).await?), report))
}

async fn save_numbered(
    cx: &StepContext<'_>,
    numbered: Numbered,
    to: &Destination,
) -> Result<NumberedData, Failure> {
    let Numbered {
        header,
        page_bytes,
        most_page_bytes,
        row_spread,
        terms_per_kib,
        numbering,
        term_table,
        term_table_memory_bytes,
        ..
    } = numbered;
    let (shape, scaled_columns) = (header.stats().shape, header.stats().scaled_columns() as u32);
    let traits = rotamax_algorithm::DataTraits::of(header.stats());
    let has_short_values = header.has_short_values();
    let encode = move || {
        let stats = header.stats().to_bytes();
        let row_stats = DataStats {
            classes: Vec::new(),
            earlier_rows: Vec::new(),
            table: Vec::new(),
            text_columns: Default::default(),
            number_features: Vec::new(),
            ..header.stats().clone()
        }
        .to_bytes();
        let has_limits = !header.stats().limits.is_empty();
        let unlimited =
            has_limits.then(|| header.clone().keeping_limits(false).prediction_digest());
        let digests = (header.digest(), header.prediction_digest(), unlimited);
        let stored = numbering.to_bytes();
        let sizes = (numbering.unpacked_bytes(stored.len()), Sampler::new(header.stats()));
        ([header.to_bytes(), stats, row_stats, stored], digests, sizes)
    };
    let ([header, stats, row_stats, numbering], digests, sizes) = cx.compute(encode).await;
    let ((digest, prediction_digest, unlimited_digest), (numbering_bytes, sampler)) =
        (digests, sizes);
    let (header, stats, row_stats, numbering, term_table) = futures::try_join!(
        cx.save(header, to),
        cx.save(stats, to),
        cx.save(row_stats, to),
        cx.save(numbering, to),
        cx.save(term_table, to)
    )?;
    let order = OrderNeeds {
        ranges: sampler.ranges(),
        sample_bytes: sampler.sample_bytes(),
        profile_memory_bytes: sampler.profile_memory_bytes(),
        order_memory_bytes: sampler.order_memory_bytes(),
    };
    Ok(NumberedData {
        header,
        page_bytes,
        digest,
        prediction_digest,
        unlimited_digest,
        stats,
        row_stats,
        numbering,
        numbering_bytes,
        term_table,
        term_table_memory_bytes,
        shape,
        scaled_columns,
        traits,
        order,
        most_page_bytes,
        row_spread,
        terms_per_kib,
        has_short_values,
    })
}

/// Finds the first piece in which the data passes its declared bounds, and saves the state with
/// which parsing can find the row.
pub(super) async fn find_excess(
    cx: &StepContext<'_>,
    step: &FindExcess,
) -> Result<Excess, Failure> {
    let (mut search, buckets) = (ExcessSearch::new(step.bounds, &step.options), step.buckets);
    for (piece, (summary, term_lists)) in (0..).zip(&step.pieces) {
        let piece_bytes = 8 * stored_bytes(summary) + 13 * stored_bytes(term_lists);
        cx.reserve(2 * search.memory_bytes() + piece_bytes)?;
        let (summary, lists) =
            futures::try_join!(cx.fetch_many(summary), cx.fetch_many(term_lists))?;
        let skip = move || -> Result<_> {
            let lists = Vec::from_iter(lists.iter().map(|list| &list[..]));
            Ok((search.skip_piece(&read_summary(summary)?, &lists, buckets)?, search))
        };
        let is_within_bounds;
        (is_within_bounds, search) = cx.compute(skip).await?;
        if !is_within_bounds {
            let bytes = cx.compute(move || postcard::to_stdvec(&search).expect("it is plain data"));
            return Ok(Excess { piece, search: cx.save(bytes.await, &step.to).await? });
        }
    }
    Err(Error::bad_input("a file changed while it was being read").into())
}
