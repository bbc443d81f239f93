//! Limits on what a client may send. A node checks every request against them before it acts, so
//! that no user can make the cluster store, allocate or print something unreasonable.

use std::{fmt::Display, ops::RangeInclusive};

use rotamax_base::{Error, Result, UserCertificate};
use rotamax_sources::{BadRow, BadRows};
use serde_json::Value;

use crate::{
    AdminChange, Ask, ChargeUpload, CheckSize, ClientRequest, DrainNodes, ForgetNode, GetJobByKey,
    GetWithdrawals, PlaceUpload, ReadRanges, ReadSections, Request, ScoreWork, Source, Submission,
    SubmitJob, WriteBatch, WriteObject,
};

/// The most bytes in one message, other than the objects that follow it. It can list the blocks of
/// ten million classes.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A reader is told of at most this many nodes that have an object.
pub const MAX_STORAGE_NODES: usize = 4;
/// The most objects in a [`WriteBatch`].
pub const MAX_BATCH_OBJECTS: usize = 64;
/// The most bytes in a [`WriteBatch`]. Its receiver holds them all in memory.
pub const MAX_BATCH_BYTES: u64 = 2 << 20;
/// The most characters in the name of a job.
pub const MAX_JOB_NAME_CHARS: usize = 100;
/// The most characters in the name of a user.
pub const MAX_USER_NAME_CHARS: usize = 64;
/// The most characters in any other text, such as a path, a column's name or a label.
const MAX_TEXT_CHARS: usize = 4096;
/// The most characters in an archive's address. A key in S3 has 1,024 bytes, and must also name a
/// model's file.
const MAX_ARCHIVE_CHARS: usize = 500;
/// The most bytes of an error message that are kept with a job.
const MAX_ERROR_BYTES: usize = 1000;
/// A scoring job's record has each of these.
const MAX_EXCLUDED_RUNS: usize = 1 << 17;
/// The most labels for each row, and the most id columns, that a scoring job writes.
const MAX_TOP_IN_A_JOB: u32 = 1000;
const MAX_ID_COLUMNS: usize = 64;
const MAX_BAD_ROW_FIELD_BYTES: usize = 300;
/// The most bytes in a submission's record. The leader keeps every job's submission in memory.
const MAX_SUBMISSION_BYTES: usize = 1 << 20;
/// This is far above the size of any real file, and low enough that sums of sizes cannot overflow.
const MAX_FILE_BYTES: u64 = 1 << 46;
const MAX_NONZEROS: u64 = 1 << 50;
const REPLICAS: RangeInclusive<u8> = 2..=5;
const MAX_REPLICAS_PER_SLICE: u32 = 4096;
const MAX_LOCAL_PARTS: u32 = 1 << 20;
/// The most bytes of sections that come with their indexes, and the most bytes of those indexes.
pub const MAX_SECTION_BYTES: u64 = 128 << 10;
/// The most objects that one read or one query may name.
const MAX_OBJECTS_PER_REQUEST: usize = 1 << 19;

