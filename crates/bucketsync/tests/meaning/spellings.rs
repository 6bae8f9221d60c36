//! Holds the tables by which nodes follow MySQL's collations to a server's weights. With `WRITE_SPELLINGS=1`, it writes them anew.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::{env, fs};

use bucketsync_rules::Spelling;
use bucketsync_testkit::MySql;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::items;

const COLLATIONS: &str =
    "utf8mb4_0900_ai_ci; utf8mb4_0900_as_ci; utf8mb4_0900_as_cs; utf8mb4_general_ci; utf8mb4_unicode_ci;
    utf8mb4_unicode_520_ci; latin1_swedish_ci; ascii_general_ci";

/// The weights of letters, of accents and of case. A text's are those of its characters, joined level by level.
type Weight = [Vec<u8>; 3];

fn table_name(collation: &str) -> &str {
    collation.trim_start_matches("utf8mb4_")
}

/// SQL for a text in UTF-32 as the collation has it.
fn collated(text: &str, collation: &str) -> String {
    format!("(CONVERT({text} USING {}) COLLATE {collation})", collation.split('_').next().unwrap())
}

/// No plane but these has a character that the collations know.
fn weights(mysql: &MySql, collation: &str) -> BTreeMap<char, Weight> {
    let numbers = |all: Vec<u32>| all.iter().map(|it| format!("SELECT {it} AS n")).join(" UNION ALL ");
    let (planes, bytes) = (numbers(vec![0, 1, 2, 14]), numbers((0..256).collect()));
    let letter = collated("CHAR(n USING utf32)", collation);
    let query = format!(
        "SELECT CONCAT(n, ':', HEX(WEIGHT_STRING({letter})))
         FROM (SELECT a.n * 65536 + b.n * 256 + c.n AS n FROM ({planes}) a, ({bytes}) b, ({bytes}) c) codes
         WHERE IF(n NOT BETWEEN 55296 AND 57343, HEX(CONVERT({letter} USING utf32)) = HEX(CHAR(n USING utf32)), false)"
    );
    let read = |line: &str| {
        let (code, digits) = line.split_once(':').unwrap();
        let bytes = (0..digits.len())
            .step_by(2)
            .map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap())
            .collect_vec();
        let mut weight = Weight::default();
        if collation.contains("_0900_as_") {
            let levels = bytes.as_chunks::<2>().0.split(|it| *it == [0, 0]);
            weight.iter_mut().zip(levels).for_each(|(own, it)| *own = it.as_flattened().into());
        } else {
            weight[0] = bytes;
        }
        (char::from_u32(code.parse().unwrap()).unwrap(), weight)
    };
    mysql.sql(&query).unwrap().split_whitespace().map(read).collect()
}

/// The characters that stand for a weight. Each of the `letters` has one that no others add up to.
fn spell(weight: [&[u8]; 3], letters: &HashMap<Vec<u8>, Vec<(Weight, char)>>) -> Option<String> {
    if weight.iter().all(|it| it.is_empty()) {
        return Some(String::new());
    }
    let candidates =
        (0..=weight[0].len()).rev().filter_map(|length| letters.get(&weight[0][..length])).flatten();
    candidates.into_iter().find_map(|(own, letter)| {
        let [a, b, c] = [0, 1, 2].map(|level| weight[level].strip_prefix(&own[level][..]));
        Some(format!("{letter}{}", spell([a?, b?, c?], letters)?))
    })
}

