//! The steps of a warm start, which match the parent model to the new job and make the class blocks
//! of epoch 0. They hold only a few pages of a catalogue, or a few class blocks of each model, in
//! memory at a time.

use std::{iter::repeat, ops::Range, sync::Arc};

use futures::{StreamExt, stream};
use rotamax_algorithm::{
    ClassBlock, Config, DataStats, ExampleBlock, InheritedColumns, Layout, Novelty, ParentBlock,
    Schedule,
};
use rotamax_base::{Buffer, Error};
use rotamax_features::{CatalogueHeader, FeatureMatcher, IndexShares, catalogue_digest};
use rotamax_model::{EncoderCheck, Inheritance};
use rotamax_planner::PAGES_AT_ONCE;
use rotamax_sources::ModelColumns;
use rotamax_wire::{Destination, Failure, Inherit, Located, ModelHeader, Object, ParentModel};

use super::StepContext;

/// A step makes at most this many class blocks at a time, from at most so many bytes of the parent's.
/// Each round waits for the network twice, and for a disk.
const BLOCKS_AT_ONCE: usize = 384;
const PARENT_BYTES_AT_ONCE: u64 = 16 << 20;

/// Describes the parent's class blocks for the child's [`Schedule::new`]. If the child may inherit
/// columns or limits, this also returns the correspondence that gives them.
pub(super) async fn read_parent(
    cx: &StepContext<'_>,
    (parent, blocks): (&ParentModel, &[Located]),
    (config, stats, sample): (&Config, &Arc<DataStats>, &[Located]),
) -> Result<(Vec<ParentBlock>, Novelty, Option<Inheritance>), Failure> {
    let (mut inheritance, _) = match_classes(cx, parent).await?;
    let inherits_columns = config.has_limits() && inheritance.may_give_columns(stats);
    if inherits_columns {
        drop(inheritance);
        inheritance = match_parent(cx, parent).await?;
    }
    // A schedule takes a few times its stored size once it is read, and so does the result.
    let held_bytes = inheritance.memory_bytes() as u64 + 4 * parent.schedule.object.bytes;
    // All blocks have the same calibration, so the smallest one is read to find it.
    let smallest = blocks.iter().min_by_key(|block| block.object.bytes);
    let smallest =
        smallest.ok_or_else(|| Error::damaged("the parent model has no class blocks"))?;
    cx.reserve(held_bytes + smallest.object.bytes)?;
    let (scales, epoch) = ClassBlock::from_buffer(cx.fetch(smallest).await?).map(|block| {
        ((block.calibration(), block.vector_weights(), block.gaps().to_vec()), block.epoch())
    })?;
    let schedule = cx.fetch(&parent.schedule).await?;
    let sizes = Vec::from_iter(blocks.iter().map(|block| block.object.bytes));
    let job = (config.clone(), stats.clone());
    let describe = move || {
        let (config, stats) = job;
        let novelty = inheritance.novelty((&config, &stats), (&schedule, epoch))?;
        let classes = Schedule::classes_by_block(&schedule)?;
        if classes.len() != sizes.len() {
            return Err(Error::damaged("the parent's class blocks do not match its schedule"));
        }
        let block =
            |(classes, bytes): (Vec<u32>, _)| inheritance.parent_block(&classes, bytes, &scales);
        let blocks = Vec::from_iter(classes.into_iter().zip(sizes).map(block));
        Ok((blocks, novelty, inheritance))
    };
    let (described, novelty, inheritance) = cx.compute(describe).await?;
    let sample = if stats.vectors.is_empty() { &[] } else { sample };
    let held_bytes = held_bytes + EncoderCheck::most_memory_bytes(stats.shape);
    cx.reserve(held_bytes + sample.iter().map(|it| it.object.bytes).sum::<u64>())?;
    let (sample, of_data) = (cx.fetch_many(sample).await?, stats.clone());
    let begin = move || -> Result<_, Error> {
        let sample = sample.into_iter().map(|it| ExampleBlock::from_buffer(it).map(Arc::new));
        let sample = sample.collect::<Result<Vec<_>, _>>()?;
        Ok((EncoderCheck::new((&of_data, &sample), &inheritance, &novelty), inheritance, novelty))
    };
    let (check, mut inheritance, mut novelty) = cx.compute(begin).await?;
    if let Some(mut check) = check {
        let needed = blocks.iter().zip(&described).filter(|(_, it)| check.needs(it));
        for block in Vec::from_iter(needed.map(|(block, _)| block)) {
            cx.reserve(held_bytes + block.object.bytes)?;
            let block = ClassBlock::from_buffer(cx.fetch(block).await?)?;
            let add = move || check.add(&inheritance, &block).map(|()| (check, inheritance));
            (check, inheritance) = cx.compute(add).await?;
        }
        check.finish(config, &mut novelty)?;
    }
    Ok((described, novelty, inherits_columns.then_some(inheritance)))
}

