//! The arrangement of validators in rows and columns.

use mesa_types::ValidatorId;

/// The column count is a multiple of this. Hosts that run 2, 3 or 6 consecutive ids then line up, so
/// the columns of one host's validators lead to the same other hosts.
const COLUMN_MULTIPLE: usize = 6;

/// About sqrt(n) rows of consecutive ids. The ids that do not fill a row are appended to the rows in
/// turn, where they form extra columns, of which the last may be incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    validator_count: usize,
    row_count: usize,
    column_count: usize,
}

impl Grid {
    /// Arranges `validator_count` validators, of which there is at least one.
    pub fn new(validator_count: usize) -> Self {
        let nearest_multiple =
            (validator_count.isqrt() + COLUMN_MULTIPLE / 2) / COLUMN_MULTIPLE * COLUMN_MULTIPLE;
        let column_count = nearest_multiple.clamp(1, validator_count);
        Self { validator_count, row_count: validator_count / column_count, column_count }
    }

    /// Appends validators as extra columns until there are `validator_count`, so that no validator moves.
    pub fn with_validator_count(self, validator_count: usize) -> Self {
        Self { validator_count, ..self }
    }

    /// Returns the number of validators.
    pub fn get_validator_count(&self) -> usize {
        self.validator_count
    }

    /// Returns the number of columns, without the extra ones.
    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    /// Returns the number of columns, with the extra ones.
    pub fn get_width(&self) -> usize {
        self.validator_count.div_ceil(self.row_count)
    }

    /// Returns the row of `validator`.
    pub fn get_row(&self, validator: ValidatorId) -> usize {
        let index = validator.to_index();
        if index < self.row_count * self.column_count {
            index / self.column_count
        } else {
            index % self.row_count
        }
    }

    /// Returns the column of `validator`.
    pub fn get_column(&self, validator: ValidatorId) -> usize {
        let index = validator.to_index();
        if index < self.row_count * self.column_count {
            index % self.column_count
        } else {
            index / self.row_count
        }
    }

    /// Returns the validator in `row` and `column`, if there is one.
    pub fn get_validator(&self, row: usize, column: usize) -> Option<ValidatorId> {
        let index = if column < self.column_count {
            row * self.column_count + column
        } else {
            column * self.row_count + row
        };
        (row < self.row_count && index < self.validator_count).then_some(ValidatorId(index as u16))
    }

    /// Lists the other validators in the row of `validator`, starting after it.
    pub fn list_row_peers(&self, validator: ValidatorId) -> Vec<ValidatorId> {
        let (row, column, width) = (self.get_row(validator), self.get_column(validator), self.get_width());
        (1..width).filter_map(|offset| self.get_validator(row, (column + offset) % width)).collect()
    }

    /// Lists the other validators in the column of `validator`, starting after it.
    pub fn list_column_peers(&self, validator: ValidatorId) -> Vec<ValidatorId> {
        let (row, column) = (self.get_row(validator), self.get_column(validator));
        (1..self.row_count)
            .filter_map(|offset| self.get_validator((row + offset) % self.row_count, column))
            .collect()
    }

    /// Lists the validators to which `validator` stays connected.
    pub fn list_neighbors(&self, validator: ValidatorId) -> Vec<ValidatorId> {
        [self.list_row_peers(validator), self.list_column_peers(validator)].concat()
    }

    /// Whether two validators share a row or a column.
    pub fn are_neighbors(&self, left: ValidatorId, right: ValidatorId) -> bool {
        self.get_row(left) == self.get_row(right) || self.get_column(left) == self.get_column(right)
    }

    /// Returns the column at `rank` in the permutation of the columns that `seed` selects. Consecutive
    /// ranks are far apart, so they are on different hosts.
    pub fn get_ranked_column(&self, seed: u64, rank: usize) -> usize {
        let count = self.column_count;
        let is_coprime = |stride: &usize| {
            (2..=*stride).all(|factor| !stride.is_multiple_of(factor) || !count.is_multiple_of(factor))
        };
        let stride = ((count * 3 / 8).max(1)..).find(is_coprime).unwrap_or(1);
        let start = (seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40) as usize;
        (start + rank * stride) % count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_validator_has_one_cell_and_symmetric_neighbors() {
        for validator_count in (1..150).chain([1_000, 3_000]) {
            let grid = Grid::new(validator_count);
            for validator in (0..validator_count as u16).map(ValidatorId) {
                assert_eq!(
                    grid.get_validator(grid.get_row(validator), grid.get_column(validator)),
                    Some(validator)
                );
                let neighbors = grid.list_neighbors(validator);
                assert!(neighbors.len() <= 2 * validator_count.isqrt() + 6, "{validator_count} validators");
                let others = (0..validator_count as u16).map(ValidatorId).filter(|other| *other != validator);
                assert!(
                    others
                        .filter(|other| grid.are_neighbors(*other, validator))
                        .eq(BTreeSet::from_iter(neighbors))
                );
            }
        }
    }

    #[test]
    fn ranks_cover_every_column() {
        for grid in [4, 65, 200, 1_000, 3_000].map(Grid::new) {
            let columns: BTreeSet<_> =
                (0..grid.column_count).map(|rank| grid.get_ranked_column(7, rank)).collect();
            assert!(columns.into_iter().eq(0..grid.column_count));
        }
    }
}
