//! The table type of the base state.

pub(crate) use mesa_memory::SharedTable as Table;