/// Gives the child's header the `inherited` columns and limits, and the names of the parent's columns
/// if it lacks them, and any `columns` that it is to remember. Saves it unless that changes nothing.
pub(super) async fn save_model_header(
    cx: &StepContext<'_>,
    model: &ParentModel,
    (has_limits, inherited): (bool, &InheritedColumns),
    columns: Option<&ModelColumns>,
    to: &Destination,
) -> Result<Option<ModelHeader>, Failure> {
    let [child, parent] = read_headers(cx, model).await?;
    let lacks_names = child.lacks_names_of(&parent);
    let has_own_options = model.child_options.same_indices
        || columns.is_some()
        || parent.options().had_numbered_columns;
    if !lacks_names && !has_own_options && inherited.is_empty() {
        return Ok(None);
    }
    let mut child = child.keeping_limits(has_limits);
    child.inherit_columns(inherited);
    if lacks_names {
        child = inherit_names(cx, model, [child, parent]).await?;
    }
    columns.into_iter().for_each(|columns| child.remember_columns(columns));
    save_header(cx, child, &model.child_catalogue, to).await.map(Some)
}

/// Saves `header`, which takes the place of the first part of the data set's `catalogue`.
pub(super) async fn save_header(
    cx: &StepContext<'_>,
    header: CatalogueHeader,
    catalogue: &[Located],
    to: &Destination,
) -> Result<ModelHeader, Failure> {
    let (digest, bytes) = cx.compute(move || (header.prediction_digest(), header.to_bytes())).await;
    let pages = catalogue[1..].iter().map(|page| page.object.digest);
    let catalogue_digest = catalogue_digest(digest, pages);
    Ok(ModelHeader { object: cx.save(bytes, to).await?, catalogue_digest })
}

/// Returns the child's header with the names of the parent's columns.
async fn inherit_names(
    cx: &StepContext<'_>,
    model: &ParentModel,
    [child, parent]: [CatalogueHeader; 2],
) -> Result<CatalogueHeader, Failure> {
    let (pages, parent_pages) = (&model.child_catalogue[1..], &model.catalogue[1..]);
    let page_bytes = pages.iter().chain(parent_pages).map(|page| page.object.bytes).max();
    let shares_bytes = 2 * IndexShares::memory_bytes(&parent);
    cx.reserve(model.headers_bytes + shares_bytes + page_bytes.unwrap_or(0))?;
    let (own, parents) = (IndexShares::new(&child, &parent), IndexShares::new(&parent, &parent));
    let (own, mut child) = add_pages(cx, (own, child), pages).await?;
    let (parents, parent) = add_pages(cx, (parents, parent), parent_pages).await?;
    let name = move || {
        child.inherit_names(&parent, [own, parents]);
        child
    };
    Ok(cx.compute(name).await)
}

/// Gives `shares` all the pages of the catalogue that has `header`, and returns both.
async fn add_pages(
    cx: &StepContext<'_>,
    (mut shares, mut header): (IndexShares, CatalogueHeader),
    pages: &[Located],
) -> Result<(IndexShares, CatalogueHeader), Failure> {
    for page in pages {
        let page = cx.fetch(page).await?;
        let add = move || shares.with_page(&header, &page).map(|shares| (shares, header));
        (shares, header) = cx.compute(add).await?;
    }
    Ok((shares, header))
}

