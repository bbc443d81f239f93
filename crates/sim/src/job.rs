//! Tiny real jobs, and what the reference makes of each.

use std::{fmt::Write, rc::Rc, sync::Arc};

use rotamax_algorithm::{
    ClassBlock, ClassOrder, Config, EpochEnd, ExampleBlock, Kernel, Layout, Sampler, Schedule,
    reference,
};
use rotamax_base::{Digest, Result};
use rotamax_client::{Input, NewJob};
use rotamax_data::{
    Catalogue, Chunk, Counts, FeatureChoice, Numbered, Parser, Piece, ReadOptions, Run, Scatterer,
    Summary, assemble, assemble_page, bucket_count, count_terms, rank_bytes, sections::section,
};
use rotamax_kernel::mix;
use rotamax_model::{Inheritance, Partial, Query, score};
use rotamax_planner::{Footprint, Needs, StepMemory};
use rotamax_wire::{Measured, Object};

use crate::promises;

const FEATURES: u64 = 12;
pub(crate) const TOP: u32 = 3;

/// The kind of numbers in a job's shared features.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Values {
    /// Small positive integers, in about a quarter of the columns of each row.
    Counts,
    /// As sparse as `Counts`, but half of the numbers are negative.
    Signed,
    /// Every row has the same four columns, and each number is near 10.
    Dense,
    /// As sparse as `Counts`, but one column is a thousand times larger than the others.
    OutOfScale,
    /// Every row has the same number, and nearly all have the same class. So some example blocks
    /// have the same bytes.
    Constant,
    /// Raw text, with words in place of `Counts`. Its features are chosen from the data, so it is
    /// read twice.
    Text,
    /// The same text, read with pairs of words and a limit on the terms that are kept.
    Pairs,
}

impl Values {
    /// Picks a kind from a job's data seed. Half of all seeds give `Counts`.
    pub(crate) fn of_seed(data_seed: u64) -> Self {
        let others = [Self::Signed, Self::Dense, Self::OutOfScale];
        *others.get((data_seed % 6) as usize).unwrap_or(&Self::Counts)
    }

    fn is_text(self) -> bool {
        matches!(self, Self::Text | Self::Pairs)
    }

    fn read_options(self) -> ReadOptions {
        match self {
            Self::Pairs => {
                ReadOptions { ngrams: Some(2), max_features: Some(24), ..Default::default() }
            }
            _ => ReadOptions::default(),
        }
    }

    /// The number in one column of a row, if it has one. `bits` are the row's random bits.
    fn cell(self, bits: u64, class: u32, feature: u64) -> Option<f32> {
        let is_typical = feature == u64::from(class) % FEATURES;
        let count = (1 + (bits >> (32 + 2 * feature) & 3)) as f32;
        let sparse = (is_typical || bits >> (2 * feature) & 3 == 0).then_some(count);
        match self {
            Self::Counts | Self::Text | Self::Pairs => sparse,
            Self::Signed => sparse.map(|count| count - 2.5),
            Self::Dense => (feature < 4).then_some(7.5 + count + f32::from(is_typical)),
            Self::OutOfScale => sparse.map(|it| if feature == 0 { 1000.0 * it } else { it }),
            Self::Constant => (feature == 0).then_some(1.0),
        }
    }
}

#[derive(Clone, Debug)]
pub struct JobPlan {
    /// These six make the data.
    pub values: Values,
    pub data_seed: u64,
    pub rows: u32,
    pub classes: u32,
    pub parts: u32,
    /// For each row, besides the few that all rows share.
    pub own_features: u32,
    pub seed: u64,
    pub epochs: u32,
    pub block_width: u32,
    pub exact: bool,
    /// Splits the laps of class blocks that have at least twice this many rows.
    pub part_rows: Option<u64>,
    pub replicas_per_slice: Option<u32>,
    pub replicas: u8,
    pub keep_epochs: bool,
    pub user: &'static str,
}

