//! Atomic and durable creation and replacement of files, for every crate.
//!
//! After a crash or a power loss, a path has its whole previous content or its whole new content. Once a function has
//! returned, it has the new content.

mod pending_io;

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use tempfile::NamedTempFile;

pub use self::pending_io::{PendingIo, find_oldest_io, track_io};

/// The suffix of a file that is not published yet.
pub const TEMPORARY_SUFFIX: &str = ".tmp";
/// The prefix of the random names that this crate gives such files. A killed process leaves its file behind.
pub const TEMPORARY_PREFIX: &str = ".mesa-";
/// The mode of an ordinary new file, before the umask applies.
pub const DEFAULT_MODE: u32 = 0o666;
/// The mode of a file that only its owner can access.
pub const PRIVATE_MODE: u32 = 0o600;
/// The extended attribute that holds a file's access control list.
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// Linux's `XATTR_SIZE_MAX`.
const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;

/// Returns the directory that has `path`.
pub fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    track_io("fsync", directory, || File::open(directory)?.sync_all())
}

/// Makes the directory entry of `path` durable, or its removal.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(get_parent(path))
}

/// Renames `source`, whose content is durable already, to `target`, and makes that name durable.
pub fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    fs::rename(source, target)?;
    sync_parent(target)
}

/// Removes the file `path`, so that a power loss does not restore it.
pub fn remove_durably(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_parent(path)
}

/// Creates `path` and its missing ancestors, and makes each of their directory entries durable.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_count = path.ancestors().take_while(is_missing).count();
    fs::create_dir_all(path)?;
    // The process that created an existing `path` may have ended before its sync.
    path.ancestors().take(missing_count.max(1)).try_for_each(sync_parent)
}

fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(mode);
    tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .suffix(TEMPORARY_SUFFIX)
        .permissions(permissions)
        .tempfile_in(get_parent(path))
}

/// Gives `target` the access control list of `source`, or none if that has none. With a list, the group bits of the mode
/// are its mask, so the mode alone would grant them to the file's group.
fn copy_acl(source: &Path, target: &File) -> io::Result<()> {
    let mut buffer = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(source, ACL_ATTRIBUTE, &mut buffer[..]) {
        Ok(length) => Ok(fsetxattr(target, ACL_ATTRIBUTE, &buffer[..length], XattrFlags::empty())?),
        // `target` may have inherited the directory's default list.
        Err(Errno::NODATA) => match fremovexattr(target, ACL_ATTRIBUTE) {
            Ok(()) | Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        },
        Err(Errno::OPNOTSUPP | Errno::NOENT) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The next content of a file. It is discarded unless [`Self::commit_file`] is called.
pub struct PendingFile {
    path: PathBuf,
    file: NamedTempFile,
}

impl PendingFile {
    /// Starts to replace `path`, which may be absent. An existing file keeps the symbolic links to it, its mode, its
    /// access control list and, if this user may set them, its owner and its group.
    pub fn create(path: &Path) -> io::Result<Self> {
        let Ok(metadata) = path.metadata() else {
            return Ok(Self { path: path.to_owned(), file: create_temporary_file(path, DEFAULT_MODE)? });
        };
        // Renaming over a device would destroy it.
        if !metadata.is_file() {
            return Err(io::Error::other(format!("{} is not a regular file", path.display())));
        }
        let path = path.canonicalize()?;
        let file = create_temporary_file(&path, PRIVATE_MODE)?;
        // A member of the group may set it without being allowed to set the owner.
        let _ = fchown(&file, None, Some(metadata.gid()));
        let _ = fchown(&file, Some(metadata.uid()), None);
        copy_acl(&path, file.as_file())?;
        file.as_file().set_permissions(metadata.permissions())?;
        Ok(Self { path, file })
    }

    /// Returns the temporary file.
    pub fn get_writer(&mut self) -> &mut File {
        self.file.as_file_mut()
    }

    /// Replaces the file atomically and durably.
    pub fn commit_file(mut self) -> io::Result<()> {
        track_io("fsync", &self.path, || self.file.as_file().sync_all())?;
        rename_durably(self.file.path(), &self.path)?;
        self.file.disable_cleanup(true);
        Ok(())
    }
}

/// Replaces the content of `path`, which may be absent, with `bytes` through a [`PendingFile`].
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = PendingFile::create(path)?;
    file.get_writer().write_all(bytes)?;
    file.commit_file()
}

/// Creates `path` with `bytes` and `mode`. Fails with [`io::ErrorKind::AlreadyExists`] instead of replacing a file.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(bytes)?;
    track_io("fsync", path, || file.as_file().sync_all())?;
    file.persist_noclobber(path)?;
    sync_parent(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_mode(path: &Path) -> u32 {
        path.metadata().unwrap().permissions().mode() & 0o777
    }

    #[test]
    fn replaced_file_keeps_its_links_and_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target.csv", "link.csv"].map(|name| directory.path().join(name));
        fs::write(&target, "old").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o660)).unwrap();
        std::os::unix::fs::symlink("target.csv", &link).unwrap();
        replace_file(&link, b"new").unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&target).unwrap(), "new");
        assert_eq!(get_mode(&target), 0o660);
    }

    #[test]
    fn replaced_file_keeps_its_acl_and_inherits_none() {
        // The tag, permissions and id of the owner, one named reader, the group, the mask and others.
        let entries =
            [(1u16, 6u16, u32::MAX), (2, 4, 1234), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
        let mut acl = 2u32.to_le_bytes().to_vec();
        for (tag, permissions, id) in entries {
            acl.extend([&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat());
        }
        let read_acl = |path: &Path| {
            let mut buffer = [0; 256];
            getxattr(path, ACL_ATTRIBUTE, &mut buffer[..]).map(|length| buffer[..length].to_vec())
        };
        let directory = tempfile::tempdir().unwrap();
        let [shared, plain] = ["shared.csv", "plain.csv"].map(|name| directory.path().join(name));
        [&shared, &plain].iter().for_each(|path| fs::write(path, "old").unwrap());
        rustix::fs::setxattr(&shared, ACL_ATTRIBUTE, &acl, XattrFlags::empty()).unwrap();
        replace_file(&shared, b"new").unwrap();
        assert_eq!((read_acl(&shared), get_mode(&shared)), (Ok(acl.clone()), 0o640));

        rustix::fs::setxattr(directory.path(), "system.posix_acl_default", &acl, XattrFlags::empty())
            .unwrap();
        replace_file(&plain, b"new").unwrap();
        assert_eq!(read_acl(&plain), Err(Errno::NODATA));
    }

    #[test]
    fn a_refused_or_abandoned_write_changes_nothing() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("a/b");
        let path = directory.join("key.json");
        create_directory(&directory).unwrap();
        create_file(&path, b"first", PRIVATE_MODE).unwrap();

        let error = create_file(&path, b"second", DEFAULT_MODE).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        PendingFile::create(&path).unwrap().get_writer().write_all(b"third").unwrap();
        let error = replace_file(&directory, b"fourth").unwrap_err();
        assert!(error.to_string().contains("not a regular file"), "{error}");

        assert_eq!((fs::read(&path).unwrap(), get_mode(&path)), (b"first".to_vec(), PRIVATE_MODE));
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