impl Request {
    /// Refuses a request in which any field that a client can set is out of bounds.
    pub fn check(&self) -> Result<()> {
        match self {
            Self::Ask(Ask { client_request, .. }) => client_request.check(),
            Self::ReadRanges(ReadRanges { ranges }) => {
                within("the number of ranges", ranges.len(), 0..=MAX_OBJECTS_PER_REQUEST)?;
                ranges.iter().try_for_each(|(_, range)| check_byte_range(range.start, range.end))
            }
            Self::ReadSections(ReadSections { objects, sections, most_bytes }) => {
                within("the first section", sections.start, 0..=sections.end)?;
                let index_bytes = 8 * (sections.len() as u64 + 1) * objects.len() as u64;
                within("the size of a read", index_bytes.max(*most_bytes), 0..=MAX_SECTION_BYTES)
            }
            Self::WriteObject(WriteObject { object, .. }) => check_size(object.bytes),
            Self::WriteBatch(WriteBatch { objects, .. }) => {
                within("the number of objects", objects.len(), 1..=MAX_BATCH_OBJECTS)?;
                let bytes = objects.iter().fold(0_u64, |sum, it| sum.saturating_add(it.bytes));
                within("the size of a batch", bytes, 0..=MAX_BATCH_BYTES)
            }
            Self::Score(request) => {
                if !request.relayed.is_sorted_by(|a, b| a.node.name < b.node.name) {
                    return Err(Error::bad_input("the query's nodes are not in order"));
                }
                let relayed = request.relayed.iter().flat_map(|share| &share.blocks);
                let mut digests =
                    Vec::from_iter(request.blocks.iter().chain(relayed).map(|it| &it.digest));
                within("the number of blocks", digests.len(), 0..=MAX_OBJECTS_PER_REQUEST)?;
                // Otherwise a short request could keep its share for far longer than a model needs.
                digests.sort_unstable();
                if digests.windows(2).any(|pair| pair[0] == pair[1]) {
                    return Err(Error::bad_input("the query names a class block twice"));
                }
                match request.work {
                    // The node reserves memory for the rows and answers, and refuses if it has too
                    // little.
                    ScoreWork::Queries { bytes, .. } => check_size(bytes),
                    ScoreWork::SquaredNorms => Ok(()),
                }
            }
            Self::NoteWithdrawals(it) => UserCertificate::check_name(&it.user),
            // The other requests are accepted from nodes only.
            _ => Ok(()),
        }
    }
}

/// No sum of uploads of this size overflows.
const MAX_UPLOAD_BYTES: u64 = 1 << 50;

impl ClientRequest {
    /// Refuses a request in which any field is out of bounds.
    pub fn check(&self) -> Result<()> {
        match self {
            Self::PlaceUpload(PlaceUpload { bytes, replicas, whole_bytes, .. }) => {
                within("the upload's size", *whole_bytes, 0..=MAX_UPLOAD_BYTES)?;
                check_size(*bytes)?;
                within("--replicas", *replicas, REPLICAS)
            }
            Self::CheckSize(CheckSize { submission, sampled, upload_bytes }) => {
                submission.check()?;
                let shape = sampled.shape(&submission.bounds);
                within(
                    "the estimate of non-zeros",
                    shape.nonzeros.max(shape.rows),
                    0..=MAX_NONZEROS,
                )?;
                check_size(*upload_bytes)
            }
            Self::ChargeUpload(ChargeUpload { bytes, begun_bytes, node, .. }) => {
                check_text("the node's name", node, MAX_TEXT_CHARS)?;
                within("the upload's size", *begun_bytes, 0..=MAX_UPLOAD_BYTES)?;
                check_size(*bytes)
            }
            Self::SubmitJob(SubmitJob { submission, .. }) => submission.check(),
            Self::SubmitScoring(it) => it.check(),
            Self::GetJobByKey(GetJobByKey { user, .. }) => {
                check_name("the user's name", user, MAX_USER_NAME_CHARS)
            }
            Self::ForgetNode(ForgetNode { node, .. }) => {
                check_text("the node's name", node, MAX_TEXT_CHARS)
            }
            Self::DrainNodes(DrainNodes { nodes, .. }) => nodes
                .iter()
                .try_for_each(|(node, _)| check_text("the node's name", node, MAX_TEXT_CHARS)),
            Self::GetWithdrawals(GetWithdrawals { user: name })
            | Self::AdminChange(
                AdminChange::AddUser { certificate: UserCertificate { name, .. }, .. }
                | AdminChange::RevokeUser(name)
                | AdminChange::SetQuota(name, _),
            ) => UserCertificate::check_name(name),
            Self::AdminChange(AdminChange::ForgetArchive(address)) => check_archive(address),
            Self::AdminChange(AdminChange::SetArchive(Some(it))) => check_archive(&it.address)
                .and_then(|()| {
                    check_text(
                        "the archive's mark",
                        it.mark.as_deref().unwrap_or_default(),
                        MAX_TEXT_CHARS,
                    )
                }),
            Self::Guarded(guarded) => Self::from(guarded.change.clone()).check(),
            // The others hold only numbers that are looked up.
            _ => Ok(()),
        }
    }
}

