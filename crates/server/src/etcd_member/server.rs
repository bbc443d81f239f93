//! Starts the etcd process, with its flags.

use std::{
    env,
    net::{SocketAddr, TcpListener},
    process::Stdio,
};

use rotamax_base::{Error, Result};
use rotamax_transport::Role;
use tokio::process::{Child, Command};

use super::{PEER_PORT_OFFSET, Settings, store::Store};
use crate::{Address, usable_bytes};

/// These releases of etcd can lose acknowledged writes in a crash.
const UNSAFE_VERSIONS: [&str; 3] = ["3.5.0", "3.5.1", "3.5.2"];

/// etcd allocates its write-ahead log in files of this size.
const SEGMENT_BYTES: u64 = 64_000_000;

const FIXED_FLAGS: [&str; 11] = [
    // A member that was cut off must not depose a working leader when it returns.
    "--pre-vote=true",
    // The check refuses any change for five seconds after a restart. The launcher's only change is
    // to replace its own member, or the one whose place it takes, while the others have a quorum.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1h",
    "--snapshot-count=10000",
    "--quota-backend-bytes=8589934592",
    "--max-txn-ops=4096",
    "--max-request-bytes=8388608",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=warn",
];

/// Fails if there is no `etcd` on the path, or if it is a release that can lose data.
pub fn check_version() -> Result<()> {
    let output = std::process::Command::new("etcd").arg("--version").output().map_err(|error| {
        Error::from(error).at("cannot run `etcd` (on Debian: apt-get install etcd-server)")
    })?;
    let text = String::from_utf8_lossy(&output.stdout);
    match text.split_whitespace().nth(2) {
        Some(version) if UNSAFE_VERSIONS.contains(&version) => Err(Error::bad_input(format!(
            "etcd {version} can lose data; put 3.4, or 3.5.3 or later, first on PATH"
        ))),
        _ => Ok(()),
    }
}

impl Settings {
    fn url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}", if self.credentials.is_some() { "https" } else { "http" })
    }

    pub(super) fn peer_url(&self, member: &Address) -> String {
        self.url(Address { port: member.port + PEER_PORT_OFFSET, ..member.clone() })
    }

    /// Fails if a port is taken or the disk is full. etcd would then end for a reason that has
    /// nothing to do with its log, and starting it again would not help.
    pub(super) fn check_machine(&self) -> Result<()> {
        for port in [self.advertise.port, self.advertise.port + PEER_PORT_OFFSET] {
            let address = SocketAddr::new(self.listen, port);
            TcpListener::bind(address).map_err(|error| Error::unavailable(error).at(address))?;
        }
        if usable_bytes(&self.folder)? < SEGMENT_BYTES {
            return Err(Error::unavailable("the disk is full").at(self.folder.display()));
        }
        Ok(())
    }

    /// Starts etcd. `cluster` has every member's peer URL, and `state` is `new` or `existing`. etcd
    /// uses both only if its disk is empty, and so too the token, from which founders derive the ids.
    pub(super) fn spawn(&self, state: &str, cluster: &[String]) -> Result<Child> {
        let store = Store(self.folder.clone());
        store.seal()?;
        let mut command = Command::new("etcd");
        command.args(FIXED_FLAGS).arg("--data-dir").arg(store.data());
        command.args(self.flags(state, cluster)).args(self.tls_flags()).stdin(Stdio::null());
        command.args(store.token().map(|token| format!("--initial-cluster-token={token}")));
        command.stderr(Stdio::piped());
        // etcd refuses to start if a variable shadows a flag.
        for (name, _) in
            env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"ETCD_"))
        {
            command.env_remove(name);
        }
        // SAFETY: `prctl` is async-signal-safe, and takes no pointer here.
        unsafe {
            command.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            });
        }
        let child = command.kill_on_drop(true).spawn().map_err(|e| Error::from(e).at("etcd"))?;
        std::fs::write(store.pid_file(), format!("{}\n", child.id().unwrap_or_default()))?;
        Ok(child)
    }

    fn flags(&self, state: &str, cluster: &[String]) -> Vec<String> {
        let name = |url: &str| url.rsplit('/').next().unwrap_or(url).replace(':', "-");
        let listen = |offset| self.url(SocketAddr::new(self.listen, self.advertise.port + offset));
        let cluster: Vec<_> = cluster.iter().map(|url| format!("{}={url}", name(url))).collect();
        let peer_url = self.peer_url(&self.advertise);
        let election_ms = self.election_timeout.as_millis();
        vec![
            format!("--name={}", name(&peer_url)),
            format!("--listen-client-urls={}", listen(0)),
            format!("--listen-peer-urls={}", listen(PEER_PORT_OFFSET)),
            format!("--advertise-client-urls={}", self.url(&self.advertise)),
            format!("--initial-advertise-peer-urls={peer_url}"),
            format!("--initial-cluster={}", cluster.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--election-timeout={election_ms}"),
            format!("--heartbeat-interval={}", election_ms / 10),
        ]
    }

    fn tls_flags(&self) -> Vec<String> {
        let Some(credentials) = &self.credentials else { return Vec::new() };
        // A peer's source address, behind NAT or on a second interface, need not be its name.
        let mut flags = vec!["--experimental-peer-skip-client-san-verification=true".to_owned()];
        for side in ["", "peer-"] {
            flags.extend([
                format!("--{side}client-cert-auth=true"),
                format!("--{side}trusted-ca-file={}", credentials.authority_path().display()),
                format!("--{side}cert-file={}", credentials.certificate_path(Role::Etcd).display()),
                format!("--{side}key-file={}", credentials.key_path(Role::Etcd).display()),
            ]);
        }
        flags
    }
}
