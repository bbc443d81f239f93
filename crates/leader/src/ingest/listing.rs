//! Finds a job's files, and cuts them into pieces. The order of the pieces is the order of the rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Hasher, Result, address::is_in_bucket};
use rotamax_planner::slice_budget_bytes;
use rotamax_sources::{
    DataSource, FileVersion, ListingRules, Part, Piece, Survey, compare_names, cut_pieces,
    share_format,
};
use rotamax_wire::{
    Cutting, FileNames, FixedInput, ListParts, NodeName, PinnedFiles, Source, StepName,
};

use super::{
    Context,
    agreement::{Agreement, Verdict},
    input::{Input, Origin},
    readers::Readers,
    steps::Slot,
};
use crate::{cluster::Cluster, file_lists::ListPermit};

/// The smallest piece. Smaller ones would cost more in tasks and summaries than they gain by running side by side.
const LEAST_PIECE_BYTES: u64 = 2 << 20;
/// The later steps call every node that has parsed a piece, and a large cluster runs more of them. So
/// small data is left to few nodes: a piece has at least this much for each node that may call.
const PIECE_BYTES_FOR_A_CALLER: u64 = 128 << 10;
/// About this many nodes call each node of a grid.
const MOST_CALLERS: u32 = 32;
/// A thread that has several times this much to read gets it in several pieces, so that no thread is
/// left with much when the others have finished.
const USUAL_PIECE_BYTES: u64 = 24 << 20;
const MOST_PIECES_OF_A_THREAD: u64 = 6;
/// Small files are joined, because each piece has a task, a summary and a run of its own. But they
/// leave at least this many pieces, or one for each node.
const FEWEST_JOINED_PIECES: usize = 8;
/// It takes time to open a file, so this many are worth a piece of their own if a thread is free.
const USUAL_JOINED_FILES: usize = 128;
const MOST_JOINED_FILES: usize = 4096;
/// A listing may take this much however small or many the nodes are, since a table's footer needs most of it.
const LEAST_LISTING_BYTES: u64 = 5 << 20;
/// While local parts are missing, the nodes look again after this many failure timeouts.
const TIMEOUTS_BETWEEN_SEARCHES: u32 = 2;

/// Finds a job's files.
#[derive(Default)]
pub(super) struct Listing {
    /// If every node can read the files, one node lists them, once all agree on what they are.
    agreement: Agreement,
    shared: Slot<ListParts>,
    lister: Option<NodeName>,
    /// The tables' versions in a listing on which the nodes have yet to agree.
    provisional_versions: BTreeMap<String, u64>,
    /// If each machine has its own files, every node lists those that it can see.
    local: BTreeMap<NodeName, Slot<ListParts>>,
    /// The nodes that could not list their files, with their reasons. They contribute nothing.
    refusals: BTreeMap<NodeName, Error>,
    /// When an admitted job's local parts were first found to be too few, and when the nodes last began to look.
    lack_of_parts: Option<[Duration; 2]>,
    /// What the job last waited for, which the status shows while the nodes look again.
    awaited: Option<String>,
    /// Where the files are, once the nodes have listed them.
    pub sources: Option<Vec<DataSource>>,
    /// If it is set, every other file is left out.
    pub only: Option<FileNames>,
    /// The files of an admitted job. Once the nodes have listed the files, it describes those.
    pub input: Option<FixedInput>,
    /// See [`ListingRules::in_turn`].
    pub in_turn: bool,
    /// See [`ListingRules::reads_contents`].
    pub reads_contents: bool,
    /// See [`ListingRules::trusts_names`].
    trusts_names: bool,
    /// It is set once shared files have been listed, unless they are all in S3.
    pub readers: Option<Box<Readers>>,
    /// Whether the nodes remember their own files for later leaders.
    has_receipts: bool,
    /// Whether no node has an admitted job's files as they were, so that the present ones are listed.
    has_changed: bool,
    /// Whether the caller drops the list at once, and so needs no permit.
    pub is_brief: bool,
    /// It must be kept for as long as the list is.
    pub permit: Option<ListPermit>,
    /// How many files were last found.
    files: u64,
}

/// The files of each machine that is up, by their names, with the nodes that have listed them.
pub(super) struct FoundFiles(BTreeMap<Arc<[NodeName]>, BTreeMap<String, Part>>);

