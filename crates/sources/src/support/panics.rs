//! Keeps a library's panic on a damaged file from ending the program.

use std::{cell, panic, sync::Once};

use rotamax_base::Error;

/// Runs `read`, and turns a panic in it into an error. The `parquet` crate panics on some damaged
/// files. That is bad input and not a bug, so the program's panic hook, which would print a trace
/// or end a node, is not called.
pub(crate) fn guarded<T, E: From<Error>>(read: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    thread_local!(static GUARDED: cell::Cell<bool> = const { cell::Cell::new(false) });
    static WRAP_HOOK: Once = Once::new();
    WRAP_HOOK.call_once(|| {
        let hook = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !GUARDED.get() {
                hook(panic);
            }
        }));
    });
    let was_guarded = GUARDED.replace(true);
    let result = panic::catch_unwind(panic::AssertUnwindSafe(read));
    GUARDED.set(was_guarded);
    result.unwrap_or_else(|_| Err(Error::bad_input("the Parquet data is damaged").into()))
}
