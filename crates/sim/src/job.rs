//! Tiny real jobs, and the results that the reference trainer gives for each.

use std::sync::Arc;

use rotamax_algorithm::{
    ClassBlock, ClassOrder, Config, CopyKind, DataStats, DataTraits, DistanceCheck, EpochEnd,
    ExampleBlock, Kernel, Layout, NewRows, Novelty, Sampler, Schedule, TrialPlan, Trials,
    reference,
};
use rotamax_base::{Digest, Result};
use rotamax_client::{Input, NewJob};
use rotamax_features::Catalogue;
use rotamax_ingest::{
    Chunk, CountPlan, Counts, FeatureChoice, Numbered, ParentReader, Parser, Run, Scatterer,
    Summary, assemble, assemble_page, bucket_count, count_terms, sections::section,
};
use rotamax_kernel::mix;
use rotamax_model::{ClassSet, EncoderCheck, Inheritance, Partial, Query, ScoreTable};
use rotamax_planner::{Footprint, Needs, StepMemory};
use rotamax_sources::{Piece, ReadOptions};
use rotamax_wire::{Measured, Object, Parsed, Priority, StoredChunk, StoredSummary};

const FEATURES: u64 = 12;
/// The last file of [`Values::Named`].
const NAMES: &str = "names.csv";
/// How many classes each query asks for.
pub(crate) const TOP: u32 = 3;

/// The kind of rows that a job has.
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
    /// A CSV table. Each row has the same words as a title, a category, and a signed number that
    /// is sometimes missing.
    Table,
    /// A CSV table of two texts. Either may have a word of the row's class, in either of two scripts. So its jobs
    /// choose other terms on held-out rows.
    Scripts,
    /// Like `Table`, with a file of the labels' names, of which one has no rows. Its files can only be streamed.
    Named,
    /// A CSV table with that title and two vectors, of which one is often missing.
    Vectors,
    /// A CSV table of a category and two numbers, whose rows have uneven weights. Its jobs have trials.
    Weighted,
}

impl Values {
    /// Picks a kind from a job's data seed. Half of all seeds give `Counts`.
    pub(crate) fn of_seed(data_seed: u64) -> Self {
        let others = [Self::Signed, Self::Dense, Self::OutOfScale];
        *others.get((data_seed % 6) as usize).unwrap_or(&Self::Counts)
    }

    /// Returns the name under which a run counts jobs with such rows.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Counts | Self::Constant => "sparse",
            Self::Signed => "signed",
            Self::Dense => "dense",
            Self::OutOfScale => "out-of-scale",
            Self::Text | Self::Pairs | Self::Scripts => "text",
            Self::Table | Self::Named => "table",
            Self::Vectors => "vectors",
            Self::Weighted => "weighted",
        }
    }

    /// Returns the extension of a file of such rows, and its header.
    fn file_format(self) -> (&'static str, &'static str) {
        match self {
            Self::Text | Self::Pairs => ("tsv", ""),
            Self::Table | Self::Named => ("csv", "label,title,brand,price\n"),
            Self::Scripts => ("csv", "label,title,notes\n"),
            Self::Vectors => ("csv", "label,title,photo,rare\n"),
            Self::Weighted => ("csv", "label,brand,price,size,weight\n"),
            _ => ("svm", ""),
        }
    }

    fn read_options(self) -> ReadOptions {
        match self {
            Self::Pairs => {
                ReadOptions { ngrams: Some(2), max_features: Some(24), ..Default::default() }
            }
            Self::Table => ReadOptions {
                text_columns: vec!["title".into()],
                category_columns: vec!["brand".into()],
                number_columns: vec!["price".into()],
                ..Default::default()
            },
            Self::Named => {
                ReadOptions { label_names: Some(NAMES.into()), ..Self::Table.read_options() }
            }
            Self::Scripts => ReadOptions {
                text_columns: vec!["title".into(), "notes".into()],
                ..Default::default()
            },
            Self::Vectors => ReadOptions {
                text_columns: vec!["title".into()],
                vector_columns: vec!["photo".into(), "rare".into()],
                ..Default::default()
            },
            Self::Weighted => ReadOptions {
                category_columns: vec!["brand".into()],
                number_columns: vec!["price".into(), "size".into()],
                weight_column: Some("weight".into()),
                ..Default::default()
            },
            _ => ReadOptions::default(),
        }
    }

    /// The number in one column of a row, if it has one. `bits` are the row's random bits.
    fn cell(self, bits: u64, class: u32, feature: u64) -> Option<f32> {
        let is_typical = feature == u64::from(class) % FEATURES;
        let count = (1 + (bits >> (32 + 2 * feature) & 3)) as f32;
        let sparse = (is_typical || bits >> (2 * feature) & 3 == 0).then_some(count);
        match self {
            Self::Counts
            | Self::Text
            | Self::Pairs
            | Self::Table
            | Self::Named
            | Self::Scripts
            | Self::Vectors
            | Self::Weighted => sparse,
            Self::Signed => sparse.map(|count| count - 2.5),
            Self::Dense => (feature < 4).then_some(7.5 + count + f32::from(is_typical)),
            Self::OutOfScale => sparse.map(|it| if feature == 0 { 1000.0 * it } else { it }),
            Self::Constant => (feature == 0).then_some(1.0),
        }
    }
}

