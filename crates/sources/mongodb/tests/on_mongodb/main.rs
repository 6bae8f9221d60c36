//! The connector against real servers. `scripts/test sources` installs them, and runs these.

mod connecting;
mod copies;
mod post_images;
mod runtime;
mod stream;
mod support;
mod troubles;
mod writes;