impl FoundFiles {
    /// Whether some machine has a file with the name, the size and the samples of this piece's.
    pub fn has_file_of(&self, piece: &Piece) -> bool {
        let mut versions = self.0.values().filter_map(|files| files.get(&piece.name)?.version);
        piece.version.is_some_and(|was| versions.any(|is| was.looks_like(&is)))
    }

    /// The same pieces, on a machine whose files have their names, their sizes and their samples.
    pub fn same_input(&self, input: &Input) -> Option<Input> {
        let mut machines = self.0.iter().filter(|(_, files)| files.contains_key(&input.piece.name));
        machines.find_map(|(nodes, files)| {
            let mut moved = Input { origin: Origin::Machine(nodes.clone()), ..input.clone() };
            for piece in moved.pieces_mut() {
                let (was, is) = (piece.version?, files.get(&piece.name)?.version?);
                piece.version = Some(was.looks_like(&is).then_some(is)?);
            }
            Some(moved)
        })
    }
}

/// Adds the version of each machine's table that is later than the oldest at its address, under the name of one of
/// its files.
fn add_later_versions(versions: &mut BTreeMap<String, u64>, files: &[(Part, Origin)]) {
    let mut seen = BTreeSet::new();
    for (part, origin) in files {
        if let (Some((table, version)), Origin::Machine(nodes)) = (&part.table, origin)
            && versions.get(table).is_some_and(|oldest| oldest < version)
            && versions.len() < FixedInput::MOST_TABLES
            && seen.insert((table, nodes))
        {
            versions.insert(part.name.clone(), *version);
        }
    }
}

/// Tells the steps whether credentials play any part in reading the job's files.
fn note_places(cx: &mut Context) {
    let has_bucket = cx.submission.source.paths().iter().any(|it| is_in_bucket(it));
    cx.steps.faults.reads_only_folders = !has_bucket;
}

impl Listing {
    /// A listing of rows to train on. Later leaders can repeat it even if machines have left with their files.
    pub fn for_parsing() -> Self {
        Self { has_receipts: true, trusts_names: true, ..Self::default() }
    }

    /// Makes it look for the files with which the job was admitted.
    pub fn look_for(&mut self, input: Option<&FixedInput>, names: Option<&FileNames>) {
        if !self.has_changed {
            (self.input, self.only) = (input.cloned(), names.cloned());
        }
    }

