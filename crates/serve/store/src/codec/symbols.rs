//! An FSST table (Boncz, Neumann and Leis, VLDB 2020), and the sample of text that it is trained on.
//!
//! Symbols are fragments of users' values. A code that no stored row uses is blanked, and can be given a new symbol.

use bucketsync_model::codec::{Malformed, Reader, put_bytes};

use super::value::ESCAPE;

/// FSST trains on this much text.
const SAMPLE_BYTES: usize = 16 << 10;
/// And on this many values, so that only fragments which many of them share become symbols.
const SAMPLE_VALUES: usize = 200;
/// Of a longer value, only the start is sampled.
const SAMPLED_VALUE_BYTES: usize = 256;
/// A table with fewer symbols is worth training.
const ENOUGH_SYMBOLS: usize = 192;

/// Its bytes, padded with zeros, and how many they are.
type Symbol = ([u8; 8], u8);
const BLANK: Symbol = ([0; 8], 0);

/// By code: up to 255 byte strings of one to eight bytes, or blanks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Symbols(pub Vec<Symbol>);

/// A set of codes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Codes([u64; 4]);

impl Codes {
    #[inline(always)]
    pub fn insert(&mut self, code: u8) {
        self.0[usize::from(code / 64)] |= 1 << (code % 64);
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
    }

    fn contains(&self, code: u8) -> bool {
        self.0[usize::from(code / 64)] >> (code % 64) & 1 != 0
    }
}

impl Symbols {
    pub fn wants_training(&self) -> bool {
        self.0.iter().filter(|symbol| **symbol != BLANK).count() < ENOUGH_SYMBOLS
    }

    /// Fills the blanks with symbols of the sample. Every code in use keeps its meaning.
    pub fn trained_on(&self, sample: &Sample) -> Self {
        // The compressor tells symbols apart by their first three bytes.
        let start = |(bytes, len): &Symbol| (*len > 1, *bytes.first_chunk::<3>().expect("it has eight"));
        let kept: Vec<_> = self.0.iter().filter(|symbol| **symbol != BLANK).map(start).collect();
        let trained = fsst::Compressor::train(&sample.values().collect());
        let new = trained.symbol_table().iter().zip(trained.symbol_lengths()).take(trained.n_symbols());
        let mut new = new
            .map(|(symbol, len)| (symbol.to_u64().to_le_bytes(), *len))
            .filter(|symbol| !kept.contains(&start(symbol)));
        Self::by_code(|code| self.get(code).or_else(|| new.next()))
    }

    /// Blanks all other codes.
    pub fn only(&self, used: &Codes) -> Self {
        Self::by_code(|code| self.get(code).filter(|_| used.contains(code)))
    }

    /// Whether no code means one thing here and another there.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own == other || *own == BLANK || *other == BLANK)
    }

    /// Whether it reads whatever `other` does, and alike.
    pub fn covers(&self, other: &Self) -> bool {
        let own = self.0.iter().chain(std::iter::repeat(&BLANK));
        own.zip(&other.0).all(|(own, other)| own == other || *other == BLANK)
    }

    /// Fills the blanks from `other`.
    pub fn filled_from(&self, other: &Self) -> Self {
        Self::by_code(|code| self.get(code).or_else(|| other.get(code)))
    }

    fn get(&self, code: u8) -> Option<Symbol> {
        self.0.get(usize::from(code)).copied().filter(|symbol| *symbol != BLANK)
    }

    fn by_code(mut symbol: impl FnMut(u8) -> Option<Symbol>) -> Self {
        let mut symbols: Vec<_> = (0..ESCAPE).map(|code| symbol(code).unwrap_or(BLANK)).collect();
        while symbols.pop_if(|last| *last == BLANK).is_some() {}
        symbols.shrink_to_fit();
        Self(symbols)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.0.len() as u8);
        self.0.iter().for_each(|(bytes, len)| put_bytes(out, &bytes[..usize::from(*len)]));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut symbols = vec![BLANK; reader.u8()?.into()];
        for (bytes, len) in &mut symbols {
            let symbol = reader.bytes()?;
            bytes.get_mut(..symbol.len()).ok_or(Malformed("a symbol is too long"))?.copy_from_slice(symbol);
            *len = symbol.len() as u8;
        }
        Ok(Self(symbols))
    }
}

#[derive(Default)]
pub struct Sample {
    /// Each value after its length.
    bytes: Vec<u8>,
    values: usize,
}

impl Sample {
    pub fn add(&mut self, text: &[u8]) {
        put_bytes(&mut self.bytes, &text[..text.len().min(SAMPLED_VALUE_BYTES)]);
        self.values += 1;
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_enough(&self) -> bool {
        self.values >= SAMPLE_VALUES && self.bytes.len() >= SAMPLE_BYTES
    }

    fn values(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader(&self.bytes);
        std::iter::from_fn(move || reader.bytes().ok())
    }
}
