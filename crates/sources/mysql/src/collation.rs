//! Which texts a collation takes for equal. All but Unicode's default are read from the server, as each character's weight.

use bucketsync_source_api::{Collation, Folding, Tailoring};
use itertools::Itertools;

use crate::Result;
use crate::wire::{Client, identifier};

/// No character beyond the second plane has a case or an accent. The last two show whether all the rest weigh the same.
const CHARACTERS: usize = 0x20002;

/// The collations that differ from the default only as the loose spelling of a denial's key allows.
const NEAR_DEFAULT: [&str; 3] = ["general_ci", "unicode_ci", "unicode_520_ci"];

fn built_in(name: &str) -> Option<Folding> {
    match name {
        "utf8mb4_0900_ai_ci" => Some(Folding::CaseAndAccents),
        "utf8mb4_0900_as_ci" => Some(Folding::Case),
        _ => (!name.contains("_ci")).then_some(Folding::None),
    }
}

fn ignores_padding(name: &str) -> bool {
    !name.contains("_0900_")
}

/// It must have been [loaded](load).
pub fn named(name: &str) -> Collation {
    let (charset, rules) = name.split_once('_').unwrap_or_default();
    let is_near_default =
        NEAR_DEFAULT.contains(&rules) && ["utf", "ucs", "ascii"].iter().any(|it| charset.starts_with(it));
    let folding = built_in(name).or_else(|| Tailoring::named(name, is_near_default).map(Folding::Tailored));
    Collation {
        folding: folding.expect("the catalog loads each collation"),
        ignores_padding: ignores_padding(name),
    }
}

pub async fn load(client: &mut Client, charset: &str, name: &str) -> Result<()> {
    if built_in(name).is_some() || Tailoring::named(name, false).is_some() {
        return Ok(());
    }
    let digits = |count| (0..count).map(|it| format!("SELECT {it} AS n")).join(" UNION ALL ");
    let character = format!("CONVERT(CHAR(n USING utf32) USING {})", identifier(charset));
    let query = format!(
        "SELECT n, HEX(WEIGHT_STRING({character} COLLATE {})) \
         FROM (SELECT a.n * 4096 + b.n * 64 + c.n AS n FROM ({}) a, ({all}) b, ({all}) c) codes \
         WHERE IF(n < {CHARACTERS} AND n NOT BETWEEN 55296 AND 57343, ORD(CONVERT({character} USING utf32)) = n, false)",
        identifier(name),
        digits(33),
        all = digits(64)
    );
    let mut weights = vec![None; CHARACTERS];
    for row in client.query(&query).await? {
        if let Some(weight) = weights.get_mut(row.parse::<usize>(0)?) {
            *weight = hex::decode(row.text(1)).ok().map(Vec::into_boxed_slice);
        }
    }
    let of_the_rest = weights[CHARACTERS - 2..].iter().all_equal_value().ok().cloned().flatten();
    let padding = weights[usize::from(b' ')].clone().filter(|it| ignores_padding(name) && !it.is_empty());
    Tailoring::define(name, move |text| {
        let mut key = Vec::with_capacity(text.len() * 2);
        for character in text.chars() {
            match weights.get(character as usize).unwrap_or(&of_the_rest) {
                Some(weight) => key.extend_from_slice(weight),
                None => key.extend((u32::from(character) | 0xff00_0000).to_be_bytes()),
            }
        }
        while let Some(space) = padding.as_deref().filter(|it| key.ends_with(it)) {
            key.truncate(key.len() - space.len());
        }
        key
    });
    Ok(())
}
