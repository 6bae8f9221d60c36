//! Keeps circles of imports out from between the crate's stages.

use std::fs;
use std::path::Path;

/// The stages as the crate's documentation lists them.
fn stages(root: &str) -> Vec<&str> {
    root.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// The files of a module, without their comments and unit tests.
fn code_of(module: &Path) -> String {
    if module.is_dir() {
        return fs::read_dir(module).unwrap().map(|it| code_of(&it.unwrap().path())).collect();
    }
    let text = fs::read_to_string(module.with_extension("rs")).unwrap();
    let lines = text.lines().take_while(|it| *it != "#[cfg(test)]");
    lines.filter(|it| !it.trim_start().starts_with("//")).flat_map(|it| [it, "\n"]).collect()
}

#[test]
fn a_stage_imports_only_earlier_ones() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = fs::read_to_string(src.join("lib.rs")).unwrap();
    let stages = stages(&root);
    let modules = Vec::from_iter(root.lines().filter_map(|it| it.strip_prefix("mod ")?.strip_suffix(';')));
    assert!(
        !modules.is_empty() && modules.iter().all(|it| stages.contains(it)),
        "lib.rs must list {modules:?}"
    );

    let exports = Vec::from_iter(root.split("\npub use ").skip(1));
    let rank = |name: &str| {
        let exporter = exports.iter().find(|it| words(it).any(|word| word == name));
        let stage = if stages.contains(&name) { name } else { words(exporter?).next()? };
        stages.iter().position(|it| *it == stage)
    };
    for (own, stage) in stages.iter().enumerate() {
        for path in code_of(&src.join(stage)).split("crate::").skip(1) {
            let end = if path.starts_with('{') { path.find('}') } else { path.find([':', ';', '(', ' ']) };
            for name in words(&path[..end.unwrap()]) {
                assert!(
                    rank(name).is_none_or(|it| it <= own),
                    "`{stage}` imports `{name}`, of a later stage"
                );
            }
        }
    }
}
