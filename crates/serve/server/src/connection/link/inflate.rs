//! `permessage-deflate` (RFC 7692): which offers are accepted, and what a client's compressed messages may inflate to.

use std::cell::RefCell;

use bytes::Bytes;
use flate2::{Decompress, FlushDecompress, Status};

use crate::refusal::{Reason, Refusal};

/// Each of the client's messages stands alone, so a connection keeps no window for them.
pub const ACCEPTANCE: &str = "permessage-deflate; client_no_context_takeover";

/// What a sender leaves off the end of each message.
const FLUSH_MARK: [u8; 4] = [0, 0, 0xff, 0xff];

thread_local! {
    static INFLATER: RefCell<Decompress> = RefCell::new(Decompress::new(false));
}

/// Whether a `Sec-WebSocket-Extensions` header has an offer that lets us use the whole window, across messages. Lines are
/// compressed once for many clients, so no other kind can be honoured.
pub fn is_offered(extensions: &str) -> bool {
    extensions.split(',').any(|offer| {
        let mut parts = offer.split(';').map(str::trim);
        let is_harmless = |parameter: &str| {
            let name = parameter.split('=').next().map(str::trim);
            matches!(name, Some("client_no_context_takeover" | "client_max_window_bits"))
        };
        parts.next() == Some("permessage-deflate") && parts.all(is_harmless)
    })
}

/// It stops as soon as the message passes `limit`, so neither the work nor the memory is more than for a plain one.
pub fn inflate(compressed: &[u8], limit: usize) -> Result<Bytes, Refusal> {
    let malformed = || Reason::BadRequest.because("A WebSocket message cannot be inflated");
    let input = [compressed, &FLUSH_MARK].concat();
    INFLATER.with_borrow_mut(|inflater| {
        inflater.reset(false);
        let mut message = Vec::new();
        loop {
            message.reserve_exact((message.len() + 4 * input.len()).min(limit + 1 - message.len()));
            let rest = &input[inflater.total_in() as usize..];
            let status = inflater
                .decompress_vec(rest, &mut message, FlushDecompress::None)
                .map_err(|_| malformed())?;
            if message.len() > limit {
                return Err(Reason::TooLarge.because(format!("A WebSocket message is over {limit} bytes")));
            }
            if status == Status::StreamEnd || message.len() < message.capacity() {
                return Ok(message.into());
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use flate2::{Compress, Compression, FlushCompress};
    use proptest::prelude::*;

    use super::*;

    fn deflate(plain: &[u8], flush: FlushCompress) -> Vec<u8> {
        let mut out = Vec::with_capacity(plain.len() + 1000);
        Compress::new(Compression::best(), false).compress_vec(plain, &mut out, flush).unwrap();
        out.strip_suffix(&FLUSH_MARK).unwrap_or(&out).to_vec()
    }

    #[test]
    fn only_an_offer_that_leaves_us_the_whole_window_is_accepted() {
        for (offer, is_accepted) in [
            ("permessage-deflate", true),
            ("permessage-deflate; client_max_window_bits", true),
            ("x-other, permessage-deflate;client_no_context_takeover; client_max_window_bits=10", true),
            ("permessage-deflate; server_max_window_bits=10, permessage-deflate", true),
            ("permessage-deflate; server_max_window_bits=10", false),
            ("permessage-deflate; server_no_context_takeover", false),
            ("x-webkit-deflate-frame", false),
        ] {
            assert_eq!(is_offered(offer), is_accepted, "{offer}");
        }
    }

    #[test]
    fn a_message_inflates_up_to_the_limit_and_no_further() {
        for (len, flush) in
            [(0, FlushCompress::Sync), (1000, FlushCompress::Finish), (5 << 20, FlushCompress::Sync)]
        {
            let compressed = deflate(&vec![7; len], flush);
            assert!(inflate(&compressed, len).unwrap() == vec![7; len]);
            for limit in len.checked_sub(1).into_iter().chain((len > 10).then_some(10)) {
                assert_eq!(inflate(&compressed, limit).unwrap_err().reason, Reason::TooLarge);
            }
        }
    }

    #[test]
    fn a_message_cannot_refer_to_an_earlier_one() {
        let (mut compressor, secret) = (Compress::new(Compression::best(), false), b"another client's token");
        let [first, second] = [(); 2].map(|()| {
            let mut out = Vec::with_capacity(100);
            compressor.compress_vec(secret, &mut out, FlushCompress::Sync).unwrap();
            out[..out.len() - FLUSH_MARK.len()].to_vec()
        });
        assert_eq!(inflate(&first, 100).unwrap(), &secret[..]);
        assert_eq!(inflate(&second, 100).unwrap_err().reason, Reason::BadRequest);
    }

    proptest! {
        #[test]
        fn noise_is_refused_or_within_the_limit(noise in prop::collection::vec(any::<u8>(), 0..400)) {
            prop_assert!(inflate(&noise, 300).map_or(true, |message| message.len() <= 300));
        }
    }
}