/// Fails unless every node would take `address` for the same archive.
pub fn check_archive(address: &str) -> Result<()> {
    check_text("the archive's address", address, MAX_ARCHIVE_CHARS)?;
    let in_bucket = rotamax_base::address::BucketAddress::parse(address);
    match in_bucket.map_or(address.starts_with('/'), |it| !it.bucket.is_empty()) {
        true => Ok(()),
        false => {
            Err(Error::bad_input("an archive is an absolute path or s3://BUCKET/PREFIX")
                .at(address))
        }
    }
}

impl Submission {
    /// Refuses a submission in which any field is out of bounds. A client calls it too, before it
    /// uploads anything.
    pub fn check(&self) -> Result<()> {
        check_name("the user's name", &self.user, MAX_USER_NAME_CHARS)?;
        self.name.iter().try_for_each(|name| check_job_name(name))?;
        within("--replicas", self.replicas, REPLICAS)?;
        self.replicas_per_slice.map_or(Ok(()), |replicas_per_slice| {
            within("--replicas-per-slice", replicas_per_slice, 1..=MAX_REPLICAS_PER_SLICE)
        })?;
        if self.stored_bytes() > MAX_SUBMISSION_BYTES {
            return Err(Error::bad_input(
                "the submission names too many files or labels; join the files, or use --shared",
            ));
        }
        // Going through the JSON form covers every text, including those in fields added later.
        let json = serde_json::to_value(self).map_err(Error::bad_input)?;
        check_all_texts("submission", &json)?;
        self.config.validate()?;
        self.options.validate()?;
        serde_json::from_value::<Self>(json)
            .map_err(|error| Error::bad_input(error).at("the submission cannot be recorded"))?;
        self.bounds.validate()?;
        self.bounds.rows.map_or(Ok(()), |rows| within("--rows", rows, 0..=MAX_NONZEROS))?;
        self.pieces().try_for_each(|(piece, object)| {
            piece.range.map_or(Ok(()), |(start, end)| check_byte_range(start, end))?;
            check_size(piece.bytes.max(object.bytes))
        })?;
        self.source.check()
    }

    /// The size of its record in etcd.
    pub fn stored_bytes(&self) -> usize {
        serde_json::to_vec(self).map_or(usize::MAX, |json| json.len())
    }
}

impl crate::SubmitScoring {
    fn check(&self) -> Result<()> {
        use rotamax_base::address::is_address;
        use rotamax_model::{Abstention, ScoringWork};
        let (submission, request) = (&self.job.submission, &self.request);
        submission.check()?;
        check_all_texts("request", &serde_json::to_value(request).map_err(Error::bad_input)?)?;
        let is_on_disks = request.out.as_ref().is_some_and(|it| !is_address(it));
        if request.local_answers
            && !(is_on_disks && matches!(submission.source, crate::Source::Local { .. }))
        {
            return Err(Error::bad_input(
                "--local-answers needs --local-parts, and an --out that is a folder on the machines' disks",
            ));
        }
        within("the number of --by columns", request.by.len(), 0..=MAX_ID_COLUMNS)?;
        let test_rows = Some(request.test_rows.clone());
        rotamax_sources::ReadOptions { test_rows, ..Default::default() }.validate()?;
        let is_sound = match (&request.work, request.models.len(), &request.out) {
            (ScoringWork::Predict { columns, min_probability, excluded, .. }, 1, Some(_)) => {
                within(
                    "the number of runs of excluded classes",
                    excluded.runs(),
                    0..=MAX_EXCLUDED_RUNS,
                )?;
                within("--top", columns.top, 1..=MAX_TOP_IN_A_JOB)?;
                within("the number of id columns", columns.ids.len(), 0..=MAX_ID_COLUMNS)?;
                Abstention::new(*min_probability, None).and(columns.check()).map(|()| true)?
            }
            (ScoringWork::Evaluate { .. }, 1, None)
            | (ScoringWork::Compare | ScoringWork::Churn, 2, None) => true,
            _ => false,
        };
        let only_scores =
            submission.uploads().next().is_none() && submission.config == Default::default();
        let has_models = self.uploaded.len()
            == request.models.iter().filter(|it| it.job.is_none()).count()
            && self.uploaded.iter().all(|it| !it.catalogue.is_empty() && !it.blocks.is_empty());
        match is_sound && has_models && only_scores && !submission.source.paths().is_empty() {
            true => Ok(()),
            false => Err(Error::bad_input(
                "a scoring job needs its models and the paths of its rows, and nothing for training",
            )),
        }
    }
}

