//! Shared encodings. Borsh provides the little-endian layout; this module adds `T[n]` lists and hexadecimal text.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

/// A list of at most `MAX` items, encoded with a `u8` count. Up to `INLINE` items need no allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShortList<T, const MAX: usize, const INLINE: usize = 2>(SmallVec<[T; INLINE]>);

/// A list exceeded the limit of its encoding.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("list has {actual} items, expected at most {limit}")]
pub struct ListTooLong {
    /// The maximum item count.
    pub limit: usize,
    /// The item count that was given.
    pub actual: usize,
}

impl<T, const MAX: usize, const INLINE: usize> ShortList<T, MAX, INLINE> {
    /// Collects `items`, or fails if there are more than `MAX`.
    pub fn try_from_iter(items: impl IntoIterator<Item = T>) -> Result<Self, ListTooLong> {
        let items: SmallVec<[T; INLINE]> = items.into_iter().collect();
        if items.len() > MAX {
            return Err(ListTooLong { limit: MAX, actual: items.len() });
        }
        Ok(Self(items))
    }
}

impl<T, const MAX: usize, const INLINE: usize> Default for ShortList<T, MAX, INLINE> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T, const MAX: usize, const INLINE: usize> std::ops::Deref for ShortList<T, MAX, INLINE> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: BorshSerialize, const MAX: usize, const INLINE: usize> BorshSerialize for ShortList<T, MAX, INLINE> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        const { assert!(MAX <= u8::MAX as usize) };
        (self.0.len() as u8).serialize(writer)?;
        self.0.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: BorshDeserialize, const MAX: usize, const INLINE: usize> BorshDeserialize
    for ShortList<T, MAX, INLINE>
{
    // Out of line, returning each list through memory costs more than decoding it.
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = usize::from(u8::deserialize_reader(reader)?);
        if count > MAX {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                ListTooLong { limit: MAX, actual: count },
            ));
        }
        let mut items = SmallVec::with_capacity(count);
        for _ in 0..count {
            items.push(T::deserialize_reader(reader)?);
        }
        Ok(Self(items))
    }
}

/// Appends the Borsh encoding of `value` to `buffer`.
pub(crate) fn append_encoded(buffer: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(buffer).expect("writing to a Vec cannot fail");
}

/// Decodes a little-endian integer of at most 8 bytes.
#[inline]
pub(crate) fn decode_uint<const LENGTH: usize>(field: [u8; LENGTH]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..LENGTH].copy_from_slice(&field);
    u64::from_le_bytes(bytes)
}

/// Encodes the low `LENGTH` bytes of `value`.
#[inline]
pub(crate) fn encode_uint<const LENGTH: usize>(value: u64) -> [u8; LENGTH] {
    *value.to_le_bytes().first_chunk().expect("LENGTH is at most 8")
}

/// Has the output of `hex::serialize`, which allocates and appends one character at a time.
pub fn serialize_hex<const LENGTH: usize, S: serde::Serializer>(
    bytes: &[u8; LENGTH],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let digits =
        bytes.map(|byte| [byte >> 4, byte & 15].map(|value| b"0123456789abcdef"[usize::from(value)]));
    serializer.serialize_str(str::from_utf8(digits.as_flattened()).expect("the digits are ASCII"))
}

/// Defines a byte-array newtype whose text and JSON form is hexadecimal.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        #[derive(bytemuck::Pod, bytemuck::Zeroable)]
        #[repr(transparent)]
        pub struct $name(
            #[serde(serialize_with = "crate::encoding::serialize_hex", deserialize_with = "hex::deserialize")] pub [u8; $length],
        );

        impl $name {
            /// All bytes zero.
            pub const ZERO: Self = Self([0; $length]);
        }

        impl schemars::JsonSchema for $name {
            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                schemars::json_schema!({ "type": "string", "pattern": format!("^[0-9a-fA-F]{{{}}}$", 2 * $length) })
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::ZERO
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use define_bytes;
