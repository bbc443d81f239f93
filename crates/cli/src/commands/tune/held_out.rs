//! The rows that every trial is judged on. They are read once and kept in memory.

use std::path::PathBuf;

use rotamax_base::{Error, Result};
use rotamax_data::{Catalogue, Format, RowReader};
use rotamax_model::{Answer, EVALUATED_TOP, Evaluation, Metrics, Query, Scorer, row_bytes};

/// Where the held-out rows are.
pub enum HeldOutSource {
    /// Every row of these files.
    Files(Vec<PathBuf>, Format),
    /// The rows of the training files that training left out.
    PartOf(Vec<PathBuf>, Format),
}

/// Labelled rows, numbered by the catalogue that all the trials share.
pub struct HeldOut {
    labels: Vec<String>,
    queries: Vec<Query>,
}

impl HeldOut {
    pub fn read(source: &HeldOutSource, catalogue: &Catalogue) -> Result<Self> {
        let open =
            |paths, format| RowReader::open(paths, catalogue).map(|it| it.with_options(format));
        let mut reader = match source {
            HeldOutSource::Files(paths, format) => open(paths, *format)?.labelled(),
            HeldOutSource::PartOf(paths, format) => open(paths, *format)?.only_held_out(),
        };
        let (mut labels, mut queries) = (Vec::new(), Vec::new());
        while let Some(row) = reader.next_row()? {
            labels.push(reader.raw_row().label.clone());
            queries.push(Query::from(row));
        }
        if queries.iter().all(|query| query.class.is_none()) {
            return Err(Error::bad_input(format!(
                "none of the {} held-out rows has a label of the training rows; give others with \
                 --validation",
                queries.len()
            )));
        }
        Ok(Self { labels, queries })
    }

    /// What `rotamax evaluate` would say of these rows, except that `objective` has no penalty.
    pub fn evaluate(&self, model: &dyn Scorer) -> Result<Metrics> {
        let nonzeros: usize = self.queries.iter().map(|query| query.nonzeros.len()).sum();
        let batch_rows =
            (model.batch_bytes() / row_bytes(nonzeros / self.queries.len(), EVALUATED_TOP)).max(1);
        let top = EVALUATED_TOP.min(model.catalogue().shape().classes);
        let mut evaluation = Evaluation::default();
        for (labels, queries) in self.labels.chunks(batch_rows).zip(self.queries.chunks(batch_rows))
        {
            for ((label, query), partial) in
                labels.iter().zip(queries).zip(model.score(queries, top)?)
            {
                evaluation.add(Answer { label: label.clone(), class: query.class, partial });
            }
        }
        evaluation.finish(0.0)
    }
}
