use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};

use super::modular::{ONE, ZERO};
use super::*;

fn key_pair() -> (P256Key, impl Fn(&[u8]) -> Vec<u8>) {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
    let key = P256Key::new(pair.public_key().as_ref()).unwrap();
    (key, move |message| pair.sign(&SystemRandom::new(), message).unwrap().as_ref().to_vec())
}

#[test]
fn a_table_confirms_what_its_key_signed_and_nothing_with_a_bit_changed_or_from_another_key() {
    let (_, other_sign) = key_pair();
    for _ in 0..4 {
        let (key, sign) = key_pair();
        let table = Table::of(key.point).unwrap();
        for bit in 0..512_usize {
            let message = bit.to_le_bytes();
            let mut signature = sign(&message);
            assert!(confirm(&table, &message, &signature).is_some());
            assert!(confirm(&table, b"another message", &signature).is_none());
            assert!(confirm(&table, &message, &other_sign(&message)).is_none());
            assert!(confirm(&table, &message, &signature[..bit / 8]).is_none());
            assert!(confirm(&table, &message, &[&signature[..], &[0]].concat()).is_none());
            signature[bit / 8] ^= 1 << (bit % 8);
            assert!(confirm(&table, &message, &signature).is_none());
        }
    }
}

#[test]
fn a_key_gets_its_table_from_valid_signatures_alone_and_judges_alike_afterwards() {
    let (key, sign) = key_pair();
    let signature = sign(b"token");
    for has_table in [false, true] {
        assert!((0..SIGNATURES_BEFORE_TABLE).all(|_| !key.verifies(b"other", &signature)));
        assert_eq!(key.table.get().is_some(), has_table);
        assert!((0..SIGNATURES_BEFORE_TABLE).all(|_| key.verifies(b"token", &signature)));
    }
}

#[test]
fn numbers_out_of_range_and_sums_that_double_or_cancel_are_left_to_the_library() {
    // With the generator as the key, and `s` of 1, the sum is the generator times `hash + r`.
    let generator = Table::of(Affine::generator()).unwrap();
    let r = [0xf4a1_3945_d898_c296, 0x7703_7d81_2deb_33a0, 0xf8bc_e6e5_63a4_40f2, 0x6b17_d1f2_e12c_4247];
    let hash = ORDER.subtract(ONE, r);
    assert!(confirm_numbers(&generator, hash, r, ONE).is_some());

    let mut one_more_than_order = ORDER.prime;
    one_more_than_order[0] += 1;
    for wrong in [ZERO, ORDER.prime, one_more_than_order, [u64::MAX; 4]] {
        for (r, s) in [(r, wrong), (wrong, ONE), (wrong, wrong)] {
            assert!([hash, ZERO].iter().all(|&hash| confirm_numbers(&generator, hash, r, s).is_none()));
        }
    }
    // Without its check, the first sum would be (0, 0, 0), which has every x.
    assert!(confirm_numbers(&generator, ONE, ONE, ONE).is_none());
    assert!(confirm_numbers(&generator, ORDER.subtract(ZERO, r), r, ONE).is_none());
}

#[test]
fn products_and_inverses_agree_with_repeated_addition_where_words_carry() {
    for modulus in [FIELD, ORDER] {
        let words = [0, 1, 0xffff_ffff, 1 << 63, u64::MAX];
        let patterns = (0..625).map(|index: usize| [1, 5, 25, 125].map(|place| words[index / place % 5]));
        let small = patterns.filter(|&number| modulus.is_unit(number));
        let numbers = Vec::from_iter(small.flat_map(|number| [number, modulus.subtract(ZERO, number)]));
        let product = |a, b| modulus.multiply(a, modulus.to_montgomery(b));
        let by_addition = |a: Number, b| {
            (0..256).rev().fold(ZERO, |total, bit| {
                let addend = if a[bit / 64] >> (bit % 64) & 1 == 1 { b } else { ZERO };
                modulus.add(modulus.add(total, total), addend)
            })
        };
        for (index, &a) in numbers.iter().enumerate() {
            assert!(modulus.is_unit(modulus.invert(a)));
            assert_eq!(product(a, modulus.invert(a)), ONE);
            for &b in numbers.iter().skip(index % 101).step_by(101) {
                assert_eq!(product(a, b), by_addition(a, b));
                // `b` as it is, so that the second argument has these patterns too.
                assert_eq!(modulus.to_montgomery(modulus.multiply(a, b)), by_addition(a, b));
                assert_eq!(product([u64::MAX; 4], b), by_addition([u64::MAX; 4], b));
            }
        }
    }
}