    /// Returns the pieces once they are known. There is at least one.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        cutting: Cutting,
        is_admitted: bool,
    ) -> Result<Option<Vec<Input>>> {
        let pieces = match &cx.submission.source {
            Source::Uploaded(pieces) => Some(
                pieces.iter().map(|(it, upload)| (it.clone(), Origin::Upload(*upload))).collect(),
            ),
            Source::Shared(_) | Source::Local { .. } => {
                let files = self.list_files(cx, is_admitted)?;
                self.sources =
                    files.as_ref().map(|it| DataSource::of(it.iter().map(|file| &file.0)));
                files.map(|it| cut(cx, cutting, it))
            }
            Source::SameAs(_) => unreachable!("such a job has its data from the start"),
        };
        match pieces.as_deref() {
            Some([]) => Err(Error::bad_input("the data has no rows")),
            _ => Ok(pieces.map(|pieces| join_small(cutting, pieces))),
        }
    }

    /// Returns the whole files of a job whose nodes read them, once they are known.
    pub fn list_files(
        &mut self,
        cx: &mut Context,
        is_admitted: bool,
    ) -> Result<Option<Vec<(Part, Origin)>>> {
        note_places(cx);
        if !self.may_hold(cx, self.files) {
            return Ok(None);
        }
        let files = match &cx.submission.source {
            Source::Local { parts, .. } => self.list_local(cx, *parts as usize, is_admitted)?,
            _ => self.list_shared(cx, is_admitted)?,
        };
        let files = files.filter(|it| self.may_hold(cx, it.len() as u64));
        Ok(files.inspect(|files| self.fix(cx, files)))
    }

    /// Whether the leader has the memory for a list of this many files. If not, they are listed again once it has.
    fn may_hold(&mut self, cx: &mut Context, files: u64) -> bool {
        self.files = files;
        if self.is_brief || self.permit.as_ref().map_or(0, ListPermit::files) >= files {
            return true;
        }
        self.permit = None;
        self.permit = cx.cluster.file_lists.permit(&cx.cluster.members, files);
        if self.permit.is_none() {
            self.local.clear();
            cx.waiting_for = Some(format!(
                "other jobs to read their files, because the leader needs their memory to list its {files}"
            ));
        }
        self.permit.is_some()
    }

    /// Makes these files the input that every later step looks for.
    fn fix(&mut self, cx: &Context, files: &[(Part, Origin)]) {
        let (parts, source) = (files.iter().map(|(part, _)| part), &cx.submission.source);
        let is_shared = matches!(source, Source::Shared(_));
        let (mut surveys, survey) =
            (std::mem::take(&mut self.agreement).into_surveys(), Survey::of(parts.clone()));
        let survey = Survey { contents: surveys.contents_of(&survey), ..survey };
        self.lister.iter().for_each(|node| surveys.note_listing(node, survey, cx.cluster.now));
        let mut table_versions = FixedInput::table_versions_of(parts.clone());
        add_later_versions(&mut table_versions, files);
        self.input = Some(FixedInput { survey, table_versions });
        self.only = Some(FileNames::of(parts.map(|part| &*part.name)));
        if is_shared && !is_all_in_buckets(source) {
            self.readers = Some(Box::new(Readers::new(surveys, self.step(cx, true), survey)));
        }
    }

    /// The step that lists the files. Any node may come to lead, and must then hold their list, so a new
    /// job's must fit the smallest.
    fn step(&self, cx: &Context, is_admitted: bool) -> ListParts {
        let source = &cx.submission.source;
        let budgets = cx.cluster.members.up().map(|it| slice_budget_bytes(it.spec.memory_bytes));
        // It holds a list of local parts from each node.
        let lists =
            if matches!(source, Source::Local { .. }) { cx.cluster.members.up_count() } else { 1 };
        ListParts {
            paths: source.paths().to_vec(),
            rules: ListingRules {
                in_turn: self.in_turn && matches!(source, Source::Shared(_)),
                reads_contents: self.reads_contents,
                trusts_names: self.trusts_names && matches!(source, Source::Shared(_)),
                may_lack_paths: matches!(source, Source::Local { .. }),
                table_version: cx.submission.options.table_version,
                table_versions: self.table_versions(cx),
            },
            only: self.only.clone(),
            most_memory_bytes: budgets
                .min()
                .filter(|_| !is_admitted)
                .map(|it| (it / lists as u64).max(LEAST_LISTING_BYTES)),
        }
    }

    /// The versions at which the nodes read the tables: those that they have found, or else that the client has.
    fn table_versions(&self, cx: &Context) -> BTreeMap<String, u64> {
        let is_shared = matches!(cx.submission.source, Source::Shared(_));
        let fixed = self.input.as_ref().filter(|_| self.only.is_some() || is_shared);
        let found = fixed.map_or(&self.provisional_versions, |it| &it.table_versions);
        let of_client = cx.submission.options.table_versions.iter();
        let of_client = of_client.filter(|_| is_shared && !self.has_changed);
        of_client.chain(found).map(|(table, &version)| (table.clone(), version)).collect()
    }

    fn is_wanted(&self, part: &Part) -> bool {
        self.only.as_ref().is_none_or(|names| names.contains(&part.name))
    }

    fn list_shared(
        &mut self,
        cx: &mut Context,
        is_admitted: bool,
    ) -> Result<Option<Vec<(Part, Origin)>>> {
        let (step, fixed) = (self.step(cx, is_admitted), self.input.as_ref().map(|it| it.survey));
        let listed =
            cx.steps.collect(cx.cluster, &mut self.shared).map(|_| self.shared.take_output());
        // A run ends for good if its files have changed, so it must not take files that are out of reach for such.
        let is_of_a_run = cx.submission.pinned_files.is_some();
        let may_be_unmounted = is_of_a_run && !is_all_in_buckets(&cx.submission.source);
        let lacks_files = |found: u64| may_be_unmounted && fixed.is_some_and(|it| found < it.files);
        if matches!(&listed, Ok(Some(parts)) if lacks_files(parts.len() as u64)) {
            return Err(PinnedFiles::out_of_sight());
        }
        // No rows have yet been read with which those of other files could be compared.
        let pinned = cx.submission.pinned_files.as_deref().filter(|_| !is_admitted);
        if let Some(pinned) = pinned
            && let Some(parts) = listed.as_ref().map_err(Error::clone)?
        {
            pinned.check_same(&PinnedFiles::of(parts))?;
        }
        self.agreement.is_of_a_new_pin = pinned.is_some();
        let verdict = match listed {
            Ok(Some(parts)) if self.agreement.is_provisional => {
                self.only = Some(FileNames::of(parts.iter().map(|part| &*part.name)));
                self.provisional_versions = FixedInput::table_versions_of(parts.iter());
                self.agreement = Agreement::on_listed_files();
                return self.list_shared(cx, is_admitted);
            }
            Ok(Some(parts)) if fixed.is_none_or(|it| it.looks == Survey::of(&*parts).looks) => {
                return Ok(Some(
                    parts.0.into_iter().map(|part| (part, Origin::Anywhere)).collect(),
                ));
            }
            Err(error) if error.kind.is_about_access() && is_of_a_run => return Err(error),
            Err(error) if !error.kind.blames_input() || fixed.is_none() => {
                return Err(error);
            }
            Ok(Some(_)) | Err(_) => Verdict::Changed,
            Ok(None) if !self.shared.is_idle() => Verdict::Pending,
            Ok(None) if is_all_in_buckets(&cx.submission.source) => {
                Verdict::ListOn(cx.cluster.members.hash_ring().to_vec())
            }
            Ok(None) => match self.agreement.advance(cx, &step, fixed.as_ref())? {
                Verdict::Changed if lacks_files(self.agreement.most_files()) => {
                    return Err(PinnedFiles::out_of_sight());
                }
                verdict => verdict,
            },
        };
        match verdict {
            Verdict::Pending => {}
            Verdict::ListOn(_)
                if !self.may_hold(cx, self.files.max(self.agreement.most_files())) => {}
            Verdict::ListOn(nodes) => {
                if let Some(on) = cx.steps.pick(cx.cluster, &nodes, 0) {
                    self.lister = Some(on.node.clone());
                    cx.steps.start(cx.cluster, &mut self.shared, on, step);
                }
            }
            Verdict::Changed if pinned.is_some() => {
                return Err(PinnedFiles::changed("no machine has its files as they were"));
            }
            // Other files may have the same rows, as after a compaction. The caller compares those.
            Verdict::Changed => {
                (self.input, self.only, self.agreement) = Default::default();
                self.provisional_versions.clear();
                self.has_changed = true;
                return self.list_shared(cx, is_admitted);
            }
        }
        Ok(None)
    }

    /// Asks each node that is up which parts it has. Returns whether they have all answered.
    pub fn ask_every_node(&mut self, cx: &mut Context, is_admitted: bool) -> Result<bool> {
        note_places(cx);
        let (step, mut all_answered) = (self.step(cx, is_admitted), true);
        for node in cx.cluster.members.hash_ring().to_vec() {
            let slot = self.local.entry(node.clone()).or_default();
            slot.takes_refusals = true;
            match cx.steps.collect(cx.cluster, slot) {
                Err(error) if error.kind.blames_input() => {
                    self.refusals.insert(node.clone(), error);
                }
                collected => drop(collected?),
            }
            if slot.output().is_some() || self.refusals.contains_key(&node) {
                continue;
            }
            all_answered = false;
            if let Some(on) = cx.steps.pick(cx.cluster, [&node], 0).filter(|_| slot.is_idle()) {
                let name = StepName::of::<ListParts>(Digest::of(node.as_bytes()), 0, 1);
                cx.steps.start_named(
                    cx.cluster,
                    slot,
                    on,
                    step.clone(),
                    self.has_receipts.then_some(name),
                );
            }
        }
        Ok(all_answered)
    }

    /// Takes what the nodes that are down have listed for earlier leaders. They have handed that on
    /// when they left, and with it all that they had made of those files.
    fn adopt(&mut self, cluster: &mut Cluster) {
        let down = cluster.members.iter().filter(|it| !it.up && self.has_receipts);
        for node in down.map(|member| member.name()) {
            let listed = cluster.ingest_notes.find::<ListParts>(Digest::of(node.as_bytes()));
            if let Some(parts) = listed {
                self.local.entry(node.clone()).or_default().adopt(parts);
            }
        }
    }

    /// What the nodes that are up have listed so far.
    pub fn found_files(&self, cluster: &Cluster) -> FoundFiles {
        let mut machines = BTreeMap::<_, (Vec<NodeName>, &[Part])>::new();
        for member in cluster.members.up() {
            let Some(parts) = self.local.get(member.name()).and_then(Slot::output) else {
                continue;
            };
            let names = Vec::from_iter(parts.iter().map(|part| &part.name));
            let machine = machines.entry((&member.spec.host, names));
            machine.or_insert((Vec::new(), parts)).0.push(member.name().clone());
        }
        let by_name =
            |parts: &[Part]| parts.iter().map(|it| (it.name.clone(), it.clone())).collect();
        FoundFiles(machines.into_values().map(|(nodes, it)| (nodes.into(), by_name(it))).collect())
    }

    fn list_local(
        &mut self,
        cx: &mut Context,
        expected: usize,
        is_admitted: bool,
    ) -> Result<Option<Vec<(Part, Origin)>>> {
        if !self.ask_every_node(cx, is_admitted)? {
            cx.waiting_for = self.awaited.clone().or(cx.waiting_for.take());
            return Ok(None);
        }
        self.adopt(cx.cluster);
        let parts = self.distinct_parts(cx, is_admitted)?;
        // A part that is being copied from a lost machine has its name already, and not yet its bytes.
        let is_unlike = |fixed: &FixedInput| {
            fixed.survey.looks != Survey::of(parts.iter().map(|it| &it.0)).looks
        };
        let may_be_incomplete = parts.len() == expected
            && is_admitted
            && cx.steps.awaits_files
            && self.input.as_ref().is_some_and(is_unlike);
        if parts.len() == expected && !may_be_incomplete {
            // The number may be right only because a node that is down has not listed its files. For
            // an admitted job, they have all been counted before.
            let Some(node) = self.unheard_machine(cx.cluster).filter(|_| !is_admitted) else {
                return Ok(Some(parts));
            };
            cx.waiting_for = Some(format!(
                "{node}, which is down and may have more parts than were expected. If it is gone \
                 for good, run `rotamax cluster forget {node}`"
            ));
            return Ok(None);
        }
        let has_answered = |node: &&NodeName| {
            self.refusals.contains_key(*node)
                || self.local.get(*node).and_then(Slot::output).is_some()
        };
        let members = &cx.cluster.members;
        let down = members.names().find(|node| !has_answered(node));
        let down = down.map(|node| format!("{node}, which is down and may have the missing parts"));
        let absent = members.absent().iter().find(|it| it.is_displaced || !has_answered(&&it.name));
        let absent = absent.map(|it| it.label()).map(|node| {
            format!(
                "{node}, which is down and may have the missing parts. If it is gone for good, run \
                 `rotamax cluster forget {node}`"
            )
        });
        let [lacking_since, looked_at] = *self.lack_of_parts.get_or_insert([cx.cluster.now; 2]);
        let (now, timeouts) = (cx.cluster.now, cx.cluster.timeouts);
        // A machine that never had any parts may have an empty folder too, so this wait must end.
        let may_mount =
            is_admitted && cx.steps.awaits_files && now < lacking_since + timeouts.forget;
        let unmounted =
            self.refusals.iter().find(|(_, error)| may_mount && error.kind == ErrorKind::Lapsed);
        let unmounted =
            unmounted.map(|(node, _)| format!("{node}, whose volume may have the missing parts"));
        if let Some(unheard) = down.or(absent).or(unmounted).filter(|_| parts.len() <= expected) {
            // The volume may be mounted, or the parts copied to another machine, at any time.
            if is_admitted
                && now >= looked_at + TIMEOUTS_BETWEEN_SEARCHES * timeouts.failure_timeout
            {
                self.forget_answers(cx.cluster);
                self.lack_of_parts = Some([lacking_since, now]);
            }
            self.awaited = Some(unheard.clone());
            cx.waiting_for = Some(unheard);
            return Ok(None);
        }
        // The wait may have ended because the parts were in place, which the last answers need not show.
        if is_admitted && self.awaited.take().is_some() {
            self.forget_answers(cx.cluster);
            return self.list_local(cx, expected, is_admitted);
        } else if may_be_incomplete {
            return Ok(Some(parts));
        }
        let found = parts.len();
        let problem =
            if found < expected { "a part is missing" } else { "there are too many parts" };
        let refusal = self.refusals.first_key_value();
        let reason =
            refusal.map(|(node, error)| format!(" ({node} says: {error})")).unwrap_or_default();
        Err(Error::bad_input(format!(
            "{problem}: {expected} were expected, and the nodes have {found}{reason}"
        )))
    }

    /// Has the nodes that are up list their files again.
    fn forget_answers(&mut self, cluster: &Cluster) {
        self.local.retain(|node, _| !cluster.members.is_up(node));
        self.refusals.retain(|node, _| !cluster.members.is_up(node));
    }

    /// A node that may have files which nobody has listed, because neither it nor another node of
    /// its machine has answered.
    fn unheard_machine(&self, cluster: &Cluster) -> Option<NodeName> {
        let has_listed = |node: &NodeName| self.local.get(node).and_then(Slot::output).is_some();
        let members = &cluster.members;
        let listed = members.iter().filter(|it| has_listed(it.name()));
        let hosts = BTreeSet::from_iter(listed.map(|it| &it.spec.host));
        let others = members.iter().filter(|it| !hosts.contains(&it.spec.host)).map(|it| it.name());
        let absent = members.absent().iter().filter(|it| !it.is_displaced).map(|it| &it.name);
        others.chain(absent).find(|it| !has_listed(it) && !self.refusals.contains_key(*it)).cloned()
    }

    /// The parts that the nodes have listed, in order. The nodes of one machine share its disk, so
    /// each of them lists the same files.
    fn distinct_parts(&self, cx: &Context, is_admitted: bool) -> Result<Vec<(Part, Origin)>> {
        let (cluster, paths) = (&*cx.cluster, cx.submission.source.paths());
        let mut listed: Vec<(String, &Part, &NodeName)> = Vec::new();
        for (node, slot) in &self.local {
            let parts =
                slot.output().into_iter().flat_map(|it| &it.0).filter(|it| self.is_wanted(it));
            listed.extend(parts.map(|part| (part.full_name(), part, node)));
        }
        listed.sort_by(|a, b| compare_names(&a.0, &b.0));
        let host = |node: &NodeName| cluster.members.get(node).map(|member| &member.spec.host);
        let merge = |same_name: &[(String, &Part, &NodeName)]| {
            // A machine that is down may have been replaced by one that has its files. So may one that
            // has returned since the job was admitted, when no part was repeated.
            let at_hand = same_name.iter().find(|it| cluster.members.is_up(it.2));
            let is_replaced = |it: &&(_, &Part, _)| {
                (is_admitted || !cluster.members.is_up(it.2))
                    && at_hand
                        .is_some_and(|new| new.1.is_same_file(it.1) && host(new.2) != host(it.2))
            };
            let same_name = Vec::from_iter(same_name.iter().filter(|it| !is_replaced(it)));
            let &(_, part, first) = at_hand.unwrap_or(same_name[0]);
            let is_another_file =
                |it: &&(_, &Part, _)| !it.1.is_same_file(part) || host(it.2) != host(first);
            if let Some((.., second)) = same_name.iter().copied().find(is_another_file) {
                let problem = format!("the part is repeated, on {first} and on {second}");
                return Err(Error::bad_input(problem).at(&part.name));
            }
            let nodes = same_name.iter().map(|it| it.2.clone()).collect();
            Ok((part.clone(), Origin::Machine(nodes)))
        };
        let merged = listed.chunk_by(|a, b| a.0 == b.0).map(merge);
        let mut parts = merged.collect::<Result<Vec<_>>>()?;
        if self.in_turn {
            parts.sort_by_cached_key(|(part, _)| {
                paths.iter().position(|it| Path::new(&part.name).starts_with(it))
            });
        }
        share_format(&mut Vec::from_iter(parts.iter_mut().map(|(part, _)| part)));
        Ok(parts)
    }
}

