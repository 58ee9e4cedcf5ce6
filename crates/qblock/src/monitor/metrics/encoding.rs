//! A set of samples and its OpenMetrics text.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use qblock_protocol::LatencyHistogram;

pub(super) type Labels<'a> = [(&'static str, &'a str)];

#[derive(Debug)]
pub(super) enum Value {
    Gauge(f64),
    Counter(u64),
    Histogram(Box<LatencyHistogram>),
}

#[derive(Debug, Default)]
pub(super) struct Metrics {
    families: BTreeMap<String, Family>,
}

#[derive(Debug)]
struct Family {
    help: &'static str,
    samples: Vec<(Vec<(&'static str, String)>, Value)>,
}

impl Metrics {
    /// `name` gets the prefix `qblock_` and, for a counter, the suffix `_total`.
    pub fn add_sample(&mut self, name: &str, help: &'static str, labels: &Labels, value: Value) {
        let labels = labels.iter().map(|&(key, value)| (key, value.into())).collect();
        let family = self.families.entry(format!("qblock_{name}"));
        family.or_insert(Family { help, samples: Vec::new() }).samples.push((labels, value));
    }

    pub fn add_gauge(&mut self, name: &str, help: &'static str, labels: &Labels, value: f64) {
        self.add_sample(name, help, labels, Value::Gauge(value));
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut output) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut output, &registry).expect("writing to a string cannot fail");
        output
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, samples }) in &self.families {
            let metric_type = match samples[0].1 {
                Value::Gauge(_) => MetricType::Gauge,
                Value::Counter(_) => MetricType::Counter,
                Value::Histogram(_) => MetricType::Histogram,
            };
            let mut encoder = encoder.encode_descriptor(name, help, None, metric_type)?;
            for (labels, value) in samples {
                value.encode(encoder.encode_family(labels)?)?;
            }
        }
        Ok(())
    }
}

impl Value {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        match self {
            Self::Gauge(value) => encoder.encode_gauge(value),
            Self::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(value, None),
            Self::Histogram(histogram) => {
                let buckets: Vec<_> = (histogram.iter_buckets())
                    .map(|(bound, count)| {
                        (bound.map_or(f64::INFINITY, |bound| bound.as_secs_f64()), count)
                    })
                    .collect();
                let total_seconds = histogram.total_microseconds as f64 / 1e6;
                let count = histogram.bucket_counts.iter().sum();
                encoder.encode_histogram::<NoLabelSet>(total_seconds, count, &buckets, None)
            }
        }
    }
}
