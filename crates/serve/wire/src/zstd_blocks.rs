//! zstd blocks that can follow any others in one frame (RFC 8878).
//!
//! A response must be a single frame, since some decoders, such as that of Node 26.5 to 26.8, stop after the first. Each
//! piece is compressed as a frame of its own, and gives up its header and its end mark. That leaves one tie to what came
//! before it: a block may name the last three match offsets, which a new frame takes to be 1, 4 and 8. So the compressor
//! is told to forget those, as zstd does itself between the jobs of its multithreaded mode.

#![allow(unsafe_code, reason = "zstd has no public call that makes it forget the offsets")]

use std::ptr::NonNull;

use zstd::zstd_safe::compress_bound;
use zstd::zstd_safe::zstd_sys::{
    self as sys, ZSTD_CCtx, ZSTD_EndDirective, ZSTD_ResetDirective, ZSTD_cParameter,
};

use crate::Effort;

/// The window is 256 KiB, which holds an ordinary line. The client keeps this much for as long as the stream lasts.
const WINDOW_LOG: u8 = 18;

/// A frame's header: the magic number, flags for no size, checksum or dictionary, and the window.
pub const FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, (WINDOW_LOG - 10) << 3];
/// An empty raw block that is marked as the last.
pub const FRAME_END: [u8; 3] = [LAST_BLOCK, 0, 0];

const LAST_BLOCK: u8 = 1;
const RLE_BLOCK: u32 = 1;
const MAX_BLOCK_BYTES: usize = 128 << 10;

unsafe extern "C" {
    /// Declared in `zstd_internal.h`. We link zstd statically, from the source in `zstd-sys`.
    fn ZSTD_invalidateRepCodes(context: *mut ZSTD_CCtx);
}

pub fn raw_block(plain: &[u8], out: &mut Vec<u8>) {
    assert!(plain.len() <= MAX_BLOCK_BYTES);
    out.reserve(3 + plain.len());
    out.extend_from_slice(&((plain.len() as u32) << 3).to_le_bytes()[..3]);
    out.extend_from_slice(plain);
}

pub struct Compressor {
    context: NonNull<ZSTD_CCtx>,
}

impl Compressor {
    pub fn new(effort: Effort) -> Self {
        // The levels between them are no smaller on rows than the first: it takes a parser that weighs prices.
        let level = if effort == Effort::Quick { 1 } else { 16 };
        // SAFETY: it takes nothing, and returns null or a context that we own.
        let context =
            NonNull::new(unsafe { sys::ZSTD_createCCtx() }).expect("there is memory for a compressor");
        for (parameter, value) in [
            (ZSTD_cParameter::ZSTD_c_compressionLevel, level),
            (ZSTD_cParameter::ZSTD_c_windowLog, WINDOW_LOG.into()),
            (ZSTD_cParameter::ZSTD_c_contentSizeFlag, 0),
        ] {
            // SAFETY: the context is live.
            succeeded(unsafe { sys::ZSTD_CCtx_setParameter(context.as_ptr(), parameter, value) });
        }
        Self { context }
    }

    /// Appends blocks that refer to nothing before them, and of which none is marked as the last.
    pub fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        self.frame(plain, out);
        // Only the window, in the last byte, may differ: it is smaller for a short piece.
        let header = &out[start..][..FRAME_HEADER.len()];
        assert!(header[..5] == FRAME_HEADER[..5] && header[5] <= FRAME_HEADER[5], "a header is {header:x?}");
        out.drain(start..start + FRAME_HEADER.len());

        let mut at = start;
        while out[at] & LAST_BLOCK == 0 {
            let header = u32::from_le_bytes([out[at], out[at + 1], out[at + 2], 0]);
            at += 3 + if header >> 1 & 3 == RLE_BLOCK { 1 } else { header as usize >> 3 };
        }
        out[at] &= !LAST_BLOCK;
    }

    fn frame(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        out.reserve(compress_bound(plain.len()));
        let (context, room) = (self.context.as_ptr(), out.spare_capacity_mut());
        let mut output = sys::ZSTD_outBuffer { dst: room.as_mut_ptr().cast(), size: room.len(), pos: 0 };
        let mut input = sys::ZSTD_inBuffer { src: plain.as_ptr().cast(), size: 0, pos: 0 };
        // SAFETY: the context is live and ours alone. Both buffers describe memory that outlives the calls, and zstd
        // has written the first `output.pos` bytes of the second.
        unsafe {
            succeeded(sys::ZSTD_CCtx_reset(context, ZSTD_ResetDirective::ZSTD_reset_session_only));
            succeeded(sys::ZSTD_CCtx_setPledgedSrcSize(context, plain.len() as u64));
            // With no input, this only begins the frame, which sets the offsets that are then forgotten.
            succeeded(sys::ZSTD_compressStream2(
                context,
                &mut output,
                &mut input,
                ZSTD_EndDirective::ZSTD_e_continue,
            ));
            ZSTD_invalidateRepCodes(context);
            input.size = plain.len();
            let left =
                sys::ZSTD_compressStream2(context, &mut output, &mut input, ZSTD_EndDirective::ZSTD_e_end);
            assert_eq!(succeeded(left), 0, "the worst case fits");
            out.set_len(out.len() + output.pos);
        }
    }
}

impl Drop for Compressor {
    fn drop(&mut self) {
        // SAFETY: the context is live, and is not used again.
        unsafe { sys::ZSTD_freeCCtx(self.context.as_ptr()) };
    }
}

fn succeeded(code: usize) -> usize {
    // SAFETY: it only compares a number.
    assert!(unsafe { sys::ZSTD_isError(code) } == 0, "zstd: {}", zstd::zstd_safe::get_error_name(code));
    code
}