impl Default for JobPlan {
    fn default() -> Self {
        Self {
            values: Values::Counts,
            data_seed: 0,
            rows: 48,
            classes: 12,
            parts: 2,
            own_features: 0,
            seed: 0,
            epochs: 3,
            block_width: 2,
            exact: false,
            part_rows: None,
            replicas_per_slice: None,
            replicas: 2,
            keep_epochs: false,
            user: "ada",
        }
    }
}

/// The reference's model at the end of one epoch.
pub(crate) struct Oracle {
    pub fingerprint: Digest,
    pub loss: f64,
    pub blocks: Vec<Digest>,
    pub answers: Vec<Partial>,
}

pub struct TinyJob {
    pub plan: JobPlan,
    pub(crate) submission: NewJob,
    /// Names, and LIBSVM or raw text.
    pub(crate) parts: Vec<(String, Vec<u8>)>,
    pub(crate) queries: Vec<Query>,
    pub(crate) example_blocks: Vec<Digest>,
    pub(crate) schedule: Digest,
    pub(crate) has_split_laps: bool,
    /// The size of the final model.
    pub model_bytes: u64,
    /// From epoch 1.
    pub(crate) oracles: Vec<Oracle>,
    /// As admission estimates it.
    pub needs: Needs,
    /// The final model, for a warm start to begin from.
    catalogue: Catalogue,
    blocks: Vec<ClassBlock>,
}

impl JobPlan {
    /// Trains the reference, against which the job will be checked.
    pub fn prepare(self) -> Rc<TinyJob> {
        promises::expect(|name| self.train(name, None).expect("the job is a valid one"))
    }

    /// The same, for a warm start from the final model of `parent`.
    pub fn prepare_from(self, parent: &TinyJob) -> Rc<TinyJob> {
        promises::expect(|name| self.train(name, Some(parent)).expect("the job is a valid one"))
    }

    fn train(self, name: String, parent: Option<&TinyJob>) -> Result<TinyJob> {
        let Self { seed, epochs, block_width, replicas_per_slice, replicas, keep_epochs, .. } =
            self;
        let mut config =
            Config { seed, epochs, block_width: Some(block_width), ..Config::default() };
        (config.exact, config.part_rows) = (self.exact, self.part_rows.filter(|_| !self.exact));
        config.parent = parent.and_then(|parent| Some(parent.oracles.last()?.fingerprint));
        let parts = self.write_parts();
        let options = self.values.read_options();
        let text = Vec::from_iter(parts.iter().flat_map(|part| &part.1).copied());
        let Ingested { catalogue, example_blocks: stored, order, header_bytes } =
            ingest(&parts[0].0, &text, &options)?;
        let inheritance =
            parent.map(|it| Inheritance::new(&catalogue, &it.catalogue)).transpose()?;
        let parent = parent.zip(inheritance);
        let parent_blocks = parent.iter().flat_map(|(parent, inheritance)| {
            let describe = |it: &ClassBlock| {
                inheritance.parent_block(it.classes(), it.as_bytes().len() as u64, it.calibration())
            };
            parent.blocks.iter().map(describe)
        });
        let parent_blocks = Vec::from_iter(parent_blocks);
        let schedule = Arc::new(Schedule::new(&config, catalogue.stats(), &order, &parent_blocks)?);
        let (layout, epochs) = (schedule.layout(), schedule.epochs());
        let query = |index: u32| Query {
            class: Some(index % layout.shape.classes),
            nonzeros: (index..layout.shape.features).step_by(3).map(|f| (f, 0.5)).collect(),
        };
        let queries: Vec<Query> = (0..2).map(query).collect();
        let initial = |block| match parent.as_ref().zip(schedule.parent_block(block)) {
            Some(((parent, inheritance), source)) => {
                inheritance.inherit(&schedule, block, &parent.blocks[source as usize])
            }
            None => Ok(schedule.initial_block(block)),
        };
        let initial = (0..layout.class_blocks()).map(initial).collect::<Result<_>>()?;
        let examples = (0..).zip(&stored).map(|(index, block)| schedule.index(index, block));
        let (examples, mut oracles) = (examples.collect::<Result<Vec<_>>>()?, Vec::new());
        let last = reference(&schedule, Kernel::fastest(), &examples, initial, |state| {
            oracles.push(Oracle::of(state, &catalogue, &queries, TOP.min(layout.shape.classes))?);
            Ok(())
        })?;

        let measured = measure(&parts, catalogue.options(), &catalogue, header_bytes)?;
        let parent_bytes = Vec::from_iter(parent_blocks.iter().map(|block| block.bytes));
        let admitted =
            Layout::worst_case(&config, layout.shape, measured.scaled_columns, &parent_bytes);
        let (name, defaults) = (Some(name), NewJob::new(self.user, config));
        Ok(TinyJob {
            submission: NewJob {
                name,
                options,
                replicas_per_slice,
                replicas,
                keep_epochs,
                ..defaults
            },
            schedule: Digest::of(&schedule.to_bytes()),
            has_split_laps: layout.blocks().iter().any(|block| block.parts > 1),
            model_bytes: last.blocks.iter().map(|block| block.as_bytes().len() as u64).sum(),
            example_blocks: stored.iter().map(|block| Digest::of(block.as_bytes())).collect(),
            needs: Needs {
                steps: StepMemory::new(&admitted, measured),
                max_model_bytes: None,
                warm_start: parent.is_some(),
                footprint: Footprint::estimated(Arc::new(admitted)),
                epochs,
                replicas,
                keep_epochs,
                replicas_per_slice,
                upload_bytes: parts.iter().map(|(_, text)| text.len() as u64).sum(),
                reads_files: true,
                measured,
            },
            plan: self,
            parts,
            queries,
            oracles,
            catalogue,
            blocks: last.blocks,
        })
    }

