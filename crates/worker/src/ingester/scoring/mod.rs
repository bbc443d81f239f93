//! The steps of a scoring job. The work itself is a [`PartScoring`], which these steps give what it wants.

mod held;
mod trial;

use std::sync::Arc;

use rotamax_algorithm::ClassBlock;
use rotamax_base::{Error, ErrorKind, Result, address::is_in_bucket};
use rotamax_features::{Catalogue, CatalogueHeader, OpenPiece, QueryOptions, RowReader};
use rotamax_model::{
    AnswerFolder, AnswerTable, Draft, PartScoring, PartSummary, ScoringWork, Tally, Wanted,
};
use rotamax_planner::{FETCHED_MODEL_BYTES, SCORING_READER_BYTES, VALIDATION_GROUP_BYTES};
use rotamax_sources::{Origin, Piece, queue_pieces};
use rotamax_wire::{
    AnswerPlace, CheckAnswers, CheckOutside, Destination, Failure, FolderAction, Located,
    MergeTallies, MergedTally, ModelObjects, PartModels, ScorePart, ScoredPart, StagedFile,
    StoredTally, TendAnswers,
};

pub(super) use self::{
    held::{HeldModels, hold},
    trial::try_reading,
};
use super::{
    StepContext,
    parse::{open_users_file, unreadable},
};
use crate::memory::Need;

/// Runs [`CheckOutside`].
pub(super) async fn check_outside(
    cx: &StepContext<'_>,
    step: &CheckOutside,
) -> Result<(), Failure> {
    let CheckOutside { out, inputs } = step.clone();
    let check = move || rotamax_base::guard::check_not_input(out.as_ref(), &inputs);
    Ok(cx.read(Some(CheckOutside::PATH), check).await??)
}

/// Runs [`TendAnswers`].
pub(super) async fn tend(cx: &StepContext<'_>, step: &TendAnswers) -> Result<(), Failure> {
    let (TendAnswers { place, action }, machine) = (step.clone(), cx.ingester.machine.clone());
    let tend = move || {
        let access = |name: &str| machine.writable(name);
        let open = || AnswerFolder::open(&place.name, place.tag, &access);
        match action {
            FolderAction::Prepare(inputs, mark, may_make) => {
                AnswerFolder::prepare(&place.name, (place.tag, mark, may_make), &inputs, &access)
            }
            FolderAction::Look(mark) => open()?.look(mark),
            FolderAction::Publish(parts) => open()?.publish(&parts),
            FolderAction::Seal(parts, success) => open()?.seal(&parts, success.as_bytes()),
            FolderAction::Finish => open()?.finish(),
            FolderAction::Abandon => AnswerFolder::abandon(&place.name, place.tag, &access),
        }
    };
    cx.read(Some(&step.place.name), tend).await?.map_err(of_output)
}

/// Runs [`CheckAnswers`].
pub(super) async fn check(cx: &StepContext<'_>, step: &CheckAnswers) -> Result<Vec<u32>, Failure> {
    let parts = step.parts.clone();
    in_folder(cx, &step.place, move |folder| folder.check(&parts)).await
}

/// Keeps the leader from blaming the node's own disk, or the job's input.
fn of_output(error: Error) -> Failure {
    match error.kind {
        // The folder has another's files, which no other node or later try would change.
        ErrorKind::Fenced => Error::bad_input(error).into(),
        _ => Failure { is_of_output: true, ..error.into() },
    }
}

/// Runs `work` on the folder of a job's answers.
async fn in_folder<T: Send + 'static>(
    cx: &StepContext<'_>,
    place: &AnswerPlace,
    work: impl FnOnce(AnswerFolder) -> Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let (AnswerPlace { name, tag }, machine) = (place.clone(), cx.ingester.machine.clone());
    let work = move || work(AnswerFolder::open(&name, tag, &|name| machine.writable(name))?);
    cx.read(Some(&place.name), work).await?.map_err(of_output)
}

/// Runs [`ScorePart`].
pub(super) async fn score(cx: &StepContext<'_>, step: &ScorePart) -> Result<ScoredPart, Failure> {
    let scored = match (&step.answers, &step.request.work) {
        (Some(place), ScoringWork::Predict { .. }) => {
            write_answers(cx, step, place).await.map(|(summary, file)| (summary, None, file))
        }
        _ => score_rows(cx, step, None).await.map(|(summary, tally)| (summary, tally, None)),
    };
    // The answers are all that it writes.
    let explain = |it: Failure| match it.error.kind {
        ErrorKind::NoCapacity if step.answers.is_some() => of_output(it.error),
        _ => it,
    };
    let (summary, tally, file) = scored.map_err(|it| match it.memory_bytes {
        Some(_) => it,
        None => cx.permit.take_shortage().unwrap_or_else(|| explain(it)),
    })?;
    let tally = match tally {
        Some(tally) => Some(save_tally(cx, tally, &step.to).await?),
        None => None,
    };
    Ok(ScoredPart { summary: Box::new(summary), tally, file: file.map(Box::new) })
}

