//! Fuzzing of the frame decoder and of the decoding of every request and reply.

use qblock_rpc::{Frame, FrameDecoder, FrameKind, MAX_BODY_BYTES};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::methods::METHODS;
use crate::mutation::{mutate_bytes, run_seeds};

/// serde preallocates at most 1 MiB for each level of nested collections.
const MAX_DECODING_BYTES: usize = 4 << 20;

fn encode_frame(frame: &Frame) -> Vec<u8> {
    [&frame.encode_header()[..], &frame.body].concat()
}

/// Returns the encoding of the frames before the first error, and whether there was an error.
fn decode_stream(stream: &[u8], chunk_bytes: usize) -> (Vec<u8>, bool) {
    let (mut decoder, mut decoded) = (FrameDecoder::default(), Vec::new());
    for mut chunk in stream.chunks(chunk_bytes) {
        while let Some(result) = decoder.decode_frame(&mut chunk).transpose() {
            let Ok(frame) = result else { return (decoded, true) };
            decoded.extend(encode_frame(&frame));
        }
    }
    (decoded, false)
}

#[test]
fn decodes_same_prefix_of_mutated_stream_for_any_chunk_size() {
    run_seeds(5000, MAX_BODY_BYTES + MAX_DECODING_BYTES, async |rng| {
        let mut stream = Vec::new();
        for call_id in 0..rng.random_range(1..6) {
            let method = METHODS.choose(rng).unwrap();
            let body = (method.request.generate_sample)(rng.random()).into();
            stream.extend(encode_frame(&Frame {
                kind: FrameKind::Request,
                method_id: method.id,
                call_id,
                body,
            }));
        }
        assert!(decode_stream(&stream, usize::MAX) == (stream.clone(), false));

        (0..rng.random_range(1..4)).for_each(|_| mutate_bytes(rng, &mut stream));
        let result = decode_stream(&stream, rng.random_range(1..40));

        assert!(stream.starts_with(&result.0) && result == decode_stream(&stream, usize::MAX));
    });
}

#[test]
fn refuses_mutated_body_or_decodes_it_to_valid_message() {
    run_seeds(1000, MAX_DECODING_BYTES, async |rng| {
        for message in METHODS.iter().flat_map(|method| [&method.request, &method.reply]) {
            let mut body = (message.generate_sample)(rng.random());
            (0..rng.random_range(1..4)).for_each(|_| mutate_bytes(rng, &mut body));

            if let Some(body) = (message.recode_body)(&body) {
                assert!((message.recode_body)(&body).is_some());
            }
        }
    });
}
