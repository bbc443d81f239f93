//! Configures a bucket's client from its cloud's variables, and in S3 from the profile that those name.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use ini::{Ini, ParseOption};
use object_store::{
    Certificate, ClientConfigKey, ObjectStore,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
    list::PaginatedListStore,
    multipart::MultipartStore,
};
use rotamax_base::{
    Error, Result,
    address::{BucketAddress, Cloud},
};

use super::{answers::CheckingConnector, credentials::marked, region::Region};

/// All that is asked of a store.
pub(super) trait Store: ObjectStore + PaginatedListStore + MultipartStore {}

impl<T: ObjectStore + PaginatedListStore + MultipartStore> Store for T {}

type Profile = BTreeMap<String, String>;

/// A profile with any of these gets its credentials in a way that only AWS's own clients know.
const INDIRECT_CREDENTIALS: [&str; 4] =
    ["role_arn", "credential_process", "sso_session", "sso_start_url"];

/// Changes when the settings do, as when a notebook renews its keys.
#[derive(PartialEq)]
pub(super) struct Stamp {
    variables: BTreeMap<OsString, OsString>,
    /// When each file of keys was written.
    files_written_at: Vec<Option<SystemTime>>,
}

impl Stamp {
    pub fn now() -> Self {
        let is_setting = |it: &(OsString, _)| {
            ["AWS_", "AZURE_", "GOOGLE_"]
                .iter()
                .any(|start| it.0.as_encoded_bytes().starts_with(start.as_bytes()))
        };
        let written_at = |path: PathBuf| path.metadata().and_then(|it| it.modified()).ok();
        let profiles = variable("AWS_PROFILE").into_iter().flat_map(|_| profile_files());
        Self {
            variables: std::env::vars_os().filter(is_setting).collect(),
            files_written_at: profiles.chain(googles_key_files()).map(written_at).collect(),
        }
    }
}

/// Makes the client of the bucket at this address.
pub(super) fn connect(address: &str, region: &Region) -> Result<Arc<dyn Store>> {
    let BucketAddress { cloud, top, bucket, .. } =
        BucketAddress::parse(address).expect("it has been parsed before");
    let connector = CheckingConnector { authorities: Vec::new(), region: region.clone(), cloud };
    match cloud {
        Cloud::S3 => connect_to_s3(bucket, region),
        Cloud::Google => {
            let builder = google_from_variables().with_bucket_name(bucket);
            let plain = is_plain(builder.get_config_value(&GoogleConfigKey::BaseUrl));
            let builder = builder
                .with_config(GoogleConfigKey::Client(ClientConfigKey::AllowHttp), plain.to_string())
                .with_disable_bulk_delete(true);
            let builder = builder.with_http_connector(connector);
            let credentials =
                marked(builder.clone().build().map_err(Error::bad_input)?.credentials());
            Ok(Arc::new(builder.with_credentials(credentials).build().map_err(Error::bad_input)?))
        }
        Cloud::Azure => {
            let builder = MicrosoftAzureBuilder::from_env().with_url(top);
            if !top.contains('@')
                && builder.get_config_value(&AzureConfigKey::AccountName).is_none()
            {
                return Err(Error::bad_input(
                    "it names no account; set AZURE_STORAGE_ACCOUNT_NAME",
                ));
            }
            let plain = is_plain(builder.get_config_value(&AzureConfigKey::Endpoint));
            let builder = builder.with_allow_http(plain).with_http_connector(connector);
            let credentials =
                marked(builder.clone().build().map_err(Error::bad_input)?.credentials());
            Ok(Arc::new(builder.with_credentials(credentials).build().map_err(Error::bad_input)?))
        }
    }
}

/// Plain HTTP is allowed only if the user has configured an `http://` endpoint.
fn is_plain(endpoint: Option<String>) -> bool {
    endpoint.is_some_and(|it| it.starts_with("http://"))
}

