//! The connector against real servers. `scripts/test sources` installs them, and runs these.

mod connecting;
mod copies;
mod stream;
mod support;
