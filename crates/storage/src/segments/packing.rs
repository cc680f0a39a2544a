//! Packs fixed-size records by column, so that a field takes only the bytes by which it varies among its neighbors.
//!
//! ```text
//! page      = block ...                 each of BLOCK_RECORDS records, except the last
//! block     = column ...                one for each 4 bytes of a record
//! column    = base:u32 || width:u8 || exception_count:u16 || offset ... || exception ...
//! offset    = the low `width` bytes of (value - base), for each record
//! exception = record_index:u16 || value:u32
//! ```

/// The records of a block stay in the first-level cache while each column is visited.
const BLOCK_RECORDS: usize = 256;
const EXCEPTION_BYTES: usize = 6;

/// Appends the packed form of `records`. `record_size` is a multiple of 4.
pub(super) fn pack_records(records: &[u8], record_size: usize, output: &mut Vec<u8>) {
    let (column_count, mut values) = (record_size / 4, [0; BLOCK_RECORDS]);
    for block in records.as_chunks::<4>().0.chunks(BLOCK_RECORDS * column_count) {
        let values = &mut values[..block.len() / column_count];
        for column in 0..column_count {
            for (value, record) in values.iter_mut().zip(block.chunks_exact(column_count)) {
                *value = u32::from_le_bytes(record[column]);
            }
            pack_column(values, output);
        }
    }
}

fn pack_column(values: &[u32], output: &mut Vec<u8>) {
    let (base, max) =
        values.iter().fold((u32::MAX, 0), |(min, max), value| (min.min(*value), max.max(*value)));
    let get_max_offset = |width: usize| ((1u64 << (8 * width)) - 1) as u32;
    let count_exceptions = |width| match get_max_offset(width) {
        limit if max - base <= limit => 0,
        limit => values.iter().map(|value| u32::from(value - base > limit)).sum::<u32>() as usize,
    };
    let (width, exception_count) = (0..=4)
        .map(|width| (width, count_exceptions(width)))
        .min_by_key(|(width, exception_count)| width * values.len() + exception_count * EXCEPTION_BYTES)
        .expect("the range has five widths");
    output.extend_from_slice(&base.to_le_bytes());
    output.push(width as u8);
    output.extend_from_slice(&(exception_count as u16).to_le_bytes());
    match width {
        0 => {}
        1 => pack_offsets::<1>(values, base, output),
        2 => pack_offsets::<2>(values, base, output),
        3 => pack_offsets::<3>(values, base, output),
        _ => pack_offsets::<4>(values, base, output),
    }
    let exceptions = (0u16..).zip(values).filter(|(_, value)| *value - base > get_max_offset(width));
    for (index, value) in exceptions.take(exception_count) {
        output.extend_from_slice(&index.to_le_bytes());
        output.extend_from_slice(&value.to_le_bytes());
    }
}

fn pack_offsets<const WIDTH: usize>(values: &[u32], base: u32, output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + WIDTH * values.len(), 0);
    for (offset, value) in output[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
        offset.copy_from_slice(&(value - base).to_le_bytes()[..WIDTH]);
    }
}

/// Fills `records` from `packed`. Returns `None` unless that is the packed form of exactly as many.
pub(super) fn unpack_records(mut packed: &[u8], record_size: usize, records: &mut [u8]) -> Option<()> {
    let column_count = record_size / 4;
    for block in records.as_chunks_mut::<4>().0.chunks_mut(BLOCK_RECORDS * column_count) {
        block.fill([0; 4]);
        for column in 0..column_count {
            let [base @ .., width, low, high]: [u8; 7] = packed.split_off(..7)?.try_into().ok()?;
            let offsets = packed.split_off(..usize::from(width) * (block.len() / column_count))?;
            let targets = block.chunks_exact_mut(column_count).map(|record| &mut record[column]);
            match (width, u32::from_le_bytes(base)) {
                (0, 0) => {}
                (0, _) => targets.for_each(|target| *target = base),
                (1, base) => unpack_offsets::<1>(offsets, base, targets),
                (2, base) => unpack_offsets::<2>(offsets, base, targets),
                (3, base) => unpack_offsets::<3>(offsets, base, targets),
                (4, base) => unpack_offsets::<4>(offsets, base, targets),
                _ => return None,
            }
            let exceptions =
                packed.split_off(..usize::from(u16::from_le_bytes([low, high])) * EXCEPTION_BYTES)?;
            for [low, high, value @ ..] in exceptions.as_chunks::<EXCEPTION_BYTES>().0 {
                *block.get_mut(usize::from(u16::from_le_bytes([*low, *high])) * column_count + column)? =
                    *value;
            }
        }
    }
    packed.is_empty().then_some(())
}

