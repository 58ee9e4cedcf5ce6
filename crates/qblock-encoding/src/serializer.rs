//! Writes the tagged encoding. postcard encodes each number, string and byte array.

use postcard::ser_flavors::Flavor;
use serde::ser::{
    Error as _, SerializeMap, SerializeSeq, SerializeStruct, SerializeStructVariant,
    SerializeTuple, SerializeTupleStruct, SerializeTupleVariant,
};
use serde::{Serialize, Serializer};

use crate::{Error, positional};

type Result<T = ()> = std::result::Result<T, Error>;

/// The longest encoding of a `u64`.
const MAX_MASK_BYTES: usize = 10;

pub(crate) struct TaggedSerializer<'a> {
    pub output: &'a mut Vec<u8>,
}

/// Appends to a vector. Most values take one byte, for which a call of `memcpy` would dominate the time.
struct VectorOutput<'a>(&'a mut Vec<u8>);

impl Flavor for VectorOutput<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend([first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl TaggedSerializer<'_> {
    #[inline]
    fn write_plain<T: Serialize + ?Sized>(self, value: &T) -> Result<Self> {
        postcard::serialize_with_flavor(value, VectorOutput(self.output))?;
        Ok(self)
    }

    fn write_tagged<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(TaggedSerializer { output: self.output })
    }

    #[inline]
    fn write_length(self, length: Option<usize>) -> Result<Self> {
        self.write_plain(&length.ok_or(postcard::Error::SerializeSeqLengthUnknown)?)
    }
}

macro_rules! serialize_primitives {
    ($($method:ident $type:ty),*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result {
            self.write_plain(&value).map(drop)
        }
    )*};
}

impl<'a> Serializer for TaggedSerializer<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = FieldWriter<'a>;
    type SerializeStructVariant = FieldWriter<'a>;

    serialize_primitives! {
        serialize_bool bool, serialize_char char, serialize_str &str, serialize_f32 f32,
        serialize_f64 f64, serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64,
        serialize_i128 i128, serialize_u8 u8, serialize_u16 u16, serialize_u32 u32,
        serialize_u64 u64, serialize_u128 u128
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result {
        self.write_plain(&bytes.len())?.output.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        self.write_plain(&true)?.write_tagged(value)
    }

    fn serialize_unit(self) -> Result {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        Ok(())
    }

    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Result {
        self.serialize_u32(index)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(mut self, name: &str, value: &T) -> Result {
        match name {
            positional::NEWTYPE_NAME => self.write_plain(value).map(drop),
            _ => self.write_tagged(value),
        }
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result {
        self.write_plain(&index)?.write_tagged(value)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self> {
        self.write_length(length)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self> {
        self.write_plain(&index)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self> {
        self.write_length(length)
    }

    fn serialize_struct(self, _: &str, field_count: usize) -> Result<FieldWriter<'a>> {
        let mask_start = self.output.len();
        let written_mask = u64::MAX.unbounded_shr(u64::BITS.saturating_sub(field_count as u32));
        let serializer = self.write_plain(&written_mask)?;
        let mask_range = mask_start..serializer.output.len();
        Ok(FieldWriter { serializer, mask_range, written_mask, mask: 0, next_index: 0 })
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        _: &str,
        field_count: usize,
    ) -> Result<FieldWriter<'a>> {
        self.write_plain(&index)?.serialize_struct(name, field_count)
    }
}

macro_rules! implement_sequences {
    ($($trait:ident $method:ident),*) => {$(
        impl $trait for TaggedSerializer<'_> {
            type Ok = ();
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                self.write_tagged(value)
            }

            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

implement_sequences! {
    SerializeSeq serialize_element, SerializeTuple serialize_element,
    SerializeTupleStruct serialize_field, SerializeTupleVariant serialize_field
}

impl SerializeMap for TaggedSerializer<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        self.write_tagged(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.write_tagged(value)
    }

    fn end(self) -> Result {
        Ok(())
    }
}

pub(crate) struct FieldWriter<'a> {
    serializer: TaggedSerializer<'a>,
    mask_range: std::ops::Range<usize>,
    /// Assumes that only trailing fields are skipped, because serde passes just their number ahead.
    written_mask: u64,
    mask: u64,
    next_index: u32,
}

macro_rules! implement_structs {
    ($($trait:ident),*) => {$(
        impl $trait for FieldWriter<'_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &str, value: &T) -> Result {
                self.mask |= (1u64.checked_shl(self.next_index))
                    .ok_or_else(|| Error::custom(format_args!("{name} is beyond 64 fields")))?;
                self.next_index += 1;
                self.serializer.write_tagged(value)
            }

            #[inline]
            fn skip_field(&mut self, _: &str) -> Result {
                self.next_index += 1;
                Ok(())
            }

            fn end(self) -> Result {
                if self.mask != self.written_mask {
                    let mut buffer = [0; MAX_MASK_BYTES];
                    let mask = postcard::to_slice(&self.mask, &mut buffer)?;
                    self.serializer.output.splice(self.mask_range, mask.iter().copied());
                }
                Ok(())
            }
        }
    )*};
}

implement_structs!(SerializeStruct, SerializeStructVariant);
