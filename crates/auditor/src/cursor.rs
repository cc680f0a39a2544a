//! Bounds-checked reads of little-endian fields. Every method returns `None` at the end of the input.

pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.read_bytes(N)?.try_into().ok()
    }

    #[inline]
    pub fn read_u8(&mut self) -> Option<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn read_u16(&mut self) -> Option<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    /// Reads a `u8` that is at most `maximum`.
    #[inline]
    pub fn read_bounded(&mut self, maximum: u8) -> Option<u8> {
        self.read_u8().filter(|value| *value <= maximum)
    }

    #[inline]
    pub fn read_bool(&mut self) -> Option<bool> {
        self.read_bounded(1).map(|value| value == 1)
    }

    /// Reads `T[max_count]`.
    #[inline]
    pub fn read_list<T>(
        &mut self,
        max_count: u8,
        read_item: impl Fn(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let count = self.read_bounded(max_count)?;
        let mut items = Vec::with_capacity(count.into());
        for _ in 0..count {
            items.push(read_item(self)?);
        }
        Some(items)
    }
}