/// The data and the options of a tiny job. [`JobPlan::prepare`] turns it into a [`TinyJob`].
#[derive(Clone, Debug)]
pub struct JobPlan {
    /// The kind of rows. This field and the next five decide the data.
    pub values: Values,
    /// The seed from which the rows are drawn.
    pub data_seed: u64,
    /// How many rows the data has.
    pub rows: u32,
    /// How many classes the data has. They take turns in the rows.
    pub classes: u32,
    /// How many files the rows are divided among.
    pub parts: u32,
    /// How many features each row has to itself, besides the few that all rows share.
    pub own_features: u32,
    /// The job's `--seed`.
    pub seed: u64,
    /// The job's `--epochs`.
    pub epochs: u32,
    /// The job's `--block-width`, which is the number of classes in a class block.
    pub block_width: u32,
    /// Whether the job has `--exact`. If so, `part_rows` is ignored.
    pub exact: bool,
    /// Splits the laps of class blocks that have at least twice this many rows.
    pub part_rows: Option<u64>,
    /// The job's `--replicas-per-slice`. With `None` the leader chooses.
    pub replicas_per_slice: Option<u32>,
    /// The job's `--replicas`, which is the number of machines that save each object.
    pub replicas: u8,
    /// Whether the job keeps the weights of every epoch.
    pub keep_epochs: bool,
    /// The job's `--max-model-size`, if it declares one.
    pub max_model_bytes: Option<u64>,
    /// The job's priority in the queue.
    pub priority: Priority,
    /// The job's owner.
    pub user: &'static str,
    /// What its rows are to its parent's, if it has one.
    pub new_rows: Option<NewRows>,
    /// What its options say of equal rows.
    pub copies: Option<CopyKind>,
    /// Whether the rows of a brand are held out together, if it has brands.
    pub has_groups: bool,
    /// Whether the rows of its first class and of some brands are left out, if it is a table with titles and brands.
    pub leaves_rows_out: bool,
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
            max_model_bytes: None,
            priority: Priority::default(),
            user: "ada",
            new_rows: None,
            copies: None,
            has_groups: false,
            leaves_rows_out: false,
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

/// A job that is ready to be submitted, with everything that the checker compares it against.
pub struct TinyJob {
    /// The plan that it was made from.
    pub plan: JobPlan,
    /// What a client submits for it.
    pub submission: NewJob,
    /// The name and the contents of each input file.
    pub(crate) parts: Vec<(String, Vec<u8>)>,
    pub(crate) queries: Vec<Query>,
    pub(crate) example_blocks: Vec<Digest>,
    pub(crate) schedule: Digest,
    /// The header that a warm start saves in the place of its data's, if it inherits any column.
    pub(crate) model_header: Option<Digest>,
    /// The number of parts in each lap that is split.
    pub(crate) split_laps: Vec<u32>,
    /// Whether the solver has found its model.
    pub(crate) is_solved: bool,
    /// The final model's distance from the optimum, if the job is exact.
    pub(crate) distance: Option<f64>,
    /// The size of the final model.
    pub model_bytes: u64,
    /// The reference's model after each epoch, beginning with epoch 1.
    pub(crate) oracles: Vec<Oracle>,
    /// The memory and disk that the job needs, as admission will estimate them.
    pub needs: Needs,
    /// The disk for the copies of its parent's model that it asks for, and the parent did not.
    pub(crate) parent_copies_bytes: u64,
    /// The disk that one copy of the final model takes, with its catalogue and its schedule.
    model_file_bytes: u64,
    /// The catalogue, the class blocks and the schedule of the final model, from which a warm start begins.
    catalogue: Catalogue,
    blocks: Vec<ClassBlock>,
    schedule_bytes: Vec<u8>,
    /// The size of that catalogue's header.
    header_bytes: u64,
}

impl JobPlan {
    /// Makes the data, and trains the reference on it.
    pub(crate) fn train(self, name: String, parent: Option<&TinyJob>) -> Result<TinyJob> {
        let Self { seed, epochs, block_width, replicas_per_slice, replicas, keep_epochs, .. } =
            self;
        let mut config = Config {
            seed,
            epochs: Some(epochs),
            block_width: Some(block_width),
            ..Config::default()
        };
        (config.exact, config.part_rows) = (self.exact, self.part_rows.filter(|_| !self.exact));
        config.parent = parent.and_then(|parent| Some(parent.oracles.last()?.fingerprint));
        let parts = self.write_parts();
        config.new_rows = parent.and(self.new_rows);
        let added_to = parent.filter(|_| config.adds_rows()).map(|it| &it.catalogue);
        let mut options = ReadOptions { copies: self.copies, ..self.values.read_options() };
        options.group_column =
            options.category_columns.first().filter(|_| self.has_groups).cloned();
        if self.leaves_rows_out
            && self.values == Values::Table
            && self.classes > 3
            && self.rows >= 30
        {
            (options.skip_labels, options.test_split) =
                (vec!["0".into()], Some("brand:4".parse()?));
        }
        if let Some(parent) = added_to {
            options = options.inheriting(&parent.header().options_for_training());
        }
        // As for a user, a child keeps its parent's terms. Others might have no feature in common with them.
        if let Some(parent) =
            parent.filter(|_| [Values::Text, Values::Scripts].contains(&self.values))
        {
            options.inherit_terms(parent.catalogue.options());
        }
        let (_, header) = self.values.file_format();
        let (of_rows, of_names) = parts.split_at(self.parts as usize);
        let rows = of_rows.iter().flat_map(|(_, text)| &text[header.len()..]);
        let text = Vec::from_iter(header.as_bytes().iter().chain(rows).copied());
        let Ingested {
            catalogue,
            catalogue_parts,
            stats,
            example_blocks: stored,
            order,
            header_bytes,
            page_bytes,
            read_with,
        } = ingest((&parts[0].0, &text), of_names, &options, added_to)?;
        let inheritance =
            parent.map(|it| Inheritance::new(&catalogue, &it.catalogue)).transpose()?;
        let parent = parent.zip(inheritance);
        let parent_blocks = parent.iter().flat_map(|(parent, inheritance)| {
            let describe = |it: &ClassBlock| {
                let scales = (it.calibration(), it.vector_weights(), it.gaps().to_vec());
                inheritance.parent_block(it.classes(), it.as_bytes().len() as u64, &scales)
            };
            parent.blocks.iter().map(describe)
        });
        let parent_blocks = Vec::from_iter(parent_blocks);
        let traits = DataTraits::of(&stats);
        let plan = TrialPlan::new(&config, stats.shape, traits);
        let sampled = plan.example_blocks() as usize;
        let sample = Vec::from_iter(stored[..sampled].iter().cloned().map(Arc::new));
        let trials = Trials::run(&config, (&stats, &order), &sample)?;
        let stats = trials.stats(&stats).into_owned();
        let novelty =
            parent.as_ref().map_or(Ok(Novelty::ALL), |(parent, inheritance)| -> Result<_> {
                let model = (&parent.schedule_bytes[..], parent.epochs());
                let mut novelty = inheritance.novelty((&trials.config, &stats), model)?;
                if let Some(mut check) = EncoderCheck::new((&stats, &sample), inheritance, &novelty)
                {
                    parent.blocks.iter().try_for_each(|block| check.add(inheritance, block))?;
                    check.finish(&config, &mut novelty)?;
                }
                Ok(novelty)
            })?;
        let make =
            || Schedule::with_novelty(&trials.config, &stats, &order, &parent_blocks, &novelty);
        let mut schedule = trials.solved.map_or_else(make, Ok)?;
        let limited_by = parent.as_ref().filter(|_| config.has_limits() && !schedule.is_solved());
        let columns = limited_by.map(|(_, it)| it.columns(&schedule, &stats)).unwrap_or_default();
        schedule.inherit_columns(&columns, &stats);
        let catalogue = catalogue.for_job(&config, &columns).into_owned();
        let schedule = Arc::new(schedule);
        let (layout, epochs) = (schedule.layout(), schedule.epochs());
        let query = |index: u32| Query {
            class: Some(index % layout.shape.classes),
            nonzeros: (index..layout.shape.features).step_by(3).map(|f| (f, 0.5)).collect(),
            allowed: None,
        };
        let mut queries: Vec<Query> = (0..2).map(query).collect();
        let odd = ClassSet::of((1..layout.shape.classes).step_by(2));
        queries[1].allowed = self.leaves_rows_out.then(|| odd.into());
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

        let mut distance = trials.findings.distance_from_optimum;
        if config.exact && !schedule.is_solved() {
            let examples = Vec::from_iter(stored.iter().cloned().map(Arc::new));
            let first = &examples[..DistanceCheck::first_example_blocks(stats.shape) as usize];
            let check = DistanceCheck::new((&config, &stats, &schedule), first, false)?;
            distance = Some(check.run(
                |index| Ok(Arc::new(last.blocks[index as usize].clone())),
                (|index| Ok(examples[index as usize].clone()), stats.shape.example_blocks),
            )?);
        }

        let stats_bytes = postcard::to_stdvec(&stats).expect("stats are plain data").len() as u64;
        let scaled_columns = stats.scaled_columns() as u32;
        let measured = Measured {
            scaled_columns,
            traits,
            has_short_values: catalogue.header().has_short_values(),
            ..measure(&parts, &read_with, added_to)?
        }
        .with_catalogue(header_bytes, page_bytes, stats_bytes);
        let parent_bytes = Vec::from_iter(parent_blocks.iter().map(|block| block.bytes));
        let admitted =
            Layout::worst_case(&config, layout.shape, measured.scaled_columns, &parent_bytes);
        let model = last.blocks.iter().map(|block| Object::of(block.as_bytes()));
        let model = model.chain(catalogue_parts).chain([Object::of(&schedule.to_bytes())]);
        let steps =
            StepMemory::new(&admitted, measured).with_trials(&config, layout.shape, measured);
        let (name, defaults) = (Some(name), NewJob::new(self.user, config));
        Ok(TinyJob {
            submission: NewJob {
                name,
                options,
                replicas_per_slice,
                replicas,
                keep_epochs,
                max_model_bytes: self.max_model_bytes,
                priority: self.priority,
                ..defaults
            },
            schedule: Digest::of(&schedule.to_bytes()),
            schedule_bytes: schedule.to_bytes(),
            is_solved: schedule.is_solved(),
            distance,
            model_header: (!columns.is_empty()).then(|| Digest::of(&catalogue.header().to_bytes())),
            split_laps: layout.blocks().iter().map(|it| it.parts).filter(|&it| it > 1).collect(),
            model_bytes: last.blocks.iter().map(|block| block.as_bytes().len() as u64).sum(),
            example_blocks: stored.iter().map(|block| Digest::of(block.as_bytes())).collect(),
            needs: Needs {
                steps,
                max_model_bytes: self.max_model_bytes,
                warm_start: parent.is_some(),
                parent_header_bytes: parent.as_ref().map_or(0, |(parent, _)| parent.header_bytes),
                footprint: Footprint::estimated(Arc::new(admitted))
                    .with_solution(plan.solution_bytes()),
                epochs,
                replicas,
                keep_epochs,
                replicas_per_slice,
                upload_bytes: parts.iter().map(|(_, text)| text.len() as u64).sum(),
                most_nodes: None,
                held_out_bytes: 0,
                reads_files: true,
                reads_once: false,
                taken_data_bytes: None,
                measured,
            },
            parent_copies_bytes: parent.as_ref().map_or(0, |(parent, _)| {
                u64::from(replicas.saturating_sub(parent.plan.replicas)) * parent.model_file_bytes
            }),
            model_file_bytes: model.map(|object| object.file_bytes()).sum(),
            plan: self,
            parts,
            queries,
            oracles,
            catalogue,
            blocks: last.blocks,
            header_bytes,
        })
    }