    fn write_parts(&self) -> Vec<(String, Vec<u8>)> {
        let mut parts = vec![String::new(); self.parts as usize];
        for row in 0..self.rows {
            let bits = mix(mix(self.data_seed) ^ u64::from(row));
            let class = match self.values {
                Values::Constant => row.min(self.classes - 1),
                _ => row % self.classes,
            };
            let line = &mut parts[(row * self.parts / self.rows) as usize];
            write!(line, "{class}").expect("it is a string");
            if self.values.is_text() {
                // Every row has the first word, and no other row has the second.
                write!(line, "\tthe r{row}").expect("it is a string");
            }
            for feature in 0..FEATURES {
                match self.values.cell(bits, class, feature) {
                    Some(_) if self.values.is_text() => write!(line, " w{feature}"),
                    Some(value) => write!(line, " {}:{value}", feature + 1),
                    None => Ok(()),
                }
                .expect("it is a string");
            }
            for feature in row * self.own_features..(row + 1) * self.own_features {
                write!(line, " {}:1", FEATURES + 1 + u64::from(feature)).expect("it is a string");
            }
            line.push('\n');
        }
        let extension = if self.values.is_text() { "tsv" } else { "svm" };
        let named =
            |(index, text): (usize, String)| (format!("part-{index}.{extension}"), text.into());
        parts.into_iter().enumerate().map(named).collect()
    }
}

/// One part's rows, parsed as one chunk.
fn parse(name: &str, text: &[u8], options: &ReadOptions) -> Result<(Chunk, Summary)> {
    let mut parser = Parser::from_reader(&Piece::whole(name, text.len() as u64), text, options)?;
    let chunk = parser.next_chunk(usize::MAX, bucket_count(0))?;
    Ok((chunk.unwrap_or_default(), parser.finish()))
}

/// A data set, and the size of its catalogue's header.
struct Ingested {
    catalogue: Catalogue,
    example_blocks: Vec<ExampleBlock>,
    order: ClassOrder,
    header_bytes: u64,
}

