//! The encoding of stored metadata: postcard, except that each struct says which fields it has.
//!
//! A struct or struct variant starts with a varint in which bit `i` is set if field `i` follows. A
//! field can therefore be appended without a new format version. `docs/formats.md` has the rules.

mod deserializer;
pub mod positional;
#[cfg(feature = "schema")]
pub mod schema;
mod serializer;

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::deserializer::TaggedDeserializer;
use crate::serializer::TaggedSerializer;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(
        "{type_name} has a field or variant at index={index} that this build lacks; a later qblock \
         release wrote it, so run that release"
    )]
    UnknownMember { type_name: &'static str, index: u32 },
    #[error("{0} bytes follow the value")]
    TrailingBytes(usize),
    #[error(transparent)]
    Postcard(#[from] postcard::Error),
    #[error("{0}")]
    Invalid(String),
}

impl serde::ser::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self::Invalid(message.to_string())
    }
}

impl serde::de::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self::Invalid(message.to_string())
    }
}

/// Panics if `value` has a struct of more than 64 fields, or a collection of unknown length.
pub fn append_value<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    value.serialize(TaggedSerializer { output }).expect("every stored type has an encoding");
}

/// Like [`append_value`] with an empty output.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    append_value(&mut output, value);
    output
}

/// Returns the first value of `input`, and the remaining bytes.
pub fn take_value<T: DeserializeOwned>(input: &[u8]) -> Result<(T, &[u8]), Error> {
    let mut deserializer = TaggedDeserializer { input };
    Ok((T::deserialize(&mut deserializer)?, deserializer.input))
}

pub fn decode_value<T: DeserializeOwned>(input: &[u8]) -> Result<T, Error> {
    match take_value(input)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(Error::TrailingBytes(remainder.len())),
    }
}

/// For `#[serde(default, skip_serializing_if = "is_default")]`, which every appended field needs.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
