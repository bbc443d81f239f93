//! `rotamax user` and its subcommands.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result, text_table};
use rotamax_client::Blocking;
use rotamax_server::WithdrawalNotes;
use rotamax_transport::{ConnectionFile, Credentials, Role};
use rotamax_wire::{AdminChange, UserView, Withdrawal};
use serde_json::json;

use crate::{
    Global,
    output::{utc_time, warn_of},
};

const LONGEST_VALIDITY: Duration = Duration::from_secs(100 * 366 * 24 * 3600);

/// Add, revoke and list a cluster's users, and set their disk quotas
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Add(AddArgs),
    /// Stop accepting a user's certificate, and wait until no node does. Their jobs stay
    Revoke {
        /// The user's name
        name: String,
    },
    /// Set how much disk a user's jobs may keep, counting every replica
    Quota {
        /// The user's name
        name: String,
        /// The quota, such as 50GiB, or `default` for the one that `policy` sets
        #[arg(value_name = "SIZE|default")]
        size: String,
    },
    /// List the users, with their quotas and the disk that they use
    List,
}

/// Make a user's connection file. Doing it again replaces their certificate
#[derive(clap::Args)]
struct AddArgs {
    /// The user's name
    name: String,
    /// Make the user an admin, who may manage users, and cancel or delete any job
    // It lets someone else run the cluster. It is off because an admin can delete anyone's work and
    // jump the queue. Turn it on only for operators. Its gain was not measured. See
    // journal/users.md.
    #[arg(long)]
    admin: bool,
    /// The folder made by `rotamax credentials` or by `cluster up`. Without --cluster, the first
    /// admin's connection file in it is used
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
    /// Where to write the connection file, which holds the user's private key
    #[arg(long, value_name = "CONNECTION_FILE")]
    out: PathBuf,
    /// How long the certificate is valid
    #[arg(long, default_value = "365d", value_name = "TIME", value_parser = super::policy::long_time)]
    valid_for: Duration,
    /// Act with the nodes' key. Use it when no admin has a valid certificate
    // It changes users without an admin's certificate. It is off because it needs the nodes' key,
    // which everyday work should not touch. Turn it on if no admin can connect, or to replace your
    // own certificate. Its gain was not measured. journal/users.md says how admins are registered,
    // but does not cover this switch.
    #[arg(long)]
    as_operator: bool,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let (name, change) = match args.action {
        Action::Add(args) => return add(args, global),
        Action::List => {
            let cluster = global.connect()?.for_one_command();
            let (users, _) = cluster.run(cluster.users())?;
            return global.report(&json!({ "users": users }), |_| user_table(&users));
        }
        Action::Revoke { name } => (name.clone(), AdminChange::RevokeUser(name)),
        Action::Quota { name, size } => {
            let size = (size != "default").then(|| size.parse::<ByteSize>()).transpose()?;
            (name.clone(), AdminChange::SetQuota(name, size.map(|size| size.0)))
        }
    };
    let cluster = global.connect()?.for_one_command();
    let is_revocation = matches!(change, AdminChange::RevokeUser(_));
    let (users, _) = cluster.run(cluster.change(change))?;
    if is_revocation {
        let folder = global
            .cluster
            .as_deref()
            .and_then(|it| if it.is_dir() { Some(it) } else { it.parent() });
        let credentials = folder.map(credentials_in).filter(Credentials::exist);
        complete_withdrawal(&global.connect()?, &name, credentials.as_ref())?;
    }
    report_user(&name, users, global)
}

/// The credentials in a folder that `rotamax credentials` or `cluster up` has made.
fn credentials_in(folder: &Path) -> Credentials {
    let inside = Credentials::at(folder.join("credentials"));
    if inside.exist() { inside } else { Credentials::at(folder) }
}

/// If a certificate of the user has been revoked or replaced, waits until that holds everywhere, and would outlast
/// a restore.
fn complete_withdrawal(
    cluster: &Blocking,
    name: &str,
    credentials: Option<&Credentials>,
) -> Result<()> {
    let withdrawals = cluster.run(cluster.withdrawals_of(name))?;
    if withdrawals.is_empty() {
        return Ok(());
    }
    let is_noted = note_among(credentials, &withdrawals);
    let mut has_said = false;
    cluster.run(cluster.await_withdrawals(name, |node| {
        if !std::mem::replace(&mut has_said, true) {
            warn_of(&format!(
                "{node} does not answer, so this waits about a minute, until it can serve no user"
            ));
        }
    }))?;
    if is_noted { Ok(()) } else { note_on_a_node(cluster, name, &withdrawals) }
}

/// Returns whether the withdrawals are now saved among the operator's credentials.
fn note_among(credentials: Option<&Credentials>, withdrawals: &[Withdrawal]) -> bool {
    let warn = |error: &Error| {
        warn_of(&format!("cannot note the revocation among the credentials: {error}"));
    };
    credentials.is_some_and(|it| WithdrawalNotes::of(it).add(withdrawals).inspect_err(warn).is_ok())
}

