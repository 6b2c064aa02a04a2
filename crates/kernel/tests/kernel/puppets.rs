//! Shorthand for giving scripts to the probe app's puppets.

use probe_actors::Step;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather;

/// Three kernels, and the id of a puppet on each.
pub fn stage(weather: Weather, seed: u64) -> (Cluster, [String; 3]) {
    let cluster = Cluster::new(3, &["probe"], weather, seed);
    let ids = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    (cluster, ids)
}

impl Cluster {
    pub fn begin(&mut self, id: &str, script: &[Step]) -> Ticket {
        self.start(&format!("puppet/{id}"), "perform", &script)
    }

    pub fn perform(&mut self, id: &str, script: &[Step]) -> Fate {
        let ticket = self.begin(id, script);
        self.wait(ticket)
    }

    /// What a script that must succeed tells.
    #[track_caller]
    pub fn tell(&mut self, id: &str, script: &[Step]) -> Vec<String> {
        self.perform(id, script).result()
    }

    #[track_caller]
    pub fn peek(&self, id: &str, script: &[Step]) -> Vec<String> {
        self.view(&format!("puppet/{id}"), "peek", &script)
    }

    #[track_caller]
    pub fn count(&self, id: &str) -> i64 {
        self.peek(id, &[Step::Count])[0].parse().unwrap()
    }

    pub fn topics(&self) -> Vec<&str> {
        self.events().map(|event| event.topic.as_str()).collect()
    }
}
