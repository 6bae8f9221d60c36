//! Lists every word of this crate's source that could name a function or a catalog relation, so that validation
//! checks the role's right to exactly what our SQL uses, and cannot fall behind it. A word that names nothing in
//! `pg_catalog` does no harm.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src");
    let mut words = BTreeSet::new();
    collect(Path::new("src"), &mut words)?;
    let out = env::var_os("OUT_DIR").expect("cargo sets it");
    fs::write(Path::new(&out).join("sql_names"), Vec::from_iter(words).join(","))
}

fn collect(path: &Path, words: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| collect(&entry?.path(), words));
    }
    let text = String::from_utf8_lossy(&fs::read(path)?).into_owned();
    let code =
        text.lines().filter(|line| !["//", "--"].iter().any(|mark| line.trim_start().starts_with(mark)));
    let ends_word = |char: char| !char.is_ascii_alphanumeric() && char != '_';
    for piece in code.flat_map(|line| line.split_inclusive(ends_word)) {
        let word = piece.trim_end_matches(ends_word);
        if word.starts_with("pg_") || (!word.is_empty() && piece.ends_with('(')) {
            words.insert(word.to_owned());
        }
    }
    Ok(())
}