fn table(weights: &BTreeMap<char, Weight>) -> String {
    // Text in lower case keeps its spelling where it can, and so its buckets' names.
    let rank = |&(&letter, weight): &(&char, &Weight)| {
        (
            weight.iter().map(Vec::len).sum::<usize>(),
            !letter.is_ascii(),
            letter != '\u{fffd}',
            letter.is_uppercase(),
            letter,
        )
    };
    let (mut letters, mut spellings) = (HashMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (&letter, weight) in weights.iter().sorted_by_cached_key(rank) {
        match spell(weight.each_ref().map(|it| &it[..]), &letters) {
            Some(spelling) => {
                _ = spellings.insert(u32::from(letter), spelling.chars().map(u32::from).collect_vec())
            }
            None => letters.entry(weight[0].clone()).or_default().push((weight.clone(), letter)),
        }
    }
    let has_jamo = spellings.contains_key(&0xac00);
    spellings.retain(|code, _| !(has_jamo && (0xac00..=0xd7a3).contains(code)));
    // The older collations take all characters beyond the first plane for one.
    if let Some(of_all) = spellings.get(&0x2ffff).cloned() {
        spellings.extend((0x30000..=0x10ffff).map(|code| (code, of_all.clone())));
    }

    let mut text = String::from(if has_jamo { "jamo\n" } else { "" });
    while let Some((first, spelling)) = spellings.pop_first() {
        let rises = spelling.len() == 1 && spellings.get(&(first + 1)) == Some(&vec![spelling[0] + 1]);
        let mut last = first;
        let due =
            |code: u32| spelling.iter().map(|it| it + if rises { code - first } else { 0 }).collect_vec();
        while spellings.get(&(last + 1)) == Some(&due(last + 1)) {
            last += 1;
            spellings.remove(&last);
        }
        let range = if last > first { format!("{first:x}-{last:x}") } else { format!("{first:x}") };
        let line = format!("{range}{}{:x}", if rises { "+" } else { " " }, spelling.iter().format(" "));
        writeln!(text, "{}", line.trim_end()).unwrap();
    }
    text
}

#[test]
#[ignore = "needs MySQL"]
fn the_tables_of_spellings_have_the_weights_of_mysql() {
    let mysql = MySql::start().unwrap();
    for collation in items(COLLATIONS) {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../ingest/rules/spellings");
        let (path, table) =
            (format!("{folder}/{}.txt", table_name(collation)), table(&weights(&mysql, collation)));
        if env::var_os("WRITE_SPELLINGS").is_some() {
            fs::write(&path, &table).unwrap();
        }
        assert!(fs::read_to_string(&path).unwrap() == table, "{collation}");
    }
}

/// The tables go character by character, and this is the server's word on whole texts.
#[test]
#[ignore = "needs MySQL"]
fn two_texts_have_one_spelling_just_if_they_are_equal_on_mysql() {
    let (mysql, mut random) = (MySql::start().unwrap(), StdRng::seed_from_u64(1));
    let alike = "aAáÁàäÄåÅæÆeé\u{301}\u{308}\u{30a}\u{ad}ａ; sSßſẞšz; iIıİíjĳ\u{307}; lLŀ·ł\u{a0}_-; иИйЙ\u{306}еёЁ; σςΣάα; oOøØöœ\u{338}; uüÜyYÿ;
        한하\u{1112}\u{1161}\u{11ab}ㅎ; あアｱぁがか\u{3099}; 😀😁\u{fffd}𝐚a\u{e0100}\u{30000}; 一㈠()⼀1１½⁄2; x\t\u{1}\u{3000}\u{200b}; ำาํกเ; აᲐⴀႠ\u{1ac1}";
    let alike = items(alike).into_iter().map(|it| it.chars().chain([' ']).collect_vec()).collect_vec();
    for collation in items(COLLATIONS) {
        let spelling = Spelling::named(table_name(collation)).unwrap();
        let can_store = |it: &char| {
            collation.starts_with("utf") || it.is_ascii() || collation.starts_with("latin") && *it <= 'ÿ'
        };
        let mut text = || {
            let letters = alike.choose(&mut random).unwrap().iter().copied().filter(can_store).collect_vec();
            String::from_iter((0..random.random_range(0..4)).map(|_| *letters.choose(&mut random).unwrap()))
        };
        let texts = std::iter::repeat_with(&mut text).take(6000).unique().collect_vec();
        let rows = texts
            .iter()
            .enumerate()
            .map(|(n, it)| format!("({n},_utf8mb4 X'{:02x}')", it.bytes().format("")));
        mysql.sql(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (n int PRIMARY KEY, a varchar(9) COLLATE {collation}, KEY (a))")).unwrap();
        for rows in rows.collect_vec().chunks(1500) {
            mysql.sql(&format!("INSERT INTO t VALUES {}", rows.join(","))).unwrap();
        }
        let firsts =
            mysql.sql("SELECT (SELECT min(o.n) FROM t AS o WHERE o.a = t.a) FROM t ORDER BY n").unwrap();
        let mut first_by_spelling = HashMap::new();
        let differences = texts.iter().zip_eq(firsts.split_whitespace()).filter_map(|(text, first)| {
            let spelt = spelling.spell(text);
            assert_eq!(spelling.spell(&spelt), spelt, "{collation}");
            let (ours, theirs) =
                (*first_by_spelling.entry(spelt).or_insert(text), &texts[first.parse::<usize>().unwrap()]);
            (ours != theirs).then(|| format!("{text:?} is {ours:?} here and {theirs:?} there"))
        });
        assert_eq!(differences.take(20).join("\n"), "", "{collation}");
    }
}