impl Source {
    fn check(&self) -> Result<()> {
        match self {
            Self::Shared(paths) | Self::Local { paths, .. } if paths.is_empty() => Err(
                Error::bad_input("the submission names no data; give at least one file or folder"),
            ),
            Self::Local { parts, .. } => within("--local-parts", *parts, 1..=MAX_LOCAL_PARTS),
            Self::Uploaded(_) | Self::Shared(_) | Self::SameAs(_) => Ok(()),
        }
    }
}

/// Makes a message safe to store and to print: control characters are escaped, and the middle of
/// a long message is left out.
pub fn printable(message: &str) -> String {
    printable_within(message, MAX_ERROR_BYTES)
}

/// Makes the files and reasons of bad rows [`printable`]. A job's record holds up to a hundred
/// rows, so each is cut shorter than an error is.
pub fn printable_rows(rows: &BadRows) -> BadRows {
    let shorten = |row: &BadRow| BadRow {
        file: printable_within(&row.file, MAX_BAD_ROW_FIELD_BYTES),
        line: row.line,
        reason: printable_within(&row.reason, MAX_BAD_ROW_FIELD_BYTES),
    };
    BadRows { count: rows.count, first: rows.first.iter().map(shorten).collect() }
}

fn printable_within(message: &str, most_bytes: usize) -> String {
    let mut text = String::new();
    for character in message.chars() {
        match is_control(character) {
            true => text.extend(character.escape_default()),
            false => text.push(character),
        }
    }
    if text.len() > most_bytes {
        let start = text.floor_char_boundary(most_bytes / 2);
        let end = text.ceil_char_boundary(text.len() - most_bytes / 2);
        text.replace_range(start..end, " ... ");
    }
    text
}

/// Whether a terminal or a browser would act on the character, breaking a line or changing the
/// direction of text, and not show it.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn within<T: PartialOrd + Display>(what: &str, value: T, bounds: RangeInclusive<T>) -> Result<()> {
    if bounds.contains(&value) {
        return Ok(());
    }
    let (least, most) = bounds.into_inner();
    Err(Error::bad_input(format!("{what} is {value}; it must be from {least} to {most}")))
}

fn check_size(bytes: u64) -> Result<()> {
    within("a size in bytes", bytes, 0..=MAX_FILE_BYTES)
}

fn check_byte_range(start: u64, end: u64) -> Result<()> {
    within("the end of a range", end, start..=MAX_FILE_BYTES)
}

/// Splits a reference of the form `JOB@EPOCH`. Returns `None` if it does not end in an epoch.
pub fn split_epoch(reference: &str) -> Option<(&str, u32)> {
    let (job, epoch) = reference.rsplit_once('@')?;
    Some((job, epoch.parse().ok()?))
}

/// Refuses a job's name that is out of bounds, or that a command would take for something else.
pub fn check_job_name(name: &str) -> Result<()> {
    check_name("--name", name, MAX_JOB_NAME_CHARS)?;
    // Spaces around a name cannot be seen in a list, and a shell drops them.
    let name = name.trim();
    let (meaning, instead) = match split_epoch(name) {
        Some((job, epoch)) => (format!("epoch {epoch} of job `{job}`"), name.replace('@', "-")),
        None if name.parse::<crate::JobId>().is_ok() => {
            ("the job with that number".to_owned(), format!("run-{name}"))
        }
        None => return Ok(()),
    };
    Err(Error::bad_input(format!(
        "--name `{name}` would mean {meaning} in other commands; choose a name such as `{instead}`"
    )))
}

fn check_name(what: &str, name: &str, most_chars: usize) -> Result<()> {
    if name.trim().is_empty() {
        return Err(Error::bad_input(format!("{what} is empty")));
    }
    check_text(what, name, most_chars)
}

fn check_text(what: &str, text: &str, most_chars: usize) -> Result<()> {
    let length = text.chars().count();
    let problem = if length > most_chars {
        format!("{what} has {length} characters; it may have at most {most_chars}")
    } else if text.chars().any(is_control) {
        format!("{what} has a control character in it: `{}`", printable(text))
    } else {
        return Ok(());
    };
    Err(Error::bad_input(problem))
}