    /// Returns the name and the contents of each input file.
    fn write_parts(&self) -> Vec<(String, Vec<u8>)> {
        let (extension, header) = self.values.file_format();
        let empty = |index| (format!("part-{index}.{extension}"), Vec::from(header));
        let mut parts = Vec::from_iter((0..self.parts).map(empty));
        for row in 0..self.rows {
            parts[(row * self.parts / self.rows) as usize].1.extend(self.line(row).bytes());
        }
        if self.values == Values::Named {
            let names = (0..=self.classes).map(|class| format!("{class},w{class} kind{class}\n"));
            parts.push((NAMES.into(), format!("label,name\n{}", String::from_iter(names)).into()));
        }
        parts
    }

    fn line(&self, row: u32) -> String {
        let bits = mix(mix(self.data_seed) ^ u64::from(row));
        let class = match self.values {
            Values::Constant => row.min(self.classes - 1),
            _ => row % self.classes,
        };
        let cell = |feature| Some((feature, self.values.cell(bits, class, feature)?));
        let cells = (0..FEATURES).filter_map(cell);
        // Every row has the first word, and no other row has the second.
        let text = || {
            let words = String::from_iter(cells.clone().map(|(feature, _)| format!(" w{feature}")));
            format!("the r{row}{words}")
        };
        match self.values {
            Values::Text | Values::Pairs => format!("{class}\t{}\n", text()),
            Values::Table | Values::Named => {
                let price = Some((bits >> 56) as i32 - 50).filter(|price| price % 7 != 0);
                let price = price.map(|price| price.to_string()).unwrap_or_default();
                format!("{class},\"{}, new\",b{},{price}\n", text(), (bits >> 24) % 5)
            }
            Values::Scripts => {
                let letters =
                    [['b', 'б'], ['d', 'д'], ['k', 'к'], ['l', 'л'], ['m', 'м'], ['t', 'т']];
                let word = mix(u64::from(class) << 8 | (bits % 6)).to_le_bytes();
                let letter = |&byte: &u8| letters[usize::from(byte) % 6][(bits >> 8) as usize % 2];
                let word = String::from_iter(word[..5].iter().map(letter));
                let [title, notes] =
                    if bits >> 9 & 1 == 0 { [&*word, "new"] } else { ["new", &word] };
                format!("{class},{title},{notes}\n")
            }
            Values::Vectors => {
                let photo = [0, 1, 2].map(|it| (class >> it & 1) + (bits >> (56 + it) & 1) as u32);
                let rare =
                    if row.is_multiple_of(3) { format!("[{}]", bits >> 60) } else { String::new() };
                format!("{class},{},\"{photo:?}\",{rare}\n", text())
            }
            Values::Weighted => {
                // Only the difference of the two numbers tells the class.
                let (size, weight) = (bits >> 57, [0.0, 0.01, 0.01, 1.0][bits as usize % 4]);
                let price = size + 2 * u64::from(class);
                format!("{class},b{},{price},{size},{weight}\n", (bits >> 24) % 5)
            }
            _ => {
                let own = row * self.own_features..(row + 1) * self.own_features;
                let cells = cells.chain(own.map(|feature| (FEATURES + u64::from(feature), 1.0)));
                let cells = cells.map(|(feature, value)| format!(" {}:{value}", feature + 1));
                format!("{class}{}\n", String::from_iter(cells))
            }
        }
    }
}

/// Parses one file into as few chunks as can hold its rows.
fn parse(name: &str, text: &[u8], options: &ReadOptions) -> Result<(Vec<Chunk>, Summary)> {
    let mut parser = Parser::from_reader(&Piece::whole(name, text.len() as u64), text, options)?;
    let chunks = std::iter::from_fn(|| parser.next_chunk(usize::MAX, bucket_count(0)).transpose());
    Ok((chunks.collect::<Result<_>>()?, parser.finish()))
}

/// Does the same for the catalogue of the model that rows are added to.
fn read_parent(parent: &Catalogue, options: &ReadOptions) -> Result<(Vec<Chunk>, Summary)> {
    let (mut reader, mut chunks) = (ParentReader::new(parent.header().clone(), options)?, vec![]);
    for page in &parent.to_parts()[1..] {
        reader.read(page, (usize::MAX, bucket_count(0)), |chunk| chunks.push(chunk))?;
    }
    Ok((chunks, reader.finish()))
}

/// A data set, and the size of its catalogue's header.
struct Ingested {
    catalogue: Catalogue,
    /// The catalogue's header and pages.
    catalogue_parts: Vec<Object>,
    /// The statistics as ingest made them, with the figure that a stored catalogue leaves out.
    stats: DataStats,
    example_blocks: Vec<ExampleBlock>,
    order: ClassOrder,
    header_bytes: u64,
    /// The bound on the size of the catalogue's pages, which is all that admission knows of them.
    page_bytes: u64,
    /// The options of the last reading. If they leave the terms open, each summary has a sample of the texts.
    read_with: ReadOptions,
}

/// Runs the steps of ingest in their simplest form: the chunks are as large as can be, and all the terms
/// are one shard.
fn ingest(
    (name, text): (&str, &[u8]),
    of_names: &[(String, Vec<u8>)],
    options: &ReadOptions,
    added_to: Option<&Catalogue>,
) -> Result<Ingested> {
    let (mut chunks, mut summary) = parse(name, text, options)?;
    let names = of_names.iter().map(|(name, text)| parse(name, text, options));
    for other in names.chain(added_to.map(|it| read_parent(it, options))) {
        let (its_chunks, its_summary) = other?;
        chunks.extend(its_chunks);
        summary.merge(its_summary);
    }
    let read_with = options.clone();
    let options = &match summary.choose_features(options, 1) {
        FeatureChoice::AsRead(chosen) => chosen,
        FeatureChoice::ReadAgain(chosen) => {
            return ingest((name, text), of_names, &chosen, added_to);
        }
    };
    let lists = chunks
        .iter()
        .map(|it| (0..bucket_count(0)).map(|bucket| section(&it.term_list, bucket)).collect());
    let (shard, count) = (
        count_terms(
            &lists.collect::<Result<Vec<_>>>()?,
            options,
            CountPlan {
                rows: chunks.iter().map(|it| it.rows).sum(),
                buckets: bucket_count(0),
                table: Default::default(),
            },
            |_| Ok(()),
        )?,
        chunks.len() as u32,
    );
    let Numbered { header, numbering, page_bytes, .. } =
        Counts::new(summary, [section(&shard, count)?], options)?
            .number_features()?
            .finish_with(|_| section(&shard, count + 1))?;
    let (stats, header_bytes) = (header.stats(), header.to_bytes().len() as u64);
    let scatterer = Scatterer::new(numbering);
    let runs =
        (0..).zip(&chunks).map(|(at, it)| scatterer.scatter(&it.bytes, &[section(&shard, at)?]));
    let runs = runs.collect::<Result<Vec<_>>>()?;
    let sections =
        |number| runs.iter().map(|run| section(&run.bytes, number)).collect::<Result<Vec<_>>>();

    let (blocks, first_sample) =
        (stats.shape.example_blocks, Run::first_sample_section(stats.shape));
    let example_blocks = (0..blocks).map(|block| assemble(stats, sections(block)?, None));
    let mut catalogue = header.to_bytes();
    let mut catalogue_parts = vec![Object::of(&catalogue)];
    for page in 0..first_sample - blocks {
        let page = assemble_page(stats.shape, page, sections(blocks + page)?)?;
        catalogue_parts.push(Object::of(&page));
        catalogue.extend(page);
    }
    let sampler = Sampler::new(stats);
    let profiles =
        (0..sampler.ranges()).map(|it| sampler.profiles(it, sections(first_sample + it)?));
    Ok(Ingested {
        catalogue: Catalogue::from_bytes(&catalogue)?,
        catalogue_parts,
        stats: stats.clone(),
        example_blocks: example_blocks.collect::<Result<_>>()?,
        order: ClassOrder::from_profiles(stats, profiles.collect::<Result<Vec<_>>>()?, false)?,
        header_bytes,
        page_bytes,
        read_with,
    })
}

/// Returns what admission will measure of the pieces, when each file is parsed as one chunk.
fn measure(
    parts: &[(String, Vec<u8>)],
    options: &ReadOptions,
    added_to: Option<&Catalogue>,
) -> Result<Measured> {
    let pieces = parts.iter().map(|(name, text)| parse(name, text, options));
    let pieces = pieces.chain(added_to.map(|it| read_parent(it, options)));
    let parsed = |piece: Result<(Vec<Chunk>, Summary)>| {
        let (chunks, summary) = piece?;
        let stored = |chunk: &Chunk| StoredChunk {
            rows: Object::of(&chunk.bytes),
            term_list: Object::of(&chunk.term_list),
            entries: chunk.entries,
            unpacked_bytes: chunk.unpacked_bytes,
        };
        let summary = StoredSummary {
            parts: vec![Object::of(&summary.to_bytes())],
            memory_bytes: 0,
            sketch: Default::default(),
        };
        let rows = chunks.iter().map(|chunk| chunk.rows).sum();
        let chunks = chunks.iter().map(stored).collect();
        let rows_hash = Default::default();
        Ok(Parsed {
            chunks,
            rows,
            rows_hash,
            summary,
            was_touched: false,
            was_store_slow: false,
            store_wait: Default::default(),
            limits: None,
        })
    };
    Ok(Measured::of_pieces(pieces.map(parsed).collect::<Result<Vec<_>>>()?.iter()))
}

impl Oracle {
    fn of(state: &EpochEnd, catalogue: &Catalogue, queries: &[Query], top: u32) -> Result<Self> {
        let mut answers = vec![Partial::new(top); queries.len()];
        for block in &state.blocks {
            ScoreTable::new([block])?.score(queries, &mut answers);
        }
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
    /// Returns how many epochs the job runs. A warm start runs one more than its plan says.
    pub fn epochs(&self) -> u32 {
        self.oracles.len() as u32
    }

    pub(crate) fn oracle(&self, epoch: u32) -> Option<&Oracle> {
        self.oracles.get(epoch.checked_sub(1)? as usize)
    }

    /// Returns the pieces that a client uploads for it.
    pub fn inputs(&self) -> Vec<Input> {
        self.parts.iter().map(|(name, text)| Input::from_bytes(name, text.clone())).collect()
    }
}