/// Stages a part's answers, unless that has been done under an earlier leader, or by a node that was lost.
async fn write_answers(
    cx: &StepContext<'_>,
    step: &ScorePart,
    place: &AnswerPlace,
) -> Result<(PartSummary, Option<StagedFile>), Failure> {
    let part = step.part + step.id_types.as_ref().map_or(0, |_| AnswerFolder::RETYPED);
    let model = step.request.models[0];
    let note = in_folder(cx, place, move |folder| folder.note_of(part)).await?;
    let note = note.filter(|_| !step.replaces_file);
    if let Some(noted) = note.and_then(|note| postcard::from_bytes(&note).ok()) {
        return Ok(noted);
    }
    let draft = in_folder(cx, place, |folder| folder.draft()).await?;
    let ScoringWork::Predict { columns, .. } = &step.request.work else {
        unreachable!("it has answers")
    };
    let mut table = AnswerTable::new(
        "part.parquet".as_ref(),
        draft.file()?,
        columns.clone(),
        (model.fingerprint, model.epoch),
    )?;
    table.set_id_types(step.id_types.clone());
    let (summary, _) = score_rows(cx, step, Some(table)).await?;
    let (draft, host) = ((summary.counts.rows > 0).then_some(draft), step.host.clone());
    let stage = move |folder: AnswerFolder| {
        let digest = draft.as_ref().map(Draft::digest).transpose()?;
        let noted = (summary, digest.map(|digest| StagedFile { digest, host }));
        folder.stage(part, draft, &postcard::to_stdvec(&noted).map_err(Error::internal)?)?;
        Ok(noted)
    };
    in_folder(cx, place, stage).await
}

async fn score_rows(
    cx: &StepContext<'_>,
    step: &ScorePart,
    table: Option<AnswerTable>,
) -> Result<(PartSummary, Option<Tally>), Failure> {
    let mut fixed_bytes = SCORING_READER_BYTES
        + step.working_bytes
        + table.as_ref().map_or(0, |_| AnswerTable::MEMORY_BYTES);
    if is_in_bucket(&step.pieces[0].name) {
        let (machine, mut pieces) = (cx.ingester.machine.clone(), step.pieces.clone());
        queue_pieces(&mut pieces, &cx.read_ahead());
        let fetch = move || pieces[0].fetch_ahead(&|name| machine.readable(name));
        cx.read(Some(&step.pieces[0].name), fetch).await?;
    }
    let (mut models, mut streamed, mut _turn) = (Vec::new(), &[][..], None);
    match &step.models {
        PartModels::Held(token) => {
            let (held, turn) = cx.ingester.held_models.wait_for(*token).await;
            _turn = Some(turn);
            models.extend(held.into_iter().map(|it| (it.catalogue.clone(), Some(it))));
        }
        PartModels::Streamed(objects) => {
            streamed = objects;
            for model in objects {
                let header = fetch_header(cx, model).await?;
                fixed_bytes += CatalogueHeader::most_memory_bytes(
                    header.stats().shape.classes,
                    model.catalogue[0].object.bytes,
                );
                models
                    .push((cx.compute(|| Arc::new(Catalogue::without_pages(header))).await, None));
            }
        }
    }
    cx.reserve(fixed_bytes)?;
    let (max_bad_rows, test_rows) = (Some(step.max_bad_rows), step.request.test_rows.clone());
    let options = QueryOptions { max_bad_rows, test_rows, ..step.format.into() };
    let id_columns = id_columns(&step.request);
    let with_reader = |(catalogue, loaded): (Arc<Catalogue>, _)| {
        let reader = reader_of(cx, &step.pieces, catalogue.clone());
        let reader =
            reader.with_options(options.clone()).with_label_map(Some(step.label_map.clone()));
        (reader.with_id_columns(id_columns.clone()).within(cx.permit.clone()), catalogue, loaded)
    };
    let (models, work) =
        (Vec::from_iter(models.into_iter().map(with_reader)), step.request.work.clone());
    // The rest is for a later round's copies of rows, and for the answers while they are written.
    let memory = (step.working_bytes * 5 / 8 / models.len() as u64, step.working_bytes / 8);
    let scoring = cx.compute(move || PartScoring::new(&work, models, table, memory)).await?;
    run(cx, scoring, streamed, Some(&step.pieces[0].name)).await
}

fn id_columns(request: &rotamax_wire::ScoringRequest) -> Vec<String> {
    match &request.work {
        ScoringWork::Predict { columns, .. } => columns.read_as_ids(),
        _ => request.by.clone(),
    }
}