fn check_all_texts(field: &str, value: &Value) -> Result<()> {
    let check = |text| check_text(&format!("a text in `{field}`"), text, MAX_TEXT_CHARS);
    match value {
        Value::String(text) => check(text),
        Value::Array(items) => items.iter().try_for_each(|item| check_all_texts(field, item)),
        Value::Object(fields) => fields
            .iter()
            .try_for_each(|(name, item)| check(name).and_then(|()| check_all_texts(name, item))),
        Value::Null | Value::Bool(_) | Value::Number(_) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use rotamax_sources::Piece;

    use super::*;
    use crate::Object;

    fn submission() -> Submission {
        Submission {
            key: 0,
            nonce: 0,
            user: "Zoë".into(),
            name: Some("週 1".into()),
            config: Default::default(),
            source: Source::Shared(vec!["/data".into()]),
            options: Default::default(),
            bounds: Default::default(),
            priority: Default::default(),
            replicas_per_slice: None,
            replicas: 2,
            keep_epochs: false,
            max_model_bytes: None,
            parent: None,
            uploaded_parent: None,
            uploaded_from: Vec::new(),
            validation: Vec::new(),
            validation_needs: Default::default(),
            validation_format: Default::default(),
            pinned_files: None,
            given_options: Vec::new(),
        }
    }

    #[test]
    fn a_query_may_name_a_block_only_once() {
        let check = |names: &[&[u8]]| {
            let blocks = Vec::from_iter(names.iter().map(|name| Object::of(name)));
            Request::from(crate::Score::alone(blocks, ScoreWork::SquaredNorms)).check()
        };
        assert!(check(&[b"a", b"b", b"c"]).is_ok() && check(&[b"a", b"b", b"a"]).is_err());
    }

    #[test]
    fn a_submission_with_any_one_bad_field_is_refused() {
        fn upload(piece: Piece) -> Source {
            Source::Uploaded(vec![(piece, Object::of(b"rows"))])
        }
        let changes: [fn(&mut Submission); 17] = [
            |it| it.name = Some("41".into()),
            |it| it.name = Some(" +041 ".into()),
            |it| it.name = Some("weekly@3".into()),
            |it| it.name = Some("x".repeat(101)),
            |it| it.name = Some("two\nlines".into()),
            |it| it.name = Some("\u{202e}reversed".into()),
            |it| it.user = " ".into(),
            |it| it.replicas = 200,
            |it| it.bounds.rows = Some(u64::MAX),
            |it| it.replicas_per_slice = Some(u32::MAX),
            |it| it.config.label_weights.extend([("\u{1b}[2J".into(), 1.0)]),
            |it| it.options.label_column = Some("x".repeat(5000)),
            |it| it.source = Source::Shared(Vec::new()),
            |it| it.source = Source::Shared(vec!["/data".into(); 200_000]),
            |it| it.source = Source::Local { paths: vec!["/data".into()], parts: u32::MAX },
            |it| it.source = upload(Piece::whole("part", u64::MAX)),
            |it| it.source = upload(Piece { range: Some((2, 1)), ..Piece::whole("part", 4) }),
        ];
        assert_eq!(submission().check(), Ok(()));
        for (index, change) in changes.into_iter().enumerate() {
            let mut changed = submission();
            change(&mut changed);
            let client_request = ClientRequest::from(SubmitJob {
                submission: Box::new(changed),
                next_job: 1,
                retries: None,
                holder: None,
            });
            let error = client_request.check().expect_err(&format!("change {index} is refused"));
            assert_eq!(error.message, printable(&error.message));
        }
    }

    #[test]
    fn a_message_is_escaped_and_keeps_both_of_its_ends() {
        assert_eq!(printable("a\nb\u{1b}[2Jé"), r"a\nb\u{1b}[2Jé");
        let long = printable(&format!("file:7: {} is not a number", "é".repeat(100_000)));
        assert!(long.starts_with("file:7: é") && long.ends_with("é is not a number"));
        assert!(long.len() < 1010);
    }
}
