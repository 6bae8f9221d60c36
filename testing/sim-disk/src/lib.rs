//! A disk in memory that keeps only what POSIX promises: after a power cut, any subset of the unsynced changes
//! may be left, and a write may be torn.

mod file;
mod folder;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bucketsync_disk::{Dir, DirHandle, Disk, FileHandle, Mode};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::file::{Change, Contents};
use crate::folder::{Folder, Inode, Relink, Shared};

#[derive(Default)]
struct Health {
    /// Changes and syncs that will succeed before all fail.
    fuse: Option<u32>,
    has_failed: bool,
    free_bytes: Option<u64>,
    /// What the running node reads may differ from what a restart would find.
    has_hidden_damage: bool,
}

#[derive(Clone, Default)]
pub struct SimDisk {
    root: Shared<Folder>,
    health: Shared<Health>,
}

impl SimDisk {
    pub fn root(&self) -> Dir {
        Dir::on(Arc::new(self.clone()), "")
    }

    /// A separate disk that holds what a reader of this one would see now.
    pub fn copy(&self) -> Self {
        Self { root: Arc::new(self.root.lock().copy().into()), health: Arc::default() }
    }

    /// After `operations` more changes or syncs, all of them fail until `mend`.
    pub fn fail_after(&self, operations: u32) {
        self.health.lock().fuse = Some(operations);
    }

    /// It only says so, and takes any write.
    pub fn set_free_bytes(&self, bytes: u64) {
        self.health.lock().free_bytes = Some(bytes);
    }

    pub fn has_failed(&self) -> bool {
        self.health.lock().has_failed
    }

    pub fn mend(&self) {
        let mut health = self.health.lock();
        (health.fuse, health.has_failed) = (None, false);
    }

    pub fn has_hidden_damage(&self) -> bool {
        self.health.lock().has_hidden_damage
    }

    pub fn flip_a_bit(&self, rng: &mut SmallRng) {
        self.health.lock().has_hidden_damage = true;
        if let Some(file) = self.root.lock().files().into_iter().choose(rng) {
            file.lock().flip_a_bit(rng);
        }
    }

    pub fn cut_power(&self, rng: &mut SmallRng) {
        self.root.lock().cut_power(rng);
        self.health.lock().has_hidden_damage = false;
    }

    /// Counts one change or sync against the fuse.
    fn check(&self) -> io::Result<()> {
        let mut health = self.health.lock();
        health.has_failed |= health.fuse == Some(0);
        health.fuse = health.fuse.map(|left| left.saturating_sub(1));
        if health.has_failed { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn folder(&self, path: &Path) -> io::Result<Shared<Folder>> {
        path.iter().try_fold(self.root.clone(), |folder, name| {
            match folder.lock().cached.get(&*name.to_string_lossy()) {
                Some(Inode::Folder(inner)) => Ok(inner.clone()),
                Some(Inode::File(_)) => Err(ErrorKind::NotADirectory.into()),
                None => Err(ErrorKind::NotFound.into()),
            }
        })
    }

    /// The folder that holds `path`, its name there, and what has that name.
    fn locate(&self, path: &Path) -> io::Result<(Shared<Folder>, String, Option<Inode>)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        let (folder, name) = (self.folder(parent)?, name.to_string_lossy().into_owned());
        let inode = folder.lock().cached.get(&name).cloned();
        Ok((folder, name, inode))
    }

    fn change(&self, folder: &Shared<Folder>, change: Relink) -> io::Result<()> {
        self.check().map(|()| folder.lock().change(change))
    }
}

impl Disk for SimDisk {
    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        Ok(self.folder(dir)?.lock().cached.keys().cloned().collect())
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let (parent, name, None) = self.locate(dir)? else { return Err(ErrorKind::AlreadyExists.into()) };
        self.change(&parent, vec![(name, Some(Inode::Folder(Arc::default())))])
    }

    fn open_dir(&self, dir: &Path) -> io::Result<Box<dyn DirHandle>> {
        Ok(Box::new(Open { disk: self.clone(), inode: self.folder(dir)? }))
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        let inside = self.folder(dir)?.lock().cached.clone();
        inside.into_iter().try_for_each(|(name, inode)| match inode {
            Inode::File(_) => self.remove(&dir.join(name)),
            Inode::Folder(_) => self.remove_dir(&dir.join(name)),
        })?;
        self.remove(dir)
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn FileHandle>> {
        let (folder, name, found) = self.locate(path)?;
        let inode = match (found, mode) {
            (Some(_), Mode::New) => return Err(ErrorKind::AlreadyExists.into()),
            (Some(Inode::Folder(_)), _) => return Err(ErrorKind::IsADirectory.into()),
            (Some(Inode::File(inode)), _) => inode,
            (None, Mode::Read) => return Err(ErrorKind::NotFound.into()),
            (None, _) => {
                let inode = Shared::<Contents>::default();
                self.change(&folder, vec![(name, Some(Inode::File(inode.clone())))])?;
                inode
            }
        };
        Ok(Box::new(Open { disk: self.clone(), inode }))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let (folder, name, Some(_)) = self.locate(path)? else { return Err(ErrorKind::NotFound.into()) };
        self.change(&folder, vec![(name, None)])
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        assert_eq!(from.parent(), to.parent(), "a rename stays in its directory");
        let (folder, from, Some(inode)) = self.locate(from)? else { return Err(ErrorKind::NotFound.into()) };
        let (_, to, replaced) = self.locate(to)?;
        if matches!(replaced, Some(Inode::Folder(replaced)) if !replaced.lock().cached.is_empty()) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.change(&folder, vec![(from, None), (to, Some(inode))])
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(if self.has_failed() { 0 } else { self.health.lock().free_bytes.unwrap_or(1 << 40) })
    }

    /// Threads would make the order of syncs differ from run to run.
    fn queue_depth(&self) -> usize {
        1
    }
}

struct Open<T> {
    disk: SimDisk,
    inode: Shared<T>,
}

impl DirHandle for Open<Folder> {
    fn sync(&self) -> io::Result<()> {
        self.disk.check().map(|()| self.inode.lock().sync())
    }
}

impl FileHandle for Open<Contents> {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let range = offset as usize..offset as usize + len;
        Ok(self.inode.lock().cached.get(range).ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    /// A third of all places are never cached.
    fn read_cached(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        self.read_at(offset, len).ok().filter(|_| !offset.is_multiple_of(3))
    }

    /// A write that fails still gets half way.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let result = self.disk.check();
        let written = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        self.inode.lock().change(Change::Write { offset: offset as usize, bytes: written.to_vec() });
        result
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.check().map(|()| self.inode.lock().change(Change::Truncate(size as usize)))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.truncate(size.max(self.size()?))
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.disk.check().inspect_err(|_| self.disk.health.lock().has_hidden_damage = true);
        self.inode.lock().sync(outcome)
    }
}