/// Reads the user's files, as far as clients may have this node read them.
fn reader_of(
    cx: &StepContext<'_>,
    pieces: &[Piece],
    catalogue: Arc<Catalogue>,
) -> RowReader<'static> {
    let (machine, reading) = (cx.ingester.machine.clone(), cx.reading.clone());
    let (copies, mut pieces) = (cx.copies.clone(), pieces.to_vec());
    queue_pieces(&mut pieces, &cx.read_ahead());
    let open: OpenPiece = Box::new(move |piece| {
        open_users_file(piece, &machine, reading.as_ref(), &copies).map(Origin::File)
    });
    RowReader::of_pieces(pieces, open, catalogue)
}

/// Runs a part to its end. `models` are those that it does not have in memory, and `path` is the user's
/// file that it reads, if any.
pub(super) async fn run(
    cx: &StepContext<'_>,
    mut scoring: PartScoring,
    models: &[ModelObjects],
    path: Option<&str>,
) -> Result<(PartSummary, Option<Tally>), Failure> {
    loop {
        let (wanted, tally_bytes);
        let advance =
            move || scoring.advance().map(|wanted| (wanted, scoring.tally_bytes(), scoring));
        (wanted, tally_bytes, scoring) = cx.read(path, advance).await?.map_err(unreadable)?;
        // The memory for a validation has allowed for its tally.
        let tally_bytes = path.map_or(0, |_| tally_bytes);
        cx.permit.set(Need::Work, tally_bytes)?;
        let objects = match wanted {
            Wanted::Nothing => continue,
            Wanted::End => return Ok(cx.read(path, move || scoring.finish()).await??),
            Wanted::Pages(model) => &models[model].catalogue[1..],
            Wanted::Blocks(model) => &models[model].blocks,
        };
        for group in groups(objects, path.map_or(VALIDATION_GROUP_BYTES, |_| FETCHED_MODEL_BYTES)) {
            let (permit, held_bytes) = (cx.permit.clone(), tally_bytes + total_bytes(group));
            permit.set(Need::Work, held_bytes)?;
            let fetched = cx.fetch_many(group).await?;
            let add = move || {
                let reserve = |table_bytes| permit.set(Need::Work, held_bytes + table_bytes);
                let added = fetched.into_iter().try_for_each(|bytes| match wanted {
                    Wanted::Pages(_) => scoring.add_page(&bytes),
                    _ => scoring.add_block(&ClassBlock::from_buffer(bytes)?, reserve),
                });
                added.map(|()| scoring)
            };
            scoring = cx.compute(add).await?;
        }
    }
}

pub(super) async fn fetch_header(
    cx: &StepContext<'_>,
    model: &ModelObjects,
) -> Result<CatalogueHeader, Failure> {
    let (bytes, has_limits) = (cx.fetch(&model.catalogue[0]).await?, model.has_limits);
    Ok(cx
        .compute(move || {
            CatalogueHeader::from_bytes(&bytes).map(|it| it.keeping_limits(has_limits))
        })
        .await?)
}

/// Cuts the objects into runs of at most `most_bytes`, or of one object.
pub(super) fn groups(objects: &[Located], most_bytes: u64) -> Vec<&[Located]> {
    let mut used = 0;
    let fits = |before: &Located, next: &Located| {
        used += before.object.bytes;
        let fits = used + next.object.bytes <= most_bytes;
        if !fits {
            used = 0;
        }
        fits
    };
    objects.chunk_by(fits).collect()
}

pub(super) fn total_bytes(objects: &[Located]) -> u64 {
    objects.iter().map(|it| it.object.bytes).sum()
}

/// Runs [`MergeTallies`].
pub(super) async fn merge(
    cx: &StepContext<'_>,
    step: &MergeTallies,
) -> Result<MergedTally, Failure> {
    let (mut total, mut total_bytes) = (None::<Tally>, 0);
    for (tally, memory_bytes) in &step.tallies {
        cx.reserve(total_bytes + memory_bytes + 2 * tally.object.bytes)?;
        let bytes = cx.fetch(tally).await?;
        let add = move || {
            let more: Tally = postcard::from_bytes(&bytes).map_err(Error::damaged)?;
            let sum = match total {
                Some(mut total) => total.merge(more).map(|()| total)?,
                None => more,
            };
            Result::<_>::Ok((sum.memory_bytes(), Some(sum)))
        };
        (total_bytes, total) = cx.compute(add).await?;
    }
    let stored = save_tally(cx, total.expect("there is at least one"), &step.to).await?;
    Ok(MergedTally { stored, parts: step.parts.clone() })
}

pub(super) async fn save_tally(
    cx: &StepContext<'_>,
    tally: Tally,
    to: &Destination,
) -> Result<StoredTally, Failure> {
    let (bytes, memory_bytes) =
        cx.compute(move || (postcard::to_stdvec(&tally), tally.memory_bytes())).await;
    Ok(StoredTally { object: cx.save(bytes.map_err(Error::internal)?, to).await?, memory_bytes })
}
