//! A flash sale of one item, which splits into branches when orders pour in.
//!
//! ```text
//! curl -d '{"item": "red shoes", "stock": 500}' localhost:7401/v1/actors/sale/shoes/open
//! curl -d '{"sale": "shoes", "count": 2}' localhost:7401/v1/actors/order/o1/place
//! curl localhost:7401/v1/actors/sale/shoes/standing
//! ```
//!
//! Each order is an actor of its own, so orders are spread over all kernels. Each takes its stock from the
//! sale's branch on its own kernel. The sale never sells more than its stock, and it refuses an order only
//! if all branches together have too little. `docs/guide/splitting.md` is the guide.

mod order;
mod sale;

crankworks::app!("flash-sale": sale::Sale, order::Order);
