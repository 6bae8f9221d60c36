//! The crate from outside: configs go in as text, and rows come out as a tablet would get them.

mod buckets;
mod expressions;
mod fingerprints;
mod refusals;
mod streams;
mod world;