/// Makes and saves the step's class blocks, and returns them in order.
pub(super) async fn inherit(cx: &StepContext<'_>, step: &Inherit) -> Result<Vec<Object>, Failure> {
    let inheritance = match_parent(cx, &step.parent).await?;
    let schedule = cx.fetch_schedule(&step.schedule).await?;
    let held_bytes = (schedule.memory_bytes() + inheritance.memory_bytes()) as u64;
    let (schedule, inheritance) = (Arc::new(schedule), Arc::new(inheritance));
    let (mut saved, mut unread) = (Vec::new(), &step.parent_blocks[..]);
    while saved.len() < step.class_blocks.len() {
        let unmade = step.class_blocks.start + saved.len() as u32..step.class_blocks.end;
        let (round, round_bytes) = plan_round(cx, held_bytes, (schedule.layout(), unmade), unread);
        let held_bytes = held_bytes + round_bytes;
        cx.reserve(held_bytes)?;
        let parents =
            unread.split_off(..round.len().min(unread.len())).expect("there are that many");
        let parents = cx.fetch_many(parents).await?;
        let parents = parents.into_iter().map(ClassBlock::from_buffer);
        let parents = parents.collect::<Result<Vec<_>, _>>()?;
        let most_rows = parents.iter().map(ClassBlock::features_used).max();
        cx.reserve(held_bytes + most_rows.map_or(0, Inheritance::working_bytes))?;

        let (schedule, inheritance) = (schedule.clone(), inheritance.clone());
        let make = move || -> Result<Vec<Arc<Buffer>>, Error> {
            let mut parents = parents.into_iter();
            let make_one = |index| {
                let block = match parents.next() {
                    Some(parent) => inheritance.inherit(&schedule, index, &parent)?,
                    None => schedule.initial_block(index),
                };
                Ok(Arc::new(block.into_buffer()))
            };
            round.map(make_one).collect()
        };
        let (blocks, mut to) = (cx.compute(make).await?, step.to.clone());
        to.rotate_left(saved.len() % step.to.len());
        saved.extend(cx.ingester.peers.save_many(&blocks, &to, cx.token).await?);
    }
    Ok(saved)
}

/// Chooses which of the `unmade` blocks are made together, given the `parents` of the first of them. Also returns
/// the memory for those blocks and their parents. A node that has none to spare makes one at a time.
fn plan_round(
    cx: &StepContext<'_>,
    held_bytes: u64,
    (layout, unmade): (&Layout, Range<u32>),
    parents: &[Located],
) -> (Range<u32>, u64) {
    let sizes = || parents.iter().map(|it| it.object.bytes).chain(repeat(0));
    let (mut read_bytes, mut bytes, mut largest, mut rounds) = (0, 0, 0, Vec::new());
    for (index, parent_bytes) in unmade.clone().zip(sizes()).take(BLOCKS_AT_ONCE) {
        (read_bytes, largest) = (read_bytes + parent_bytes, largest.max(parent_bytes));
        if read_bytes > PARENT_BYTES_AT_ONCE {
            break;
        }
        // Blocks are copied once as they are fetched or saved in batches.
        bytes += 2 * (parent_bytes + layout.block(index).max_stored_bytes);
        // A stored row takes at least three bytes.
        rounds.push((index + 1, bytes, Inheritance::working_bytes(largest as u32 / 3)));
    }
    let fits = |&(_, bytes, working_bytes): &(u32, u64, u64)| {
        cx.ingester.memory.has_to_spare(bytes + working_bytes)
            && cx.reserve(held_bytes + bytes + working_bytes).is_ok()
    };
    match rounds.into_iter().skip(1).rfind(fits) {
        Some((end, bytes, _)) => (unmade.start..end, bytes),
        None => (unmade.start..unmade.start + 1, sizes().take(1).sum()),
    }
}

