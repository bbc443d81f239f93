//! A list that holds millions of short strings without an allocation for each.

use serde::{Deserialize, Serialize};

/// A list of strings, stored end to end.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Names {
    joined: String,
    ends: Vec<usize>,
}

/// The fields of [`Names`] as they were deserialized, before they have been checked.
#[derive(Deserialize)]
struct Unchecked {
    joined: String,
    ends: Vec<usize>,
}

impl TryFrom<Unchecked> for Names {
    type Error = &'static str;

    fn try_from(Unchecked { joined, ends }: Unchecked) -> Result<Self, Self::Error> {
        let sound = ends.is_sorted() && ends.iter().all(|&end| joined.is_char_boundary(end));
        sound.then_some(Self { joined, ends }).ok_or("the offsets of the names are not valid")
    }
}

impl Names {
    /// The number of names.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are no names.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds a name at the end.
    pub fn push(&mut self, name: &str) {
        self.joined.push_str(name);
        self.ends.push(self.joined.len());
    }

    /// Frees the room for more names.
    pub fn shrink_to_fit(&mut self) {
        self.joined.shrink_to_fit();
        self.ends.shrink_to_fit();
    }

    /// The name at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.joined[start..self.ends[index]]
    }

    /// The names, in order.
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// The memory that the list has allocated.
    pub fn memory_bytes(&self) -> usize {
        self.joined.len() + self.ends.len() * size_of::<usize>()
    }
}

impl<'a> FromIterator<&'a str> for Names {
    fn from_iter<I: IntoIterator<Item = &'a str>>(names: I) -> Self {
        let mut all = Self::default();
        names.into_iter().for_each(|name| all.push(name));
        all
    }
}