/// Whether every machine is sure to see the same files.
fn is_all_in_buckets(source: &Source) -> bool {
    source.paths().iter().all(|path| is_in_bucket(path))
}

/// Identifies the files of these pieces and their versions, however they are cut. It is `None` if one
/// has no version.
pub(super) fn files_digest(inputs: &[Input]) -> Option<Digest> {
    digest_of_versions(inputs.iter().flat_map(Input::pieces).map(|it| (&it.name, it.version)))
}

/// The same, from the files' names and versions.
pub(super) fn digest_of_versions<'a>(
    files: impl Iterator<Item = (&'a String, Option<FileVersion>)>,
) -> Option<Digest> {
    let (mut hasher, mut last_name) = (Hasher::default(), None);
    for (name, version) in files {
        if last_name.replace(name) != Some(name) {
            hasher.update(name.as_bytes()).update(&[0]).update(version?.stamp().as_flattened());
        }
    }
    Some(hasher.finish())
}

/// Chooses the size of a piece, so that a thread reads its `thread_bytes` in at least
/// `fewest_pieces` pieces.
fn piece_bytes(thread_bytes: u64, fewest_pieces: u64) -> u64 {
    let even_bytes = thread_bytes
        / (thread_bytes / USUAL_PIECE_BYTES).clamp(fewest_pieces, MOST_PIECES_OF_A_THREAD);
    // A part that is only a little larger is not cut once more.
    even_bytes + even_bytes / 8
}

