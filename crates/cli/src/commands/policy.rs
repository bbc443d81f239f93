//! `rotamax policy`.

use std::time::Duration;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{AdminChange, ExpiryStart, Policy};

use super::archive::ArchiveOption;
use crate::{Global, output::utc_time};

/// Show the default disk quota, the age at which jobs expire, and the archive. An admin may change
/// them
#[derive(clap::Args)]
pub struct Args {
    /// The disk quota of every user who has no quota of their own
    #[arg(long, value_name = "SIZE|none", value_parser = default_quota)]
    default_quota: Option<AdminChange>,
    /// Delete a job this long after it ended, such as 30d, unless it is marked with `keep`. This
    /// also applies to the jobs that there are now
    #[arg(long, value_name = "AGE|never", value_parser = expiry)]
    expire_after: Option<AdminChange>,
    /// Also write every finished model to this s3:// address, or this folder that all nodes share.
    /// It also gets the models of the jobs that there are now, and all those of the former archive
    #[arg(long, value_name = "ADDRESS|none", value_parser = ArchiveOption::parse)]
    archive: Option<ArchiveOption>,
    /// Stop copying models from this former archive, as when it has gone for good
    #[arg(long, value_name = "ADDRESS", value_parser = ArchiveOption::parse_address)]
    forget_archive: Option<String>,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let old = cluster.run(cluster.users())?.1;
    let mut undo = args.archive.as_ref().map(ArchiveOption::undo_on_refusal);
    let archive = args.archive.map(|it| it.choose(&old));
    let changes = in_safe_order(&old, archive, args.expire_after);
    for change in args.default_quota.into_iter().chain(changes) {
        let undo = undo.take_if(|_| matches!(change, AdminChange::SetArchive(_)));
        cluster
            .run(cluster.change(change))
            .inspect_err(|error| undo.into_iter().for_each(|it| it(error)))?;
    }
    if let Some(address) = args.forget_archive {
        if !cluster.run(cluster.users())?.1.former_archives.iter().any(|it| it.is_at(&address)) {
            let problem =
                "it is no former archive that is still being copied; `rotamax policy` lists those";
            return Err(Error::bad_input(problem).at(address));
        }
        cluster.run(cluster.change(AdminChange::ForgetArchive(address)))?;
    }
    let policy = cluster.run(cluster.users())?.1;
    let mut json = serde_json::json!(policy);
    json["archive"] = policy.archive.clone().into();
    json["former_archives"] = serde_json::json!(policy.former_archives);
    global.report(&json, |_| describe(&policy))
}

/// Orders two changes so that no job expires between them which would outlast both the `old` policy and the new.
fn in_safe_order(
    old: &Policy,
    archive: Option<AdminChange>,
    expiry: Option<AdminChange>,
) -> impl Iterator<Item = AdminChange> {
    let lifetime = |seconds: Option<u64>| seconds.unwrap_or(u64::MAX);
    let is_longer = matches!(expiry, Some(AdminChange::SetExpiry(new)) if lifetime(new) > lifetime(old.expire_after_seconds));
    (if is_longer { [expiry, archive] } else { [archive, expiry] }).into_iter().flatten()
}

fn describe(policy: &Policy) -> String {
    let quota = policy.default_quota_bytes.map(|bytes| ByteSize(bytes).to_string());
    let age = policy.expire_after_seconds.map(Duration::from_secs).map(humantime::format_duration);
    let start = match policy.expiry_start {
        _ if age.is_none() => String::new(),
        ExpiryStart::EndOfJob => String::new(),
        ExpiryStart::UndatedRecovery => ", counted from the recovery".to_owned(),
        ExpiryStart::Recovery(at) => format!(", counted from the recovery at {}", utc_time(at)),
    };
    let former = policy.former_archives.iter().map(|it| {
        let state = match (&policy.archive, &it.error) {
            (None, _) => "is to be copied to the next archive".to_owned(),
            (_, None) => "is being copied, so keep it".to_owned(),
            (_, Some(error)) => format!("is not yet copied, so keep it: {error}"),
        };
        format!("\nformer archive {} {state}", it.address)
    });
    let former = String::from_iter(former);
    format!(
        "default quota  {}\nexpire after   {}{start}\narchive        {}{former}",
        quota.as_deref().unwrap_or("none"),
        age.map_or_else(|| "never".to_owned(), |age| age.to_string()),
        policy.archive.as_deref().unwrap_or("none")
    )
}

fn default_quota(text: &str) -> Result<AdminChange> {
    let size = (text != "none").then(|| text.parse::<ByteSize>()).transpose()?;
    Ok(AdminChange::SetDefaultQuota(size.map(|size| size.0)))
}

fn expiry(text: &str) -> Result<AdminChange> {
    if text == "never" {
        return Ok(AdminChange::SetExpiry(None));
    }
    match long_time(text)?.as_secs() {
        0 => Err(Error::bad_input("the age must be at least 1s; `never` switches expiry off")),
        seconds => Ok(AdminChange::SetExpiry(Some(seconds))),
    }
}

/// Parses a time that may well be months long.
pub(super) fn long_time(text: &str) -> Result<Duration> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(Error::bad_input("`m` could mean minutes or months; write `min` or `months`"));
    }
    humantime::parse_duration(text).map_err(Error::bad_input)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_in_m_is_refused_because_it_may_mean_minutes_or_months() {
        for text in ["6m", "6M", "1y 6m", "6 m"] {
            assert!(expiry(text).unwrap_err().message.contains("minutes or months"), "{text}");
        }
        for (text, seconds) in [("6min", 360), ("1month", 2_630_016), ("30d", 2_592_000)] {
            assert_eq!(expiry(text), Ok(AdminChange::SetExpiry(Some(seconds))));
        }
    }

    #[test]
    fn the_archive_changes_while_jobs_have_the_longer_of_their_two_lifetimes() {
        for (old, new, is_expiry_first) in [
            (Some(5), None, true),
            (Some(5), Some(9), true),
            (Some(5), Some(2), false),
            (None, Some(2), false),
        ] {
            let old = Policy { expire_after_seconds: old, ..Policy::default() };
            let (archive, expiry) = (AdminChange::SetArchive(None), AdminChange::SetExpiry(new));
            let first = in_safe_order(&old, Some(archive), Some(expiry)).next().unwrap();
            assert_eq!(matches!(first, AdminChange::SetExpiry(_)), is_expiry_first);
        }
    }
}
