//! Prometheus's text format.

use std::fmt::{Display, Write};

use crank_node::Histogram;

/// Families of samples, one after another. A family is a counter if its name ends in `_total`.
#[derive(Default)]
pub struct Page(pub String);

impl Page {
    /// A family of one sample.
    pub fn single(&mut self, name: &str, help: &str, sample: impl Display) {
        self.begin(name, help);
        self.sample(name, &[], sample);
    }

    /// A family with one label.
    pub fn labelled(
        &mut self,
        (name, label): (&str, &str),
        help: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.begin(name, help);
        for (value, sample) in samples {
            self.sample(name, &[(label, &value)], sample);
        }
    }

    /// A family that says all that it has to say in its labels.
    pub fn info(&mut self, name: &str, help: &str, labels: &[(&str, &dyn Display)]) {
        self.begin(name, help);
        self.sample(name, labels, 1);
    }

    /// A family of histograms, each with its labels.
    pub fn histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        histograms: impl IntoIterator<Item = (Option<(&'a str, &'a str)>, &'a Histogram)>,
    ) {
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} histogram");
        for (label, histogram) in histograms {
            let own: Vec<_> = label.iter().map(|(name, it)| (*name, it as &dyn Display)).collect();
            let bounds = Histogram::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
            let mut count = 0;
            for (bound, more) in bounds.chain(["+Inf".to_owned()]).zip(histogram.counts) {
                count += more;
                let labels = [&own[..], &[("le", &bound)]].concat();
                self.sample(&format!("{name}_bucket"), &labels, count);
            }
            self.sample(&format!("{name}_sum"), &own, histogram.sum.as_secs_f64());
            self.sample(&format!("{name}_count"), &own, count);
        }
    }

    fn begin(&mut self, name: &str, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
    }

    fn sample(&mut self, name: &str, labels: &[(&str, &dyn Display)], sample: impl Display) {
        let pair = |(label, value): &(&str, &dyn Display)| {
            let value = value.to_string().replace('\\', r"\\").replace('\n', r"\n");
            format!("{label}=\"{}\"", value.replace('"', "\\\""))
        };
        let _ = match labels.iter().map(pair).collect::<Vec<_>>().join(",").as_str() {
            "" => writeln!(self.0, "{name} {sample}"),
            labels => writeln!(self.0, "{name}{{{labels}}} {sample}"),
        };
    }
}

#[test]
fn no_label_can_break_out_of_its_quotes() {
    let mut page = Page::default();
    page.info("a", "A.", &[("zone", &"\"}\\\nb")]);
    assert_eq!(page.0.lines().last(), Some(r#"a{zone="\"}\\\nb"} 1"#));
}