/// Cuts the parts so that every thread that can read them has a piece.
fn cut(cx: &Context, cutting: Cutting, parts: Vec<(Part, Origin)>) -> Vec<(Piece, Origin)> {
    let cluster = &*cx.cluster;
    let threads = |nodes: &[NodeName]| {
        let members = nodes.iter().filter_map(|node| cluster.members.get(node));
        members.map(|member| u64::from(member.spec.threads)).sum::<u64>().max(1)
    };
    let (mut shared_bytes, mut machine_bytes) = (0, BTreeMap::new());
    for (part, origin) in &parts {
        match origin {
            Origin::Machine(nodes) => *machine_bytes.entry(nodes).or_insert(0) += part.bytes,
            _ => shared_bytes += part.bytes,
        }
    }
    // Shared files are always cut finer, so that a slow node can take fewer pieces.
    let shared_piece_bytes = piece_bytes(shared_bytes / u64::from(cutting.threads), 2);
    let callers = u64::from(cutting.nodes.min(MOST_CALLERS));
    let shared_piece_bytes = shared_piece_bytes.max(callers * PIECE_BYTES_FOR_A_CALLER);
    let most_bytes = 4 * cutting.chunk_bytes;
    let pieces_of = |(part, origin): &(Part, Origin)| {
        let piece_bytes = match origin {
            Origin::Machine(nodes) => piece_bytes(machine_bytes[nodes] / threads(nodes), 1),
            _ => shared_piece_bytes,
        };
        let part = part.clone().read_with(&cx.submission.options);
        let pieces = cut_pieces(&[part], piece_bytes.clamp(LEAST_PIECE_BYTES, most_bytes));
        Vec::from_iter(pieces.into_iter().map(|piece| (piece, origin.clone())))
    };
    parts.iter().flat_map(pieces_of).collect()
}

