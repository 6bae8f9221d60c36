//! Damage to scratch files, which have no names to open them by.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Flips a bit at this offset of each nameless file that this process has open in the directory. There must be one.
pub fn damage_nameless_files(directory: &Path, offset: u64) {
    let is_nameless = |target: &Path| target.parent() == Some(directory) && !target.exists();
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    let links = Vec::from_iter(open.filter(|link| link.read_link().is_ok_and(|target| is_nameless(&target))));
    assert!(!links.is_empty(), "no nameless file is open in {}", directory.display());
    for link in links {
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(link).unwrap(), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 8], offset).unwrap();
    }
}
