use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};

use super::*;

fn key_pair() -> EcdsaKeyPair {
    EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap()
}

fn sign(pair: &EcdsaKeyPair, message: &[u8]) -> Vec<u8> {
    pair.sign(&aws_lc_rs::rand::SystemRandom::new(), message).unwrap().as_ref().to_vec()
}

fn signature(r: U256, s: U256) -> Vec<u8> {
    [r, s].iter().flat_map(|it| it.to_be_bytes().to_vec()).collect()
}

/// The table's verdict, which must be AWS-LC's own.
fn judge(key: &[u8]) -> impl Fn(U256, &[u8]) -> bool + use<> {
    let (multiples, parsed) = (Multiples::of(key).unwrap(), PublicKey::new(key).unwrap().parsed);
    move |hash, signature| {
        let digest = aws_lc_rs::digest::Digest::import_less_safe(&hash.to_be_bytes(), &SHA256).unwrap();
        let is_good = multiples.verify(hash, signature);
        assert_eq!(is_good, parsed.verify_digest_sig(&digest, signature).is_ok(), "{hash} {signature:02x?}");
        is_good
    }
}

fn hash(message: &[u8]) -> U256 {
    U256::from_be_slice(digest(&SHA256, message).as_ref())
}

#[test]
fn a_table_verifies_what_its_key_signed_and_nothing_else() {
    let (pair, other) = (key_pair(), key_pair());
    let judge = judge(pair.public_key().as_ref());
    for number in 0..2048usize {
        let message = number.to_le_bytes();
        let mut signed = sign(&pair, &message);
        assert!(judge(hash(&message), &signed));
        assert!(!judge(hash(b"other"), &signed));
        assert!(!judge(hash(&message), &sign(&other, &message)));
        assert!(!judge(hash(&message), &signed[..number % 64]));
        assert!(!judge(hash(&message), &[&signed[..], &vec![0; 1 + number % 64]].concat()));
        signed[number / 8 % 64] ^= 1 << (number % 8);
        assert!(!judge(hash(&message), &signed));
    }
}

/// The key is the generator, so the test can choose what is added: equal points, opposite ones, and the point at infinity.
#[test]
fn a_table_agrees_with_the_library_at_the_edges() {
    let x = U256::from_be_hex("6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296");
    let y = U256::from_be_hex("4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5");
    let (judge, order) = (judge(&[vec![4], signature(x, y)].concat()), ORDER.as_nz_ref());
    let small = [0u32, 1, 2, 255, 256, 257, 65_536].map(U256::from);
    let factors = Vec::from_iter(small.into_iter().chain(small.map(|it| it.neg_mod(order))));
    for (of_generator, of_key) in factors.iter().flat_map(|a| factors.iter().map(move |b| (a, b))) {
        let Some(inverse) = of_key.invert_odd_mod(&ORDER).into_option() else { continue };
        let sum = Point::multiple_of_generator(&of_generator.add_mod(of_key, order).to_be_bytes());
        let sums_x = sum.unwrap().x().map(|x| U256::from_be_slice(&x));
        let r = sums_x.unwrap_or(x);
        let s = r.mul_mod(&inverse, order);
        assert_eq!(judge(of_generator.mul_mod(&s, order), &signature(r, s)), sums_x.is_some());
    }
    // With a nonce of 1, `s` is the hash plus `r`. Adding the order changes nothing for a hash, and spoils an `s`.
    let (one, beyond) = (U256::ONE, ORDER.wrapping_add(&U256::ONE));
    assert!(judge(one.sub_mod(&x, order), &signature(x, one)));
    assert!(!judge(one.sub_mod(&x, order), &signature(x, beyond)));
    assert!(judge(beyond, &signature(x, x.wrapping_add(&one))));
    let edges = [U256::ZERO, one, *ORDER, beyond, U256::MAX];
    for (hash, r) in edges.iter().flat_map(|hash| edges.map(|r| (*hash, r))) {
        assert!(edges.iter().all(|s| !judge(hash, &signature(r, *s))));
    }
}

#[test]
fn two_busy_keys_have_a_table_and_one_that_is_dropped_makes_room() {
    let keys = [(); 3].map(|()| {
        let pair = key_pair();
        (PublicKey::new(pair.public_key().as_ref()).unwrap(), sign(&pair, b"token"))
    });
    let has_table = |(key, signed): &(PublicKey, Vec<u8>), message: &[u8]| {
        assert!((0..BUSY).all(|_| key.verifies(message, signed) == (message == b"token")));
        key.table.get().is_some()
    };
    assert!(!has_table(&keys[0], b"forged"));
    assert_eq!(keys.each_ref().map(|key| has_table(key, b"token")), [true, true, false]);
    let [first, second, third] = keys;
    drop(first);
    assert!(has_table(&third, b"token") && has_table(&third, b"token") && has_table(&second, b"forged"));
}
