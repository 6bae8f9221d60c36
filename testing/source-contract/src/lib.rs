//! What ingest promises on any source. Each source implements [`Subject`] in `tests/contract`, and calls [`contract!`].
//!
//! The real ingest runs against the real source, with a log in memory. Every checkpoint must have the rows of one of the
//! source's commits, and no earlier one than the last checkpoint had.

mod history;
mod leader;
mod log;
mod model;
pub mod promises;
mod subject;

pub use leader::{Leader, PATIENCE};
pub use log::Disks;
pub use model::{Model, Published};
pub use subject::{Migration, Row, Subject, Write};

/// Makes a test of each promise. `$start` is an expression for a new [`Subject`], and may await. Any attributes before it,
/// such as `#[ignore]`, go on each test.
#[macro_export]
macro_rules! contract {
    ($(#[$attribute:meta])* start: $start:expr) => {
        $crate::contract!(@each [$(#[$attribute])*] $start;
            a_first_copy_under_writes_is_exact_and_transactions_are_whole
            a_new_leader_goes_on_from_any_entry
            a_deploy_adds_a_table_that_is_being_written
            migrations_never_show_a_state_that_the_source_did_not_have
            a_table_that_came_and_went_while_no_leader_read_is_not_overlooked
            lost_changes_are_repaired_by_their_differences
            a_restored_source_is_followed_back
            a_restore_that_loses_only_our_own_writes_needs_nobody
            a_restore_to_just_before_an_unfinished_transaction_needs_nobody
            drawn_disasters_take_no_published_commit_back_unasked
            a_cold_start_from_old_disks_uses_no_id_twice
            another_database_is_read_only_once_it_is_adopted
            operators_can_validate_explain_verify_and_tear_down
        );
    };
    (@each $attributes:tt $start:expr; $($name:ident)*) => {
        $($crate::contract!(@one $attributes $start; $name);)*
    };
    (@one [$($attribute:tt)*] $start:expr; $name:ident) => {
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        $($attribute)*
        async fn $name() {
            $crate::promises::$name(async || $start).await;
        }
    };
}
