//! A query gives the rows and values that its source would, or is refused. Each real source is the judge.
//!
//! `random` draws queries over every type of column. The other tests have the forms that were chosen by hand.

mod collations;
mod copied;
mod groups;
mod in_service;
mod lookalikes;
mod mongodb;
mod mysql;
mod postgres;
mod random;
mod rare_types;
mod service;
mod spellings;

/// The items of a list that is separated by `;`.
fn items(list: &str) -> Vec<&str> {
    list.split(';').map(str::trim).filter(|it| !it.is_empty()).collect()
}
