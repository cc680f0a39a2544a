//! The heights of the open views. The base state never passes one of them, so a view needs no lock.

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(crate) struct HeightPins {
    /// One element per open view.
    heights: Mutex<Vec<u64>>,
    release: Condvar,
}

/// Keeps the base state at or below a height until it is dropped.
pub(crate) struct HeightPin<'a> {
    pins: &'a HeightPins,
    height: u64,
}

impl HeightPins {
    /// Pins the height that `select_height` returns, which must be at least the finalized height during that call.
    pub fn pin_height<T>(&self, select_height: impl FnOnce() -> (u64, T)) -> (HeightPin<'_>, T) {
        let mut heights = self.heights.lock();
        let (height, value) = select_height();
        heights.push(height);
        (HeightPin { pins: self, height }, value)
    }

    /// Waits until no view is below the finalized `height`. No later view can be.
    pub fn wait_until_unpinned_below(&self, height: u64) {
        let is_pinned = |heights: &mut Vec<u64>| heights.iter().any(|pinned| *pinned < height);
        self.release.wait_while(&mut self.heights.lock(), is_pinned);
    }
}

impl Drop for HeightPin<'_> {
    fn drop(&mut self) {
        let mut heights = self.pins.heights.lock();
        let index = heights.iter().position(|height| *height == self.height);
        heights.swap_remove(index.expect("a pin has an element"));
        drop(heights);
        self.pins.release.notify_one();
    }
}
