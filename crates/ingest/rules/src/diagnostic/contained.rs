//! The compiler changes nothing outside itself, so a bug in it need only refuse the config that met it.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use super::{Diagnostic, Place, Severity};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread will become an error of a config. A panic hook must then let it unwind.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs work that has no effect but its result.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Result<T, Diagnostic> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    outcome.map_err(|panic| {
        let said =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Diagnostic {
            severity: Severity::Error,
            message: format!("this config meets a bug in bucketsync: {}", said.unwrap_or("a panic")),
            fix: "write the query that was changed last in another way, and report the bug".into(),
            place: Place { line: 1, column: 1, bytes: 0..0 },
        }
    })
}
