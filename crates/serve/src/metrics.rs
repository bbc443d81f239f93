//! What `/metrics` reports to Prometheus.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use rotamax_data::UnseenValues;

use crate::identity::Identity;

type Label<T> = [(&'static str, T); 1];

pub(crate) struct Metrics {
    registry: Registry,
    requests: Family<Label<u16>, Counter>,
    seconds: Histogram,
    rows: Counter,
    values: Family<Label<String>, Counter>,
    unseen_values: Family<Label<String>, Counter>,
    expected_unseen_share: Family<Label<String>, Gauge<f64, AtomicU64>>,
    reloads: Family<Label<&'static str>, Counter>,
    model: Family<Vec<(&'static str, String)>, Gauge>,
    reserved_bytes: Gauge,
}

impl Metrics {
    pub fn new() -> Self {
        fn add<M: prometheus_client::registry::Metric + Clone>(
            registry: &mut Registry,
            (name, help): (&str, &str),
            metric: M,
        ) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("rotamax_serve");
        let all = &mut registry;
        let seconds = Histogram::new(exponential_buckets(125e-6, 2.0, 18));
        Self {
            requests: add(
                all,
                ("requests", "Requests for predictions, by status"),
                Family::default(),
            ),
            seconds: add(all, ("request_seconds", "From a request's start to its answer"), seconds),
            rows: add(all, ("rows", "Rows that were scored"), Counter::default()),
            values: add(
                all,
                ("values", "Terms, categories or numbers, by column"),
                Family::default(),
            ),
            unseen_values: add(
                all,
                ("unseen_values", "Values that were new to the model"),
                Family::default(),
            ),
            expected_unseen_share: add(
                all,
                ("expected_unseen_share", "What rows like the training rows would give"),
                Family::default(),
            ),
            reloads: add(all, ("reloads", "Attempts to replace the model"), Family::default()),
            model: add(all, ("model", "The current model, in the labels"), Family::default()),
            reserved_bytes: add(
                all,
                ("reserved_bytes", "Held by large requests"),
                Gauge::default(),
            ),
            registry,
        }
    }

    pub fn count_request(&self, status: u16, took: Duration) {
        self.requests.get_or_create(&[("status", status)]).inc();
        self.seconds.observe(took.as_secs_f64());
    }

    pub fn count_rows(&self, rows: usize, columns: &[UnseenValues]) {
        self.rows.inc_by(rows as u64);
        for column in columns {
            // These characters would break the text format.
            let label = [("column", column.column.replace(['"', '\\', '\n'], "_"))];
            self.values.get_or_create(&label).inc_by(column.values);
            self.unseen_values.get_or_create(&label).inc_by(column.unseen);
            if let Some(expected) = column.expected {
                self.expected_unseen_share.get_or_create(&label).set(expected);
            }
        }
    }

    pub fn count_reload(&self, succeeded: bool) {
        self.reloads.get_or_create(&[("result", if succeeded { "ok" } else { "failed" })]).inc();
    }

    pub fn set_model(&self, Identity { fingerprint, checksum, .. }: Identity) {
        let mut labels = vec![("fingerprint", fingerprint.to_string())];
        labels.extend(checksum.map(|checksum| ("checksum", checksum.to_string())));
        self.model.clear();
        self.model.get_or_create(&labels).set(1);
    }

    /// Everything, in the OpenMetrics text format.
    pub fn render(&self, reserved_bytes: usize) -> String {
        self.reserved_bytes.set(reserved_bytes as i64);
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string can be written");
        text
    }
}
