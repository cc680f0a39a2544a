//! Arithmetic on slots and leader windows.

use mesa_types::Slot;

/// The index of a run of [`Slot::PER_WINDOW`] slots with one leader.
pub type Window = u64;

/// Returns the window that contains `slot`.
pub fn get_window(slot: Slot) -> Window {
    slot.0 / Slot::PER_WINDOW
}

/// Returns the first slot of `window`.
pub fn get_first_slot(window: Window) -> Slot {
    Slot(window.saturating_mul(Slot::PER_WINDOW))
}

/// Returns the last slot of `window`.
pub fn get_last_slot(window: Window) -> Slot {
    Slot(get_first_slot(window).0.saturating_add(Slot::PER_WINDOW - 1))
}

/// Whether `slot` starts its window.
pub fn is_first_slot(slot: Slot) -> bool {
    slot.0.is_multiple_of(Slot::PER_WINDOW)
}

/// Whether `slot` ends its window.
pub fn is_last_slot(slot: Slot) -> bool {
    slot.0 % Slot::PER_WINDOW == Slot::PER_WINDOW - 1
}

/// Returns the slot after `slot`.
pub fn get_next_slot(slot: Slot) -> Slot {
    Slot(slot.0.saturating_add(1))
}
