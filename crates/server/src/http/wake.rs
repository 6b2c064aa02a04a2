//! For what a busy task awaits on the side, and seldom sees.

use futures_util::stream::{FuturesUnordered, StreamExt};

/// The same future, polled only when it has itself been woken.
///
/// `select!` polls every branch whenever any is woken. Each poll of a watch takes a lock that all connections share.
pub async fn when_woken<T>(future: impl Future<Output = T>) -> T {
    FuturesUnordered::from_iter([future]).next().await.expect("it holds one future")
}