/// Joins consecutive pieces that are small and can be read in one place, so that the number of steps
/// follows the size of the data and not the number of its files.
fn join_small(cutting: Cutting, pieces: Vec<(Piece, Origin)>) -> Vec<Input> {
    let threads = cutting.threads as usize;
    let wanted = (pieces.len() / USUAL_JOINED_FILES).min(2 * threads);
    let wanted = wanted.max(FEWEST_JOINED_PIECES).max(cutting.nodes as usize);
    let most_files = pieces.len().div_ceil(wanted).min(MOST_JOINED_FILES);
    let all_bytes: u64 = pieces.iter().map(|(piece, _)| piece.bytes).sum();
    let most_bytes = (all_bytes / (MOST_PIECES_OF_A_THREAD * threads as u64))
        .clamp(LEAST_PIECE_BYTES, USUAL_PIECE_BYTES.min(4 * cutting.chunk_bytes));

    let (mut inputs, mut joined_bytes) = (Vec::<Input>::new(), 0);
    for (piece, origin) in pieces {
        let upload = if let Origin::Upload(object) = origin { Some(object) } else { None };
        let bytes = piece.bytes.max(upload.map_or(0, |object| object.bytes));
        joined_bytes += bytes;
        let can_take = |last: &&mut Input| {
            let fits = match (&last.origin, &origin) {
                (Origin::Machine(ours), Origin::Machine(theirs)) if ours != theirs => false,
                // The step holds these in memory.
                (_, Origin::Upload(_)) => joined_bytes <= LEAST_PIECE_BYTES,
                _ => joined_bytes <= most_bytes,
            };
            fits && last.followers.len() + 1 < most_files
        };
        match inputs.last_mut().filter(can_take) {
            Some(last) => last.followers.push((piece, upload)),
            None => {
                inputs.push(Input::new(piece, origin));
                joined_bytes = bytes;
            }
        }
    }
    inputs
}
