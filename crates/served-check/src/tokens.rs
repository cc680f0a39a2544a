//! Records the JSON tokens of a value without formatting numbers or escaping strings, which takes most of the time of
//! `serde_json`. Values with the same tokens have the same JSON text.

use std::cell::RefCell;
use std::fmt::{Display, Error};
use std::io::Write;

use serde::ser::{Impossible, SerializeMap, SerializeSeq, SerializeStruct};
use serde::{Serialize, Serializer};

/// The capacity that a thread keeps of each comparison buffer.
const RETAINED_BUFFER_BYTES: usize = 64 << 10;
/// No UTF-8 text has this byte.
const STRING_END: u8 = 0xFF;

/// Returns `false` if the JSON texts differ, and also if a value has a type that has no tokens, such as a float.
pub(crate) fn has_same_tokens(actual: &impl Serialize, expected: &impl Serialize) -> bool {
    thread_local! {
        static WRITERS: RefCell<[TokenWriter; 2]> = RefCell::default();
    }
    WRITERS.with_borrow_mut(|writers| {
        let is_equal = actual.serialize(&mut writers[0]).is_ok()
            && expected.serialize(&mut writers[1]).is_ok()
            && writers[0].0 == writers[1].0;
        for TokenWriter(buffer) in writers {
            buffer.clear();
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
        is_equal
    })
}

/// A token is a tag, followed by 8 bytes for a number or by a terminated text for a string.
#[derive(Default)]
struct TokenWriter(Vec<u8>);

impl TokenWriter {
    #[inline]
    fn write_token(&mut self, tag: u8, bytes: &[u8]) -> Result<(), Error> {
        self.0.push(tag);
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}

macro_rules! define_methods {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty = |$writer:ident| $body:expr;)*) => {$(
        #[inline]
        fn $name(self, $($argument: $type),*) -> Result<$output, Error> {
            let $writer = self;
            $body
        }
    )*};
}

macro_rules! define_unsupported_methods {
    ($($name:ident($($type:ty),*) -> $output:ty;)*) => {$(
        fn $name(self, $(_: $type),*) -> Result<$output, Error> {
            Err(Error)
        }
    )*};
}

impl Serializer for &mut TokenWriter {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeTuple = Impossible<(), Error>;
    type SerializeTupleStruct = Impossible<(), Error>;
    type SerializeTupleVariant = Impossible<(), Error>;
    type SerializeStructVariant = Impossible<(), Error>;

    define_methods! {
        serialize_bool(value: bool) -> () = |writer| writer.write_token(if value { b't' } else { b'f' }, &[]);
        serialize_u8(value: u8) -> () = |writer| writer.serialize_u64(value.into());
        serialize_u16(value: u16) -> () = |writer| writer.serialize_u64(value.into());
        serialize_u32(value: u32) -> () = |writer| writer.serialize_u64(value.into());
        serialize_u64(value: u64) -> () = |writer| writer.write_token(b'0', &value.to_le_bytes());
        serialize_str(text: &str) -> () = |writer| writer.write_token(b'"', text.as_bytes()).and(writer.write_token(STRING_END, &[]));
        serialize_none() -> () = |writer| writer.write_token(b'n', &[]);
        serialize_unit() -> () = |writer| writer.serialize_none();
        serialize_unit_variant(_type: &'static str, _index: u32, name: &'static str) -> () = |writer| writer.serialize_str(name);
        serialize_seq(_length: Option<usize>) -> Self = |writer| writer.write_token(b'[', &[]).map(|()| writer);
        serialize_map(_length: Option<usize>) -> Self = |writer| writer.write_token(b'{', &[]).map(|()| writer);
        serialize_struct(_type: &'static str, _length: usize) -> Self = |writer| writer.serialize_map(None);
    }

    define_unsupported_methods! {
        serialize_i8(i8) -> ();
        serialize_i16(i16) -> ();
        serialize_i32(i32) -> ();
        serialize_i64(i64) -> ();
        serialize_f32(f32) -> ();
        serialize_f64(f64) -> ();
        serialize_char(char) -> ();
        serialize_bytes(&[u8]) -> ();
        serialize_unit_struct(&'static str) -> ();
        serialize_tuple(usize) -> Self::SerializeTuple;
        serialize_tuple_struct(&'static str, usize) -> Self::SerializeTupleStruct;
        serialize_tuple_variant(&'static str, u32, &'static str, usize) -> Self::SerializeTupleVariant;
        serialize_struct_variant(&'static str, u32, &'static str, usize) -> Self::SerializeStructVariant;
    }

    fn serialize_some<T: ?Sized + Serialize>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: ?Sized + Serialize>(
        self,
        _: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: ?Sized + Serialize>(
        self,
        _: &'static str,
        _: u32,
        _: &'static str,
        _: &T,
    ) -> Result<(), Error> {
        Err(Error)
    }

    fn collect_str<T: ?Sized + Display>(self, value: &T) -> Result<(), Error> {
        self.write_token(b'"', &[])?;
        write!(self.0, "{value}").map_err(|_| Error)?;
        self.write_token(STRING_END, &[])
    }
}

impl SerializeSeq for &mut TokenWriter {
    type Ok = ();
    type Error = Error;

    fn serialize_element<T: ?Sized + Serialize>(&mut self, value: &T) -> Result<(), Error> {
        value.serialize(&mut **self)
    }

    fn end(self) -> Result<(), Error> {
        self.write_token(b']', &[])
    }
}

impl SerializeMap for &mut TokenWriter {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: ?Sized + Serialize>(&mut self, key: &T) -> Result<(), Error> {
        self.serialize_element(key)
    }

    fn serialize_value<T: ?Sized + Serialize>(&mut self, value: &T) -> Result<(), Error> {
        self.serialize_element(value)
    }

    fn end(self) -> Result<(), Error> {
        self.write_token(b'}', &[])
    }
}

impl SerializeStruct for &mut TokenWriter {
    type Ok = ();
    type Error = Error;

    // The key's length is then a constant.
    #[inline(always)]
    fn serialize_field<T: ?Sized + Serialize>(&mut self, key: &'static str, value: &T) -> Result<(), Error> {
        self.serialize_str(key)?;
        self.serialize_element(value)
    }

    fn end(self) -> Result<(), Error> {
        SerializeMap::end(self)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::records::Text;

    #[test]
    fn tokens_are_equal_only_if_the_json_is() {
        let values: Vec<Value> = serde_json::from_str(
            r#"[null, true, false, 0, 1, 256, "", "1", "n", "\u00ff", [], {}, [[]], [[], []], [[[]]], [null], ["a", "b"], ["ab"],
                ["a\"b"], {"a": "b"}, {"ab": ""}, {"a": {}, "b": 1}, {"a": {"b": 1}}, {"a": null}]"#,
        )
        .unwrap();
        for (left, right) in values.iter().flat_map(|left| values.iter().map(move |right| (left, right))) {
            assert_eq!(has_same_tokens(left, right), left == right, "{left} and {right}");
        }
        #[derive(Serialize)]
        struct Fields {
            a: Option<u16>,
            b: Text<u64>,
        }
        assert!(has_same_tokens(&Fields { a: Some(7), b: Text(8) }, &json!({"a": 7, "b": "8"})));
        assert!(!has_same_tokens(&1.5, &1.5));
    }
}
