//! Reaching an S3 bucket, or anything that speaks its protocol.
//!
//! Credentials, region and endpoint come from the usual `AWS_*` variables, or from the machine's role.
//!
//! A fixed time limit would fail every large file on a slow link, however often it is tried. So a download
//! fails only when nothing arrives for `AWS_TIMEOUT`. An upload's progress is hidden by socket buffers and
//! proxies, so its limit grows with its size.

mod listings;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, Certificate, ClientConfigKey, ClientOptions, HeaderMap, HeaderValue,
    ObjectStore, PutMode, RetryConfig,
};
use tokio::runtime::Runtime;

use super::StoreError;

/// How long the bucket may be silent, unless `AWS_TIMEOUT` says otherwise.
const TIMEOUT: &str = "30s";

/// The slowest upload that is waited for. It is low because dozens may share one link.
const UPLOAD_BYTES_PER_S_MIN: f64 = 4096.0;

/// Drives the sockets, apart from any runtime that serves clients.
pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).thread_name("s3").enable_all().build().expect("threads can start")
});

/// How long a request that was throttled, or could not be sent, is tried again.
#[derive(Debug, Clone, Copy)]
pub(super) enum Retries {
    /// For a running node, which tries again by itself and must hear of an outage soon.
    Few,
    /// For a command, in which one failure ends hours of work.
    Many,
}

/// What lies under `bucket/prefix`.
#[derive(Debug, Clone)]
pub(super) struct Bucket {
    /// For everything but uploads.
    client: Arc<dyn ObjectStore>,
    uploads: Arc<dyn ObjectStore>,
    timeout: Duration,
    /// Whether it has been seen to refuse a write whose condition failed.
    heeds_conditions: Arc<AtomicBool>,
}

impl Bucket {
    /// Prepares the clients, from this process's environment. It sends nothing.
    pub fn connect(path: &str, retries: Retries) -> Result<Self, StoreError> {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::configure(path, retries, variables)
    }

    fn configure(
        path: &str,
        retries: Retries,
        variables: impl Iterator<Item = (String, String)>,
    ) -> Result<Self, StoreError> {
        let invalid =
            |why: &dyn std::fmt::Display| StoreError::Failed(format!("s3://{path}: {why}"));
        let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
        if name.is_empty() {
            return Err(invalid(&"it names no bucket"));
        }
        // `Path::from` would escape characters such as `~`, and other tools would not find the files.
        let parts: Vec<_> = prefix.split('/').filter(|part| !part.is_empty()).collect();
        let prefix = Path::parse(parts.join("/")).map_err(|error| invalid(&error))?;

        // An endpoint is `http://` only if someone has said so.
        let mut options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        let (mut builder, mut timeout) = (AmazonS3Builder::new(), TIMEOUT.to_owned());
        for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
            match name.to_ascii_lowercase().parse() {
                Ok(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout)) => timeout = value,
                Ok(AmazonS3ConfigKey::Client(key)) => options = options.with_config(key, value),
                Ok(key) => builder = builder.with_config(key, value),
                Err(_) if name == "AWS_CA_BUNDLE" && !value.is_empty() => {
                    let authorities = read_authorities(&value)?.into_iter();
                    options = authorities.fold(options, ClientOptions::with_root_certificate);
                }
                Err(_) => {}
            }
        }
        require_endpoint_of(name, &builder).map_err(|why| invalid(&why))?;
        let timeout = humantime::parse_duration(&timeout)
            .map_err(|error| StoreError::Failed(format!("AWS_TIMEOUT is invalid: {error}")))?;
        // It fails only if another part of this process has done the same.
        #[allow(
            deprecated,
            reason = "it has no post-quantum key exchange: see docs/operations/security.md"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();

        let builder = builder.with_bucket_name(name).with_retry(retries.config());
        let reading = options.clone().with_read_timeout(timeout);
        let client = builder.clone().with_client_options(reading);
        let client = client.with_http_connector(listings::CheckListings).build()?;
        // A bucket with an object lock refuses an upload without a checksum. The signature needs this one anyway.
        let mut headers = HeaderMap::new();
        headers.insert("x-amz-sdk-checksum-algorithm", HeaderValue::from_static("SHA256"));
        let uploads = builder
            .with_client_options(options.with_default_headers(headers))
            .with_checksum_algorithm(Checksum::SHA256)
            .with_credentials(Arc::clone(client.credentials()))
            .build()?;
        Ok(Self {
            client: Arc::new(PrefixStore::new(client, prefix.clone())),
            uploads: Arc::new(PrefixStore::new(uploads, prefix)),
            timeout,
            heeds_conditions: Arc::default(),
        })
    }

    /// The client for everything but uploads.
    pub fn client(&self) -> Arc<dyn ObjectStore> {
        Arc::clone(&self.client)
    }

    /// Writes a file. The first that must be new is written twice, since some stores take a condition and ignore it.
    pub async fn upload(
        &self,
        name: &Path,
        file: Bytes,
        mode: PutMode,
    ) -> object_store::Result<()> {
        let must_probe = mode == PutMode::Create && !self.heeds_conditions.load(Relaxed);
        self.send(name, file.clone(), mode).await?;
        if must_probe {
            match self.send(name, file, PutMode::Create).await {
                Ok(()) => {
                    let why = "this bucket ignores conditional writes (If-None-Match), \
                               so nodes would overwrite each other's files; use another store";
                    return Err(object_store::Error::Generic { store: "S3", source: why.into() });
                }
                Err(object_store::Error::AlreadyExists { .. }) => {
                    self.heeds_conditions.store(true, Relaxed);
                }
                // The file is written, and the next one is probed.
                Err(_) => {}
            }
        }
        Ok(())
    }

    async fn send(&self, name: &Path, file: Bytes, mode: PutMode) -> object_store::Result<()> {
        let transfer = Duration::from_secs_f64(file.len() as f64 / UPLOAD_BYTES_PER_S_MIN);
        let limit = self.timeout + transfer;
        let timed_out = |_| object_store::Error::Generic {
            store: "S3",
            source: format!("the upload of {name} timed out after {} s", limit.as_secs()).into(),
        };
        let upload = self.uploads.put_opts(name, file.into(), mode.into());
        tokio::time::timeout(limit, upload).await.map_err(timed_out)?.map(drop)
    }
}

