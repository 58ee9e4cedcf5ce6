//! Reads the tagged encoding.

use serde::de::{
    DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

use crate::{Error, positional};

type Result<T> = std::result::Result<T, Error>;
type Names = &'static [&'static str];

pub(crate) struct TaggedDeserializer<'de> {
    pub input: &'de [u8],
}

impl<'de> TaggedDeserializer<'de> {
    fn read_plain<T: Deserialize<'de>>(&mut self) -> Result<T> {
        let value;
        (value, self.input) = postcard::take_from_bytes(self.input)?;
        Ok(value)
    }
}

macro_rules! deserialize_primitives {
    ($($method:ident $visit:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.read_plain()?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut TaggedDeserializer<'de> {
    type Error = Error;

    deserialize_primitives! {
        deserialize_bool visit_bool, deserialize_char visit_char, deserialize_f32 visit_f32,
        deserialize_f64 visit_f64, deserialize_i8 visit_i8, deserialize_i16 visit_i16,
        deserialize_i32 visit_i32, deserialize_i64 visit_i64, deserialize_i128 visit_i128,
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32,
        deserialize_u64 visit_u64, deserialize_u128 visit_u128,
        deserialize_str visit_borrowed_str, deserialize_string visit_borrowed_str,
        deserialize_bytes visit_borrowed_bytes, deserialize_byte_buf visit_borrowed_bytes
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(postcard::Error::WontImplement.into())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.read_plain()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        if name != positional::NEWTYPE_NAME {
            return visitor.visit_newtype_struct(self);
        }
        let mut plain = postcard::Deserializer::from_bytes(self.input);
        let value = visitor.visit_newtype_struct(&mut plain)?;
        self.input = plain.finalize()?;
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.read_plain()?;
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements { deserializer: self, remaining_count: length })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let remaining_count = self.read_plain()?;
        visitor.visit_map(Elements { deserializer: self, remaining_count })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        type_name: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let mask: u64 = self.read_plain()?;
        if let Some(index) = mask.checked_ilog2().filter(|&index| index as usize >= names.len()) {
            return Err(Error::UnknownMember { type_name, index });
        }
        if mask.count_ones() as usize == names.len() {
            return self.deserialize_tuple(names.len(), visitor);
        }
        visitor.visit_map(Fields { deserializer: self, names, remaining_mask: mask })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        type_name: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let index: u32 = self.read_plain()?;
        if index as usize >= names.len() {
            return Err(Error::UnknownMember { type_name, index });
        }
        visitor.visit_enum(Variant { deserializer: self, type_name, index })
    }
}

struct Elements<'a, 'de> {
    deserializer: &'a mut TaggedDeserializer<'de>,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.deserializer).map(Some)
    }

    /// A malformed length must not cause a large allocation.
    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count.min(self.deserializer.input.len()))
    }
}

impl<'de> MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.deserializer)
    }
}

/// The fields of a struct that lacks some.
struct Fields<'a, 'de> {
    deserializer: &'a mut TaggedDeserializer<'de>,
    names: Names,
    remaining_mask: u64,
}

impl<'de> MapAccess<'de> for Fields<'_, 'de> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        if self.remaining_mask == 0 {
            return Ok(None);
        }
        let name = self.names[self.remaining_mask.trailing_zeros() as usize];
        self.remaining_mask &= self.remaining_mask - 1;
        seed.deserialize(name.into_deserializer()).map(Some)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.deserializer)
    }
}

struct Variant<'a, 'de> {
    deserializer: &'a mut TaggedDeserializer<'de>,
    type_name: &'static str,
    index: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        seed.deserialize(self.index.into_deserializer()).map(|value| (value, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.deserializer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.deserializer.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value> {
        self.deserializer.deserialize_struct(self.type_name, names, visitor)
    }
}
