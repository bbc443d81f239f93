//! Checks that a job's options ask for the features which another job's stored data has, and says
//! which columns its model remembers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    DEFAULT_LABEL_COLUMN, DEFAULT_TEXT_COLUMN, Format, LONGEST_COLUMN_NAME_BYTES, ReadOptions,
};

/// The columns that a model remembers, as far as jobs that share a data set may differ in them. They may
/// name a column that is the default, or inherit one that does not apply to the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelColumns {
    label: Option<String>,
    weight: Option<String>,
    indices: Option<String>,
    values: Option<String>,
    /// Whether any column is named. A model of text then names its text column too.
    are_named: bool,
    /// Whether any of the data was a table.
    has_tables: bool,
}

impl ModelColumns {
    /// The most that one of these takes in a record, or adds to a header.
    pub const MOST_BYTES: u64 = 5 * LONGEST_COLUMN_NAME_BYTES as u64;

    fn of(options: &ReadOptions, has_tables: bool) -> Self {
        Self {
            label: options.label_column.clone(),
            weight: options.weight_column.clone(),
            indices: options.indices_column.clone(),
            values: options.values_column.clone(),
            are_named: options.column_flag().is_some(),
            has_tables,
        }
    }

    /// Puts these columns into the options of a data set's header.
    pub fn apply_to(&self, options: &mut ReadOptions, is_text: bool) {
        options.label_column.clone_from(&self.label);
        options.weight_column.clone_from(&self.weight);
        options.indices_column.clone_from(&self.indices);
        options.values_column.clone_from(&self.values);
        if is_text && options.has_default_features() {
            options.text_columns =
                Vec::from_iter(self.are_named.then(|| DEFAULT_TEXT_COLUMN.to_owned()));
            options.had_header = self.has_tables && !self.are_named;
        }
    }
}

impl ReadOptions {
    /// Returns the columns that the model of a job with these options remembers, if they are not those
    /// of the data that it takes. That was read with `stored` and `chosen`, and has passed
    /// [`difference_from`](Self::difference_from). `may_have_tables` is false if text is known to have
    /// come without columns, and `has_parquet` says whether numbered features came with some.
    pub fn columns_on(
        &self,
        (stored, chosen): (&Self, Option<&str>),
        (may_have_tables, has_parquet): (bool, bool),
    ) -> Option<ModelColumns> {
        let has_tables = has_parquet || (may_have_tables && stored.was_text(chosen));
        let mut own = ModelColumns::of(self, has_tables);
        // A column that is not given means the stored one, unless that only came from the other
        // job's parent, and made no difference.
        for (own, name, usual) in [
            (&mut own.label, &stored.label_column, DEFAULT_LABEL_COLUMN),
            (&mut own.weight, &stored.weight_column, ""),
            (&mut own.indices, &stored.indices_column, "indices"),
            (&mut own.values, &stored.values_column, "values"),
        ] {
            let is_kept = |name: &String| !stored.remembered || (has_tables && name != usual);
            *own = own.take().or(name.clone().filter(is_kept));
        }
        let names = [&own.label, &own.weight, &own.indices, &own.values];
        own.are_named |= names.iter().any(|it| it.is_some())
            || !stored.has_default_features()
            || (stored.has_feature_columns() && !stored.remembered);
        (own != ModelColumns::of(stored, has_tables)).then_some(own)
    }

    /// Whether a table's features would come from its column `text` alone.
    fn has_default_features(&self) -> bool {
        self.text_names() == [DEFAULT_TEXT_COLUMN]
            && self.category_columns.is_empty()
            && self.number_columns.is_empty()
            && self.vector_columns.is_empty()
    }

    /// Whether data that was read with these options, and then with the features `chosen`, was text.
    fn was_text(&self, chosen: Option<&str>) -> bool {
        chosen.is_some() || self.text_flag().is_some() || self.has_feature_columns()
    }

