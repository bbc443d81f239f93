//! Lets a writer act at the moment when its model is put in place.

use rotamax_base::Result;

/// What a writer has done just before its model is put in place, and just after.
#[derive(Clone, Copy)]
pub(super) struct Commit<'a> {
    /// Is asked last of all whether the model may still be put in place, and stops that with an error. A model that
    /// another writer puts there after the answer is not replaced without asking again.
    pub last_check: &'a dyn Fn() -> Result<()>,
    /// Is called before the former model is cleared away. The commit may still fail.
    pub when_in_place: &'a dyn Fn(),
}

impl Commit<'_> {
    pub const PLAIN: Self = Self { last_check: &|| Ok(()), when_in_place: &|| () };
}
