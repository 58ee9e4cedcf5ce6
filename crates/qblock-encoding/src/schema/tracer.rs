//! Derives a type's schema and sample values from its `Deserialize` implementation.

use std::any::type_name;
use std::collections::BTreeMap;
use std::mem;

use serde::Deserializer;
use serde::de::{
    DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::{Error, positional};

type Result<T> = std::result::Result<T, Error>;
type Names = &'static [&'static str];

/// The encoding of an empty `RoaringBitmap`.
const EMPTY_BITMAP: [u8; 8] = [58, 48, 0, 0, 0, 0, 0, 0];
/// A sample's page mask has one page.
const PAGE: [u8; 4096] = [1; 4096];

/// The name and type of each field or variant, by the name of its container and its index.
pub(super) type Members = BTreeMap<(String, usize), String>;

/// Every number is 1, and every option and collection has one element. Each visit of an enumeration
/// takes its next variant.
#[derive(Default)]
pub(super) struct Tracer {
    pub members: Members,
    /// Types that the schema only names.
    pub opaque_names: Vec<&'static str>,
    /// The number of visits and of variants, by enumeration.
    enumerations: BTreeMap<String, (usize, usize)>,
    /// The types of the values that the current container has read.
    types: Vec<String>,
    opaque_depth: usize,
    positional_depth: usize,
    is_page_expected: bool,
}

impl Tracer {
    /// Returns the name of `T`, and values that together contain all variants within it.
    pub fn trace_type<T: DeserializeOwned>(&mut self) -> (String, Vec<T>) {
        self.enumerations.clear();
        let mut samples = Vec::new();
        while samples.is_empty() || self.enumerations.values().any(|(visits, count)| visits < count)
        {
            let sample = T::deserialize(&mut *self);
            samples.push(sample.unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>())));
        }
        (mem::take(&mut self.types).swap_remove(0), samples)
    }

    /// Runs `read`, and returns the types of the values that it has read.
    fn collect_types<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        let outer_types = mem::take(&mut self.types);
        let value = read(self)?;
        Ok((value, mem::replace(&mut self.types, outer_types)))
    }

    fn read_compound<T>(
        &mut self,
        [prefix, suffix]: [&str; 2],
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (value, types) = self.collect_types(read)?;
        self.types.push(format!("{prefix}{}{suffix}", types.join(", ")));
        Ok(value)
    }

    fn read_fields<'de, V: Visitor<'de>>(
        &mut self,
        container: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let (value, types) = self.collect_types(|tracer| {
            visitor.visit_seq(Elements { tracer, remaining_count: names.len() })
        })?;
        for (index, (name, field_type)) in names.iter().zip(types).enumerate() {
            self.insert_member(
                format!("struct {container}"),
                index,
                format!("{name}: {field_type}"),
            );
        }
        Ok(value)
    }

    fn insert_member(&mut self, container: String, index: usize, member: String) {
        if self.opaque_depth == 0 {
            let previous = self.members.insert((container.clone(), index), member.clone());
            assert!(previous.is_none_or(|it| it == member), "two types are called {container}");
        }
    }

    /// Returns the name of `T` without module paths.
    fn format_name<T>(&self) -> String {
        let paths = type_name::<T>().split_inclusive(['<', '>', ',', ' ', '(', ')', '[', ']']);
        let name: String = paths.filter_map(|path| path.rsplit("::").next()).collect();
        if self.positional_depth > 0 { format!("positional {name}") } else { name }
    }
}

macro_rules! trace_primitives {
    ($($method:ident $visit:ident $name:literal $value:expr),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.types.push($name.into());
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    trace_primitives! {
        deserialize_bool visit_bool "bool" true, deserialize_f64 visit_f64 "f64" 1.0,
        deserialize_u8 visit_u8 "u8" 1, deserialize_u16 visit_u16 "u16" 1,
        deserialize_u32 visit_u32 "u32" 1, deserialize_u64 visit_u64 "u64" 1,
        deserialize_u128 visit_u128 "u128" 1, deserialize_i32 visit_i32 "i32" 1,
        deserialize_i64 visit_i64 "i64" 1, deserialize_f32 visit_f32 "f32" 1.0,
        deserialize_str visit_str "String" "a", deserialize_string visit_str "String" "a"
    }

    serde::forward_to_deserialize_any! { i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom(format_args!("the tracer does not support {}", type_name::<V::Value>())))
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.types.push(self.format_name::<V::Value>());
        visitor.visit_bytes(if mem::take(&mut self.is_page_expected) {
            &PAGE
        } else {
            &EMPTY_BITMAP
        })
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_compound(["Option<", ">"], |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_compound(["(", ")"], |_| visitor.visit_unit())
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        self.is_page_expected |= name == "PageMask";
        let depth = usize::from(name == positional::NEWTYPE_NAME);
        self.positional_depth += depth;
        let value = visitor.visit_newtype_struct(&mut *self);
        self.positional_depth -= depth;
        value
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_compound(["[", "]"], |tracer| {
            visitor.visit_seq(Elements { tracer, remaining_count: 1 })
        })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.read_compound(["(", ")"], |tracer| {
            visitor.visit_seq(Elements { tracer, remaining_count: length })
        })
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
        self.read_compound(["Map<", ">"], |tracer| {
            visitor.visit_map(Elements { tracer, remaining_count: 1 })
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let container = self.format_name::<V::Value>();
        let depth = usize::from(self.opaque_names.contains(&name));
        self.opaque_depth += depth;
        let value = self.read_fields(&container, names, visitor)?;
        self.opaque_depth -= depth;
        self.types.push(container);
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let container = self.format_name::<V::Value>();
        let mut index = 0;
        if self.opaque_depth == 0 {
            let (visit_count, _) =
                self.enumerations.entry(container.clone()).or_insert((0, names.len()));
            (index, *visit_count) = (*visit_count % names.len(), *visit_count + 1);
        }
        let path = format!("{container}::{}", names[index]);
        let (value, types) =
            self.collect_types(|tracer| visitor.visit_enum(Variant { tracer, index, path }))?;
        let member = [names[index].to_owned()].into_iter().chain(types).collect::<Vec<_>>();
        self.insert_member(format!("enum {container}"), index, member.join(" "));
        self.types.push(container);
        Ok(value)
    }
}

struct Elements<'a> {
    tracer: &'a mut Tracer,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.tracer)
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
    path: String,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        seed.deserialize(self.index.into_deserializer()).map(|value| (value, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.tracer.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value> {
        self.tracer.types.push("{..}".into());
        self.tracer.read_fields(&self.path, names, visitor)
    }
}
