//! The manual's links lead somewhere, and it lists every page and every command.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Every file under `dir`, apart from hidden ones and what builds leave.
fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap).filter(|entry| {
        let name = entry.file_name().into_string().unwrap();
        !name.starts_with('.') && !["target", "dist", "node_modules"].contains(&name.as_str())
    });
    entries
        .flat_map(|it| if it.file_type().unwrap().is_dir() { files(&it.path()) } else { vec![it.path()] })
        .collect()
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "md")
}

fn links(markdown: &str) -> Vec<String> {
    let targets = Parser::new_ext(markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.to_string()),
        _ => None,
    });
    targets.filter(|it| !it.contains("://")).collect()
}

/// The headings' anchors, as GitHub spells them.
fn anchors(markdown: &str) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in Parser::new(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(words) | Event::Code(words) => text.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { from.to_owned() } else { from.with_file_name(path) };
    let has_anchor = || anchors(&fs::read_to_string(&target).unwrap()).iter().any(|it| it == anchor);
    target.exists() && (anchor.is_empty() || has_anchor())
}

/// The pages that a comment or a message names by their path from the repository's root.
fn pages_named_in(source: &str) -> Vec<String> {
    let words = source.split(|it: char| !it.is_alphanumeric() && !"/.#-".contains(it));
    let paths = words.map(|word| word.trim_start_matches("../").trim_end_matches('.'));
    paths
        .filter(|it| (it.starts_with("docs/") || it.starts_with("journal/")) && it.contains(".md"))
        .map(str::to_owned)
        .collect()
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_that_exist() {
    let (mut checked, mut broken) = (0, Vec::new());
    for file in files(&root()) {
        let Ok(text) = fs::read_to_string(&file) else { continue };
        let (from, targets) = match is_markdown(&file) {
            true => (file.clone(), links(&text)),
            false => (root().join("README.md"), pages_named_in(&text)),
        };
        checked += targets.len();
        let dead = targets.iter().filter(|link| !leads_somewhere(&from, link));
        broken.extend(dead.map(|link| format!("{}: {link}", file.display())));
    }
    assert!(checked > 100, "only {checked} links were found");
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn a_missing_page_or_heading_is_noticed() {
    let index = root().join("docs/README.md");
    assert!(leads_somewhere(&index, "configuration.md#replicationconnections"));
    assert!(!leads_somewhere(&index, "configuration.md#no-such-heading"));
    assert!(!leads_somewhere(&index, "no-such-page.md"));
}

#[test]
fn the_indexes_list_every_page_of_the_manual_and_the_journal() {
    for folder in ["docs", "journal"] {
        let index = root().join(folder).join("README.md");
        let links = links(&fs::read_to_string(&index).unwrap());
        let is_listed =
            |page: &PathBuf| *page == index || links.iter().any(|link| *page == index.with_file_name(link));
        let pages = files(&root().join(folder)).into_iter().filter(|it| is_markdown(it));
        assert_eq!(pages.filter(|it| !is_listed(it)).collect::<Vec<_>>(), [""; 0].map(PathBuf::from));
    }
}

#[test]
fn the_page_of_commands_has_every_command() {
    let help = Command::new(env!("CARGO_BIN_EXE_bucketsync")).arg("--help").output().unwrap();
    let help = String::from_utf8(help.stdout).unwrap();
    let rows = help.lines().skip_while(|it| *it != "Commands:").skip(1).take_while(|it| !it.is_empty());
    let names = rows.filter(|it| !it.starts_with("   ")).filter_map(|it| it.split_whitespace().next());
    let names: Vec<_> = names.filter(|it| *it != "help").collect();
    assert!(names.contains(&"serve"), "{help}");
    let page = fs::read_to_string(root().join("docs/commands.md")).unwrap();
    for name in names {
        assert!(page.contains(&format!("| `{name}")), "`{name}` is missing");
    }
}
