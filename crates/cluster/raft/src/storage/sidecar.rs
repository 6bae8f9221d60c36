//! Small files beside the log, each one checksummed value. Losing one does no harm to consensus.

use std::io;
use std::sync::Arc;

use bucketsync_disk::{Dir, frame};
use bucketsync_transport::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::host::Workers;

#[derive(Clone)]
pub struct Sidecar {
    pub dir: Dir,
    pub name: &'static str,
    pub workers: Arc<dyn Workers>,
}

impl Sidecar {
    /// Blocks. `None` if the file is missing or damaged.
    pub fn load<T: DeserializeOwned>(&self) -> Option<T> {
        let bytes = self.dir.read(self.name).ok()??;
        codec::read(frame::split(&bytes).ok()?.0).ok()
    }

    pub async fn store(&self, value: &impl Serialize) -> io::Result<()> {
        let (dir, name, mut bytes) = (self.dir.clone(), self.name, Vec::new());
        frame::append(&mut bytes, |out| codec::write(value, out))?;
        self.workers.run(move || Ok(dir.replace(name, &bytes)?)).await
    }
}
