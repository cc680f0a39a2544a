//! Types shared by every crate except the auditor.