    /// Returns the flag of an option with which these options would read the data otherwise than it
    /// was read, if there is one. It was read with `stored`, and then with the features `chosen`
    /// (see `ReadReport::chosen_features`).
    ///
    /// An option that is not given means the stored one. But a warm start has
    /// [inherited](Self::inheriting) its parent's options, so there it means the default.
    pub fn difference_from(
        &self,
        stored: &Self,
        chosen: Option<&str>,
        is_warm_start: bool,
    ) -> Option<&'static str> {
        let is_text = stored.was_text(chosen);
        let stored = &chosen.map_or_else(|| stored.clone(), |flags| stored.with_flags(flags));
        let has_terms = stored.reads_text() || !stored.category_columns.is_empty();
        let inherits_limits = is_warm_start && has_terms;
        let has_other_features = |name: &String| {
            self.features_of(name).is_some_and(|wanted| stored.features_of(name) != Some(wanted))
        };
        // As on files, features that are given leave neither the rule nor the joining to be chosen.
        let fixes_terms = is_warm_start || (chosen.is_some() && self.text_flag().is_some());
        let other_text = stored.text_names().into_iter().find(has_other_features);
        let text_flag = match other_text {
            Some(name) if self.text_features.contains_key(&name) => Some("--text-features"),
            Some(_) => self.text_flag(),
            None => self.text_flag().filter(|_| !stored.reads_text() && !is_warm_start),
        };
        let skipped_by = |options: &Self| {
            BTreeSet::from_iter(
                options.skip_labels.iter().map(|it| stored.label_map.apply(it).to_owned()),
            )
        };
        let differences = [
            ("--format", self.format != Format::Auto && self.format != stored.format),
            (
                "--table-version",
                self.table_version.is_some() && self.table_version != stored.table_version,
            ),
            (
                "--min-count",
                (self.min_count.is_some() || inherits_limits)
                    && self.least_rows(is_text) != stored.least_rows(is_text),
            ),
            (
                "--max-features",
                (self.max_features.is_some() || inherits_limits)
                    && self.most_terms(true) != stored.most_terms(true),
            ),
            (
                "--terms",
                (self.terms.is_some() || fixes_terms)
                    && is_text
                    && stored.reads_text()
                    && self.term_rule() != stored.term_rule(),
            ),
            (
                "--join-text",
                (!self.joined_texts.is_empty() || fixes_terms)
                    && self.joined_texts != stored.joined_texts,
            ),
            ("--max-bad-rows", self.max_bad_rows.is_some_and(|it| it != stored.bad_row_limit())),
            (
                "--missing-label",
                (is_warm_start || !self.missing_labels.is_empty())
                    && self.missing_labels != stored.missing_labels,
            ),
            (
                "--skip-label",
                (is_warm_start || !self.skip_labels.is_empty())
                    && skipped_by(self) != skipped_by(stored),
            ),
            (
                "--test-split",
                (is_warm_start || self.test_split.is_some())
                    && self.test_split != stored.test_split,
            ),
            (
                "--label-map",
                (is_warm_start || !self.label_map.is_empty()) && self.label_map != stored.label_map,
            ),
            ("--label-names", self.label_names.is_some() && self.label_names != stored.label_names),
            (
                "--label-names, whose file has changed or cannot be compared,",
                self.label_names.is_some()
                    && self.label_names_hash.is_none_or(|it| Some(it) != stored.label_names_hash),
            ),
            ("--copies", self.copies.is_some() && self.copies != stored.copies),
            ("--first-label", self.first_label && !stored.first_label),
            ("--same-indices", self.same_indices && !stored.same_indices && is_text),
        ];
        // Columns that a parent has passed on do not apply to LIBSVM. They do to numbered features in
        // Parquet, which only the caller can tell from it.
        let has_columns = !self.remembered || is_text || stored.column_flag().is_some();
        let column_flag = self.other_columns_than(stored, is_warm_start).filter(|_| has_columns);
        column_flag.or(text_flag).or(first_flag(differences))
    }

    /// The flag of columns that these options mean, and that are not those that `stored` reads.
    pub fn other_columns_than(&self, stored: &Self, is_warm_start: bool) -> Option<&'static str> {
        // As on files, naming any column of features leaves out all that are not named.
        let is_whole_list = is_warm_start || self.has_feature_columns();
        let differ = |ours: &[String], theirs: &[String]| {
            is_whole_list && BTreeSet::from_iter(ours) != BTreeSet::from_iter(theirs)
        };
        let is_other = |ours: &Option<String>, theirs: &Option<String>, usual: &str| {
            let ours = ours.as_deref().or(is_warm_start.then_some(usual));
            ours.is_some_and(|name| name != theirs.as_deref().unwrap_or(usual))
        };
        first_flag([
            (
                "--label-column",
                is_other(&self.label_column, &stored.label_column, Self::default().label_name()),
            ),
            ("--weight-column", is_other(&self.weight_column, &stored.weight_column, "")),
            ("--group-column", is_other(&self.group_column, &stored.group_column, "")),
            ("--text-column", differ(&self.text_names(), &stored.text_names())),
            ("--category-column", differ(&self.category_columns, &stored.category_columns)),
            ("--number-column", differ(&self.number_columns, &stored.number_columns)),
            ("--vector-column", differ(&self.vector_columns, &stored.vector_columns)),
            ("--indices-column", is_other(&self.indices_column, &stored.indices_column, "indices")),
            ("--values-column", is_other(&self.values_column, &stored.values_column, "values")),
        ])
    }
}

