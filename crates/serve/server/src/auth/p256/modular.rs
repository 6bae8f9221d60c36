//! Arithmetic modulo the curve's two primes. A number's *Montgomery form* is the number times 2^256, which makes products cheap to reduce.

/// The least significant word comes first.
pub type Number = [u64; 4];

pub const ZERO: Number = [0; 4];
pub const ONE: Number = [1, 0, 0, 0];

pub struct Modulus {
    pub prime: Number,
    /// -1 / prime, modulo 2^64.
    negated_inverse: u64,
    /// 2^512, modulo the prime.
    radix_squared: Number,
}

/// For coordinates.
pub const FIELD: Modulus = Modulus {
    prime: [u64::MAX, 0xffff_ffff, 0, 0xffff_ffff_0000_0001],
    negated_inverse: 1,
    radix_squared: [3, 0xffff_fffb_ffff_ffff, 0xffff_ffff_ffff_fffe, 0x4_ffff_fffd],
};

/// For the multipliers of points.
pub const ORDER: Modulus = Modulus {
    prime: [0xf3b9_cac2_fc63_2551, 0xbce6_faad_a717_9e84, u64::MAX, 0xffff_ffff_0000_0000],
    negated_inverse: 0xccd1_c8aa_ee00_bc4f,
    radix_squared: [
        0x8324_4c95_be79_eea2,
        0x4699_799c_49bd_6fa6,
        0x2845_b239_2b6b_ec59,
        0x66e1_2d94_f3d9_5620,
    ],
};

/// From big-endian bytes.
pub fn from_bytes(bytes: &[u8; 32]) -> Number {
    std::array::from_fn(|word| u64::from_be_bytes(bytes.as_chunks().0[3 - word]))
}

/// Arguments must be below the prime, unless a method says otherwise. Results always are.
impl Modulus {
    /// Whether any number is from 1 to the prime less 1.
    pub fn is_unit(&self, number: Number) -> bool {
        number != ZERO && borrowing_subtract(number, self.prime).1
    }

    pub fn to_montgomery(&self, number: Number) -> Number {
        self.multiply(number, self.radix_squared)
    }

    #[inline(always)]
    pub fn add(&self, a: Number, b: Number) -> Number {
        let (sum, carry) = carrying_add(a, b);
        self.reduce(sum, carry)
    }

    #[inline(always)]
    pub fn subtract(&self, a: Number, b: Number) -> Number {
        let (difference, borrow) = borrowing_subtract(a, b);
        carrying_add(difference, self.prime_if(borrow)).0
    }

    /// `a` times `b`, divided by 2^256. So two Montgomery forms give a third, and one gives a plain number. `a` may be any number.
    #[inline(always)]
    pub fn multiply(&self, a: Number, b: Number) -> Number {
        // The total stays below twice the prime.
        let (mut total, mut top) = (ZERO, 0);
        for word in a {
            let (low, high) = add_product(total, b, word);
            let (low, more) = add_product(low, self.prime, low[0].wrapping_mul(self.negated_inverse));
            let high = u128::from(high) + u128::from(more) + top;
            (total, top) = ([low[1], low[2], low[3], high as u64], high >> 64);
        }
        self.reduce(total, top != 0)
    }

    /// The plain inverse of a plain number, by the binary form of Euclid's algorithm. Zero gives zero.
    pub fn invert(&self, number: Number) -> Number {
        // Each pair is a value, and what `number` must be multiplied by to give it. The second value is odd.
        let (mut a, mut b) = ((number, ONE), (self.prime, ZERO));
        while a.0 != ZERO {
            while a.0[0] & 1 == 0 {
                let bits = a.0[0].trailing_zeros().min(63);
                // Adding this multiple of the prime clears the bits that are shifted out.
                let multiple = a.1[0].wrapping_mul(self.negated_inverse) & ((1 << bits) - 1);
                a = (shift_right((a.0, 0), bits), shift_right(add_product(a.1, self.prime, multiple), bits));
            }
            if borrowing_subtract(a.0, b.0).1 {
                (a, b) = (b, a);
            }
            a = (borrowing_subtract(a.0, b.0).0, self.subtract(a.1, b.1));
        }
        b.1
    }

    /// Takes a number below twice the prime, and its 257th bit.
    #[inline(always)]
    fn reduce(&self, number: Number, carry: bool) -> Number {
        let (less, borrow) = borrowing_subtract(number, self.prime);
        carrying_add(less, self.prime_if(borrow & !carry)).0
    }

    /// With no branch, which would be mispredicted half of the time.
    #[inline(always)]
    fn prime_if(&self, condition: bool) -> Number {
        let mask = std::hint::black_box(u64::from(condition).wrapping_neg());
        self.prime.map(|word| word & mask)
    }
}

#[inline(always)]
fn carrying_add(mut a: Number, b: Number) -> (Number, bool) {
    let mut carry = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, carry) = a.carrying_add(b, carry);
    }
    (a, carry)
}

#[inline(always)]
fn borrowing_subtract(mut a: Number, b: Number) -> (Number, bool) {
    let mut borrow = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, borrow) = a.borrowing_sub(b, borrow);
    }
    (a, borrow)
}

/// `total + number * factor`, and its fifth word.
#[inline(always)]
fn add_product(mut total: Number, number: Number, factor: u64) -> (Number, u64) {
    let mut carry = 0;
    for (total, word) in total.iter_mut().zip(number) {
        (*total, carry) = word.carrying_mul_add(factor, *total, carry);
    }
    (total, carry)
}

/// Shifts five words by 1 to 63 bits.
fn shift_right(([a, b, c, d], e): (Number, u64), bits: u32) -> Number {
    [(a, b), (b, c), (c, d), (d, e)].map(|(low, high)| low >> bits | high << (64 - bits))
}
