//! Which texts a collation takes for equal. All but Unicode's default are read from the server, as each character's weight.

use std::collections::HashMap;

use bucketsync_source_api::{Collation, Folding, Tailoring};
use itertools::Itertools;

use crate::Result;
use crate::wire::{Client, identifier};

/// No character beyond the second plane has a case or an accent. The last two show whether all the rest weigh the same.
const CHARACTERS: usize = 0x20002;

/// Hungarian has `ddzs`.
const LONGEST_GROUP: usize = 4;
/// Of one length. No language comes near it.
const MOST_GROUPS: usize = 2000;

/// The collations that differ from the default only as the loose spelling of a denial's key allows.
const NEAR_DEFAULT: [&str; 3] = ["general_ci", "unicode_ci", "unicode_520_ci"];

fn built_in(name: &str) -> Option<Folding> {
    match name {
        "utf8mb4_0900_ai_ci" => Some(Folding::CaseAndAccents),
        "utf8mb4_0900_as_ci" => Some(Folding::Case),
        _ => (name.ends_with("_bin") || name == "binary").then_some(Folding::None),
    }
}

pub fn ignores_padding(name: &str) -> bool {
    !name.contains("_0900_") && name != "binary"
}

/// It must have been [loaded](load).
pub fn named(name: &str) -> Collation {
    let (charset, rules) = name.split_once('_').unwrap_or_default();
    let heeds_case = !name.contains("_ci");
    let is_near_default = heeds_case
        || NEAR_DEFAULT.contains(&rules) && ["utf", "ucs", "ascii"].iter().any(|it| charset.starts_with(it));
    let folding =
        built_in(name).or_else(|| Tailoring::named(name, is_near_default, heeds_case).map(Folding::Tailored));
    Collation {
        folding: folding.expect("the catalog loads each collation"),
        ignores_padding: ignores_padding(name),
        is_by_letter: true,
    }
}

pub async fn load(client: &mut Client, name: &str) -> Result<()> {
    if built_in(name).is_some() || Tailoring::named(name, false, false).is_some() {
        return Ok(());
    }
    let mut weights = Weights::of_characters(client, name).await?;
    if !NEAR_DEFAULT.iter().any(|it| name.ends_with(it)) {
        weights.find_groups(client, name).await?;
    }
    Tailoring::define(name, move |text| weights.key(text));
    Ok(())
}

/// SQL for the weight of a text in UTF-32, and for whether the collation's character set has that text.
fn weighing(text: &str, collation: &str) -> [String; 2] {
    let own =
        format!("CONVERT({text} USING {})", identifier(collation.split('_').next().unwrap_or_default()));
    [
        format!("HEX(WEIGHT_STRING({own} COLLATE {}))", identifier(collation)),
        format!("HEX(CONVERT({own} USING utf32)) = HEX({text})"),
    ]
}

struct Weights {
    characters: Vec<Option<Box<[u8]>>>,
    of_the_rest: Option<Box<[u8]>>,
    /// Letters that weigh otherwise together than apart, such as Danish `aa`.
    groups: HashMap<String, Vec<u8>>,
    /// Whether a weight has one part for letters, one for accents and so on, with two zero bytes between them.
    has_levels: bool,
    padding: Option<Box<[u8]>>,
}

impl Weights {
    async fn of_characters(client: &mut Client, name: &str) -> Result<Self> {
        let digits = |count| (0..count).map(|it| format!("SELECT {it} AS n")).join(" UNION ALL ");
        let [weight, exists] = weighing("CHAR(n USING utf32)", name);
        let query = format!(
            "SELECT n, {weight} FROM (SELECT a.n * 4096 + b.n * 64 + c.n AS n FROM ({}) a, ({all}) b, ({all}) c) codes \
             WHERE IF(n < {CHARACTERS} AND n NOT BETWEEN 55296 AND 57343, {exists}, false)",
            digits(33),
            all = digits(64)
        );
        let mut characters = vec![None; CHARACTERS];
        for row in client.query(&query).await? {
            if let Some(weight) = characters.get_mut(row.parse::<usize>(0)?) {
                *weight = hex::decode(row.text(1)).ok().map(Vec::into_boxed_slice);
            }
        }
        Ok(Self {
            of_the_rest: characters[CHARACTERS - 2..].iter().all_equal_value().ok().cloned().flatten(),
            padding: characters[usize::from(b' ')]
                .clone()
                .filter(|it| ignores_padding(name) && !it.is_empty()),
            characters,
            groups: HashMap::new(),
            has_levels: name.contains("_0900_as_"),
        })
    }

