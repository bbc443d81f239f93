//! The options that a job chooses from its texts: which are still open, how a choice is printed, and how it
//! is taken from an earlier model.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Error, Result};

use super::{ReadOptions, TermRule, TextFeatures};

impl ReadOptions {
    /// Whether the features of some text column are to be chosen from the data.
    pub fn chooses_features(&self) -> bool {
        self.text_names().iter().any(|name| self.features_of(name).is_none())
    }

    /// Returns these options with the given text features, which must cover every text column.
    pub fn with_chosen_features(&self, by_column: BTreeMap<String, TextFeatures>) -> Self {
        let options = Self { features_were_chosen: true, ..self.clone() };
        match by_column.values().next() {
            Some(&first) if by_column.values().all(|&features| features == first) => Self {
                ngrams: Some(first.ngrams),
                char_ngrams: first.char_ngrams,
                text_features: BTreeMap::new(),
                ..options
            },
            _ => Self { text_features: by_column, ..options },
        }
    }

    /// The command-line flags that give every text column the terms that it has in these options.
    /// The result is empty if all are still to be chosen.
    pub fn text_feature_flags(&self) -> String {
        let by_column = self.text_features.iter();
        let by_column = by_column
            .map(|(name, it)| format!("--text-features {}", quoted(&format!("{name}={it}"))));
        let words = self.ngrams.map(|longest| format!("--ngrams {longest}"));
        let characters = self.char_ngrams.map(|lengths| format!("--char-ngrams {lengths}"));
        let rule = self.terms.filter(|&it| it != TermRule::Fine).map(|it| format!("--terms {it}"));
        let joined = self.joined_texts.iter().map(|name| format!("--join-text {}", quoted(name)));
        let kinds = words.into_iter().chain(characters).chain(by_column);
        Vec::from_iter(kinds.chain(rule).chain(joined)).join(" ")
    }

    /// Returns these options with the terms that the [`flags`](Self::text_feature_flags) of a choice state.
    pub(super) fn with_flags(&self, flags: &str) -> Self {
        let (mut options, words) = (self.clone(), shlex::split(flags).unwrap_or_default());
        options.joined_texts.clear();
        for [flag, value] in words.as_chunks().0 {
            match &**flag {
                "--ngrams" => options.ngrams = value.parse().ok(),
                "--char-ngrams" => options.char_ngrams = value.parse().ok(),
                "--terms" => options.terms = value.parse().ok(),
                "--join-text" => options.joined_texts.push(value.clone()),
                _ => options.text_features.extend(
                    value.rsplit_once('=').and_then(|it| Some((it.0.into(), it.1.parse().ok()?))),
                ),
            }
        }
        options
    }

    /// Takes the terms of the texts from the options of an `earlier` model, as far as none are given.
    pub fn inherit_terms(&mut self, earlier: &Self) {
        if !(self.reads_text() && earlier.reads_text()) {
            return;
        }
        let names = self.text_names();
        self.terms = self.terms.or(earlier.terms);
        let kept = earlier.joined_texts.iter().filter(|name| names.contains(name));
        let added = names.iter().filter(|name| !earlier.joined_texts.contains(name));
        let may_join = self.joined_texts.is_empty() && self.text_features.is_empty();
        if may_join && names.len() > 1 && kept.clone().next().is_some() {
            self.joined_texts = kept.chain(BTreeSet::from_iter(added)).cloned().collect();
        }
        if self.ngrams.is_none() && self.char_ngrams.is_none() && self.joined_texts.is_empty() {
            for (name, &features) in earlier.text_features.iter().filter(|it| names.contains(it.0))
            {
                self.text_features.entry(name.clone()).or_insert(features);
            }
        }
        self.ngrams = self.ngrams.or(earlier.ngrams);
        self.char_ngrams = self.char_ngrams.or(earlier.char_ngrams);
    }

    pub(super) fn validate_joined_texts(&self) -> Result<()> {
        let (joined, texts) = (&self.joined_texts, &self.text_columns);
        let are_all = joined.len() == texts.len() && texts.iter().all(|it| joined.contains(it));
        let problem = match joined.len() {
            0 => return Ok(()),
            2.. if are_all && self.text_features.is_empty() => return Ok(()),
            2.. if are_all => {
                "--join-text makes one text, so give --ngrams or --char-ngrams in place of \
                 --text-features"
            }
            _ => "--join-text must name each --text-column once, and there must be two or more",
        };
        Err(Error::bad_input(problem))
    }
}

/// The text as one word of a shell's command.
fn quoted(text: &str) -> String {
    match text.chars().all(|it| it.is_alphanumeric() || "=:,-_.".contains(it)) {
        true => text.to_owned(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn options(keys: Value) -> ReadOptions {
        serde_json::from_value(keys).unwrap()
    }

    #[test]
    fn the_flags_of_a_choice_give_it_again() {
        for choice in [
            json!({"ngrams": 0, "char_ngrams": "2-4:latin", "terms": "plain"}),
            json!({"ngrams": 2, "terms": "early", "join_text": ["it's b", "a"]}),
            json!({"text_features": {"a = b": "words:2,chars:3-3:latin", "c": "words:2"}}),
        ] {
            let choice = options(choice);
            assert_eq!(ReadOptions::default().with_flags(&choice.text_feature_flags()), choice);
        }
    }

    #[test]
    fn texts_stay_joined_in_their_order_when_columns_come_and_go() {
        let earlier = options(json!({"text_column": ["a", "b"], "join_text": ["b", "a"]}));
        for (columns, joined) in [
            (json!(["a", "b"]), &["b", "a"][..]),
            (json!(["d", "c", "a"]), &["a", "c", "d"]),
            (json!("a"), &[]),
            (json!(["c", "d"]), &[]),
        ] {
            let mut later = options(json!({"text_column": columns}));
            later.inherit_terms(&earlier);
            assert_eq!(later.joined_texts, joined);
            later.validate().unwrap();
        }
        assert!(options(json!({"text_column": ["a", "b"], "join_text": "a"})).validate().is_err());
    }
}
