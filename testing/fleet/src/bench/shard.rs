//! One process's part of the fleet, and the file in which its tablets wait between commands.

use std::fs;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use bucketsync_client::Mode;
use serde::{Deserialize, Serialize};

use crate::{Device, Layout};

/// The last character is the format's version.
const MAGIC: &[u8] = b"bucketsync tablets 2";

/// Shard `i/n` has every `n`th tablet from `i`, so a crew is spread over many machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    index: u64,
    count: u64,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        text.split_once('/')
            .and_then(parse)
            .filter(|shard| shard.index < shard.count)
            .ok_or("expected i/n, with 0 <= i < n")
    }
}

impl Shard {
    pub fn first_of(count: u64) -> Self {
        Self { index: 0, count }
    }

    /// Tablets that have never synced. The first keeps rows, whatever the sample, so that every shard is judged.
    pub fn devices(self, layout: &Layout, sample: f64) -> Vec<Device> {
        let device = |number| match number == self.index {
            true => Device::new(layout, number, Mode::Full),
            false => Device::sampled(layout, number, sample),
        };
        (self.index..layout.tablets).step_by(self.count as usize).map(device).collect()
    }

    /// The tablets saved at `path`, or new ones if there is no such file.
    pub fn load(self, path: &Path, layout: &Layout, sample: f64) -> Result<Vec<Device>> {
        let load = || {
            let bytes = match fs::read(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(self.devices(layout, sample)),
                bytes => bytes?,
            };
            let bytes = bytes.strip_prefix(MAGIC).context("it is not a state file of this version")?;
            let (shard, saved_layout, devices): (Self, Layout, _) = postcard::from_bytes(bytes)?;
            ensure!(shard == self, "it holds shard {}/{}", shard.index, shard.count);
            ensure!(saved_layout == *layout, "it is from another database");
            Ok(devices)
        };
        load().with_context(|| format!("cannot read tablets from {}", path.display()))
    }

    /// Replaces the file in one step.
    pub fn save(self, path: &Path, layout: &Layout, devices: &[Device]) -> Result<()> {
        let save = || {
            let path = std::path::absolute(path)?;
            let file = tempfile::NamedTempFile::new_in(path.parent().context("it is not a file")?)?;
            let mut writer = BufWriter::new(file.as_file());
            writer.write_all(MAGIC)?;
            postcard::to_io(&(self, layout, devices), writer)?
                .into_inner()
                .map_err(|error| error.into_error())?;
            file.persist(path)?;
            anyhow::Ok(())
        };
        save().with_context(|| format!("cannot save tablets to {}", path.display()))
    }
}
