//! Field encodings, for use in `#[serde(with = "...")]`.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Deserializes a string without copying it and converts it with `parse`.
fn parse_string<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    expected: &'static str,
    parse: fn(&str) -> Result<T, String>,
) -> Result<T, D::Error> {
    struct StringVisitor<T>(&'static str, fn(&str) -> Result<T, String>);
    impl<T> Visitor<'_> for StringVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str(self.0)
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
            self.1(text).map_err(|cause| E::custom(format!("{cause}, expected {}", self.0)))
        }
    }
    deserializer.deserialize_str(StringVisitor(expected, parse))
}

/// A `u64` as a decimal string, because JavaScript rounds numbers above 2^53.
pub struct Decimal;

#[allow(missing_docs, reason = "serde defines these functions")]
impl Decimal {
    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        parse_string(deserializer, "a 64-bit unsigned integer in a string", |text| {
            text.parse().map_err(|error| format!("{error}"))
        })
    }
}

/// Bytes whose JSON form is standard base64 with padding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Base64(pub Bytes);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_string(deserializer, "standard base64 with padding", |text| {
            STANDARD.decode(text).map(|bytes| Self(bytes.into())).map_err(|error| error.to_string())
        })
    }
}

/// A value as the base64 of its encoding in the specification.
pub struct Canonical;

#[allow(missing_docs, reason = "serde defines these functions")]
impl Canonical {
    pub fn serialize<S: Serializer>(value: &impl BorshSerialize, serializer: S) -> Result<S::Ok, S::Error> {
        Base64(borsh::to_vec(value).map_err(serde::ser::Error::custom)?.into()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: BorshDeserialize>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        borsh::from_slice(&Base64::deserialize(deserializer)?.0).map_err(Error::custom)
    }
}

macro_rules! implement_string_schema {
    ($type:ident, $name:literal, $description:literal, $pattern:literal) => {
        impl schemars::JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                $name.into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                schemars::json_schema!({ "description": $description, "type": "string", "pattern": $pattern })
            }
        }
    };
}

implement_string_schema!(Decimal, "Decimal", "A 64-bit unsigned integer.", "^[0-9]{1,20}$");
implement_string_schema!(Base64, "Base64", "Bytes in standard base64.", "^[A-Za-z0-9+/]*={0,2}$");
implement_string_schema!(Canonical, "Base64", "Bytes in standard base64.", "^[A-Za-z0-9+/]*={0,2}$");

/// Converts a zero-padded asset symbol to text.
pub fn decode_symbol(symbol: &[u8; 16]) -> Cow<'_, str> {
    String::from_utf8_lossy(symbol.split(|byte| *byte == 0).next().unwrap_or_default())
}
