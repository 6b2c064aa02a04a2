//! Putting the same question to every kernel. One that is down does not hide what the others say.

use std::fmt::Display;

use anyhow::Result;
use crank_client::Method;
use futures_util::stream::{self, StreamExt};
use serde_json::{Value, json};

use crate::remote::Remote;
use crate::report::{CheckFailed, Report};

const KERNELS_AT_ONCE: usize = 32;

/// Whom to ask.
#[derive(clap::Args)]
pub struct Kernels {
    /// Only this kernel [default: all]
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    #[command(flatten)]
    pub remote: Remote,
}

/// What they said.
#[derive(Default)]
pub struct Survey {
    pub answers: Vec<Value>,
    silent: Vec<(u32, anyhow::Error)>,
}

impl Kernels {
    /// Gets `/v1/kernels/K/{route}` of each.
    pub async fn get(&self, route: &str) -> Result<Survey> {
        self.each(async |path| self.remote.ask(Method::GET, &format!("{path}/{route}")).await).await
    }

    /// Asks each, given the start of its paths.
    pub async fn each(&self, ask: impl AsyncFn(String) -> Result<Value>) -> Result<Survey> {
        let kernels = match self.kernel {
            Some(kernel) => kernel..=kernel,
            None => {
                let cluster: Value = self.remote.survey("/v1/cluster").await?;
                0..=items(&cluster["kernels"]).count().saturating_sub(1) as u32
            }
        };
        let ask = async |kernel| (kernel, ask(format!("/v1/kernels/{kernel}")).await);
        let mut answers = stream::iter(kernels).map(ask).buffered(KERNELS_AT_ONCE);
        let mut survey = Survey::default();
        while let Some((kernel, answer)) = answers.next().await {
            match answer {
                Ok(answer) => survey.answers.push(answer),
                Err(error) => survey.silent.push((kernel, error)),
            }
        }
        match survey.answers.is_empty() {
            true => Err(survey.silent.swap_remove(0).1),
            false => Ok(survey),
        }
    }
}

impl Survey {
    /// The items of one list of every answer, each with the `kernel` that gave it.
    pub fn gather(&self, list: &str) -> Vec<Value> {
        let mut all = Vec::new();
        for answer in &self.answers {
            for mut item in items(&answer[list]).cloned() {
                item["kernel"] = answer["kernel"].clone();
                all.push(item);
            }
        }
        all
    }

    /// Prints what was found, and then fails if that is not the whole picture.
    pub fn report(self, report: Report, mut found: Value, words: impl Display) -> Result<()> {
        found["silent"] = json!(self.silent.iter().map(|(kernel, _)| kernel).collect::<Vec<_>>());
        report.result(&found, words);
        let Some((kernel, error)) = self.silent.first() else { return Ok(()) };
        let count = self.silent.len();
        Err(CheckFailed(format!("{count} kernels are left out; kernel {kernel}: {error:#}")).into())
    }
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}