fn first_flag<const N: usize>(flags: [(&'static str, bool); N]) -> Option<&'static str> {
    flags.into_iter().find(|&(_, differs)| differs).map(|(flag, _)| flag)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const CHOSEN: Option<&str> = Some("--ngrams 2 --char-ngrams 2-4");

    fn options(keys: Value) -> ReadOptions {
        serde_json::from_value(keys).unwrap()
    }

    #[test]
    fn options_that_are_in_effect_may_be_written_out() {
        let of_default = |keys| options(keys).difference_from(&options(json!({})), CHOSEN, false);
        for same in [
            json!({}),
            json!({"ngrams": 2, "char_ngrams": "2-4"}),
            json!({"text_features": {"text": "words:2,chars:2-4"}}),
            json!({"min_count": 2, "max_bad_rows": 0, "label_column": "label", "text_column": "text"}),
        ] {
            assert_eq!(of_default(same.clone()), None, "{same}");
        }
        assert_eq!(of_default(json!({"ngrams": 2})), Some("--ngrams"));
        assert_eq!(of_default(json!({"min_count": 1})), Some("--min-count"));
        assert_eq!(of_default(json!({"text_column": "title"})), Some("--text-column"));

        let stored = options(json!({"text_column": ["a", "b"]}));
        let chosen = Some("--text-features a=words:2,chars:2-4 --text-features b=words:2");
        let with = |column: &str| {
            let keys = json!({"text_column": ["b", "a"], "text_features": {column: "words:2"}});
            options(keys).difference_from(&stored, chosen, false)
        };
        assert_eq!([with("a"), with("b")], [Some("--text-features"), None]);
    }

    #[test]
    fn a_column_that_is_left_out_is_not_read_all_the_same() {
        let stored = options(json!({"text_column": "a", "category_column": "b"}));
        let with = |keys| options(keys).difference_from(&stored, CHOSEN, false);
        assert_eq!(with(json!({"text_column": "a"})), Some("--category-column"));
        assert_eq!(with(json!({"category_column": "b"})), Some("--text-column"));
        assert_eq!(with(json!({"text_column": "a", "category_column": "b"})), None);
        assert_eq!(with(json!({})), None);

        let child = ReadOptions::default().inheriting(&options(json!({})).for_model(true));
        for (stored, flag) in [
            (json!({"weight_column": "w"}), Some("--weight-column")),
            (json!({"label_column": "other"}), Some("--label-column")),
            (json!({"text_column": "text", "number_column": "n"}), Some("--number-column")),
            (json!({"text_column": "text", "label_column": "label"}), None),
        ] {
            assert_eq!(child.difference_from(&options(stored), CHOSEN, true), flag);
        }
    }

    #[test]
    fn a_warm_start_needs_data_with_its_parents_features() {
        let difference = |parent, stored, chosen| {
            let inherited = ReadOptions::default().inheriting(&options(parent).for_model(true));
            inherited.difference_from(&options(stored), chosen, true)
        };
        let usual = || json!({"ngrams": 2, "char_ngrams": "2-4"});
        assert_eq!(difference(usual(), json!({}), CHOSEN), None);
        assert_eq!(difference(usual(), usual(), None), None);
        assert_eq!(difference(json!({"ngrams": 2}), json!({}), CHOSEN), Some("--ngrams"));
        assert_eq!(difference(usual(), json!({"min_count": 5}), CHOSEN), Some("--min-count"));
        let wider = json!({"category_column": "a", "number_column": "b"});
        assert_eq!(
            difference(json!({"category_column": "a"}), wider, None),
            Some("--number-column")
        );
    }
}