    /// The server does not list them. So this tries pairs, and then each group that it has found with a letter before or after.
    async fn find_groups(&mut self, client: &mut Client, name: &str) -> Result<()> {
        let letters =
            Vec::from_iter(('A'..='Z').chain('a'..='z').chain('Ѐ'..='џ').chain(['Ž', 'ž']).map(String::from));
        let followers =
            Vec::from_iter(letters.iter().cloned().chain(('\u{300}'..='\u{331}').map(String::from)));
        let table = |texts: &[String]| {
            let codes = |text: &String| text.chars().map(|it| format!("{:08x}", u32::from(it))).join("");
            let list = texts.iter().map(codes).join("\",\"");
            format!("JSON_TABLE('[\"{list}\"]', '$[*]' COLUMNS (codes char(32) PATH '$'))")
        };
        let [weight, exists] = weighing("CONVERT(UNHEX(CONCAT(a.codes, b.codes)) USING utf32)", name);
        let mut tries = vec![[table(&letters), table(&followers)]];
        for _ in 1..LONGEST_GROUP {
            let mut found = HashMap::new();
            for [firsts, seconds] in &tries {
                let query = format!(
                    "SELECT CONCAT(a.codes, b.codes), {weight} FROM {firsts} a, {seconds} b WHERE {exists}"
                );
                for row in client.query(&query).await? {
                    let [codes, weight] = [0, 1].map(|it| hex::decode(row.text(it)).unwrap_or_default());
                    let text = String::from_iter(
                        codes.as_chunks().0.iter().filter_map(|it| char::from_u32(u32::from_be_bytes(*it))),
                    );
                    if self.key(&text) != weight {
                        found.insert(text, weight);
                    }
                }
            }
            // The older Czech collations weigh a text in several passes, so that no pair is the sum of its letters.
            if found.is_empty() || found.len() > MOST_GROUPS {
                break;
            }
            let new = table(&Vec::from_iter(found.keys().cloned()));
            tries = vec![[table(&letters), new.clone()], [new, table(&followers)]];
            self.groups.extend(found);
        }
        Ok(())
    }

    /// Takes the first group or character off the text.
    fn next(&self, text: &mut &str) -> Option<std::result::Result<&[u8], char>> {
        let first = text.chars().next()?;
        let longest = if self.groups.is_empty() { 0 } else { LONGEST_GROUP };
        let ends = text.char_indices().take(longest).skip(1).map(|(at, it)| at + it.len_utf8());
        let group = ends.filter_map(|end| Some((end, Some(&self.groups.get(&text[..end])?[..])))).last();
        let (end, weight) = group.unwrap_or_else(|| {
            (first.len_utf8(), self.characters.get(first as usize).unwrap_or(&self.of_the_rest).as_deref())
        });
        *text = &text[end..];
        Some(weight.ok_or(first))
    }

    fn key(&self, mut text: &str) -> Vec<u8> {
        let mut levels = [const { Vec::new() }; 4];
        while let Some(weight) = self.next(&mut text) {
            match weight {
                Ok(weight) if self.has_levels => {
                    let parts = weight.as_chunks::<2>().0.split(|it| *it == [0, 0]);
                    levels.iter_mut().zip(parts).for_each(|(level, part)| level.extend(part.as_flattened()));
                }
                Ok(weight) => levels[0].extend(weight),
                Err(unknown) => levels[0].extend((u32::from(unknown) | 0xff00_0000).to_be_bytes()),
            }
        }
        if self.has_levels {
            return levels[..3 + usize::from(!levels[3].is_empty())].join(&[0, 0][..]);
        }
        let [mut key, ..] = levels;
        while let Some(space) = self.padding.as_deref().filter(|it| key.ends_with(it)) {
            key.truncate(key.len() - space.len());
        }
        key
    }
}