fn connect_to_s3(bucket: &str, region: &Region) -> Result<Arc<dyn Store>> {
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let mut bundle = variable("AWS_CA_BUNDLE");
    if let Some(name) = variable("AWS_PROFILE") {
        let in_profile = |error: Error| error.at(format_args!("AWS_PROFILE={name}"));
        let profile = read_profile(&name).map_err(in_profile)?;
        builder = with_profile(builder, &profile).map_err(in_profile)?;
        bundle = bundle.or_else(|| profile.get("ca_bundle").cloned());
    }
    let authorities = bundle.map(|path| read_authorities(&path)).transpose()?.unwrap_or_default();
    let endpoints = [Key::Endpoint, Key::S3Endpoint].map(|key| builder.get_config_value(&key));
    let plain = endpoints.into_iter().any(is_plain);
    let builder = region.get().into_iter().fold(builder, AmazonS3Builder::with_region);
    let connector = CheckingConnector { authorities, region: region.clone(), cloud: Cloud::S3 };
    let builder = builder.with_allow_http(plain).with_http_connector(connector);
    // Objects are removed one by one anyway, and a request for several would hide its errors in a 200.
    let mut builder = builder.with_disable_bulk_delete(true);
    // Keys that are given cannot fail to come.
    if builder.get_config_value(&Key::AccessKeyId).is_none() {
        let credentials = marked(builder.clone().build().map_err(Error::bad_input)?.credentials());
        builder = builder.with_credentials(credentials);
    }
    Ok(Arc::new(builder.build().map_err(Error::bad_input)?))
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn read_authorities(path: &str) -> Result<Vec<Certificate>> {
    let bad = |problem: &dyn std::fmt::Display| {
        Error::bad_input(problem).at(format_args!("AWS_CA_BUNDLE={path}"))
    };
    let text = fs::read(path).map_err(|error| bad(&error))?;
    let found = Certificate::from_pem_bundle(&text).map_err(|error| bad(&error))?;
    if found.is_empty() {
        Err(bad(&"the file has no certificate in PEM format"))
    } else {
        Ok(found)
    }
}

/// The files from which Google's keys may be read.
fn googles_key_files() -> impl Iterator<Item = PathBuf> {
    let named =
        ["GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT_PATH"];
    let usual =
        variable("HOME").map(|it| it + "/.config/gcloud/application_default_credentials.json");
    named.into_iter().filter_map(variable).chain(usual).map(PathBuf::from)
}

/// The library would also take `SERVICE_ACCOUNT` for a file of keys, but scripts use that for an account's name.
fn google_from_variables() -> GoogleCloudStorageBuilder {
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|it| it.starts_with("GOOGLE_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    settings.fold(GoogleCloudStorageBuilder::new(), |builder, (key, value)| {
        builder.with_config(key, value)
    })
}

/// AWS's files `config` and `credentials`.
fn profile_files() -> [PathBuf; 2] {
    let home = variable("HOME").unwrap_or_default();
    let file = |given, usual| variable(given).map_or(Path::new(&home).join(usual), PathBuf::from);
    [
        file("AWS_CONFIG_FILE", ".aws/config"),
        file("AWS_SHARED_CREDENTIALS_FILE", ".aws/credentials"),
    ]
}

/// Returns a profile's settings from AWS's two files, of which `credentials` has the last word.
fn read_profile(name: &str) -> Result<Profile> {
    let [config, credentials] = profile_files();
    let default = (name == "default").then(|| (&config, name.to_owned()));
    let sections = default
        .into_iter()
        .chain([(&config, format!("profile {name}")), (&credentials, name.to_owned())]);
    let mut profile = None;
    for (path, section) in sections {
        let options = ParseOption { enabled_escape: false, ..ParseOption::default() };
        let settings = match Ini::load_from_file_opt(path, options) {
            Err(ini::Error::Io(error)) if error.kind() == io::ErrorKind::NotFound => continue,
            loaded => loaded.map_err(|error| Error::bad_input(error).at(path.display()))?,
        };
        if let Some(found) = settings.section(Some(section)) {
            let found = found.iter().map(|(key, value)| (key.to_lowercase(), value.to_owned()));
            profile.get_or_insert_with(Profile::new).extend(found);
        }
    }
    profile.ok_or_else(|| {
        Error::bad_input(format!(
            "there is no such profile in {} or {}",
            config.display(),
            credentials.display()
        ))
    })
}

/// Fills in from a profile what the variables have left open, as AWS's own clients do.
fn with_profile(mut builder: AmazonS3Builder, profile: &Profile) -> Result<AmazonS3Builder> {
    let has = |keys: &[Key]| keys.iter().any(|key| builder.get_config_value(key).is_some());
    let mut wanted = Vec::new();
    if variable("AWS_REGION").or(variable("AWS_DEFAULT_REGION")).is_none() {
        wanted.push(("region", Key::Region));
    }
    if !has(&[Key::Endpoint, Key::S3Endpoint]) {
        if profile.contains_key("services") {
            return Err(Error::bad_input(
                "the profile's `services` are not read; set AWS_ENDPOINT_URL",
            ));
        }
        wanted.push(("endpoint_url", Key::Endpoint));
    }
    let is_anonymous = builder.get_config_value(&Key::SkipSignature).is_some_and(|it| it == "true");
    if !has(&[Key::AccessKeyId]) && !is_anonymous {
        if let Some(key) = INDIRECT_CREDENTIALS.iter().find(|&&key| profile.contains_key(key)) {
            return Err(Error::bad_input(format!(
                "the profile gets its credentials through `{key}`, which rotamax cannot do; first run \
                 eval \"$(aws configure export-credentials --format env)\""
            )));
        }
        wanted.extend([
            ("aws_access_key_id", Key::AccessKeyId),
            ("aws_secret_access_key", Key::SecretAccessKey),
            ("aws_session_token", Key::Token),
        ]);
    }
    for (name, key) in wanted {
        if let Some(value) = profile.get(name) {
            builder = builder.with_config(key, value);
        }
    }
    Ok(builder)
}