/// The steps of ingest at their plainest, on all the rows as one chunk and all the terms as one shard.
fn ingest(name: &str, text: &[u8], options: &ReadOptions) -> Result<Ingested> {
    let (chunk, summary) = parse(name, text, options)?;
    if let FeatureChoice::ReadAgain(chosen) = summary.choose_features(options) {
        return ingest(name, text, &chosen);
    }
    let buckets = (0..bucket_count(0)).map(|bucket| section(&chunk.term_list, bucket));
    let shard = count_terms(&[buckets.collect::<Result<_>>()?], options)?;
    let Numbered { header, numbering, .. } = Counts::new(summary, [section(&shard, 1)?], options)?
        .number_features()?
        .finish_with(|_| section(&shard, 2))?;
    let (stats, header_bytes) = (header.stats(), header.to_bytes().len() as u64);
    let run = Scatterer::new(numbering).scatter(&chunk.bytes, 0, &[section(&shard, 0)?])?.bytes;

    let (blocks, first_sample) =
        (stats.shape.example_blocks, Run::first_sample_section(stats.shape));
    let example_blocks = (0..blocks).map(|block| assemble(stats, [section(&run, block)?]));
    let mut catalogue = header.to_bytes();
    for page in 0..first_sample - blocks {
        catalogue.extend(assemble_page(stats.shape, page, [section(&run, blocks + page)?])?);
    }
    let sampler = Sampler::new(stats);
    let profiles =
        (0..sampler.ranges()).map(|it| sampler.profiles(it, [section(&run, first_sample + it)?]));
    Ok(Ingested {
        catalogue: Catalogue::from_bytes(&catalogue)?,
        example_blocks: example_blocks.collect::<Result<_>>()?,
        order: ClassOrder::from_profiles(stats, profiles.collect::<Result<Vec<_>>>()?, false)?,
        header_bytes,
    })
}

/// What admission will learn from parsing each part as one chunk.
fn measure(
    parts: &[(String, Vec<u8>)],
    options: &ReadOptions,
    catalogue: &Catalogue,
    header_bytes: u64,
) -> Result<Measured> {
    let file_bytes = |bytes: &[u8]| Object::of(bytes).file_bytes();
    let (mut chunks, mut summaries, mut list_bytes) = (Vec::new(), Vec::new(), 0);
    for (name, text) in parts {
        let (chunk, summary) = parse(name, text, options)?;
        chunks.extend(
            (chunk.rows > 0).then(|| file_bytes(&chunk.bytes) + file_bytes(&chunk.term_list)),
        );
        summaries.push(file_bytes(&summary.to_bytes()));
        list_bytes += chunk.term_list.len() as u64;
    }
    let stats = postcard::to_stdvec(catalogue.stats()).expect("stats are plain data");
    Ok(Measured {
        scaled_columns: catalogue.stats().columns.len() as u32,
        rank_bytes: rank_bytes(list_bytes),
        header_bytes: header_bytes + stats.len() as u64,
        ..Measured::new((catalogue.to_bytes().len() + stats.len()) as u64, &chunks, &summaries)
    })
}

impl Oracle {
    fn of(state: &EpochEnd, catalogue: &Catalogue, queries: &[Query], top: u32) -> Result<Self> {
        let mut answers = vec![Partial::new(top); queries.len()];
        state.blocks.iter().try_for_each(|block| score(block, queries, &mut answers))?;
        let blocks = state.blocks.iter().map(ClassBlock::digest).collect();
        Ok(Self {
            fingerprint: state.fingerprint(catalogue.prediction_digest()),
            loss: state.loss,
            blocks,
            answers,
        })
    }
}

impl TinyJob {
    /// A warm start has one more than its plan says.
    pub fn epochs(&self) -> u32 {
        self.oracles.len() as u32
    }

    pub(crate) fn oracle(&self, epoch: u32) -> Option<&Oracle> {
        self.oracles.get(epoch.checked_sub(1)? as usize)
    }

    pub(crate) fn inputs(&self) -> Vec<Input> {
        self.parts.iter().map(|(name, text)| Input::from_bytes(name, text.clone())).collect()
    }
}
