//! Reaching an S3 bucket, or anything that speaks its protocol.
//!
//! Credentials, region and endpoint come from the usual `AWS_*` variables, or from the machine's role.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use tokio::runtime::Runtime;

use super::StoreError;

/// Callers have patience of their own, and must hear of an outage soon.
const RETRIES: usize = 3;

/// Drives the sockets, apart from any runtime that serves clients.
pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).thread_name("s3").enable_all().build().expect("threads can start")
});

/// What lies under `bucket/prefix`.
pub(super) fn connect(path: &str) -> Result<Arc<dyn ObjectStore>, StoreError> {
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    // It fails only if another part of this process has done the same.
    #[allow(deprecated, reason = "it has no post-quantum key exchange: see docs/security.md")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry_timeout = Duration::from_secs(10);
    let retry = RetryConfig { max_retries: RETRIES, retry_timeout, ..RetryConfig::default() };
    let bucket = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // An endpoint is `http://` only if someone has said so.
        .with_config(
            object_store::aws::AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp),
            "true",
        )
        .with_retry(retry)
        .build()?;
    Ok(Arc::new(PrefixStore::new(bucket, prefix)))
}
