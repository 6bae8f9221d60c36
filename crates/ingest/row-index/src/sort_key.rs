//! Turns a row's identity into a number, so that rows which are neighbours in the source's primary key are neighbours in the row index.
//!
//! It need not be exact. Rows with one number lie together, in the order of their hashes, and a group of a few hundred still takes
//! one read. The numbers are stored, so this function can never change.

use bucketsync_model::codec::parse_uuid;

/// Of an identity that has one column. Each further 7 bits would add a byte to every record with a random key.
const ALONE_BITS: u32 = 48;
/// Of the second column, where there are several. The first has the rest.
const SECOND_BITS: u32 = 24;
/// Letters of either case, digits, and the end of the text.
const SYMBOLS: u64 = 37;
/// As many as fit in 64 bits.
const TEXT_SYMBOLS: u32 = 12;

pub fn of_identity(identity: &[Option<&str>]) -> u64 {
    let rank = |value: &Option<&str>| value.map_or(0, rank);
    match identity {
        [] => 0,
        [only] => rank(only) >> (64 - ALONE_BITS),
        [first, second, ..] => rank(first) >> SECOND_BITS << SECOND_BITS | rank(second) >> (64 - SECOND_BITS),
    }
}

/// The highest bits say the most.
fn rank(text: &str) -> u64 {
    let text = without_label(text.as_bytes());
    if let Some(uuid) = parse_uuid(text) {
        return uuid.as_u64_pair().0;
    }
    let is_number = !text.is_empty() && text.iter().all(u8::is_ascii_digit);
    // A hash in hexadecimal that happens to have only digits is too long for this.
    let number = is_number.then(|| str::from_utf8(text).ok()?.parse().ok()).flatten();
    number.map_or_else(|| rank_of_text(text), rank_of_number)
}

/// Drops a word that all of a table's ids may start with, as in `cus_NffrFeUf` or `order-17`.
fn without_label(text: &[u8]) -> &[u8] {
    // Few random ids start with two letters or more of one case, and then a separator.
    let count = |is_letter: fn(&u8) -> bool| text.iter().take_while(|it| is_letter(it)).count();
    let letters = count(u8::is_ascii_lowercase).max(count(u8::is_ascii_uppercase));
    match text.get(letters) {
        Some(b'_' | b'-' | b':') if letters > 1 && parse_uuid(text).is_none() => &text[letters + 1..],
        _ => text,
    }
}

/// As a float has it, so that small ids and those made of a time both keep their leading digits.
fn rank_of_number(number: u64) -> u64 {
    let zeros = (number | 1).leading_zeros();
    u64::from(63 - zeros) << 58 | number << zeros << 1 >> 6
}

/// Most collations ignore case and punctuation at first. Under the others, neighbours still share their first letters.
fn rank_of_text(text: &[u8]) -> u64 {
    let symbols = text.iter().filter_map(|&byte| match byte.to_ascii_lowercase() {
        digit @ b'0'..=b'9' => Some(digit - b'0' + 1),
        letter @ b'a'..=b'z' => Some(letter - b'a' + 11),
        other @ 0x80.. => Some((u16::from(other & 0x3f) * 9 / 16) as u8 + 1),
        _ => None,
    });
    let symbols = symbols.chain(std::iter::repeat(0)).take(TEXT_SYMBOLS as usize);
    symbols.fold(0, |rank, symbol| rank * SYMBOLS + u64::from(symbol)) << 1
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn sort_key(identity: &str) -> u64 {
        of_identity(&identity.split('|').map(Some).collect_vec())
    }

    #[test]
    fn usual_keys_keep_their_order() {
        let lists: [&[&str]; 9] = [
            &[
                "0b8f6c1e-52d4-4a7b-9c3e-7f10a2d95e68",
                "abcdefab-0000-4a7b-9c3e-7f10a2d95e68",
                "b0000000-0000-4000-8000-000000000000",
            ],
            // Version 7, a millisecond apart.
            &["01943f6e-52d4-7fff-9c3e-7f10a2d95e68", "01943f6e-52d5-7000-9c3e-7f10a2d95e68"],
            &["01JGZPWMPM4X8Q0V5S7K2B9D3F", "01JGZPWMRM0X8Q0V5S7K2B9D3F"],
            &["677f1c2aff1d4b0012345678", "677f1c2b001d4b0012345678"],
            &["order-9", "order-10", "order-000000011", "order-1876543210987654321"],
            &["cus_9zz", "cus_Abc", "cus_abd", "cus_B"],
            &["7|1", "7|2", "7|100000", "8|1", "4000000000|1", "4000000001|1"],
            &[
                "acme|0b8f6c1e-52d4-4a7b-9c3e-7f10a2d95e68",
                "acme|0b8f6d1e-52d4-4a7b-9c3e-7f10a2d95e68",
                "bolt|1",
            ],
            &["Ангарск", "Москва"],
        ];
        for list in lists {
            assert!(list.iter().map(|it| sort_key(it)).is_sorted_by(|a, b| a < b), "{list:?}");
        }
    }

    #[test]
    fn stored_numbers_do_not_change() {
        let identities = ["0b8f6c1e-52d4-4a7b-9c3e-7f10a2d95e68", "order-17", "Some text", "7|12", "東京"];
        assert_eq!(
            identities.map(sort_key),
            [
                0x0b8f_6c1e_52d4,
                0x1040_0000_0000,
                161_220_408_232_971,
                0x0b00_0000_000e_0000,
                122_059_616_124_180
            ]
        );
    }
}