/// Matches the child's classes to the parent's. It also returns the headers of the child's
/// catalogue and of the parent's.
pub(super) async fn match_classes(
    cx: &StepContext<'_>,
    parent: &ParentModel,
) -> Result<(Inheritance, [CatalogueHeader; 2]), Failure> {
    let [child, parent] = read_headers(cx, parent).await?;
    cx.compute(move || Ok((Inheritance::of_classes(&child, &parent)?, [child, parent]))).await
}

/// Returns the headers of the child's catalogue and of the parent's.
async fn read_headers(
    cx: &StepContext<'_>,
    parent: &ParentModel,
) -> Result<[CatalogueHeader; 2], Failure> {
    cx.reserve(parent.headers_bytes)?;
    let has_limits = !parent.ignores_limits;
    let options = parent.child_options;
    let (Some(child), Some(parent)) = (parent.child_catalogue.first(), parent.catalogue.first())
    else {
        return Err(Error::bad_input("the parent model has no catalogue").into());
    };
    let (child, parent) = futures::try_join!(cx.fetch(child), cx.fetch(parent))?;
    let parse = move || -> Result<_, Failure> {
        let mut child = CatalogueHeader::from_bytes(&child)?;
        let parent = CatalogueHeader::from_bytes(&parent)?.keeping_limits(has_limits);
        child.check_numbered_table(&parent, options)?;
        child.start_from(&parent, options);
        Ok([child, parent])
    };
    cx.compute(parse).await
}

/// Matches the classes, and then the features.
async fn match_parent(cx: &StepContext<'_>, model: &ParentModel) -> Result<Inheritance, Failure> {
    let (classes, [child, parent]) = match_classes(cx, model).await?;
    let (child_pages, parent_pages) = (&model.child_catalogue[1..], &model.catalogue[1..]);
    let page_bytes = child_pages.iter().chain(parent_pages).map(|page| page.object.bytes).max();
    let memory_bytes = |passes| {
        FeatureMatcher::most_memory_bytes(child.stats().shape, parent.stats().shape, passes)
            + model.headers_bytes
            + PAGES_AT_ONCE as u64 * page_bytes.unwrap_or(0)
    };
    // Each pass reads all the parent's pages, so there are as few as the node has the memory for.
    let fits = |&passes: &u32| cx.reserve(memory_bytes(passes)).is_ok();
    let passes = (1..FeatureMatcher::MOST_PASSES).find(fits).unwrap_or(FeatureMatcher::MOST_PASSES);
    cx.reserve(memory_bytes(passes))?;

    let mut matcher = cx.compute(move || FeatureMatcher::new(child, parent, passes)).await;
    let (mut unread, pages_of_a_pass) = (child_pages, child_pages.len().div_ceil(passes as usize));
    loop {
        let pages =
            unread.split_off(..pages_of_a_pass.min(unread.len())).expect("there are that many");
        matcher = add_to_matcher(cx, matcher, pages, FeatureMatcher::add_child_page).await?;
        matcher =
            add_to_matcher(cx, matcher, parent_pages, FeatureMatcher::add_parent_page).await?;
        if unread.is_empty() {
            break;
        }
        matcher.begin_pass();
    }
    Ok(classes.with_features(cx.compute(move || matcher.finish()).await?))
}

type Matcher = FeatureMatcher<CatalogueHeader>;

/// Fetches these pages, and gives each to `add`.
async fn add_to_matcher(
    cx: &StepContext<'_>,
    mut matcher: Matcher,
    pages: &[Located],
    add: fn(&mut Matcher, &[u8]) -> rotamax_base::Result<()>,
) -> Result<Matcher, Failure> {
    let fetches = Vec::from_iter(pages.iter().map(|page| cx.fetch(page)));
    let mut fetches = stream::iter(fetches).buffered(PAGES_AT_ONCE);
    while let Some(page) = fetches.next().await.transpose()? {
        matcher = cx.compute(move || add(&mut matcher, &page).map(|()| matcher)).await?;
    }
    Ok(matcher)
}
