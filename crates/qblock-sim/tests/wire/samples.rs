//! Pseudo-random values of any message type, derived from its `Deserialize` implementation.

use qblock_protocol::PAGE_BYTES;
use serde::Serialize;
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor,
};
use xxhash_rust::xxh3::xxh3_64;

/// Small integers often name a node, group, volume or epoch that exists.
const INTEGER_COUNT: u64 = 4;
const LENGTH_COUNT: u64 = 3;
const STRINGS: [&str; 4] = ["disk", "node-0", "gateway", "snapshot-0"];

/// Returns the encoding of a `T` that depends only on `seed` and the layout of `T`.
pub fn generate_sample<T: Serialize + DeserializeOwned>(seed: u64) -> Vec<u8> {
    let mut generator = Generator { state: seed, follows_page_mask: false };
    let value = T::deserialize(&mut generator).expect("the generator supports the type");
    postcard::to_stdvec(&value).unwrap()
}

struct Generator {
    state: u64,
    /// `Pages` needs one checksum for the one page that each generated mask has.
    follows_page_mask: bool,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        (self.state, self.follows_page_mask) = (xxh3_64(&self.state.to_le_bytes()), false);
        self.state % limit
    }
}

macro_rules! generate_numbers {
    ($($method:ident $visit:ident $number:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.draw_below(INTEGER_COUNT) as $number)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    generate_numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_f64 visit_f64 f64
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 f32 char str bytes identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("no message had this type so far; add it to the generator"))
    }

    /// Makes `StateUpdate` ask for its fields, instead of their encoding.
    fn is_human_readable(&self) -> bool {
        true
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw_below(2) == 1)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(STRINGS[self.draw_below(STRINGS.len() as u64) as usize])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bytes(&[1; PAGE_BYTES])
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw_below(2) == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == "PageMask" {
            self.follows_page_mask = true;
            return visitor.visit_newtype_struct(1u16.into_deserializer());
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = if self.follows_page_mask { 1 } else { self.draw_below(LENGTH_COUNT) };
        self.deserialize_tuple(length as usize, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { generator: self, remaining_count: length })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let remaining_count = self.draw_below(LENGTH_COUNT) as usize;
        visitor.visit_map(Elements { generator: self, remaining_count })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.draw_below(variants.len() as u64);
        visitor.visit_enum(Variant { generator: self, index })
    }
}

struct Elements<'a> {
    generator: &'a mut Generator,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<'a> {
    generator: &'a mut Generator,
    index: u64,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        seed.deserialize(self.index.into_deserializer()).map(|value| (value, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.generator.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generator.deserialize_struct("", fields, visitor)
    }
}
