//! The stories that the kernel of `c45a34cd` has recorded in `../format-5`, and clusters that go on from any moment of one.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use crank_format_5::keys::DEFAULT_WINDOW_MS;
use crank_kernel::{
    ConvertError, Converted, Converter, KernelId, Key, Obstacle, Request, Settings, Time,
};
use serde::Deserialize;

use crate::cluster::{Cluster, SANDBOX, Ticket, actor, decode};
use crate::fate::Fate;

pub const KERNELS: usize = 3;

#[derive(Deserialize)]
pub struct Recording(Vec<Call>, Vec<Changes>);

#[derive(Deserialize)]
pub struct Call {
    label: String,
    key: String,
    pub actor: String,
    pub method: String,
    pub argument: Bytes,
    /// Its request's id, and the batch and hash of its answer, if it had one by the end of the story.
    receipt: Option<(String, u64, String)>,
}

#[derive(Deserialize)]
struct Changes {
    time: u64,
    calls: usize,
    changes: Vec<(usize, Bytes, Option<Bytes>)>,
}

/// The old cluster after one batch.
#[derive(Clone)]
pub struct Moment<'a> {
    time: Time,
    /// Those that clients had made.
    pub calls: &'a [Call],
    pub records: [BTreeMap<Bytes, Bytes>; KERNELS],
}

impl Recording {
    #[allow(clippy::disallowed_methods, reason = "the test reads its recording")]
    pub fn read(story: &str) -> Self {
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-5/{story}.zst"));
        decode(&zstd::decode_all(&std::fs::read(path).unwrap()[..]).unwrap())
    }

    pub fn moments(&self) -> impl Iterator<Item = Moment<'_>> {
        let mut records = <[BTreeMap<_, _>; KERNELS]>::default();
        self.1.iter().map(move |Changes { time, calls, changes }| {
            for (kernel, key, value) in changes.iter().cloned() {
                match value {
                    Some(value) => records[kernel].insert(key, value),
                    None => records[kernel].remove(&key),
                };
            }
            Moment { time: Time(*time), calls: &self.0[..*calls], records: records.clone() }
        })
    }

    pub fn end(&self) -> Moment<'_> {
        self.moments().last().unwrap()
    }
}

impl Moment<'_> {
    pub fn convert_kernel(
        &self,
        kernel: usize,
        rebuilt: &[Bytes],
    ) -> Result<Converted, ConvertError> {
        let settings =
            Settings { key_window_ms: DEFAULT_WINDOW_MS, ..Settings::new(KERNELS as u32) };
        let mut converter =
            Converter::new(KernelId(kernel as u32), &settings, SANDBOX.clone(), rebuilt);
        self.records[kernel].iter().try_for_each(|(key, value)| converter.add(key, value))?;
        converter.finish()
    }

    /// All that was on the network is lost, as when a cluster stops.
    pub fn convert(&self, rebuilt: &[Bytes]) -> Result<Cluster, Vec<Obstacle>> {
        let (mut kernels, mut obstacles) = (Vec::new(), Vec::new());
        for kernel in 0..KERNELS {
            match self.convert_kernel(kernel, rebuilt) {
                Ok(converted) => kernels.push(converted.kernel),
                Err(ConvertError::Obstacles(more)) => obstacles.extend(more),
                Err(ConvertError::Fault(fault)) => panic!("kernel {kernel}: {fault}"),
            }
        }
        if obstacles.is_empty() {
            Ok(Cluster::of_kernels(kernels, self.time))
        } else {
            Err(obstacles)
        }
    }

    pub fn call(&self, label: &str) -> &Call {
        self.calls.iter().find(|call| call.label == label).unwrap()
    }
}

impl Call {
    /// Sends it again, under its key.
    pub fn repeat(&self, cluster: &mut Cluster) -> Ticket {
        cluster.submit(Request {
            principal: "exchange".into(),
            key: Key::Text(self.key.clone()),
            actor: actor(&self.actor),
            method: self.method.clone(),
            argument: self.argument.clone(),
        })
    }

    /// The same, and waits. If the old kernel had answered, the receipt must be the one that it gave.
    pub fn outcome(&self, cluster: &mut Cluster) -> Fate {
        let ticket = self.repeat(cluster);
        self.wait(cluster, ticket)
    }

    pub fn wait(&self, cluster: &mut Cluster, ticket: Ticket) -> Fate {
        let fate = cluster.wait(ticket);
        let Fate::Finished(answer) = &fate else {
            panic!("{} {}: {fate:?}", self.actor, self.method)
        };
        let seam = cluster.members[answer.request.kernel.0 as usize].seam;
        if let Some(first) = self.receipt.as_ref().filter(|(_, batch, _)| *batch <= seam) {
            assert_eq!(
                *first,
                (answer.request.to_string(), answer.batch.0, answer.hash.to_string())
            );
        }
        fate
    }
}