#[inline(always)]
fn unpack_offsets<'a, const WIDTH: usize>(
    offsets: &[u8],
    base: u32,
    targets: impl Iterator<Item = &'a mut [u8; 4]>,
) {
    for (target, offset) in targets.zip(offsets.as_chunks::<WIDTH>().0) {
        let mut bytes = [0; 4];
        bytes[..WIDTH].copy_from_slice(offset);
        *target = u32::from_le_bytes(bytes).wrapping_add(base).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::{Account, Wallet};
    use mesa_types::{AccountId, AssetId, PublicKey, WalletId};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn pack_and_compare(records: &[u8], record_size: usize) -> Vec<u8> {
        let (mut packed, mut actual) = (Vec::new(), vec![0xFF; records.len()]);
        pack_records(records, record_size, &mut packed);
        assert_eq!(unpack_records(&packed, record_size, &mut actual), Some(()));
        assert!(actual == records);
        packed
    }

    #[test]
    fn every_width_and_exception_round_trips_and_wrong_bytes_do_not_panic() {
        let mut random = StdRng::seed_from_u64(1);
        for record_count in [0, 1, 2, BLOCK_RECORDS - 1, BLOCK_RECORDS, BLOCK_RECORDS + 1, 700] {
            let bases: [u32; 12] =
                std::array::from_fn(|_| random.random::<u32>() >> random.random_range(0..32));
            let values = Vec::from_iter((0..record_count * 12).map(|index| {
                let bit_count = if random.random_ratio(1, 50) { 32 } else { index % 12 * 3 };
                bases[index % 12].wrapping_add((random.random::<u64>() % (1 << bit_count)) as u32)
            }));
            let packed = pack_and_compare(bytemuck::cast_slice(&values), 48);
            let mut output = vec![0; record_count * 48];
            for offset in (0..packed.len()).step_by(5) {
                assert_eq!(unpack_records(&packed[..offset], 48, &mut output), None);
                let mut changed = packed.clone();
                changed[offset] ^= 0x84;
                let _ = unpack_records(&changed, 48, &mut output);
            }
        }
    }

    #[test]
    fn wallets_take_40_bytes_and_accounts_16_although_some_have_rare_fields() {
        let mut random = StdRng::seed_from_u64(1);
        let wallets = Vec::from_iter((0..4096).map(|index| Wallet {
            key: PublicKey(random.random()),
            trade_key: PublicKey(if index % 200 == 0 { random.random() } else { [0; 32] }),
            nonce: random.random_range(0..100_000),
            last_account: AccountId(random.random_range(0..400_000_000)),
            policy: 0,
        }));
        assert!(pack_and_compare(bytemuck::cast_slice(&wallets), 80).len() <= 40 * wallets.len());
        let accounts = Vec::from_iter((0..4096).map(|index| Account {
            held: if index % 100 == 0 { 5000 } else { 0 },
            ..Account::new(
                WalletId(random.random_range(0..200_000_000)),
                AssetId(index % 2),
                random.random_range(0..1 << 40),
                AccountId(random.random()),
            )
        }));
        assert!(pack_and_compare(bytemuck::cast_slice(&accounts), 32).len() <= 16 * accounts.len());
    }
}
