//! Reads `service.yaml`, in the format of PowerSync Service, into checked [`Config`] values.
//!
//! No key is passed over in silence: one that is unknown or has no effect here gets a notice, and a slip in a key that
//! guards access is an error. A [`Diagnostic`] names a line but never quotes it, because the file holds secrets.

mod diagnostic;
mod file;
mod load;
mod mongodb;
mod mysql;
mod node;
mod postgres;
mod reader;
mod resolve;
mod settings;
mod shape;
mod source;
mod unknown;

pub use diagnostic::{Diagnostic, Invalid};
pub use load::{Environment, Loaded, load, parse, read_text};
pub use settings::*;
