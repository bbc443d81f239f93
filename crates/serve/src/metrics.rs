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
use rotamax_features::UnseenValues;

use crate::identity::Identity;

type Label<T> = [(&'static str, T); 1];
type Share = Gauge<f64, AtomicU64>;

/// The server's counters and gauges. Their help texts are in [`Self::new`].
pub(crate) struct Metrics {
    registry: Registry,
    requests: Family<Label<u16>, Counter>,
    seconds: Histogram,
    rows: Counter,
    values: Family<Label<String>, Counter>,
    unseen_values: Family<Label<String>, Counter>,
    expected_unseen_share: Family<Label<String>, Share>,
    reloads: Family<Label<&'static str>, Counter>,
    model: Family<Vec<(&'static str, String)>, Gauge>,
    reserved_bytes: Gauge,
}

impl Metrics {
    pub fn new() -> Self {
        let mut all = Self {
            registry: Registry::with_prefix("rotamax_serve"),
            requests: Family::default(),
            seconds: Histogram::new(exponential_buckets(125e-6, 2.0, 18)),
            rows: Counter::default(),
            values: Family::default(),
            unseen_values: Family::default(),
            expected_unseen_share: Family::default(),
            reloads: Family::default(),
            model: Family::default(),
            reserved_bytes: Gauge::default(),
        };
        let registry = &mut all.registry;
        registry.register("requests", "Requests for predictions, by status", all.requests.clone());
        let help = "The time from a request's start to its answer";
        registry.register("request_seconds", help, all.seconds.clone());
        registry.register("rows", "Rows that were scored", all.rows.clone());
        let help = "Terms, categories or numbers in the scored rows, by column";
        registry.register("values", help, all.values.clone());
        let help = "Values that were new to the model, by column";
        registry.register("unseen_values", help, all.unseen_values.clone());
        let help = "The share of new values that rows like the training rows would have";
        registry.register("expected_unseen_share", help, all.expected_unseen_share.clone());
        registry.register("reloads", "Attempts to replace the model", all.reloads.clone());
        let help = "Always 1. The labels identify the current model";
        registry.register("model", help, all.model.clone());
        let help = "The memory that large requests hold";
        registry.register("reserved_bytes", help, all.reserved_bytes.clone());
        all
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

    /// Returns all the metrics in the OpenMetrics text format.
    pub fn render(&self, reserved_bytes: usize) -> String {
        self.reserved_bytes.set(reserved_bytes as i64);
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string can be written");
        text
    }
}
