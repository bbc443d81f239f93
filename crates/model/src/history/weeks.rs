//! The order of weeks. It is the order in which the store has first heard of them, unless the names show that a week
//! was missed. A week's first entry records the decision.

use std::cmp::Ordering;

use rotamax_sources::compare_names;
use serde::{Deserialize, Serialize};

/// Where a week comes among those that the store has heard of before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WeekPlace {
    /// After all of them.
    Last,
    /// Just before this one, as it was missed.
    Before(String),
}

/// A week's name, cut into its numbers and the texts round them.
struct Name<'a> {
    /// The text before each number, and the one after the last.
    texts: Vec<&'a str>,
    numbers: Vec<&'a str>,
}

fn is_year(number: &str) -> bool {
    number.len() == 4 && number.starts_with("20")
}

impl<'a> Name<'a> {
    fn of(mut rest: &'a str) -> Self {
        let mut name = Self { texts: Vec::new(), numbers: Vec::new() };
        while let Some(start) = rest.find(|it: char| it.is_ascii_digit()) {
            let end = start + rest[start..].bytes().take_while(u8::is_ascii_digit).count();
            name.texts.push(&rest[..start]);
            name.numbers.push(&rest[start..end]);
            rest = &rest[end..];
        }
        name.texts.push(rest);
        name
    }

    /// Whether it has a date such as `06-02-2027`, which may start with the day or with the month.
    fn ends_a_date_with_its_year(&self) -> bool {
        (2..self.numbers.len()).any(|year| {
            let (first, separator) = (year - 2, self.texts[year]);
            let follows_a_year =
                first > 0 && is_year(self.numbers[first - 1]) && self.texts[first] == separator;
            is_year(self.numbers[year])
                && self.numbers[first..year].iter().all(|it| it.len() <= 2)
                && self.texts[year - 1] == separator
                && !follows_a_year
        })
    }

    /// Two names of one form have an order if they differ in one number, or only from a year on, as `2026-W52`
    /// and `2027-W01` do. `30-01-2027` and `06-02-2027` have none.
    fn order(&self, other: &Self) -> Option<Ordering> {
        let orders = self.numbers.iter().zip(&other.numbers).map(|(a, b)| compare_names(a, b));
        let mut differences = orders.enumerate().filter(|it| it.1.is_ne());
        let (first, order) = differences.next()?;
        let starts_with_year = self.numbers[..=first].iter().any(|it| is_year(it))
            && !self.ends_a_date_with_its_year();
        (differences.next().is_none() || starts_with_year).then_some(order)
    }
}

impl WeekPlace {
    /// A new week was missed if its name falls between two neighbours of its form. The search ends where the numbers
    /// have started again, as they do in a new year.
    pub(super) fn of(week: &str, weeks: &[&str]) -> Self {
        let name = Name::of(week);
        let others = weeks.iter().map(|&it| (it, Name::of(it)));
        let others = Vec::from_iter(others.filter(|it| it.1.texts == name.texts));
        let is_less = |a: &Name, b: &Name| a.order(b) == Some(Ordering::Less);
        let mut neighbours = others.windows(2).rev().take_while(|it| !is_less(&it[1].1, &it[0].1));
        let around = neighbours.find(|it| is_less(&it[0].1, &name) && is_less(&name, &it[1].1));
        around.map_or(Self::Last, |it| Self::Before(it[1].0.to_owned()))
    }

    /// What releases up to 0.12.0 decided, and did not record. They sorted names of any form, for as long as all were
    /// in order.
    pub(super) fn unrecorded(week: &str, weeks: &[&str]) -> Self {
        let are_sorted = weeks.is_sorted_by(|a, b| compare_names(a, b).is_lt());
        match weeks.iter().position(|it| compare_names(it, week).is_gt()) {
            Some(later @ 1..) if are_sorted => Self::Before(weeks[later].to_owned()),
            _ => Self::Last,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_week_was_missed_only_between_two_neighbours_of_its_own_form() {
        for (weeks, week, later) in [
            ("w-1 w-3", "w-2", Some("w-3")),
            ("w-8 mended w-11 w-12", "w-9", Some("w-11")),
            ("w-1/v2 w-3/v2", "w-2/v2", Some("w-3/v2")),
            ("2026-12-20 2027-01-03", "2026-12-27", Some("2027-01-03")),
            ("2026-W51 2027-W01", "2026-W52", Some("2027-W01")),
            (
                "2027/01/2027-01-23 2027/02/2027-02-06",
                "2027/01/2027-01-30",
                Some("2027/02/2027-02-06"),
            ),
            ("2027-01-23_2015 2027-02-06_2010", "2027-01-30_2003", Some("2027-02-06_2010")),
            ("2027/01/23 2027/02/06", "2027/01/30", Some("2027/02/06")),
            ("w-52 w-01 w-03", "w-02", Some("w-03")),
            ("/shop/w-1 /shop/w-2 w-2", "/shop/w-3", None),
            ("w-52 w-53", "w-01", None),
            ("w-10 w-20 w-01 w-09", "w-11", None),
            ("02-01-2027 09-01-2027 30-01-2027", "06-02-2027", None),
            ("/2027/02-01-2027 /2027/09-01-2027", "/2027/06-02-2027", None),
            ("april june", "july", None),
        ] {
            let expected = later.map_or(WeekPlace::Last, |it| WeekPlace::Before(it.into()));
            assert_eq!(WeekPlace::of(week, &Vec::from_iter(weeks.split(' '))), expected, "{week}");
        }
    }
}
