//! Packs bits, the lowest first, with no branch: each call stores a whole word and keeps the last partial byte.

use super::huffman::Code;

pub struct Bits<'a> {
    /// Where the bits go. It must be eight bytes longer than all that is written.
    output: &'a mut [u8],
    whole_bytes: usize,
    partial: u64,
    partial_bits: u32,
}

impl<'a> Bits<'a> {
    pub fn new(output: &'a mut [u8]) -> Self {
        Self { output, whole_bytes: 0, partial: 0, partial_bits: 0 }
    }

    /// Writes `value` in `bits` bits. It must fit in them, and they may be at most 56.
    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        let (word, bits) = (self.partial | value << self.partial_bits, self.partial_bits + bits);
        self.output[self.whole_bytes..self.whole_bytes + 8].copy_from_slice(&word.to_le_bytes());
        self.whole_bytes += bits as usize / 8;
        (self.partial, self.partial_bits) = (word >> (bits & !7), bits % 8);
    }

    #[inline(always)]
    pub fn put_code(&mut self, code: Code) {
        self.put(code.value.into(), code.bits.into());
    }

    pub fn pad_to_byte(&mut self) {
        self.put(0, self.partial_bits.wrapping_neg() % 8);
    }

    /// For a caller that packs bits itself: the output after the whole bytes, the bits of the partial byte, and their number.
    #[cfg(target_arch = "x86_64")]
    pub fn unwritten(&mut self) -> (&mut [u8], u64, u32) {
        (&mut self.output[self.whole_bytes..], self.partial, self.partial_bits)
    }

    /// Takes over again from a caller that has written so many whole bytes, and has these bits left.
    #[cfg(target_arch = "x86_64")]
    pub fn advance(&mut self, whole_bytes: usize, partial: u64, partial_bits: u32) {
        self.whole_bytes += whole_bytes;
        (self.partial, self.partial_bits) = (partial, partial_bits);
    }

    pub fn written(self) -> &'a [u8] {
        &self.output[..self.whole_bytes]
    }
}