/// A virtual-hosted endpoint is used as it is, so requests go to the bucket that it names, whichever was asked for.
fn require_endpoint_of(bucket: &str, builder: &AmazonS3Builder) -> Result<(), String> {
    use AmazonS3ConfigKey::{Endpoint, S3Endpoint, VirtualHostedStyleRequest};
    let setting = |key| builder.get_config_value(&key);
    let is_on = |it: String| ["1", "true", "on", "yes", "y"].contains(&&*it.to_ascii_lowercase());
    let endpoint = setting(S3Endpoint).or_else(|| setting(Endpoint));
    let Some(endpoint) = endpoint.filter(|_| setting(VirtualHostedStyleRequest).is_some_and(is_on))
    else {
        return Ok(());
    };
    let address = endpoint.split_once("://").map_or(&*endpoint, |it| it.1).trim_end_matches('/');
    let names_it = match address.split_once('/') {
        Some((_, path)) => path.rsplit('/').next() == Some(bucket),
        None => address
            .strip_prefix(bucket)
            .is_some_and(|it| it.is_empty() || it.starts_with(['.', ':'])),
    };
    names_it.then_some(()).ok_or_else(|| {
        format!(
            "the endpoint {endpoint} is not this bucket's; begin its host with `{bucket}.`, \
             or give the service's endpoint and unset AWS_VIRTUAL_HOSTED_STYLE_REQUEST"
        )
    })
}

fn read_authorities(file: &str) -> Result<Vec<Certificate>, StoreError> {
    let invalid =
        |why: &dyn std::fmt::Display| StoreError::Failed(format!("AWS_CA_BUNDLE {file}: {why}"));
    let pem = std::fs::read(file).map_err(|error| invalid(&error))?;
    let authorities = Certificate::from_pem_bundle(&pem).map_err(|error| invalid(&error))?;
    if authorities.is_empty() { Err(invalid(&"it holds no certificate")) } else { Ok(authorities) }
}

impl Retries {
    /// Both end before [`TIMEOUT`], so that the error is the bucket's own.
    fn config(self) -> RetryConfig {
        let (max_retries, seconds) = match self {
            Self::Few => (3, 10),
            Self::Many => (100, 20),
        };
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(3), ..Default::default() };
        RetryConfig { max_retries, retry_timeout: Duration::from_secs(seconds), backoff }
    }
}

/// S3 answers 404 for a missing bucket too, and only the body tells that from a missing file.
pub(super) fn is_missing_bucket(error: &object_store::Error) -> bool {
    error.to_string().contains("<Code>NoSuchBucket</Code>")
}

/// Whether the cause of an `AlreadyExists` shows that the file exists. A 409 does not: nothing was written.
pub(super) fn is_failed_precondition(cause: &(dyn std::error::Error + 'static)) -> bool {
    use object_store::Error::{NotModified, Precondition};
    matches!(cause.downcast_ref(), Some(Precondition { .. } | NotModified { .. }))
}
