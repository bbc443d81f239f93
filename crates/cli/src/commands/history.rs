//! `rotamax history`.

use std::path::PathBuf;

use rotamax_base::{Result, text_table};
use rotamax_model::{Entry, ModelStore, StoreEvent};
use serde_json::json;

use crate::{Global, output::utc_time, store_view};

/// List what was promoted, rejected and rolled back in a store, oldest first, and the live model
#[derive(clap::Args)]
pub struct Args {
    /// The store's folder or s3:// address
    store: PathBuf,
}

pub fn run(Args { store }: Args, global: &Global) -> Result<()> {
    let store = ModelStore::at(&store)?;
    let history = store.history()?;
    let live = store.located(history.live());
    global.report(&json!({ "live": live, "entries": history.entries() }), |_| {
        let header = ["entry", "time", "event", "model", "top-1", "week", "detail"];
        let table = text_table(header, &[0, 4], history.entries().iter().map(cells));
        format!("{table}\n{}", store_view::live_line(&live))
    })
}

fn cells(entry: &Entry) -> [String; 7] {
    let model = entry.model.as_ref();
    let back = (entry.event == StoreEvent::RolledBack)
        .then(|| format!("to {}", entry.live.fingerprint.short()));
    let map = entry.label_map.as_ref().map(|it| format!("pairs in its label map: {}", it.len()));
    [
        entry.number.to_string(),
        utc_time(entry.time),
        store_view::event_name(entry.event).to_owned(),
        model.map_or("-".to_owned(), |it| it.fingerprint.short()),
        model.map_or("-".to_owned(), |it| format!("{:.2}%", 100.0 * it.top1)),
        entry.week.clone().unwrap_or_else(|| "-".to_owned()),
        Vec::from_iter([back, entry.reason.clone(), map].into_iter().flatten()).join("; "),
    ]
}
