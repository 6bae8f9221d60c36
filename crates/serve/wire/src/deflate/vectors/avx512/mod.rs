//! The passes for processors with AVX-512 VBMI2.

mod matches;
mod write;

pub use self::matches::Matcher;
