//! Field encodings, for use in `#[serde(with = "...")]`.

use std::borrow::Cow;
use std::fmt::Display;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const BASE64_DESCRIPTION: &str = "standard base64 with padding";

/// Passes a string to `parse` without copying it.
struct StringParser<F> {
    expected: &'static str,
    parse: F,
}

impl<T, C: Display, F: FnOnce(&str) -> Result<T, C>> Visitor<'_> for StringParser<F> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.expected)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        (self.parse)(text).map_err(|cause| E::custom(format!("{cause}, expected {}", self.expected)))
    }
}

impl<'de, T, C: Display, F: FnOnce(&str) -> Result<T, C>> DeserializeSeed<'de> for StringParser<F> {
    type Value = T;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        deserializer.deserialize_str(self)
    }
}

/// A `u64` as a decimal string, because JavaScript rounds numbers above 2^53.
pub struct Decimal;

#[allow(missing_docs, reason = "serde defines these functions")]
impl Decimal {
    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        StringParser { expected: "a 64-bit unsigned integer in a string", parse: str::parse }
            .deserialize(deserializer)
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
        let parse = |text: &str| STANDARD.decode(text).map(|bytes| Self(bytes.into()));
        StringParser { expected: BASE64_DESCRIPTION, parse }.deserialize(deserializer)
    }
}

impl Base64 {
    /// Deserializes a list whose items share one buffer, which saves an allocation per transaction.
    pub fn deserialize_list<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Self>, D::Error> {
        struct ListVisitor;
        impl<'de> Visitor<'de> for ListVisitor {
            type Value = Vec<Base64>;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str("a list of base64 strings")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
                let (mut buffer, mut ranges) = (Vec::new(), Vec::new());
                loop {
                    let start = buffer.len();
                    let parse = |text: &str| STANDARD.decode_vec(text, &mut buffer);
                    if items
                        .next_element_seed(StringParser { expected: BASE64_DESCRIPTION, parse })?
                        .is_none()
                    {
                        let buffer = Bytes::from(buffer);
                        return Ok(ranges.into_iter().map(|range| Base64(buffer.slice(range))).collect());
                    }
                    ranges.push(start..buffer.len());
                }
            }
        }
        deserializer.deserialize_seq(ListVisitor)
    }
}

/// The first 8 bytes of a transaction id, as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IdPrefix(pub [u8; 8]);

impl From<mesa_types::TransactionId> for IdPrefix {
    fn from(id: mesa_types::TransactionId) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

impl Serialize for IdPrefix {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Once per streamed transaction, so without the iterators of `hex::encode_to_slice`.
        let value = u64::from_be_bytes(self.0);
        let digits: [u8; 16] =
            std::array::from_fn(|index| b"0123456789abcdef"[(value >> (60 - 4 * index)) as usize & 15]);
        serializer.serialize_str(str::from_utf8(&digits).expect("digits are ASCII"))
    }
}

impl<'de> Deserialize<'de> for IdPrefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parse = |text: &str| hex::FromHex::from_hex(text).map(Self);
        StringParser { expected: "16 hexadecimal digits", parse }.deserialize(deserializer)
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
implement_string_schema!(IdPrefix, "IdPrefix", "The first 8 bytes of a transaction id.", "^[0-9a-f]{16}$");
implement_string_schema!(Base64, "Base64", "Bytes in standard base64.", "^[A-Za-z0-9+/]*={0,2}$");
implement_string_schema!(Canonical, "Base64", "Bytes in standard base64.", "^[A-Za-z0-9+/]*={0,2}$");

/// Converts a zero-padded asset symbol to text.
pub fn decode_symbol(symbol: &[u8; 16]) -> Cow<'_, str> {
    String::from_utf8_lossy(symbol.split(|byte| *byte == 0).next().unwrap_or_default())
}