fn note_on_a_node(cluster: &Blocking, name: &str, withdrawals: &[Withdrawal]) -> Result<()> {
    cluster.run(cluster.have_withdrawals_noted(name, withdrawals)).map_err(|reason| {
        let problem = format!(
            "the former certificate of {name} is refused for now, but no node could note that among its \
             credentials, so restoring a backup would undo it ({reason}). Let a node write there, or use a \
             connection file that lies in your own credentials folder, and run the command again"
        );
        Error::new(ErrorKind::Io, problem)
    })
}

fn add(args: AddArgs, global: &Global) -> Result<()> {
    if args.valid_for > LONGEST_VALIDITY {
        return Err(Error::bad_input("--valid-for may be at most 100 years"));
    }
    rotamax_model::check_output_place(&args.out)?;
    if args.out.symlink_metadata().is_ok() {
        return Err(Error::bad_input("it exists already; name a new file").at(args.out.display()));
    }
    let credentials = credentials_in(&args.credentials);
    let identity = credentials.issue_user(&args.name, args.valid_for)?;
    let certificate = identity.user()?;

    let mut own = match &global.cluster {
        Some(path) => ConnectionFile::load(path)?,
        None => first_admins_file(credentials.folder())?,
    };
    if own.tls.as_ref().is_none_or(|own| own.authority != identity.authority) {
        return Err(Error::bad_input("--credentials and --cluster are not of the same cluster"));
    }
    if args.as_operator {
        own.tls = Some(credentials.identity(Role::Node)?);
    }
    let cluster = Blocking::connect_with(&own)?.warning_through(warn_of);
    if cluster.user() == args.name && !args.as_operator {
        // A repeat of the request would come with the very certificate that it had just replaced.
        return Err(Error::bad_input("to replace your own certificate, add --as-operator"));
    }
    // The file is written first, so that nobody's certificate is replaced by one that was not saved.
    ConnectionFile { nodes: own.nodes, tls: Some(identity) }.save(&args.out)?;
    // A user's record has only the last certificate that was replaced, so that one must be noted before the next.
    let earlier = match cluster.run(cluster.withdrawals_of(&args.name)) {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(Vec::new()),
        other => other,
    };
    if let Ok(made) = &earlier
        && !note_among(Some(&credentials), made)
        && let Err(error) = note_on_a_node(&cluster, &args.name, made)
    {
        let _ = fs::remove_file(&args.out);
        return Err(error);
    }
    let change = AdminChange::AddUser { certificate, admin: args.admin };
    let added = earlier.and_then(|_| cluster.run(cluster.change(change)));
    match added {
        Ok((users, _)) => {
            complete_withdrawal(&cluster, &args.name, Some(&credentials))?;
            report_user(&args.name, users, global)
        }
        // Only these show that the certificate has not been registered.
        Err(error)
            if matches!(
                error.kind,
                ErrorKind::BadInput | ErrorKind::Denied | ErrorKind::NoCapacity
            ) =>
        {
            let _ = fs::remove_file(&args.out);
            Err(error)
        }
        Err(error) => Err(Error::new(
            error.kind,
            format!(
                "{error}. The new certificate may have been registered all the same, so {} is kept. \
                 If that file does not work, remove it and add the user again",
                args.out.display()
            ),
        )),
    }
}

/// Reads the first admin's connection file. `rotamax credentials` puts it among the credentials,
/// and `cluster up` in the folder above them.
fn first_admins_file(credentials: &Path) -> Result<ConnectionFile> {
    let is_inside = credentials.join(ConnectionFile::NAME).exists();
    ConnectionFile::load(&credentials.join(if is_inside { "." } else { ".." }))
}

fn report_user(name: &str, mut users: Vec<UserView>, global: &Global) -> Result<()> {
    users.retain(|user| user.name == name);
    global.report(&users.first(), |_| user_table(&users))
}

fn user_table(users: &[UserView]) -> String {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let cells = |user: &UserView| {
        let certificate = match user {
            UserView { revoked: true, .. } => "revoked".to_owned(),
            UserView { outdated: true, .. } => "from former credentials".to_owned(),
            _ if now > user.expires_at => "expired".to_owned(),
            _ => format!("valid until {}", utc_time(user.expires_at)),
        };
        [
            user.name.clone(),
            if user.admin { "admin" } else { "user" }.to_owned(),
            certificate,
            ByteSize(user.used_bytes).to_string(),
            user.quota_bytes.map_or_else(|| "none".to_owned(), |bytes| ByteSize(bytes).to_string()),
        ]
    };
    text_table(["name", "role", "certificate", "disk", "quota"], &[], users.iter().map(cells))
}

#[cfg(test)]
mod tests {
    use clap::Args;

    use super::AddArgs;

    #[test]
    fn a_validity_in_m_is_refused_because_it_may_mean_minutes_or_months() {
        let parse = |time| {
            let words = ["add", "ann", "--credentials", "c", "--out", "o", "--valid-for", time];
            AddArgs::augment_args(clap::Command::new("add")).try_get_matches_from(words)
        };
        assert!(parse("6m").unwrap_err().to_string().contains("minutes or months"));
        parse("6months").unwrap();
    }
}
