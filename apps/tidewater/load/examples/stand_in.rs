//! Serves the tests' stand-in for a cluster, to measure what the generator itself costs:
//!
//! ```text
//! cargo run --release -p tidewater --example stand_in     # prints its URL
//! time tidewater load --url URL --rate 150000 --seconds 20
//! ```

#[path = "../tests/checker/stand_in.rs"]
#[expect(dead_code, reason = "only the tests look inside it")]
mod stand_in;

#[tokio::main]
async fn main() {
    println!("{}", stand_in::serve(None, false).await.0);
    std::future::pending().await
}
