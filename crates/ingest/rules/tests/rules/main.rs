//! The crate from outside: configs go in as text, and rows come out as a tablet would get them.

mod against_powersync;
mod against_sqlite;
mod buckets;
mod denials;
mod documents;
mod editions;
mod expressions;
mod fingerprints;
mod generate;
mod joins;
mod large_rows;
mod nulls;
mod planner;
mod refusals;
mod repeats;
mod review;
mod rivals;
mod robustness;
mod seals;
mod streams;
mod time;
mod trees;
mod typed;
mod upgrade;
mod wildcards;
mod world;
