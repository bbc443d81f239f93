//! The options that choose the n-grams of a text column, and how they are written.

use std::{fmt, str::FromStr};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

pub(super) const LONGEST_WORD_NGRAM: u32 = 5;
const LONGEST_CHAR_NGRAM: u32 = 8;
const LATIN: &str = ":latin";

/// How a text is cut into words, and how often a term counts in a row. `journal/default-terms.md` has
/// the measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TermRule {
    /// Punctuation makes words too. With runs of words, digits are cut from letters, and a text's
    /// first and last words are terms of their own. A term counts once in a row.
    #[default]
    Fine,
    /// A word is a run of letters and digits, and a term counts as often as it occurs. Every model
    /// of release 0.9.0 or earlier has this rule.
    Plain,
    /// Like [`Self::Fine`], but a term counts for more the earlier it is in its text.
    Early,
}

impl TermRule {
    /// Whether texts are cut as for [`Self::Fine`], and a term counts once in a row.
    pub fn is_fine(self) -> bool {
        self != Self::Plain
    }
}

impl fmt::Display for TermRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Fine => "fine",
            Self::Plain => "plain",
            Self::Early => "early",
        })
    }
}

impl FromStr for TermRule {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "fine" => Ok(Self::Fine),
            "plain" => Ok(Self::Plain),
            "early" => Ok(Self::Early),
            _ => Err(Error::bad_input("terms must be `fine`, `early` or `plain`")),
        }
    }
}

/// The lengths of the character n-grams that become features. It is written `2-4`, or just `3`,
/// and with `:latin` after that if the text is first spelt in Latin letters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CharNgrams {
    shortest: u32,
    longest: u32,
    is_latin: bool,
}

impl CharNgrams {
    /// Runs of `shortest` to `longest` characters.
    pub const fn new(shortest: u32, longest: u32) -> Self {
        Self { shortest, longest, is_latin: false }
    }

    /// The same lengths, in a text that is or is not first spelt in Latin letters.
    #[must_use]
    pub const fn with_latin(self, is_latin: bool) -> Self {
        Self { is_latin, ..self }
    }

    /// Whether the text is first spelt in Latin letters.
    pub fn is_latin(self) -> bool {
        self.is_latin
    }

    /// Each length of run, in characters.
    pub fn lengths(self) -> std::ops::RangeInclusive<usize> {
        self.shortest as usize..=self.longest as usize
    }
}

impl FromStr for CharNgrams {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (text, is_latin) = text.strip_suffix(LATIN).map_or((text, false), |it| (it, true));
        let (shortest, longest) = text.split_once('-').unwrap_or((text, text));
        match (shortest.parse(), longest.parse()) {
            (Ok(shortest @ 1..), Ok(longest @ ..=LONGEST_CHAR_NGRAM)) if shortest <= longest => {
                Ok(Self { shortest, longest, is_latin })
            }
            _ => Err(Error::bad_input(format!(
                "char_ngrams must be a range of lengths like 2-4 or 2-4{LATIN}, within \
                 1-{LONGEST_CHAR_NGRAM}"
            ))),
        }
    }
}

impl fmt::Display for CharNgrams {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}{}", self.shortest, self.longest, if self.is_latin { LATIN } else { "" })
    }
}

impl TryFrom<String> for CharNgrams {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<CharNgrams> for String {
    fn from(lengths: CharNgrams) -> Self {
        lengths.to_string()
    }
}

/// The features of one text column. It is written `words:2`, `chars:2-4` or `words:2,chars:2-4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TextFeatures {
    /// The longest word n-gram, or 0 for no words.
    pub ngrams: u32,
    /// The lengths of the character n-grams, if there are any.
    pub char_ngrams: Option<CharNgrams>,
}

impl TextFeatures {
    /// The features with which a column is first read, if its features are to be chosen from the
    /// data.
    pub const PROVISIONAL: Self = Self { ngrams: 2, char_ngrams: None };
}

impl FromStr for TextFeatures {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let malformed = || {
            Error::bad_input(format!(
                "`{text}` does not name text features; write words:2, chars:2-4 or \
                 words:2,chars:2-4, with from 1 to {LONGEST_WORD_NGRAM} words"
            ))
        };
        let mut features = Self { ngrams: 0, char_ngrams: None };
        for part in text.split(',') {
            match part.split_once(':') {
                Some(("words", count)) if features.ngrams == 0 => {
                    let count =
                        count.parse().ok().filter(|it| (1..=LONGEST_WORD_NGRAM).contains(it));
                    features.ngrams = count.ok_or_else(malformed)?;
                }
                Some(("chars", lengths)) if features.char_ngrams.is_none() => {
                    features.char_ngrams = Some(lengths.parse()?);
                }
                _ => return Err(malformed()),
            }
        }
        Ok(features)
    }
}

impl fmt::Display for TextFeatures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = (self.ngrams > 0).then(|| format!("words:{}", self.ngrams));
        let characters = self.char_ngrams.map(|lengths| format!("chars:{lengths}"));
        f.write_str(&Vec::from_iter(words.into_iter().chain(characters)).join(","))
    }
}

impl TryFrom<String> for TextFeatures {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<TextFeatures> for String {
    fn from(features: TextFeatures) -> Self {
        features.to_string()
    }
}
