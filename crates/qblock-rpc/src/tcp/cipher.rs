//! AES-128-GCM from the library that is faster on this processor.
//!
//! AWS-LC uses the vector AES instructions only with AVX-512, and ring only with AVX2. Each is nearly
//! twice as fast as the other on its processors. See `journal/where-the-cpu-time-goes.md`.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring;
use rustls::Error;
use rustls::crypto::cipher::Nonce;

/// The content type and the tag.
pub(super) const TRAILER_BYTES: usize = 1 + 16;

#[derive(Clone, Copy, Debug)]
enum Library {
    AwsLc,
    Ring,
}

pub(super) enum CipherKey {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

fn select_library() -> Library {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return Library::Ring;
    }
    Library::AwsLc
}

impl CipherKey {
    pub fn new(key: &[u8]) -> Result<Self, Error> {
        Self::with_library(select_library(), key).ok_or(Error::EncryptError)
    }

    fn with_library(library: Library, key: &[u8]) -> Option<Self> {
        Some(match library {
            Library::AwsLc => {
                let key = aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key).ok()?;
                Self::AwsLc(aws_lc::LessSafeKey::new(key))
            }
            Library::Ring => {
                let key = ring::UnboundKey::new(&ring::AES_128_GCM, key).ok()?;
                Self::Ring(Box::new(ring::LessSafeKey::new(key)))
            }
        })
    }

    /// Fills `body` with the encrypted content and `content_type`, and the tag. Without a `source`, the
    /// content is what precedes the last [`TRAILER_BYTES`] of `body`.
    pub fn encrypt_body(
        &self,
        Nonce(nonce): Nonce,
        header: &[u8],
        source: Option<&[u8]>,
        content_type: u8,
        body: &mut [u8],
    ) -> Result<(), Error> {
        let content_bytes = body.len() - TRAILER_BYTES;
        let result = match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let (aad, suffix) = (aws_lc::Aad::from(header), &[content_type]);
                let (content, trailer) = body.split_at_mut(content_bytes);
                match source {
                    Some(source) => {
                        key.seal_out_of_place_scatter(nonce, aad, source, content, suffix, trailer)
                    }
                    None => key.seal_in_place_scatter(nonce, aad, content, suffix, trailer),
                }
                .ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                let (plaintext, tag_field) = body.split_at_mut(content_bytes + 1);
                if let Some(source) = source {
                    plaintext[..content_bytes].copy_from_slice(source);
                }
                plaintext[content_bytes] = content_type;
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::from(header), plaintext);
                tag.ok().map(|tag| tag_field.copy_from_slice(tag.as_ref()))
            }
        };
        result.ok_or(Error::EncryptError)
    }

    /// Decrypts `body` in place, and returns it without its tag.
    pub fn decrypt_body<'a>(
        &self,
        Nonce(nonce): Nonce,
        header: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a mut [u8], Error> {
        let result = match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws_lc::Aad::from(header), body).ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring::Aad::from(header), body).ok()
            }
        };
        result.ok_or(Error::DecryptError)
    }
}

#[cfg(test)]
mod tests {
    use super::{CipherKey, Error, Library, Nonce, TRAILER_BYTES};

    const HEADER: &[u8] = b"header";
    const NONCE: [u8; 12] = [3; 12];

    fn create_keys() -> [CipherKey; 2] {
        [Library::AwsLc, Library::Ring].map(|it| CipherKey::with_library(it, &[7; 16]).unwrap())
    }

    fn encrypt_content(key: &CipherKey, content: &[u8], is_in_place: bool) -> Vec<u8> {
        let mut body = if is_in_place { content.to_vec() } else { Vec::new() };
        body.resize(content.len() + TRAILER_BYTES, 0);
        let source = (!is_in_place).then_some(content);
        key.encrypt_body(Nonce(NONCE), HEADER, source, 23, &mut body).unwrap();
        body
    }

    #[test]
    fn produces_and_decrypts_same_body_with_both_libraries() {
        let keys = create_keys();
        for length in [0, 1, 15, 16, 127, 4096, 16_383, 16_384] {
            let content = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let expected = encrypt_content(&keys[0], &content, false);
            for (key, is_in_place) in keys.iter().flat_map(|key| [(key, false), (key, true)]) {
                let mut body = encrypt_content(key, &content, is_in_place);
                assert!(body == expected, "length={length} is_in_place={is_in_place}");

                let plaintext = key.decrypt_body(Nonce(NONCE), HEADER, &mut body).unwrap();

                assert!(plaintext.split_last() == Some((&23, &content)), "length={length}");
            }
        }
    }

    #[test]
    fn rejects_other_nonce_other_header_and_truncated_body_with_both_libraries() {
        for key in create_keys() {
            let body = encrypt_content(&key, b"content", false);
            let cases = [([4; 12], HEADER, 0), (NONCE, b"other", 0), (NONCE, HEADER, 1)];
            for (nonce, header, start) in cases.into_iter().chain([(NONCE, HEADER, body.len())]) {
                let mut body = body[start..].to_vec();

                let result = key.decrypt_body(Nonce(nonce), header, &mut body);

                assert_eq!(result, Err(Error::DecryptError), "nonce={nonce:?} start={start}");
            }
        }
    }
}
