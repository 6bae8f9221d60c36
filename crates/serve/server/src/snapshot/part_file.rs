//! A part of a snapshot on the disk: compressed once, in pieces that can each go into any response.

use std::io::{self, Write};
use std::path::Path;

use bucketsync_disk::{Extent, NamelessFile, NamelessFiles};
use bucketsync_wire::{EncodedLines, Encoding, Format};

/// Before compression. It is the window that zstd has in a response.
pub const PIECE_BYTES: usize = 256 << 10;

/// The file has no name, so it goes when this does.
pub struct PartFile {
    file: NamelessFile,
    encoding: Encoding,
    pieces: Vec<Piece>,
}

struct Piece {
    /// Without its bytes.
    block: EncodedLines,
    bytes: Extent,
}

pub struct PartWriter<F> {
    part: PartFile,
    plain: Vec<u8>,
    is_cancelled: F,
}

/// The format would matter only for lines.
pub fn block(plain: &[u8], encoding: Encoding) -> EncodedLines {
    EncodedLines::of(plain, Format::default(), encoding)
}

/// How a part is kept for responses in this encoding. Decoding zstd costs less than writing four times the bytes.
pub fn stored_encoding(response: Encoding) -> Encoding {
    if response == Encoding::Identity { Encoding::Zstd } else { response }
}

impl PartFile {
    pub fn disk_bytes(&self) -> u64 {
        self.file.size()
    }

    /// From a byte of the part, before compression, to the end of the piece that holds it.
    pub fn read(&self, offset: u64, encoding: Encoding) -> io::Result<EncodedLines> {
        let (at, skipped) = (offset as usize / PIECE_BYTES, offset as usize % PIECE_BYTES);
        let Piece { block: piece, bytes } = &self.pieces[at];
        let piece = piece.with_bytes(self.file.read(*bytes)?.into());
        Ok(if skipped == 0 && encoding == self.encoding {
            piece
        } else {
            block(&piece.decode()?[skipped..], encoding)
        })
    }
}

impl<F: Fn() -> bool> PartWriter<F> {
    pub fn create(directory: &Path, encoding: Encoding, is_cancelled: F) -> Self {
        let part =
            PartFile { file: NamelessFiles::new(directory.into()).create(), encoding, pieces: Vec::new() };
        Self { part, plain: Vec::new(), is_cancelled }
    }

    fn end_piece(&mut self) -> io::Result<()> {
        if (self.is_cancelled)() {
            return Err(io::Error::other(bucketsync_snapshot::Error::Cancelled));
        }
        let mut piece = block(&self.plain, self.part.encoding);
        let bytes = self.part.file.append(&[&piece.take_bytes()])?;
        self.part.pieces.push(Piece { block: piece, bytes });
        self.plain.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<PartFile> {
        self.end_piece().map(|()| self.part)
    }
}

impl<F: Fn() -> bool> Write for PartWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.plain.len() == PIECE_BYTES {
            self.end_piece()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.plain.len());
        self.plain.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
