//! Points of P-256, and a table of one point's multiples. Coordinates are in Montgomery form.

use super::modular::{FIELD, Number, ONE, ZERO};

/// A multiplier is taken a byte at a time. A zero byte needs no entry.
const BYTES: usize = 32;
const ENTRIES_PER_BYTE: usize = 255;

/// One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Affine {
    x: Number,
    y: Number,
}

/// The point (x / z², y / z³). `z` is never zero, so this is never the point at infinity.
#[derive(Clone, Copy)]
pub struct Jacobian {
    x: Number,
    y: Number,
    z: Number,
}

/// For each place `i` and byte `b`, the point times `b * 256^i`.
pub struct Table(Vec<Affine>);

impl Table {
    /// No addition here meets a special case, if the point is on the curve.
    pub fn of(mut base: Affine) -> Option<Self> {
        let mut entries = Vec::with_capacity(BYTES * ENTRIES_PER_BYTE + 1);
        for _ in 0..BYTES {
            let mut multiples = vec![base.into(), base.double()];
            while multiples.len() <= ENTRIES_PER_BYTE {
                multiples.push(multiples.last()?.add(&base)?);
            }
            entries.extend(to_affine(&multiples));
            base = entries.pop()?;
        }
        Some(Self(entries))
    }

    /// The entries whose sum is the point times `multiplier`.
    pub fn terms(&self, multiplier: Number) -> impl Iterator<Item = Affine> {
        let bytes = multiplier.into_iter().flat_map(u64::to_le_bytes);
        let places = self.0.chunks_exact(ENTRIES_PER_BYTE);
        places.zip(bytes).filter_map(|(entries, byte)| Some(entries[usize::from(byte).checked_sub(1)?]))
    }
}

/// `None` if there are no terms, or one of them has the x of the sum before it.
pub fn sum(terms: &[Affine]) -> Option<Jacobian> {
    let (&first, rest) = terms.split_first()?;
    rest.iter().try_fold(first.into(), Jacobian::add)
}

impl Affine {
    /// From plain coordinates.
    pub fn new(x: Number, y: Number) -> Self {
        Self { x: FIELD.to_montgomery(x), y: FIELD.to_montgomery(y) }
    }

    pub fn generator() -> Self {
        Self::new(
            [0xf4a1_3945_d898_c296, 0x7703_7d81_2deb_33a0, 0xf8bc_e6e5_63a4_40f2, 0x6b17_d1f2_e12c_4247],
            [0xcbb6_4068_37bf_51f5, 0x2bce_3357_6b31_5ece, 0x8ee7_eb4a_7c0f_9e16, 0x4fe3_42e2_fe1a_7f9b],
        )
    }

    /// The tangent's slope is (3x² - 3) / 2y.
    fn double(self) -> Jacobian {
        let third = FIELD.subtract(times(self.x, self.x), FIELD.to_montgomery(ONE));
        let (rise, run) = (FIELD.add(FIELD.add(third, third), third), FIELD.add(self.y, self.y));
        let run_squared = times(run, run);
        let old_x = times(self.x, run_squared);
        let x = FIELD.subtract(times(rise, rise), FIELD.add(old_x, old_x));
        let y = FIELD.subtract(times(rise, FIELD.subtract(old_x, x)), times(self.y, times(run, run_squared)));
        Jacobian { x, y, z: run }
    }
}

impl From<Affine> for Jacobian {
    fn from(Affine { x, y }: Affine) -> Self {
        Self { x, y, z: FIELD.to_montgomery(ONE) }
    }
}

impl Jacobian {
    pub fn has_x(&self, x: Number) -> bool {
        self.x == times(x, times(self.z, self.z))
    }

    /// `None` if the two points are equal or opposite, for which the chord's formula does not hold.
    fn add(self, other: &Affine) -> Option<Self> {
        let z_squared = times(self.z, self.z);
        let run = FIELD.subtract(times(other.x, z_squared), self.x);
        let rise = FIELD.subtract(times(other.y, times(self.z, z_squared)), self.y);
        if run == ZERO {
            return None;
        }
        let run_squared = times(run, run);
        let (run_cubed, old_x) = (times(run, run_squared), times(self.x, run_squared));
        let x = FIELD.subtract(FIELD.subtract(times(rise, rise), run_cubed), FIELD.add(old_x, old_x));
        let y = FIELD.subtract(times(rise, FIELD.subtract(old_x, x)), times(self.y, run_cubed));
        Some(Self { x, y, z: times(self.z, run) })
    }
}

/// Inverts every `z` at the cost of one inversion, that of their product.
fn to_affine(points: &[Jacobian]) -> Vec<Affine> {
    let mut product = FIELD.to_montgomery(ONE);
    let mut products_before = Vec::with_capacity(points.len());
    for point in points {
        products_before.push(product);
        product = times(product, point.z);
    }
    // Inverting a Montgomery form also inverts its factor, so that is applied twice.
    let mut inverse = FIELD.to_montgomery(FIELD.to_montgomery(FIELD.invert(product)));
    let mut affine = Vec::with_capacity(points.len());
    for (point, before) in points.iter().zip(products_before).rev() {
        let over_z = times(inverse, before);
        let over_z_squared = times(over_z, over_z);
        affine.push(Affine {
            x: times(point.x, over_z_squared),
            y: times(point.y, times(over_z, over_z_squared)),
        });
        inverse = times(inverse, point.z);
    }
    affine.reverse();
    affine
}

#[inline(always)]
fn times(a: Number, b: Number) -> Number {
    FIELD.multiply(a, b)
}
