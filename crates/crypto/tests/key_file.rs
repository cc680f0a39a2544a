//! The key file format and its protections.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use mesa_crypto::{KeyFile, KeyFileError, SigningKey};
use mesa_types::WalletId;

/// The key is test 1 of RFC 8032, section 7.1.
const VERSION_1_FIXTURE: &str = r#"{
  "version": 1,
  "public_key": "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
  "seed": "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
  "wallet": 7
}
"#;

fn read_text(directory: &Path, text: &str, mode: u32) -> Result<KeyFile, KeyFileError> {
    let path = directory.join("input.json");
    fs::write(&path, text).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    KeyFile::read(&path)
}

#[test]
fn version_1_is_read_and_written_byte_for_byte() {
    let directory = tempfile::tempdir().unwrap();
    let key_file = read_text(directory.path(), VERSION_1_FIXTURE, 0o600).unwrap();
    assert_eq!(key_file.wallet, Some(WalletId(7)));
    assert!(!format!("{key_file:?}").contains("seed"));
    let path = directory.path().join("output.json");
    key_file.write(&path).unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), VERSION_1_FIXTURE);
}

#[test]
fn an_existing_key_is_never_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key.json");
    let key = SigningKey::generate();
    KeyFile { key: key.clone(), wallet: None }.write(&path).unwrap();
    let result = KeyFile { key: SigningKey::generate(), wallet: None }.write(&path);
    assert!(matches!(result, Err(KeyFileError::AlreadyExists { .. })));

    KeyFile::record_wallet(&path, WalletId(3)).unwrap();
    let key_file = KeyFile::read(&path).unwrap();
    assert_eq!((key_file.key.get_seed(), key_file.wallet), (key.get_seed(), Some(WalletId(3))));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn errors_name_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    for (text, mode, expected) in [
        (VERSION_1_FIXTURE.to_owned(), 0o640, "has mode 640"),
        (VERSION_1_FIXTURE.to_owned(), 0o604, "chmod 600"),
        (VERSION_1_FIXTURE.replace(": 1,", ": 2,"), 0o600, "has version 2, expected 1"),
        (VERSION_1_FIXTURE.replace("9d61", "9d62"), 0o600, "is corrupt"),
        (VERSION_1_FIXTURE.replace("9d61", ""), 0o600, "is not a key file"),
        (String::new(), 0o600, "is not a key file"),
    ] {
        let message = read_text(directory.path(), &text, mode).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(matches!(KeyFile::read(&directory.path().join("absent")), Err(KeyFileError::Io { .. })));
}
