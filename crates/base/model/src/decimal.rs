//! Writes whole numbers as text, eight digits at a time. A row that is sent has several, and its op has one.

/// The room that [`write_decimal`] needs. The largest number has 20 digits.
pub const DECIMAL_ROOM: usize = 24;

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

/// Writes `number` at the start of `out`, and returns its length. The bytes after that are overwritten with anything.
#[inline(always)]
pub fn write_decimal(number: u64, out: &mut [u8; DECIMAL_ROOM]) -> usize {
    if number < EIGHT_DIGITS {
        return put_first(number, out);
    }
    let high = number / EIGHT_DIGITS;
    let len = if high < EIGHT_DIGITS {
        put_first(high, out)
    } else {
        let len = put_first(high / EIGHT_DIGITS, out);
        put(eight_digits(high % EIGHT_DIGITS), &mut out[len..]);
        len + 8
    };
    put(eight_digits(number % EIGHT_DIGITS), &mut out[len..]);
    len + 8
}

/// Writes up to eight digits with no leading zeros, and returns how many they are.
#[inline(always)]
fn put_first(number: u64, out: &mut [u8]) -> usize {
    let digits = eight_digits(number);
    let zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
    put(digits >> (8 * zeros), out);
    8 - zeros
}

#[inline(always)]
fn put(digits: u64, out: &mut [u8]) {
    out[..8].copy_from_slice(&(digits | ZEROS).to_le_bytes());
}

/// One digit in each byte, with the first in the lowest. Each step divides every part of the word at once, by a multiplication.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let twos = hundreds | ((fours - 100 * hundreds) << 16);
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((twos - 10 * tens) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_of_digits_and_every_length_is_written_as_the_standard_library_does() {
        let groups = (0..10_000)
            .flat_map(|group| (0..4).map(move |place| group * 10_000u64.pow(place) + place as u64));
        let edges = (0..20).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power)]);
        let any = (0..100_000u64).map(|nth| nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (nth % 64));
        for number in groups.chain(edges).chain(any).chain([u64::MAX]) {
            let mut out = [0; DECIMAL_ROOM];
            let len = write_decimal(number, &mut out);
            assert_eq!(&out[..len], number.to_string().as_bytes());
        }
    }
}
